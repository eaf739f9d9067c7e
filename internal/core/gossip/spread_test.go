package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

func TestEachBodyAndCheckpointCrossesIntoAPeerOnce(t *testing.T) {
	n := newNetworkOfSize(t, 20)
	messages := n.signChain(300)
	for index, released := range messages {
		n.release(n.peers[index%len(n.peers)], released)
		if index%10 == 0 {
			n.run(100 * time.Millisecond)
		}
	}
	n.run(wantLifetime + 3*time.Second)
	n.assertLogs(n.peers, messages...)
	for _, checked := range n.peers[1:] {
		if checked.bodyCount != len(messages)-len(messages)/len(n.peers) || checked.checkpointCount > len(n.signer.Checkpoints) || len(checked.wants) > 0 {
			t.Errorf("peer %d received %d bodies and %d checkpoints, and has %d wants", checked.Self, checked.bodyCount, checked.checkpointCount, len(checked.wants))
		}
	}
}

func TestIdleLinksStayUpAndAreRotated(t *testing.T) {
	n := newNetwork(t)
	n.run(2 * rotationInterval)
	if replacedCount := n.countEvents(counter.LinkReplaced); n.countEvents(counter.LinkClosedUnresponsive) > 0 || replacedCount < peerCount || replacedCount > 3*peerCount {
		t.Errorf("%d links were replaced and %d unresponsive", replacedCount, n.countEvents(counter.LinkClosedUnresponsive))
	}
}

func TestNeighborsThatOfferAndWithholdOnlyDelay(t *testing.T) {
	for name, withhold := range map[string]func(*wire.Frame){
		"silence":    func(frame *wire.Frame) { frame.Bodies = nil },
		"withdrawal": func(frame *wire.Frame) { clear(frame.Bodies) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			messages := n.signChain(1)
			for _, colluder := range n.peers[:3] {
				colluder.editFrame = withhold
				n.release(colluder, messages...)
			}
			n.run(sweepInterval)
			n.release(n.peers[3], messages...)
			n.run(3 * (minRequestTimeout + sweepInterval))
			n.assertLogs(n.peers, messages...)
		})
	}
}

func TestListedMessageArrivesWithoutAnyOffer(t *testing.T) {
	n := newNetwork(t)
	for _, silent := range n.peers {
		silent.editFrame = func(frame *wire.Frame) { frame.Offers = nil }
	}
	messages := n.signChain(20)
	n.release(n.getDirectory(), messages...)
	n.run(time.Second)
	n.assertLogs(n.peers, messages...)
	if n.run(2 * stallTimeout); n.countEvents(counter.LinkClosedUnresponsive) == 0 {
		t.Error("no neighbor was replaced for offering nothing")
	}
}

func TestFalseHeightsDelayCheckpointsOnlyOnce(t *testing.T) {
	for name, heads := range map[string]*wire.CheckpointReply{"silence": nil, "empty reply": {}} {
		n := newNetwork(t)
		for _, liar := range n.peers[1:3] {
			liar.editFrame = func(frame *wire.Frame) {
				if frame.Status != nil {
					frame.Status.Height += 1000
				}
				if frame.Heads != nil {
					frame.Heads = heads
				}
			}
		}
		n.run(3*time.Second + minRequestTimeout/headTimeoutDivisor + 6*stepDuration)
		for range 60 {
			if n.run(checkpointInterval); n.peers[0].Inbox.Chain.Head().Height != n.signer.Next.Height || !n.peers[0].IsCurrent(n.now.Local) {
				t.Fatalf("%s: the peer has height %d of %d", name, n.peers[0].Inbox.Chain.Head().Height, n.signer.Next.Height)
			}
		}
	}
}

// fillHistory lists count further messages while peer 0 is away, and lets their checkpoints leave the memory.
func (n *network) fillHistory(count int) {
	for messages := range slices.Chunk(n.signSingles(count), 200) {
		n.release(n.getDirectory(), messages...)
		n.run(checkpointInterval)
	}
	n.run(70 * checkpointInterval)
}

