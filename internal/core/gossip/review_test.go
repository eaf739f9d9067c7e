package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

const (
	reviewedPeerCount = 20
	// reviewDeadline covers one review, from the refusal on.
	reviewDeadline = reviewDelay + reviewJitter + reviewTimeout + 5*time.Second
)

// skipRuns replaces announcements with skips, which keeps the streams moving.
func skipRuns(frame *wire.Frame) {
	frame.Ancestors = nil
	for index, run := range frame.Runs {
		frame.Runs[index] = wire.Run{Stream: run.Stream, First: run.First + uint64(len(run.ShortIDs))}
	}
}

func withholdLog(frame *wire.Frame) {
	skipRuns(frame)
	if frame.Listing != nil {
		frame.Listing = &wire.Listing{}
	}
}

// newRefusalNetwork returns a strict network in which all of the first peer's outbound
// neighbors withhold. All other peers hold count messages without a token.
func newRefusalNetwork(t *testing.T, count int) (*network, []*message.Message) {
	return newWithholdingNetwork(t, count, outboundLinkTarget)
}

func newWithholdingNetwork(t *testing.T, count, maxWithholderCount int) (*network, []*message.Message) {
	n := newNetworkOfSize(t, reviewedPeerCount)
	n.requireTokens()
	withholderCount := 0
	for _, neighbor := range n.peers[0].links {
		if neighbor.isUniform && withholderCount < maxWithholderCount {
			n.peers[neighbor.peer].editFrame = withholdLog
			withholderCount++
		}
	}
	var plain []*message.Message
	for range count {
		plain = append(plain, n.signChain(1)...)
	}
	for _, holder := range n.peers[1:] {
		n.release(holder, plain...)
	}
	n.peers[0].dialer.rotatedAt = n.now.Local.Add(time.Hour)
	return n, plain
}

func TestReviewRecoversAMessageThatTooFewNeighborsAnnounced(t *testing.T) {
	n, plain := newRefusalNetwork(t, 1)
	n.run(reviewDelay - 5*time.Second)
	n.assertLogs(n.peers[:1])
	n.run(reviewDeadline)
	n.assertLogs(n.peers, plain...)
	recovering := n.peers[0]
	outboundCount := recovering.countLinks(func(l *link) bool { return l.isOutbound && !l.isTemporary })
	if outboundCount != outboundLinkTarget || recovering.log.Progress().RefusedFrom != 0 {
		t.Errorf("%d outbound links and progress %+v remain; expected the review to have ended", outboundCount, recovering.log.Progress())
	}
}

func TestMessageWithOneAnnouncerIsRecoveredPromptly(t *testing.T) {
	n, plain := newWithholdingNetwork(t, 1, outboundLinkTarget-1)
	n.run(nearMissDelay - time.Second)
	n.assertLogs(n.peers[:1])
	n.run(promptReviewJitter + 4*time.Second)
	n.assertLogs(n.peers, plain...)
}

func TestPromptReviewsKeepTheirInterval(t *testing.T) {
	n, _ := newWithholdingNetwork(t, 1, outboundLinkTarget-corroborationCount+1)
	n.run(nearMissDelay + promptReviewJitter + time.Second)
	state := &n.peers[0].reviewer
	firstStartAt, plain := state.lastStartAt, n.signChain(1)
	for _, holder := range n.peers[1:] {
		n.release(holder, plain...)
	}
	n.run(promptReviewInterval + time.Second)
	if interval := state.lastStartAt.Sub(firstStartAt); firstStartAt == 0 || interval < promptReviewInterval {
		t.Errorf("reviews started at %v and %v later; expected an interval of at least %v", firstStartAt, interval, promptReviewInterval)
	}
}

func TestReviewOutlastsARestart(t *testing.T) {
	n, plain := newRefusalNetwork(t, 1)
	n.run(historyMargin + 10*time.Second)
	n.start(0)
	n.markCompared(n.peers[0])
	n.run(5 * time.Second)
	n.assertLogs(n.peers[:1])
	n.run(reviewDeadline - historyMargin)
	n.assertLogs(n.peers, plain...)
}

func TestReviewRecoversMoreMessagesThanItsTablesHold(t *testing.T) {
	const count = maxVoteCount + 2*wire.MaxListingCount
	n, _ := newRefusalNetwork(t, count)
	recovering := n.peers[0]
	n.run(20 * time.Second)
	for range reviewDeadline / sweepInterval {
		n.run(sweepInterval)
		if r := recovering.reviewer.current; r != nil && slices.ContainsFunc(r.voters, func(v voter) bool { return len(v.votes) >= maxVoteCount+wire.MaxListingCount }) {
			t.Fatal("a voter's table exceeds its bound")
		}
	}
	if recovering.log.End() != count || recovering.Counters[counter.MessageRecovered] == 0 {
		t.Errorf("the log has %d of %d messages, and %d came from a review", recovering.log.End(), count, recovering.Counters[counter.MessageRecovered])
	}
}

