package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

// announceScripted makes the scripted neighbor announce messages to peer 0, after what it has announced in stream.
func (n *network) announceScripted(stream wire.Stream, messages ...*message.Message) {
	target := n.peers[0]
	run := wire.Run{Stream: stream, First: target.findLink(scriptedLink).receiver.queues[stream].next, Hour: hour}
	for _, announced := range messages {
		run.ShortIDs = append(run.ShortIDs, target.Inbox.GetKey(announced.Fingerprint()).Short)
	}
	target.HandleFrame(n.now, scriptedLink, &wire.Frame{Runs: []wire.Run{run}})
}

// runWithScriptedKeepalive runs the network while the scripted neighbor sends empty frames.
func (n *network) runWithScriptedKeepalive(duration time.Duration) {
	for range duration / time.Second {
		n.run(time.Second)
		n.peers[0].HandleFrame(n.now, scriptedLink, &wire.Frame{})
	}
}

func TestSuccessorsOfManyRefusedMessagesStallNobody(t *testing.T) {
	n := newNetworkOfSize(t, 22)
	chains := map[*peer][]*message.Message{}
	n.requireTokens()
	for _, sender := range n.peers {
		chains[sender] = n.signChain(251)
		n.release(sender, chains[sender][:250]...)
		sender.dialer.rotatedAt = n.now.Local.Add(time.Hour)
	}
	n.run(historyMargin + catchUpLag)
	for _, calm := range n.peers {
		calm.Limiter.SetRoster(n.members)
	}
	for _, sender := range n.peers {
		n.release(sender, chains[sender][250])
	}
	n.run(catchUpLag)
	for _, checked := range n.peers {
		if checked.log.End() != 22*251 || checked.IsCatchingUp() {
			t.Fatalf("peer %d has %d of %d messages, and catching up is %t", checked.Self, checked.log.End(), 22*251, checked.IsCatchingUp())
		}
	}
}

func TestCatchUpDownloadsTheLiveMessagesOfALongChannelOnce(t *testing.T) {
	n := newNetwork(t)
	returned, feed := n.peers[0], messagetest.NewChannel(n.members.NetworkID(), "feed")
	payload := string(make([]byte, message.MaxPayloadSize))
	runFeed := func(duration time.Duration) {
		for range duration / stepDuration {
			batch := []*message.Message{feed.Sign(hour, payload), feed.Sign(hour, payload), feed.Sign(hour, payload)}
			for _, relay := range n.peers[1:] {
				n.release(relay, batch...)
			}
			n.run(stepDuration)
		}
	}
	n.cutOff(returned)
	runFeed(30 * time.Second)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(1.6) // in all, about twice the feed
	}
	n.start(0)
	runFeed(90 * time.Second)
	if returned.IsCatchingUp() || returned.bodyCount > int(returned.log.End())*11/10 {
		t.Errorf("the log has %d of %d messages after %d bodies", returned.log.End(), n.peers[1].log.End(), returned.bodyCount)
	}
	if n.run(5 * time.Second); returned.log.End() != n.peers[1].log.End() || n.countEvents(counter.LinkClosedProtocolError) > 0 {
		t.Errorf("the log ends at %d of %d, after %d protocol errors", returned.log.End(), n.peers[1].log.End(), n.countEvents(counter.LinkClosedProtocolError))
	}
}

func TestRepeatedWithdrawalDelaysNoMessage(t *testing.T) {
	n := newNetwork(t)
	target, sent := n.peers[0], n.signChain(1)
	n.sendScripted(greeting)
	n.announceScripted(wire.StreamLive, sent[0], sent[0])
	for step := range 5 * time.Second / stepDuration {
		if step == 2*time.Second/stepDuration {
			n.release(n.peers[1], sent...)
		}
		n.run(stepDuration)
		if len(target.findLink(scriptedLink).puller.requests) > 0 {
			target.HandleFrame(n.now, scriptedLink, &wire.Frame{Bodies: []*message.Message{nil}})
			n.announceScripted(wire.StreamLive, sent...)
		}
	}
	n.assertLogs(n.peers, sent...)
}

