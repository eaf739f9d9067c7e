package gossip

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
)

const (
	stripedPeerCount = 64
	testStripeCount  = 8
	// dialerIndex is that of a member that accepts no links.
	dialerIndex = 10
	// roundMessageCount puts several messages into each stripe.
	roundMessageCount = 48
)

// newStripedNetwork returns a network whose trees have settled, at the moment of a release.
func newStripedNetwork(t *testing.T) *network {
	n := newEditedNetwork(t, stripedPeerCount, func(parameters *roster.Parameters, members []roster.Member) {
		members[dialerIndex].IsRelay, members[dialerIndex].Address = false, netip.AddrPort{}
		parameters.StripeCount, parameters.QuietSkipCount = testStripeCount, 8
	})
	n.run(12 * time.Second)
	n.runUntilRelease()
	return n
}

func (n *network) getNextRound() uint64 { return n.peers[0].FindNextRound(n.now.Network) }

// runUntilRelease stops one step before the next release.
func (n *network) runUntilRelease() {
	n.run(stepDuration)
	n.run(n.peers[0].getReleaseTime(n.getNextRound()).Sub(n.now.Network) - 1)
}

// releaseRound releases new messages at the last honest peers, and runs until the next release.
func (n *network) releaseRound() {
	for index, released := range n.signSingles(roundMessageCount) {
		n.release(n.peers[stripedPeerCount-2-index%8], released)
	}
	n.runUntilRelease()
}

func (n *network) countBodies() (count int) {
	for _, counted := range n.peers {
		count += counted.bodyCount
	}
	return count
}

func TestStripesDeliverEachMessageOnceWithoutRequests(t *testing.T) {
	n, requestCount, pushFrameCount := newStripedNetwork(t), 0, 0
	for _, observed := range n.peers {
		observed.editFrame = func(frame *wire.Frame) {
			requestCount, pushFrameCount = requestCount+len(frame.Requests), pushFrameCount+min(len(frame.Pushes), 1)
		}
	}
	const roundCount = 3
	for range roundCount {
		n.releaseRound()
	}
	n.assertLogEnds(n.peers, roundCount*roundMessageCount)
	if maxCount := roundCount * roundMessageCount * stripedPeerCount; n.countBodies() > maxCount || requestCount > maxCount/50 {
		t.Errorf("%d bodies and %d requests for %d deliveries", n.countBodies(), requestCount, maxCount)
	}
	if n.peers[dialerIndex].Counters[counter.MessagePushed] == 0 {
		t.Error("a member pushed nothing on the links that it has dialed")
	}
	if maxCount := roundCount * testStripeCount * stripedPeerCount; pushFrameCount > maxCount {
		t.Errorf("%d frames had pushes; expected at most %d", pushFrameCount, maxCount)
	}
}

func TestBadParentsAreRepairedAndReplaced(t *testing.T) {
	for name, editFrame := range map[string]func(*wire.Frame){
		"withholds everything": func(frame *wire.Frame) { frame.Pushes, frame.Offers = nil, nil },
		"only offers":          func(frame *wire.Frame) { frame.Pushes = nil },
		"promises falsely": func(frame *wire.Frame) {
			if frame.Pushes = nil; frame.Routes != nil {
				frame.Routes = &wire.Routes{Subscriptions: frame.Routes.Subscriptions, Stripes: slices.Repeat([]wire.Route{{Weight: 1, Departure: 1}}, testStripeCount)}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newStripedNetwork(t)
			colluders, honest := n.peers[:stripedPeerCount/8], n.peers[stripedPeerCount/8:]
			for _, colluder := range colluders {
				colluder.editFrame = editFrame
			}
			// Links are tried again, so the counts are sums over the second half.
			const roundCount = 24
			var stripeCount, badCount, unroutedCount int
			for count := range roundCount {
				n.releaseRound()
				for _, checked := range honest {
					if int(checked.log.End()) < count*roundMessageCount {
						t.Fatalf("after round %d, peer %d lacks messages of an earlier round", count, checked.Self)
					}
					for index := 0; count >= roundCount/2 && index < testStripeCount; index++ {
						stripeCount++
						if s := checked.stripes[index]; s.arrival == noRoute {
							unroutedCount++
						} else if s.parent != nil && int(s.parent.peer) < len(colluders) {
							badCount++
						}
					}
				}
			}
			if n.countEvents(counter.PushMissed) == 0 || max(badCount, unroutedCount) > stripeCount/25 {
				t.Errorf("after %d misses, %d of %d stripes have a colluding parent, and %d none", n.countEvents(counter.PushMissed), badCount, stripeCount, unroutedCount)
			}
		})
	}
}