func TestNewMessageAndItsPredecessorsDoNotWaitForTheHistory(t *testing.T) {
	const historyCount = 6000
	n := newNetwork(t)
	returning, messages := n.peers[0], n.signChain(3)
	n.cutOff(returning)
	for _, released := range messages[:2] {
		n.fillHistory(historyCount / 2)
		n.release(n.peers[1], released)
	}
	n.fillHistory(0)
	for _, server := range n.peers {
		server.Uplink = uplink.NewBudget(0.1)
	}
	n.start(0)
	n.release(n.peers[1], messages[2])
	n.run(5 * time.Second)
	_, isDelivered := returning.log.GetPosition(returning.Inbox.GetKey(messages[2].Fingerprint()))
	if !isDelivered || returning.log.End() > historyCount/2 || !returning.IsCurrent(n.now.Local) || !returning.IsBacklogged() {
		t.Fatalf("the log has %d entries, and the new message: %t", returning.log.End(), isDelivered)
	}
	n.run(time.Minute)
	if n.assertLogEnds(n.peers, historyCount+len(messages)); returning.bodyCount > historyCount*11/10 {
		t.Errorf("%d bodies were received", returning.bodyCount)
	}
}

// They are accepted after the peer's return, and so are due as soon as new ones.
func TestLastMessagesOfALongHistoryAreFetchedFirst(t *testing.T) {
	const historyCount = 6000
	n := newNetwork(t)
	returning, last := n.peers[0], n.signSingles(200)
	n.cutOff(returning)
	n.fillHistory(historyCount)
	n.release(n.getDirectory(), last...)
	n.run(5 * time.Second)
	n.start(0)
	n.run(20 * time.Second)
	n.assertLogEnds(n.peers, historyCount+len(last))
	for _, expected := range last {
		if position, _ := returning.log.GetPosition(returning.Inbox.GetKey(expected.Fingerprint())); position > historyCount/4 {
			t.Fatalf("a message of the last 5 s is entry %d of the log; expected at most %d", position, historyCount/4)
		}
	}
}

func TestCatchUpFinishesWithOneHonestNeighbor(t *testing.T) {
	n := newNetwork(t)
	n.cutOff(n.peers[0])
	n.fillHistory(3000)
	for index, liar := range n.peers[1:5] {
		liar.editFrame = func(frame *wire.Frame) {
			if clear(frame.Bodies); frame.Lists != nil {
				frame.Lists = &wire.CheckpointReply{}
			}
			if index%2 == 0 {
				frame.Bodies, frame.Lists = nil, nil
			}
		}
	}
	n.start(0)
	n.run(15 * time.Second)
	n.assertLogEnds(n.peers, 3000)
}

func TestReturningPeerGetsThePoolsWhileTheChainIsStopped(t *testing.T) {
	n := newNetwork(t)
	n.isChainStopped = true
	n.cutOff(n.peers[0])
	n.fillHistory(3 * wire.OfferWindow)
	n.start(0)
	n.run(8 * time.Second)
	if n.assertLogEnds(n.peers, 3*wire.OfferWindow); n.countEvents(counter.LinkClosedProtocolError)+n.countEvents(counter.LinkClosedUnresponsive) > 0 {
		t.Error("a link to an honest neighbor failed")
	}
}

func TestFloodingNeighborGetsOnlyItsTurns(t *testing.T) {
	n := newNetwork(t)
	n.isChainStopped, n.members.Parameters.MaxBroadcastRate = true, 10
	n.run(time.Second)
	n.release(n.peers[1], n.signSingles(2000)...)
	n.run(5 * time.Second)
	honest := n.signChain(1)[0]
	n.release(n.peers[2], honest)
	n.run(2 * time.Second)
	if !n.peers[0].Inbox.IsPooled(honest.ID()) || n.peers[0].log.End() > 300 {
		t.Errorf("the peer has taken %d messages, and the honest one: %t", n.peers[0].log.End(), n.peers[0].Inbox.IsPooled(honest.ID()))
	}
}

