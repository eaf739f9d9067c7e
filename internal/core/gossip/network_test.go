package gossip

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/token"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	// Each of the peers dials all others, and a quorum is 3.
	peerCount = 6
	hour      = message.Hour(500_000)
	// stepDuration is the one-way delay of a frame, and the time of a sync.
	stepDuration = 25 * time.Millisecond
	// probeInterval gives the rate of a real node, 8 probes per second.
	probeInterval = 750 * time.Millisecond
	// claimProbeInterval gives its rate during a vote on a time gap, 64 probes per second.
	claimProbeInterval = 100 * time.Millisecond
)

// network connects a few peers. They share one clock.
type network struct {
	t            *testing.T
	members      *roster.Roster
	peers        []*peer
	now          clock.Instant
	links        map[wire.LinkID][2]*peer
	nextLinkID   wire.LinkID
	inFlight     []delivery
	channelCount int
}

type delivery struct {
	wire.AddressedFrame
	to *peer
}

type peer struct {
	*Gossip
	log *memorylog.Log
	// isCutOff: the peer has no links and no majority.
	isCutOff bool
	// isUnproven: no probes prove the majority that the peer believes in.
	isUnproven    bool
	provenAt      clock.Local
	isDiskStalled bool
	// tcpSide separates peers that answer each other's probes, but accept no connection.
	tcpSide int
	// editFrame, if set, changes the frames that the peer sends.
	editFrame func(frame *wire.Frame)
	// falseMissedUntil, if set, is what the peer claims in its replies to probes.
	falseMissedUntil clock.Network
	// bodyCount is the bodies received.
	bodyCount int
	// liveCount is the new messages that this process has received live.
	liveCount int
}

// newNetwork returns peers that are linked and have caught up.
func newNetwork(t *testing.T) *network { return newNetworkOfSize(t, peerCount) }

func newNetworkOfSize(t *testing.T, size int) *network { return newNetworkWithRelays(t, size, size) }

// newNetworkWithRelays makes the last relayCount peers relays.
func newNetworkWithRelays(t *testing.T, size, relayCount int) *network {
	n := &network{
		t: t, links: map[wire.LinkID][2]*peer{}, now: clock.Instant{Local: clock.Local(time.Hour), Network: hour.Start()},
		members: rostertest.NewNetwork(t, size, func(parameters *roster.Parameters, members []roster.Member) {
			parameters.MessageLifetimeHours = 24
			for index := range size - relayCount {
				members[index].IsRelay = false
			}
		}).Roster,
	}
	for index := range roster.Index(size) {
		n.peers = append(n.peers, &peer{log: memorylog.New(message.Salt(2 * index))})
		n.start(index)
	}
	n.run(time.Second)
	for _, prober := range n.peers { // new logs abstain, so the first vote on a gap is a long one
		for !prober.gapCheck.isDenied && !prober.hasCheckedLog {
			n.probeAll(prober)
		}
	}
	n.run(time.Second)
	return n
}

// start gives a peer a new process, on the log that it has.
func (n *network) start(index roster.Index) {
	started, counters, output := n.peers[index], &counter.Set{}, &wire.Output{}
	random := rand.New(rand.NewPCG(uint64(index), uint64(n.now.Local)))
	n.closeLinks(started)
	started.liveCount = 0
	started.Gossip, started.isCutOff, started.bodyCount = New(Config{
		Roster: n.members, Self: index, Inbox: inbox.New(started.log, n.members.Parameters, counters), Log: started.log,
		Availability: availability.NewTracker(availability.Config{Roster: n.members, Self: index, Output: output}, random, n.now.Local),
		Random:       random, Uplink: uplink.NewBudget(100), Output: output, Counters: counters,
		RecordLiveMessage: func(message.ID) { started.liveCount++ },
		Limiter:           admission.NewLimiter(n.members), Verifier: token.NewVerifier(fasttoken.Scheme{}, n.members, 1),
	}, n.now.Local), false, 0
}

func (n *network) cutOff(isolated *peer) {
	isolated.isCutOff = true
	n.closeLinks(isolated)
}

func (n *network) closeLinks(closing *peer) {
	for _, id := range slices.Sorted(maps.Keys(n.links)) {
		if ends := n.links[id]; slices.Contains(ends[:], closing) {
			n.closeLink(id)
		}
	}
}

func (n *network) closeLink(id wire.LinkID) {
	if ends, exists := n.links[id]; exists {
		delete(n.links, id)
		ends[0].HandleLinkDown(n.now.Local, id)
		ends[1].HandleLinkDown(n.now.Local, id)
	}
}