func TestMessageThatNoEntryRelayGetsSpreadsByOffers(t *testing.T) {
	n := newStripedNetwork(t)
	leaf, messages := n.peers[10], n.signSingles(4)
	leaf.dropsReleases = true
	n.release(leaf, messages...)
	n.run(2 * time.Second)
	n.assertLogEnds(n.peers, len(messages))
}

// findEntryRelay returns an entry relay of the stripe of body that has children.
func (n *network) findEntryRelay(body *message.Message) *peer {
	index := n.peers[0].getStripeIndex(body)
	return n.peers[slices.IndexFunc(n.peers, func(p *peer) bool { return p.stripes[index].isEntryRelay && len(p.stripes[index].children) > 0 })]
}

func TestTwinCannotPostponeAMessage(t *testing.T) {
	for _, offset := range []int{-1, 1} {
		n := newStripedNetwork(t)
		body, round := n.signSingles(1)[0], n.getNextRound()
		entryRelay := n.findEntryRelay(body)
		entryRelay.HandleRelease(n.now, &wire.Release{Round: uint64(int(round) + offset), Message: body.Bytes()})
		entryRelay.HandleRelease(n.now, &wire.Release{Round: round, Message: body.Bytes()})
		if n.run(entryRelay.getGatherDelay() + 3*stepDuration); entryRelay.Counters[counter.MessagePushed] == 0 {
			t.Errorf("a first copy with round offset %d prevented the push", offset)
		}
	}
}

func TestEntryRelayTakesOnlyValidMessagesWithinItsAllowance(t *testing.T) {
	n := newStripedNetwork(t)
	second := messagetest.NewChannel(n.members.NetworkID(), "signed").SignMany(hour, 2)[1]
	round, forged := n.getNextRound(), bytes.Clone(second.Bytes())
	forged[len(forged)-1] ^= 1
	parsed, err := message.ParseTrusted(n.members.NetworkID(), forged)
	if err != nil || message.Verify(parsed) == nil {
		t.Fatalf("the forged message has no invalid signature: %v", err)
	}
	entryRelay := n.findEntryRelay(parsed)
	for _, encoded := range [][]byte{forged, {1, 2, 3}} {
		entryRelay.HandleRelease(n.now, &wire.Release{Round: round, Message: encoded})
	}
	if count := entryRelay.Inbox.CountPooled(); count > 0 {
		t.Fatalf("%d invalid messages were pooled", count)
	}
	stripeCount := 0
	for index := range entryRelay.stripes {
		if entryRelay.stripes[index].allowance = 5; entryRelay.stripes[index].isEntryRelay {
			stripeCount++
		}
	}
	for _, body := range n.signLargest(30 * testStripeCount) {
		entryRelay.HandleRelease(n.now, &wire.Release{Round: round, Message: body.Bytes()})
	}
	if count := entryRelay.Inbox.CountPooled(); count != 5*stripeCount {
		t.Errorf("%d messages were pooled; expected 5 for each of %d stripes", count, stripeCount)
	}
}

func TestSubscriptionsAndPushesAreBounded(t *testing.T) {
	n := newStripedNetwork(t)
	target := n.peers[20]
	greedy := n.openScriptedLink(target)
	target.HandleFrame(n.now, greedy, &wire.Frame{Routes: &wire.Routes{Subscriptions: 1<<testStripeCount - 1, Stripes: make([]wire.Route, testStripeCount)}})
	if target.findLink(greedy) != nil {
		t.Error("a subscription to all stripes left the link up")
	}
	parent := target.stripes[slices.IndexFunc(target.stripes, func(s stripe) bool { return s.parent != nil })].parent
	pushes, count := []wire.Push{{Body: n.signSingles(1)[0], Round: n.getNextRound()}}, 0
	for ; target.findLink(parent.id) != nil && count <= pushWindow; count++ {
		target.HandleFrame(n.now, parent.id, &wire.Frame{Pushes: pushes})
	}
	if count < 2 || count > pushWindow/2 || slices.ContainsFunc(target.stripes, func(s stripe) bool { return s.parent == parent }) {
		t.Errorf("a parent pushed %d copies of one message, or is still in use", count)
	}
}

func TestNodeThatChoosesItsDownloadsGetsNoPushes(t *testing.T) {
	n := newStripedNetwork(t)
	target := n.peers[dialerIndex]
	target.Inbox.DownloadRate = 1 << 20
	n.runUntilRelease()
	n.releaseRound()
	n.run(2 * time.Second)
	if slices.ContainsFunc(target.links, func(l *link) bool { return l.pushes.receivedCount > 0 }) {
		t.Error("a node with a download budget got pushes")
	}
	n.assertLogEnds(slices.Delete(n.peers, dialerIndex, dialerIndex+1), roundMessageCount)
}