func TestStalledDiskBoundsUnsyncedEntriesAndLosesNothing(t *testing.T) {
	n := newNetwork(t)
	n.peers[0].isDiskStalled = true
	if n.fillHistory(2 * maxUnsyncedCount); n.peers[0].log.End() > maxUnsyncedCount+2*peerCount*wire.MaxRequestCount {
		t.Errorf("%d entries are unsynced", n.peers[0].log.End())
	}
	n.peers[0].isDiskStalled = false
	n.run(5 * time.Second)
	n.assertLogEnds(n.peers, 2*maxUnsyncedCount)
}

func TestNewEpochSpreadsFromAnyPeer(t *testing.T) {
	n := newNetwork(t)
	messages := n.signChain(3)
	n.release(n.peers[0], messages...)
	n.run(2 * time.Second)
	n.isChainStopped = true
	n.peers[0].Inbox.HandleEpoch(n.now, n.signer.StartEpoch(0))
	n.run(4 * stepDuration)
	n.isChainStopped = false
	n.run(time.Second)
	n.assertLogs(n.peers, messages...)
	for _, checked := range n.peers {
		if head := checked.Inbox.Chain.Head(); head.Epoch != 2 || checked.Inbox.GetCompleteEnd() != 3 {
			t.Errorf("peer %d has epoch %d, and is complete up to %d", checked.Self, head.Epoch, checked.Inbox.GetCompleteEnd())
		}
	}
}

// A slow downlink would get the large reply from every neighbor, because each request times out.
func TestReturningPeerSkipsTheReplicatedCheckpointsOfAPeak(t *testing.T) {
	const listedCount = 50
	n := newNetwork(t)
	returning := n.peers[0]
	n.cutOff(returning)
	for range maxHeadLag + 8 {
		n.release(n.getDirectory(), n.signSingles(listedCount)...)
		n.run(checkpointInterval)
	}
	n.start(0)
	if n.run(time.Second); !returning.IsCurrent(n.now.Local) || returning.checkpointCount > maxHeadLag/2 {
		t.Errorf("IsCurrent is %t after %d heads", returning.IsCurrent(n.now.Local), returning.checkpointCount)
	}
	n.run(5 * time.Second)
	n.assertLogEnds(n.peers, (maxHeadLag+8)*listedCount)
}

// assertChannels requires each peer's log to have exactly these channels, each in its order.
func (n *network) assertChannels(channels ...[]*message.Message) {
	n.t.Helper()
	n.assertLogEnds(n.peers, len(slices.Concat(channels...)))
	for _, checked := range n.peers {
		delivered := map[message.Tag][]*message.Message{}
		for position := range checked.log.End() {
			if next := checked.log.GetMessage(position); next != nil {
				delivered[next.Tag()] = append(delivered[next.Tag()], next)
			}
		}
		for index, expected := range channels {
			if !slices.Equal(delivered[expected[0].Tag()], expected) {
				n.t.Fatalf("peer %d has other messages of channel %d, or another order", checked.Self, index)
			}
		}
	}
}

// Only peer 0 has the second channel, which the others have refused with a full buffer. The directory returns to both.
func TestReturningDirectoryListsABacklogOfSuccessorsThatExceedsItsMemory(t *testing.T) {
	for _, isDirectoryCutOff := range []bool{false, true} {
		n := newNetwork(t)
		filling, refused := n.signChain(4097), n.signChain(1903)
		n.isChainStopped = true
		if n.cutOff(n.peers[0]); isDirectoryCutOff {
			n.cutOff(n.getDirectory())
		}
		n.release(n.peers[0], refused...)
		for _, leaf := range n.peers[1 : len(n.peers)-1] {
			n.release(leaf, filling...)
		}
		n.run(10 * time.Second)
		n.peers[0].isCutOff = false
		n.run(30 * time.Second)
		n.getDirectory().isCutOff = false
		n.run(8 * time.Second)
		n.assertLogEnds(n.peers, 2)
		n.isChainStopped = false
		n.run(15 * time.Second)
		n.assertChannels(filling, refused)
	}
}

