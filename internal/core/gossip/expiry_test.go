package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
)

// pendingLog never finishes the read of a record.
type pendingLog struct{ inbox.Log }

func (pendingLog) ReadMessage(inbox.Position) (*message.Message, error) {
	return nil, memorylog.ErrInjected
}

// restartAt restarts all peers at another network time.
func (n *network) restartAt(now clock.Network) {
	n.now.Network = now
	for _, restarted := range n.peers {
		n.start(restarted.Self)
	}
}

func (p *peer) hasGapAt(missedAt clock.Network) bool {
	for position := range p.log.End() {
		if gap, isGap := p.log.ReadGap(position); isGap && gap.From <= missedAt && missedAt <= gap.Until {
			return true
		}
	}
	return false
}

func TestLateMessageThatExpiresGivesAGap(t *testing.T) {
	for name, returnDelay := range map[string]time.Duration{"before the return": time.Hour, "before its download": -2 * time.Second} {
		n := newNetwork(t)
		n.restartAt((hour + 16).Start())
		n.run(time.Minute)
		n.cutOff(n.peers[0])
		releasedAt, expiry := n.now.Network, n.peers[0].Inbox.GetExpiry(hour)
		n.release(n.peers[1], n.signChain(1)...)
		n.run(time.Minute)
		n.restartAt(expiry.Add(returnDelay))
		for _, server := range n.peers[1:] {
			server.Log = pendingLog{server.log}
		}
		n.run(3 * time.Second)
		for _, server := range n.peers[1:] {
			server.Log = server.log
		}
		if n.run(8 * time.Second); !n.peers[0].hasGapAt(releasedAt) || n.countEvents(counter.GapRecorded) != 1 {
			t.Errorf("expiry %s: %d gaps were recorded; expected one that covers the message", name, n.countEvents(counter.GapRecorded))
		}
	}
}

func TestTwoNeighborsWithAnExpiredMessageCauseNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	for _, liar := range n.peers[1:3] {
		liar.log.AppendMessage(n.signChain(1)[0], n.now.Network)
	}
	n.restartAt((hour + 30).Start())
	if n.run(time.Minute); n.countEvents(counter.GapRecorded) > 0 {
		t.Errorf("%d gaps were recorded", n.countEvents(counter.GapRecorded))
	}
}

func TestStepBackCausesNoGapForWhatWasDelivered(t *testing.T) {
	n := newNetwork(t)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(5 * time.Minute)
	for _, holder := range n.peers {
		holder.log.RetainLast(0)
	}
	n.restartAt(n.now.Network.Add(-time.Minute))
	if n.run(2 * time.Minute); n.countEvents(counter.GapRecorded) > 0 {
		t.Errorf("%d gaps were recorded", n.countEvents(counter.GapRecorded))
	}
}

func TestChannelOfAFutureHourContinuesAfterAStepBack(t *testing.T) {
	n := newNetwork(t)
	n.restartAt((hour + 3).Start())
	n.cutOff(n.peers[0])
	chain := messagetest.NewChannel(n.members.NetworkID(), "future").SignMany(hour+3, 2)
	n.release(n.peers[1], chain[0])
	n.run(time.Minute)
	n.restartAt(hour.Start().Add(time.Minute))
	n.run(10 * time.Second)
	n.release(n.peers[2], chain[1])
	n.run(5 * time.Second)
	n.assertLogs(n.peers, chain...)
}

func TestDeclinedOrphanThatNeighborsHaveDeliveredGivesAGap(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	_, second := n.signPair(0)
	n.addTimeGap(n.peers[:5])
	n.run(time.Minute)
	releasedAt := n.now.Network
	for _, holder := range n.peers[5:] {
		holder.log.AppendMessage(second, releasedAt)
	}
	if n.run(2 * declineTimeout); !n.peers[0].hasGapAt(releasedAt) && n.peers[0].countLogged([]*message.Message{second}) == 0 {
		t.Error("the log has neither the message nor a gap")
	}
}

func TestSpareLinksConfirmAnExpiryThatMostNeighborsWithhold(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	returned := n.peers[0]
	n.restartAt((hour + 16).Start())
	n.run(time.Minute)
	n.cutOff(returned)
	releasedAt := n.now.Network
	n.release(n.peers[1], n.signChain(1)...)
	n.run(time.Minute)
	n.restartAt(returned.Inbox.GetExpiry(hour).Add(time.Hour))
	n.cutOff(returned)
	n.run(5 * time.Second)
	n.start(0)
	n.run(stepDuration)
	withholderCount := 0
	for _, neighbor := range returned.links {
		if neighbor.isUniform && withholderCount < 6 {
			n.peers[neighbor.peer].editFrame = withholdLog
			withholderCount++
		}
	}
	if n.run(5 * time.Second); withholderCount < 6 || returned.hasGapAt(releasedAt) {
		t.Fatal("two witnesses sufficed for a gap")
	}
	if n.run(10 * time.Second); !returned.hasGapAt(releasedAt) {
		t.Error("no gap covers the expired message")
	}
}

func TestLossBeforeAStepBackGivesNoGapsAtLaterLinks(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.restartAt((hour + 1).Start())
	n.release(n.peers[0], n.signChain(1)...)
	n.run(time.Minute)
	n.now.Network = hour.Start()
	for _, erased := range n.peers {
		n.eraseLog(erased)
	}
	n.run(time.Minute)
	n.assertTimeGaps(n.peers, true)
	gapCount := n.countEvents(counter.GapRecorded)
	if n.run(2 * rotationInterval); n.countEvents(counter.GapRecorded) != gapCount {
		t.Errorf("running nodes have recorded %d further gaps", n.countEvents(counter.GapRecorded)-gapCount)
	}
}

func TestExpiryClaimGivesAGapToALogThatLacksTheLastMessage(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	chain := n.signChain(wire.MaxListingCount + 10)
	for _, holder := range n.peers {
		n.release(holder, chain[:len(chain)-1]...)
		holder.log.RetainLast(len(chain) - 5*int(holder.Self%2))
	}
	n.now.Network = n.now.Network.Add(time.Second)
	for _, holder := range n.peers[1:] {
		n.release(holder, chain[len(chain)-1])
	}
	n.restartAt((hour + 30).Start())
	n.run(time.Minute)
	n.assertTimeGaps(n.peers[:1], true)
}

func TestEqualLogsGetNoGapAfterAStopThatOutlastsTheLifetime(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	sent := n.signChain(1)
	for _, holder := range n.peers {
		n.release(holder, sent...)
	}
	n.restartAt((hour + 30).Start())
	n.run(time.Minute)
	n.assertTimeGaps(n.peers, false)
}