func TestReleasesAndPushesYieldToCells(t *testing.T) {
	n := newStripedNetwork(t)
	body := n.signSingles(1)[0]
	leaf := n.findEntryRelay(body)
	leaf.Uplink.Spend(n.now.Local, uplink.ClassControl, 8<<20)
	n.release(leaf, body)
	if n.run(maxReleaseDelay + 2*stepDuration); n.countBodies() > 0 || n.countEvents(counter.MessageDelivered) > 1 {
		t.Error("the message left while cells needed the uplink")
	}
	n.run(2 * time.Second)
	n.assertLogs(n.peers, body)
}

func TestPushesWaitForTheEndOfABatch(t *testing.T) {
	const batchDuration = 400 * time.Millisecond
	n := newStripedNetwork(t)
	leaf, others := n.peers[0], n.peers[1:]
	for _, other := range others {
		other.Uplink = uplink.NewBudget(10)
		other.Uplink.Reserve(n.now.Local, n.now.Local.Add(batchDuration))
	}
	countPushes := func() uint64 { return n.countEvents(counter.MessagePushed) - leaf.Counters[counter.MessagePushed] }
	n.release(leaf, n.signLargest(1)[0])
	if n.run(batchDuration - 2*stepDuration); countPushes() > 0 {
		t.Errorf("%d pushes left during the batch", countPushes())
	}
	if n.run(5 * stepDuration); countPushes() == 0 {
		t.Error("no push left after the batch")
	}
}

func TestStripeCountChangesWithTheRoster(t *testing.T) {
	n := newStripedNetwork(t)
	for number, count := range []uint32{0, roster.MaxStripeCount} {
		changed := *n.members
		changed.Parameters.StripeCount = count
		for _, half := range [][]*peer{n.peers[:stripedPeerCount/2], n.peers[stripedPeerCount/2:]} {
			for _, updated := range half {
				updated.SetRoster(&changed)
			}
			n.releaseRound()
		}
		n.run(8 * time.Second)
		n.assertLogEnds(n.peers, 2*(number+1)*roundMessageCount)
	}
	if slices.ContainsFunc(n.peers[0].stripes, func(s stripe) bool { return s.arrival == noRoute }) || n.countEvents(counter.LinkClosedProtocolError) > 0 {
		t.Error("a stripe has no route, or a link was closed")
	}
}

func TestBusyNodeSyncsOnceForMostOfARoundAndSoonAfterALatePush(t *testing.T) {
	n := newStripedNetwork(t)
	n.releaseRound()
	target, origin := n.peers[20], n.now.Local.Add(time.Second)
	target.log.TakeSyncDelay()
	var delays []time.Duration
	for _, offset := range []time.Duration{200, 300, 400, 940, 960} {
		target.schedulePushSync(origin.Add(offset*time.Millisecond), origin)
		if delay, exists := target.log.TakeSyncDelay(); exists {
			delays = append(delays, delay)
		}
	}
	if len(delays) != 3 || delays[0] < 250*time.Millisecond || delays[1] != 0 || delays[2] != minSyncInterval-20*time.Millisecond {
		t.Errorf("syncs were scheduled after %v; expected one for the first three pushes, and prompt ones for the others", delays)
	}
}

func TestExtendedSlotsStaggerTheStripesOfOverloadedHosts(t *testing.T) {
	n := newStripedNetwork(t)
	const extension = 100 * time.Millisecond
	var pushTimes [testStripeCount]clock.Local
	requestCount := 0
	n.addBitmap(n.peers, availability.Findings{IssuedAt: n.now.Network.Add(-availability.ActivationDelay), Stride: 2, SlotExtension: extension})
	for _, observed := range n.peers {
		observed.editFrame = func(frame *wire.Frame) {
			requestCount += len(frame.Requests)
			for _, pushed := range frame.Pushes {
				index := observed.getStripeIndex(pushed.Body)
				pushTimes[index] = cmp.Or(pushTimes[index], n.now.Local)
			}
		}
	}
	n.run(2 * time.Second)
	n.runUntilRelease()
	n.isChainStopped = true // The directory is an entry relay, and would list its stripe at once.
	messages := n.signSingles(3 * roundMessageCount)
	n.release(n.peers[20], messages...)
	n.run(3 * time.Second)
	n.assertLogEnds(n.peers, len(messages))
	if !slices.IsSorted(pushTimes[:]) || pushTimes[testStripeCount-1].Sub(pushTimes[0]) < staggerFactor*extension*3/4 || requestCount > stripedPeerCount {
		t.Errorf("the stripes began at %v, with %d requests", pushTimes, requestCount)
	}
	n.addBitmap(n.peers, availability.Findings{IssuedAt: n.now.Network.Add(-availability.ActivationDelay), SlotExtension: extension})
	n.run(2 * time.Second)
	if stagger := n.peers[0].getStagger(n.getNextRound(), testStripeCount); stagger != 0 {
		t.Errorf("at a stride of 1, the stripes are staggered over %v", stagger)
	}
}