func TestReviewLeavesOutWhatFewRelaysHold(t *testing.T) {
	n := newNetworkOfSize(t, reviewedPeerCount)
	n.requireTokens()
	plain := n.signChain(1)
	n.release(n.peers[1], plain...)
	n.release(n.peers[2], plain...)
	n.run(10 * time.Second)
	for index := range n.peers {
		n.start(n.peers[index].Self) // which ends strict mode
		n.peers[index].editFrame = skipRuns
	}
	n.run(reviewDeadline)
	if n.assertLogs(n.peers[3:]); n.countEvents(counter.ReviewCompleted) == 0 {
		t.Error("no review has completed")
	}
}

func TestReviewPassesKeysThatOnlyOneVoterLists(t *testing.T) {
	n, plain := newRefusalNetwork(t, 1)
	for _, voting := range n.peers[1:] {
		if voting.editFrame != nil {
			continue
		}
		// The real page follows more unknown keys than a voter's table holds.
		pageCount := 0
		voting.editFrame = func(frame *wire.Frame) {
			if frame.Listing == nil || !slices.ContainsFunc(voting.links, func(l *link) bool { return l.peer == 0 }) {
				return
			}
			if pageCount++; pageCount > 2*maxVoteCount/wire.MaxListingCount {
				frame.Listing = &wire.Listing{Keys: []message.Key{n.peers[0].Inbox.GetKey(plain[0].Fingerprint())}}
				return
			}
			frame.Listing = &wire.Listing{}
			for range wire.MaxListingCount {
				frame.Listing.Keys = append(frame.Listing.Keys, message.Key{Hour: hour, Short: message.ShortID(voting.Random.Uint64())})
			}
		}
	}
	n.run(reviewDeadline)
	n.assertLogs(n.peers, plain...)
}

func TestReviewIsRepeatedUntilMostVotersAnswer(t *testing.T) { assertReviewIsRepeated(t, 0) }

// The 7 withholders and 4 honest voters are a majority, in which 4 votes are too few.
func TestReviewIsRepeatedIfSilentVotersMayHaveKeptAMessageOut(t *testing.T) {
	assertReviewIsRepeated(t, 4)
}

// assertReviewIsRepeated lets only answeringCount honest voters answer the first review.
func assertReviewIsRepeated(t *testing.T, answeringCount int) {
	n, plain := newRefusalNetwork(t, 1)
	var silent []*peer
	for _, voting := range n.peers[1:] {
		if voting.editFrame != nil {
			continue
		}
		if answeringCount--; answeringCount < 0 {
			voting.editFrame, silent = func(frame *wire.Frame) { frame.Listing = nil }, append(silent, voting)
		}
	}
	n.run(reviewDeadline)
	recovering := n.peers[0]
	if n.assertLogs(n.peers[:1]); recovering.Counters[counter.ReviewFailed] == 0 || recovering.log.Progress().RefusedFrom == 0 {
		t.Fatalf("progress is %+v; expected a failed review that is still due", recovering.log.Progress())
	}
	for _, voting := range silent {
		voting.editFrame = nil
	}
	n.run(4 * (reviewJitter + reviewTimeout))
	n.assertLogs(n.peers, plain...)
}

func TestReviewRecordsAGapIfRetentionHasRemovedTheRefusedMessage(t *testing.T) {
	n, _ := newRefusalNetwork(t, 1)
	n.run(20 * time.Second)
	for _, holder := range n.peers[1:] {
		holder.log.RetainLast(0)
	}
	n.run(reviewDeadline)
	if n.assertLogs(n.peers[:1], nil); n.peers[0].log.Progress().RefusedFrom != 0 {
		t.Errorf("progress is %+v; expected no further review", n.peers[0].log.Progress())
	}
}

func TestReviewRecordsNoGapIfTheLogHasEveryRemovedMessage(t *testing.T) {
	n, _ := newStrictNetwork(t)
	n.run(time.Minute)
	plain := n.signChain(1)
	for _, leaf := range n.peers[:corroborationCount] {
		n.release(leaf, plain...)
		n.run(time.Second)
	}
	for _, holder := range n.peers {
		holder.log.RetainLast(0)
	}
	n.run(reviewDeadline)
	if n.assertLogs(n.peers, plain...); n.countEvents(counter.ReviewCompleted) == 0 {
		t.Error("no review has completed")
	}
}
