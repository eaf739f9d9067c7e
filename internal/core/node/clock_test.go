package node_test

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

const trueHour, lifetimeHours = message.Hour(500_000), 24

// probingNode is a node whose only input is the replies to its probes.
type probingNode struct {
	*node.Node
	t            *testing.T
	network      rostertest.Network
	log          *memorylog.Log
	now          clock.Local
	needsRestart bool
	// peerOffset is the difference between the clocks of consecutive members.
	peerOffset time.Duration
}

func newProbingNode(t *testing.T) *probingNode {
	network := rostertest.NewNetwork(t, 8, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.TreesPerRound, parameters.MessageLifetimeHours = shape.Fanout{1}, 1, lifetimeHours
	})
	log, now := memorylog.New(1), clock.Local(trueHour.Start())
	return &probingNode{t: t, network: network, log: log, now: now, Node: node.New(node.Config{
		Roster: network.Roster, HeaderCipher: onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion), Log: log, UploadMbitPerSecond: 100,
	}, now)}
}

// runProbes runs the node while all replies report a time that is off by offset.
func (core *probingNode) runProbes(duration, offset time.Duration) {
	for end := core.now.Add(duration); core.now < end; core.now = core.now.Add(100 * time.Millisecond) {
		core.Tick(core.now)
		actions := core.TakeActions()
		core.needsRestart = core.needsRestart || actions.NeedsRestart
		for _, sent := range actions.Packets {
			if probe := sent.Packet.Probe; probe != nil {
				remoteNow := core.now.Add(offset + time.Duration(sent.To)*core.peerOffset)
				reported := clock.Instant{Local: remoteNow, Network: clock.Network(remoteNow)}
				core.HandlePacket(core.now, sent.To, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.Nonce, Time: reported}})
			}
		}
	}
}

// answerProbes is runProbes until the node has adopted offset.
func (core *probingNode) answerProbes(duration, offset time.Duration) {
	core.runProbes(duration, offset)
	if actual := time.Duration(core.GetStatus(core.now).Time.Network) - time.Duration(core.now); (actual - offset).Abs() > time.Second {
		core.t.Fatalf("the clock offset is %v; expected %v", actual, offset)
	}
}

// Forgetting an hour is permanent: the node rejects that hour's messages for ever.
func TestWrongNetworkTimeForgetsNoLiveHour(t *testing.T) {
	core := newProbingNode(t)
	core.answerProbes(5*time.Minute, 0)
	core.answerProbes(5*time.Minute, 365*24*time.Hour)
	core.answerProbes(20*time.Second, 0)
	if core.log.FirstIndexedHour() > trueHour-lifetimeHours {
		t.Errorf("the node rejects all messages before hour %d, and it is hour %d", core.log.FirstIndexedHour(), trueHour)
	}
}

// A restart readmits the members that the newer roster revoked.
func TestOnlyASettledTimeBeforeTheRosterCausesARestart(t *testing.T) {
	core := newProbingNode(t)
	next := rostertest.SignUpdate(t, core.network.Operator, core.network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = schedule.NewTimetable(header.Parameters).GetRound(trueHour.Start())
		return members
	})
	if err := core.HandleRoster(core.now, next, onion.NewHeaderCipher(next, core.network.Keys[0].Onion)); err != nil {
		t.Fatal(err)
	}
	core.answerProbes(5*time.Minute, 0)
	core.answerProbes(30*time.Second, -time.Hour)
	if core.answerProbes(20*time.Second, 0); core.needsRestart {
		t.Fatal("NeedsRestart is true after 30 s of a wrong time")
	}
	if core.answerProbes(5*time.Minute, -time.Hour); !core.needsRestart {
		t.Error("NeedsRestart is false after 5 minutes before the roster's activation")
	}
}

// In a frozen virtual machine local time stops, so the node sees only replies that are ahead.
func TestStoppedLocalClockIsNoticedSoon(t *testing.T) {
	core := newProbingNode(t)
	core.answerProbes(5*time.Minute, 0)
	core.runProbes(2500*time.Millisecond, 60*time.Hour)
	if warning := core.GetStatus(core.now).Warnings[0]; warning.Code != "clock_unsynchronized" {
		t.Errorf("the node still trusts the time at which it stopped, and warns %q", warning.Code)
	}
	core.answerProbes(5*time.Second, 60*time.Hour)
}

func TestFrameAfterALossOfSynchronizationClosesItsLink(t *testing.T) {
	core := newProbingNode(t)
	core.answerProbes(10*time.Second, 0)
	core.HandleLinkUp(core.now, 1, 1, false)
	if closes := core.TakeActions().Closes; len(closes) > 0 {
		t.Fatalf("a synchronized node has closed the links %v", closes)
	}
	core.HandleWallClockStep(core.now, 5*time.Hour)
	core.HandleFrame(core.now, 1, &wire.Frame{Hello: &wire.Hello{}})
	if closes := core.TakeActions().Closes; len(closes) != 1 {
		t.Errorf("the closed links are %v; expected that of the frame", closes)
	}
}

func TestNodeLinksAlthoughTheRelaysDisagreeOnTheTime(t *testing.T) {
	core := newProbingNode(t)
	core.peerOffset = time.Hour
	core.runProbes(8*time.Second, 0)
	core.HandleLinkUp(core.now, 1, 1, false)
	core.HandleFrame(core.now, 1, &wire.Frame{Hello: &wire.Hello{}})
	if closes, status := core.TakeActions().Closes, core.GetStatus(core.now); len(closes) > 0 || status.Warnings[0].Code != "clock_unsynchronized" {
		t.Errorf("the node has closed the links %v, and warns %v; expected a link, and clock_unsynchronized", closes, status.Warnings)
	}
}
