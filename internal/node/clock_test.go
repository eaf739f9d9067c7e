package node_test

import (
	"testing"
	"time"

	"treecast/internal/clock"
	"treecast/internal/inbox/memorylog"
	"treecast/internal/message"
	"treecast/internal/node"
	"treecast/internal/onion"
	"treecast/internal/roster"
	"treecast/internal/roster/rostertest"
	"treecast/internal/shape"
	"treecast/internal/wire"
)

// Forgetting an hour is permanent: the node rejects that hour's messages for ever.
func TestBrieflyWrongNetworkTimeForgetsNoLiveHour(t *testing.T) {
	const trueHour, lifetimeHours = message.Hour(500_000), 24
	network := rostertest.NewNetwork(t, 8, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.TreesPerRound, parameters.MessageLifetimeHours = shape.Fanout{1}, 1, lifetimeHours
	})
	log, now := memorylog.New(1), clock.Local(trueHour.Start())
	core := node.New(node.Config{
		Roster: network.Roster, HeaderCipher: onion.NewHPKECipher(network.Roster, network.Keys[0].Onion), Log: log, UploadMbitPerSecond: 100,
	}, now)
	// answerProbes runs the node while all replies report a time that is off by offset.
	answerProbes := func(duration, offset time.Duration) {
		for end := now.Add(duration); now < end; now = now.Add(100 * time.Millisecond) {
			core.Tick(now)
			for _, sent := range core.TakeActions().Packets {
				if probe := sent.Packet.Probe; probe != nil {
					reported := clock.Instant{Local: now.Add(offset), Network: clock.Network(now.Add(offset))}
					core.HandlePacket(now, sent.To, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.Nonce, Time: reported}})
				}
			}
		}
		if actual := time.Duration(core.GetStatus(now).Time.Network) - time.Duration(now); (actual - offset).Abs() > time.Second {
			t.Fatalf("the clock offset is %v; expected %v", actual, offset)
		}
	}
	answerProbes(5*time.Minute, 0)
	if expected := trueHour - 2*lifetimeHours; log.FirstIndexedHour() != expected {
		t.Fatalf("the first indexed hour is %d; expected %d", log.FirstIndexedHour(), expected)
	}
	answerProbes(20*time.Second, 365*24*time.Hour)
	answerProbes(20*time.Second, 0)
	if log.FirstIndexedHour() > trueHour-lifetimeHours {
		t.Errorf("the node rejects all messages before hour %d, and it is hour %d", log.FirstIndexedHour(), trueHour)
	}
}