func TestFalsePromiseDoesNotBeatAnEntryRelay(t *testing.T) {
	n := newStripedNetwork(t)
	child := n.peers[slices.IndexFunc(n.peers, func(p *peer) bool {
		parent := p.stripes[0].parent
		return parent != nil && n.peers[parent.peer].stripes[0].isEntryRelay && parent.getRoute(0).Departure.Duration() < p.getGatherDelay()+firstHopDuration/2
	})]
	parent, liar := child.stripes[0].parent, child.findLink(n.openScriptedLink(child))
	liar.minLatency = parent.minLatency
	child.setRoutes(liar, wire.Routes{Stripes: slices.Repeat([]wire.Route{{Weight: 1, Departure: 1}}, testStripeCount)})
	if claimed, actual := child.estimateArrival(liar, 0), child.estimateArrival(parent, 0); claimed <= actual || claimed == noRoute {
		t.Errorf("the liar's arrival is %v, and the entry relay's %v", claimed, actual)
	}
}

func TestDirectoryGetsAStripeInTimeWithoutItsFirstParent(t *testing.T) {
	n := newStripedNetwork(t)
	n.isChainStopped = true
	directory := n.peers[dialerIndex]
	directory.SetDirectoryPeers([]roster.Index{0})
	for range 4 {
		n.releaseRound()
	}
	s := directory.stripes[0]
	if s.parent == nil || s.secondParent == nil || s.parent.peer == s.secondParent.peer {
		t.Fatal("the directory lacks two different parents")
	}
	parent := n.peers[s.parent.peer]
	parent.stripes[0].children = slices.DeleteFunc(parent.stripes[0].children, func(child *link) bool { return child.peer == directory.Self })
	requestCount, expected := 0, int(directory.log.End())+roundMessageCount
	directory.editFrame = func(frame *wire.Frame) { requestCount += len(frame.Requests) }
	n.release(n.peers[20], n.signSingles(roundMessageCount)...)
	n.run(minDeadline - stepDuration)
	if n.assertLogEnds([]*peer{directory}, expected); requestCount > 0 {
		t.Errorf("the directory made %d requests", requestCount)
	}
	directory.SetDirectoryPeers(nil)
	n.run(2 * time.Second)
	if count := directory.countStripes(func(s *stripe) bool { return s.secondParent != nil }); count > 0 {
		t.Errorf("a former directory has %d second parents", count)
	}
}

func TestSlowRepliesDoNotLetANeighborHoldUpAHead(t *testing.T) {
	n := newStripedNetwork(t)
	n.isChainStopped = true
	n.run(time.Second)
	target := n.peers[20]
	target.replyLatency = maxRequestTimeout
	liar := target.findLink(n.openScriptedLink(target))
	status := wire.Status{Epoch: target.Inbox.Chain.Epoch().ID(), Height: n.signer.Next.Height + 1}
	if target.HandleFrame(n.now, liar.id, &wire.Frame{Status: &status}); liar.heads.requestedAt == 0 {
		t.Fatal("the head was not requested from the liar")
	}
	n.signCheckpoint()
	n.run(maxHeadTimeout + 4*stepDuration)
	if height := target.Inbox.Chain.Head().Height; height != status.Height {
		t.Errorf("the node has height %d; expected %d", height, status.Height)
	}
}

func TestParentsChangeOnlyBetweenTheRoundsOfAStride(t *testing.T) {
	n := newStripedNetwork(t)
	n.isChainStopped = true
	const stride, releaseCount = availability.MaxOverloadStride, 3
	n.addBitmap(n.peers, availability.Findings{IssuedAt: n.now.Network.Add(-availability.ActivationDelay), Stride: stride, SlotExtension: 300 * time.Millisecond})
	n.run(4 * time.Second)
	observed, updateTimes := n.peers[20], map[clock.Local]bool{}
	observed.editFrame = func(*wire.Frame) { updateTimes[observed.updatedAt] = true }
	for count := 0; count < releaseCount; {
		if n.runUntilRelease(); n.getNextRound()%stride == 0 {
			n.release(observed, n.signSingles(2*roundMessageCount)...)
			count++
		}
	}
	n.run(4 * time.Second)
	n.assertLogEnds(n.peers, releaseCount*2*roundMessageCount)
	if missCount := n.countEvents(counter.PushMissed); len(updateTimes) > releaseCount+3 || missCount > stripedPeerCount/2 {
		t.Errorf("%d releases had %d updates of the routes, and %d misses", releaseCount, len(updateTimes), missCount)
	}
}