func (n *network) run(duration time.Duration) {
	for range duration / stepDuration {
		n.now = clock.Instant{Local: n.now.Local.Add(stepDuration), Network: n.now.Network.Add(stepDuration)}
		arrived := n.inFlight
		n.inFlight = nil
		for _, next := range arrived {
			next.to.bodyCount += len(next.Frame.Bodies)
			next.to.HandleFrame(n.now, next.Link, next.Frame)
		}
		for _, running := range n.peers {
			n.step(running)
		}
	}
}

// probeAll gives prober the claims of all peers that it can reach.
func (n *network) probeAll(prober *peer) {
	var missedUntil []clock.Network
	var ranks []int
	for _, probed := range n.peers {
		if !probed.isCutOff {
			missedUntil = append(missedUntil, cmp.Or(probed.falseMissedUntil, probed.GetProbeClaim()))
			ranks = append(ranks, len(n.peers)-1-int(probed.Self)) // the first peers are the newest
		}
	}
	prober.RecordProbes(n.now.Local, missedUntil, len(n.peers))
	prober.RecordGapClaims(n.now.Local, missedUntil, ranks, len(n.peers))
}

func (n *network) step(running *peer) {
	if !running.isDiskStalled {
		running.log.Sync()
	}
	if !running.isCutOff && !running.isUnproven {
		running.provenAt = n.now.Local.Add(-500 * time.Millisecond)
	}
	interval := probeInterval
	if running.NeedsGapClaims(n.now.Local) {
		interval = claimProbeInterval
	}
	if n.now.Local.Sub(0)%interval == 0 && !running.isCutOff {
		n.probeAll(running)
	}
	if n.now.Local >= running.NextTick() {
		running.Tick(n.now, Environment{IsClockSynchronized: true, HasMajority: !running.isCutOff, MajorityProvenAt: running.provenAt})
	}
	running.Flush()
	output := running.Output.Take()
	for _, sent := range output.Frames {
		if running.editFrame != nil {
			running.editFrame(sent.Frame)
		}
		if ends, exists := n.links[sent.Link]; exists && ends[0].tcpSide == ends[1].tcpSide {
			n.inFlight = append(n.inFlight, delivery{sent, ends[1-slices.Index(ends[:], running)]})
		}
	}
	for _, id := range output.Closes {
		n.closeLink(id)
	}
	for _, index := range output.Dials {
		if running.isCutOff || n.peers[index].isCutOff || running.tcpSide != n.peers[index].tcpSide {
			running.HandleDialFailure(index)
			continue
		}
		n.nextLinkID++
		n.links[n.nextLinkID] = [2]*peer{running, n.peers[index]}
		running.HandleLinkUp(n.now.Local, n.nextLinkID, index, true)
		n.peers[index].HandleLinkUp(n.now.Local, n.nextLinkID, running.Self, false)
	}
}

// signChain returns count messages of a new channel.
func (n *network) signChain(count int) []*message.Message {
	n.channelCount++
	return messagetest.NewChannel(n.members.NetworkID(), strconv.Itoa(n.channelCount)).SignMany(hour, count)
}

// release makes leaf the leaf of trees with these messages.
func (n *network) release(leaf *peer, messages ...*message.Message) {
	for _, released := range messages {
		if leaf.Release(n.now, released); !leaf.isDiskStalled {
			leaf.log.Sync()
		}
	}
}

// assertLogs requires each peer's log to be expected, with nil for a gap.
func (n *network) assertLogs(peers []*peer, expected ...*message.Message) {
	n.t.Helper()
	for _, checked := range peers {
		if int(checked.log.End()) != len(expected) {
			n.t.Fatalf("peer %d has %d entries; expected %d", checked.Self, checked.log.End(), len(expected))
		}
		for position := checked.log.Start(); position < checked.log.End(); position++ {
			if checked.log.GetMessage(position) != expected[position] {
				n.t.Fatalf("peer %d has another entry at position %d", checked.Self, position)
			}
		}
	}
}

func (n *network) countEvents(event counter.Event) uint64 {
	var count uint64
	for _, counted := range n.peers {
		count += counted.Counters[event]
	}
	return count
}

func (p *peer) hasSpreadAll() bool { return p.log.Progress().SpreadEnd == p.log.End() }

// markCompared makes a new process skip what its peers logged over historyMargin ago.
func (n *network) markCompared(comparing *peer) {
	for _, compared := range n.peers {
		comparing.comparisonCursors[compared.Self] = &comparisonCursor{comparedUntil: n.now.Network}
	}
}