func TestOrphansThatFillTheMemoryDelayOtherMessagesOnlyOnce(t *testing.T) {
	n := newNetwork(t)
	orphans, single := n.signChain(4200)[1:], n.signChain(1)
	n.isChainStopped = true
	for _, leaf := range n.peers {
		n.release(leaf, orphans...)
	}
	n.run(12 * time.Second)
	n.release(n.peers[0], single...)
	n.run(time.Second)
	n.assertLogs(n.peers, single...)
}

func TestOnlyACommonHeadWaitsForTheLinksTurn(t *testing.T) {
	for name, test := range map[string]struct {
		isClaimDistrusted, hasOffers, isAnnounced bool
	}{
		"common":           {hasOffers: true},
		"idle link":        {isAnnounced: true},
		"distrusted claim": {isClaimDistrusted: true, hasOffers: true, isAnnounced: true},
	} {
		n := newNetwork(t)
		target := n.peers[0]
		if test.hasOffers {
			n.release(target, n.signSingles(1)...)
		}
		checkpoint := n.signer.List(n.now.Network)
		target.links[0].status.Height, target.links[1].status.Height = checkpoint.Height, checkpoint.Height
		if test.isClaimDistrusted {
			target.links[1].heads.distrustedUntil = n.now.Local.Add(headDistrustDuration)
		}
		if err := target.Inbox.HandleCheckpoint(n.now, checkpoint); err != nil {
			t.Fatal(err)
		}
		n.applyOutput(target)
		isAnnounced := func() bool { return target.links[2].announcer.lastStatus.Height >= checkpoint.Height }
		if isAnnounced() != test.isAnnounced {
			t.Errorf("%s: announced at once is %t", name, isAnnounced())
		}
		if n.run(announceInterval + announceTickInterval); !isAnnounced() {
			t.Errorf("%s: not announced within a turn", name)
		}
	}
}

// The returning peer gets 18 bodies for every 12 new messages.
func TestCatchUpDownloadsTheNewMessagesOfLongChannelsOnce(t *testing.T) {
	const channelCount, roundCount, absentCount = 12, 1200, 400
	n := newNetwork(t)
	returning := n.peers[0]
	var channels [channelCount][]*message.Message
	for index := range channels {
		channels[index] = n.signChain(roundCount)
	}
	n.cutOff(returning)
	for round := range roundCount {
		if round == absentCount {
			n.start(0)
			returning.bodiesPerStep = 9
		}
		for _, channel := range channels {
			n.release(n.getDirectory(), channel[round])
		}
		n.run(2 * stepDuration)
	}
	if missingCount := returning.Inbox.CountMissing(); missingCount > channelCount*absentCount/2 {
		t.Errorf("%d messages are missing after %d downloads; expected under half of the %d at the return", missingCount, returning.bodyCount, channelCount*absentCount)
	}
}

func TestOldHeadsDoNotMakeAShortHistoryUrgent(t *testing.T) {
	n := newNetwork(t)
	server, after := n.peers[1], n.peers[1].Inbox.Chain.Head().Height
	n.release(n.getDirectory(), n.signSingles(2*maxReplicatedListingCount)...)
	n.run(3 * time.Second)
	recentCount := len(server.selectHeads(after))
	if n.run(stallTimeout); recentCount < 4 || len(server.selectHeads(after)) > 2 {
		t.Errorf("%d heads are served after 3 s, and %d later; expected all, and then only the unreplicated ones", recentCount, len(server.selectHeads(after)))
	}
}
