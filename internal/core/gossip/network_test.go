package gossip

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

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
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	// Each of the peers dials all others, and a quorum is 3.
	peerCount = 6
	hour      = message.Hour(500_000)
	// stepDuration is the one-way delay of a frame, and the time of a sync.
	stepDuration       = 25 * time.Millisecond
	checkpointInterval = 500 * time.Millisecond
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
	releases     []wire.AddressedPacket
	channelCount int
	// The last peer is the directory, which lists its pool unless isChainStopped.
	signer         *chaintest.Signer
	isChainStopped bool
}

type delivery struct {
	wire.AddressedFrame
	to *peer
}

type peer struct {
	*Gossip
	Inbox *inbox.Inbox
	log   *memorylog.Log
	// isCutOff: the peer has no links and no majority.
	isCutOff      bool
	isDiskStalled bool
	// tcpSide separates peers that answer each other's probes, but accept no connection.
	tcpSide int
	// dropsReleases: the peer sends nothing to entry relays.
	dropsReleases bool
	// editFrame, if set, changes the frames that the peer sends.
	editFrame func(frame *wire.Frame)
	// bodyCount and checkpointCount count what the peer has received.
	bodyCount, checkpointCount int
	// bodiesPerStep, unless it is 0, limits the peer's downlink. queuedBodyCount have yet to pass it.
	bodiesPerStep, queuedBodyCount int
}

// newNetwork returns peers that are linked and have caught up.
func newNetwork(t *testing.T) *network { return newNetworkOfSize(t, peerCount) }

func newNetworkOfSize(t *testing.T, size int) *network { return newEditedNetwork(t, size, nil) }

func newEditedNetwork(t *testing.T, size int, editRoster func(*roster.Parameters, []roster.Member)) *network {
	keys := rostertest.NewNetwork(t, size, editRoster)
	n := &network{
		t: t, links: map[wire.LinkID][2]*peer{}, now: clock.Instant{Local: clock.Local(time.Hour), Network: hour.Start()},
		members: keys.Roster, signer: chaintest.NewSigner(keys.Roster.NetworkID(), keys.Operator),
	}
	for index := range roster.Index(size) {
		n.peers = append(n.peers, &peer{log: memorylog.New(message.Salt(2 * index))})
		n.start(index)
	}
	n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.Epoch)
	n.run(2 * time.Second)
	return n
}

func (n *network) getDirectory() *peer { return n.peers[len(n.peers)-1] }

// start gives a peer a new process, on the log that it has.
func (n *network) start(index roster.Index) {
	started, counters, output := n.peers[index], &counter.Set{}, &wire.Output{}
	random := rand.New(rand.NewPCG(uint64(index), uint64(n.now.Local)))
	n.closeLinks(started)
	started.isCutOff, started.bodyCount, started.checkpointCount = false, 0, 0
	started.Inbox = inbox.New(inbox.Config{Roster: n.members, Self: index, Log: started.log, Counters: counters})
	started.Gossip = New(Config{
		Roster: n.members, Self: index, Inbox: ViewInbox(started.Inbox),
		Availability: availability.NewTracker(availability.Config{Roster: n.members, Self: index, Output: output}, random, n.now.Local),
		Random:       random, Uplink: uplink.NewBudget(100), Output: output, Counters: counters,
		Verifier: token.NewVerifier(fasttoken.Scheme{}, n.members, 1),
	}, n.now.Local)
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
		ends[0].HandleLinkDown(id)
		ends[1].HandleLinkDown(id)
	}
}

func (n *network) run(duration time.Duration) {
	for range duration / stepDuration {
		n.now = clock.Instant{Local: n.now.Local.Add(stepDuration), Network: n.now.Network.Add(stepDuration)}
		arrived := n.inFlight
		n.inFlight = nil
		for _, limited := range n.peers {
			limited.queuedBodyCount = max(limited.queuedBodyCount-limited.bodiesPerStep, 0)
		}
		for _, sent := range n.releases {
			n.peers[sent.To].HandleRelease(n.now, sent.Packet.Release)
		}
		n.releases = nil
		var delayed []delivery
		for _, next := range arrived {
			if next.to.bodiesPerStep > 0 {
				if next.to.queuedBodyCount >= next.to.bodiesPerStep {
					delayed = append(delayed, next)
					continue
				}
				next.to.queuedBodyCount += len(next.Frame.Bodies)
			}
			next.to.bodyCount += len(next.Frame.ListBodies())
			if next.Frame.Heads != nil {
				next.to.checkpointCount += len(next.Frame.Heads.Checkpoints)
			}
			next.to.HandleFrame(n.now, next.Link, next.Frame)
			n.applyOutput(next.to)
		}
		n.inFlight = append(delayed, n.inFlight...)
		if n.now.Local.Sub(0)%checkpointInterval == 0 && !n.isChainStopped {
			n.signCheckpoint()
		}
		for _, running := range n.peers {
			n.step(running)
		}
	}
}

func (n *network) signCheckpoint() {
	directory := n.getDirectory().Inbox
	var pooled []*message.Message
	for _, entry := range directory.ListEntries(0) {
		if body, _ := directory.ReadEntry(entry); entry.IsPooled() {
			pooled = append(pooled, body)
		}
	}
	slices.SortStableFunc(pooled, func(a, b *message.Message) int { return int(a.Sequence()) - int(b.Sequence()) })
	n.signer.Replicate()
	if err := directory.HandleCheckpoint(n.now, n.signer.List(n.now.Network, pooled[:min(len(pooled), 1000)]...)); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) step(running *peer) {
	if !running.isDiskStalled {
		running.log.Sync()
	}
	if n.now.Local >= running.NextTick() {
		running.Inbox.Tick(n.now, true)
		running.Tick(n.now, Environment{CanLink: true, HasMajority: !running.isCutOff})
	}
	n.applyOutput(running)
}

func (n *network) applyOutput(running *peer) {
	running.Flush(n.now.Local)
	output := running.Output.Take()
	for _, sent := range output.Frames {
		if running.editFrame != nil {
			running.editFrame(sent.Frame)
		}
		if ends, exists := n.links[sent.Link]; exists && ends[0].tcpSide == ends[1].tcpSide {
			n.inFlight = append(n.inFlight, delivery{sent, ends[1-slices.Index(ends[:], running)]})
		}
	}
	for _, sent := range output.Packets {
		if to := n.peers[sent.To]; sent.Packet.Release != nil && !running.dropsReleases && !running.isCutOff && !to.isCutOff {
			n.releases = append(n.releases, sent)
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
		if leaf.Release(n.now, leaf.FindNextRound(n.now.Network), released); !leaf.isDiskStalled {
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

// signSingles returns count messages without a predecessor.
func (n *network) signSingles(count int) (messages []*message.Message) {
	for range count {
		messages = append(messages, n.signChain(1)...)
	}
	return messages
}

// signLargest is signSingles with payloads of the largest size.
func (n *network) signLargest(count int) (messages []*message.Message) {
	for range count {
		n.channelCount++
		channel := messagetest.NewChannel(n.members.NetworkID(), strconv.Itoa(n.channelCount))
		messages = append(messages, channel.Sign(hour, string(make([]byte, message.MaxPayloadSize))))
	}
	return messages
}

func (n *network) assertLogEnds(peers []*peer, expected int) {
	n.t.Helper()
	for _, checked := range peers {
		if int(checked.log.End()) != expected {
			n.t.Fatalf("peer %d has %d entries; expected %d", checked.Self, checked.log.End(), expected)
		}
	}
}