func TestDeclineSparesOffersThatFollowTheAnswer(t *testing.T) {
	n := newNetwork(t)
	target, chain := n.peers[0], n.signChain(2)
	n.run(5 * time.Second)
	n.release(target, chain[1])
	n.sendScripted(greeting)
	n.announceScripted(wire.StreamLive, chain[1]) // it never answers, so the repair lasts repairTimeout
	n.run(repairDelay + time.Second)
	for _, neighbor := range n.peers[1:] {
		neighbor.editFrame = func(frame *wire.Frame) { frame.Bodies = nil }
		n.release(neighbor, chain...)
	}
	target.editFrame = func(frame *wire.Frame) {
		if frame.DeclinedEnd > 0 {
			t.Fatal("an offer was declined on an answer that preceded it")
		}
	}
	n.runWithScriptedKeepalive(repairTimeout)
}

func TestSilentAnnouncerDoesNotPreventTheDeclineOfAnother(t *testing.T) {
	n := newNetworkOfSize(t, 20)
	target, forged := n.peers[0], n.signChain(2)[1]
	index := slices.IndexFunc(target.links, func(l *link) bool { return !l.isOutbound && target.findOutboundLink(l.peer) == nil })
	inbound := target.links[index]
	n.release(target, forged)
	n.sendScripted(greeting)
	n.announceScripted(wire.StreamHistory, forged)
	n.peers[inbound.peer].log.AppendMessage(forged, n.now.Network)
	if n.runWithScriptedKeepalive(repairDelay + repairTimeout + 2*time.Second); inbound.receiver.queues[wire.StreamLive].getSettled() != 1 {
		t.Error("the orphan still blocks the link of its second announcer")
	}
}

// signSuccessorsInGap gives peer 0 a time gap, and returns the second messages of count channels whose
// first ones all others have removed.
func (n *network) signSuccessorsInGap(count int) (successors []*message.Message) {
	var removed []*message.Message
	for range count {
		chain := n.signChain(2)
		removed, successors = append(removed, chain[0]), append(successors, chain[1])
	}
	for _, holder := range n.peers[1:] {
		n.release(holder, removed...)
		holder.log.RetainLast(0)
	}
	n.addTimeGap(n.peers[:1])
	n.run(5 * time.Second)
	return successors
}

func TestOrphansOfOneLinkDelayNoOtherRepair(t *testing.T) {
	n := newNetwork(t)
	successors := n.signSuccessorsInGap(1)
	n.sendScripted(greeting)
	for range 200 {
		forged := n.signChain(2)[1]
		n.release(n.peers[0], forged)
		n.announceScripted(wire.StreamHistory, forged)
	}
	n.runWithScriptedKeepalive(repairDelay + time.Second)
	n.release(n.peers[1], successors...)
	n.runWithScriptedKeepalive(2 * repairDelay)
	n.assertLogs(n.peers[:1], nil, successors[0])
}

func TestSkipsKeepUpWithThePeakRate(t *testing.T) {
	n := newNetwork(t)
	successors := n.signSuccessorsInGap(2000)
	for batch := range slices.Chunk(successors, 200) {
		for _, holder := range n.peers[1:] {
			n.release(holder, batch...)
		}
		n.run(time.Second)
	}
	if n.run(5 * time.Second); n.peers[0].countLogged(successors) != len(successors) {
		t.Errorf("%d of %d successors are delivered", n.peers[0].countLogged(successors), len(successors))
	}
}

// enableTokens gives peer 0 the default threshold for strict mode.
func (n *network) enableTokens() {
	n.peers[0].Limiter.SetRoster(rostertest.NewRosterWithTokens(n.t, len(n.peers), fasttoken.NewKey(0), func(parameters *roster.Parameters) {
		parameters.MaxBroadcastRate = 100
	}))
	n.run(5 * time.Second)
}

func TestOrphanCountsOnceTowardTheFloodThreshold(t *testing.T) {
	n := newNetwork(t)
	n.enableTokens()
	n.sendScripted(greeting)
	orphans := n.signChain(101)[1:]
	n.release(n.peers[0], orphans...)
	for range 20 {
		n.announceScripted(wire.StreamOrphan, orphans...)
		n.run(sweepInterval)
	}
	if n.peers[0].Limiter.WasStrict(n.now.Local) {
		t.Error("100 orphans caused strict mode")
	}
}

func TestAnnouncementsWithoutBodiesCauseNoStrictMode(t *testing.T) {
	n := newNetwork(t)
	n.enableTokens()
	n.sendScripted(greeting)
	n.announceScripted(wire.StreamOrphan, n.signChain(streamWindow)...)
	if n.announceScripted(wire.StreamLive, n.signChain(streamWindow)...); n.peers[0].Limiter.WasStrict(n.now.Local) {
		t.Error("the announcements of one neighbor caused strict mode")
	}
}

func TestSlowNodeOpensFewLinksAndRequests(t *testing.T) {
	n := newNetworkOfSize(t, 33)
	slow := n.peers[0]
	n.cutOff(slow)
	var missed []*message.Message
	for range streamWindow {
		missed = append(missed, n.signChain(1)...)
	}
	for _, server := range n.peers[1:] {
		n.release(server, missed...)
		server.editFrame = func(frame *wire.Frame) { frame.Bodies = nil } // they are stuck in the downlink
	}
	n.run(5 * time.Second)
	n.start(0)
	n.run(500 * time.Millisecond)
	requestCount := 0
	for _, neighbor := range slow.links {
		requestCount += len(neighbor.puller.requests)
	}
	n.run(9 * time.Second)
	if outboundCount, _ := slow.CountLinks(); requestCount > 24 || outboundCount > outboundLinkTarget {
		t.Errorf("%d requests were open at first, and %d outbound links are; expected at most 24 and %d", requestCount, outboundCount, outboundLinkTarget)
	}
}

func TestFullOrphanSetAdmitsWhatSeveralNeighborsHaveDelivered(t *testing.T) {
	n := newNetwork(t)
	successors := n.signSuccessorsInGap(1)
	n.peers[0].editFrame = skipRuns
	n.release(n.peers[0], n.signChain(2*streamWindow + 1)[1:]...)
	for _, holder := range n.peers[1:] {
		n.release(holder, successors...)
	}
	n.run(2 * repairDelay)
	n.assertLogs(n.peers[:1], nil, successors[0])
}

func TestReusedTokensCloseNoHonestLink(t *testing.T) {
	n, stock := newStrictNetwork(t)
	for range 2 * maxInvalidTokenCount {
		n.peers[0].log.AppendMessage(attachToken(n.signChain(1)[0], stock[0]), n.now.Network)
	}
	if n.run(stallTimeout / 2); n.countEvents(counter.LinkClosedProtocolError) > 0 || n.countEvents(counter.TokenInvalid) < maxInvalidTokenCount {
		t.Errorf("%d links were closed after %d invalid tokens", n.countEvents(counter.LinkClosedProtocolError), n.countEvents(counter.TokenInvalid))
	}
}

func TestBacklogOfAShortStallIsNoFlood(t *testing.T) {
	n := newNetwork(t)
	n.enableTokens()
	n.cutOff(n.peers[0])
	backlog := n.signChain(7 * 60)
	n.release(n.peers[1], backlog...)
	n.run(7 * time.Second)
	n.peers[0].isCutOff = false
	n.run(5 * time.Second)
	if n.assertLogs(n.peers, backlog...); n.peers[0].Limiter.WasStrict(n.now.Local) {
		t.Error("7 s at two thirds of the threshold caused strict mode")
	}
}

func TestUndecidableOrphanOutsideATimeGapIsDeclined(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	_, forged := n.signPair(0)
	for _, holder := range n.peers[4:] {
		holder.log.AppendMessage(forged, n.now.Network)
	}
	if n.run(2 * declineTimeout); n.peers[0].IsCatchingUp() {
		t.Error("the orphan still blocks peer 0")
	}
}

func TestRepeatedReconnectionDelaysNoMessage(t *testing.T) {
	n := newNetwork(t)
	sent := n.signChain(1)
	for step := range 12 {
		n.peers[0].HandleLinkDown(n.now.Local, scriptedLink)
		n.sendScripted(greeting)
		n.peers[0].findLink(scriptedLink).puller.hasSupplied = true
		if n.announceScripted(wire.StreamLive, sent...); step == 0 {
			n.release(n.peers[1], sent...)
		}
		n.run(500 * time.Millisecond)
	}
	n.assertLogs(n.peers, sent...)
}

func TestForgersCauseAGapOnlyInTheirOwnChannel(t *testing.T) {
	for _, forgerCount := range []int{2, 3} {
		n := newNetworkOfSize(t, 9)
		missedUntil := n.now.Network
		n.run(time.Minute)
		for _, returned := range n.peers[:5] {
			progress := returned.log.Progress()
			progress.MissedUntil = missedUntil
			returned.log.SetProgress(progress)
		}
		_, forged := n.signPair(0)
		for _, forger := range n.peers[9-forgerCount:] {
			forger.log.AppendMessage(forged, n.now.Network)
		}
		n.run(2 * declineTimeout)
		n.assertBlockedChannel(n.peers[:5], forged)
		n.assertLogs(n.peers[:5], nil)
		n.assertLogs(n.peers[5 : 9-forgerCount])
	}
}
