package node

import (
	"slices"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// The node reports a complete log only on present evidence: it has had the network's newest head within
// follower.StaleTimeout, and its readers see every position of that head.

const (
	// markInterval is the least time between two completeness marks.
	markInterval = 250 * time.Millisecond
	// A proof of a majority is requested proofLeadTime before the head is stale.
	proofLeadTime = 3 * time.Second
	// An acceptance takes over half of the relays, and a fifth may lie. With these steps, the score of the replies
	// rises if over 5 in 14 are ahead.
	aheadStep, levelStep          = 9, -5
	aheadThreshold, maxAheadScore = 45, 216
)

// completenessMark says that the network had listed only the positions before end at confirmedAt.
type completenessMark struct {
	confirmedAt clock.Local
	end         chain.Position
	// Once isDone, those positions lie before logEnd in the log.
	isDone bool
	logEnd inbox.Position
}

// completeness is the evidence that the log is complete.
type completeness struct {
	// The node has run without a pause from resumedAt until tickedAt.
	resumedAt, tickedAt clock.Local
	head                *chain.Header
	headArrivedAt       clock.Local
	// unsynced are the marks that readers do not see yet, oldest first. markedAt is the confirmedAt of the newest mark,
	// and completeAt that of the newest one that they see.
	unsynced             []completenessMark
	markedAt, completeAt clock.Local
	// aheadScore rises with each reply to a survey from a relay with a head that this node lacks.
	aheadScore int
	// areRelaysAhead holds from aheadThreshold until the score is back at 0, so that no dip by chance ends it.
	areRelaysAhead bool
}

func (state *completeness) recordReply(isAhead bool) {
	step := levelStep
	if isAhead {
		step = aheadStep
	}
	state.aheadScore = min(max(state.aheadScore+step, 0), maxAheadScore)
	state.areRelaysAhead = state.aheadScore >= aheadThreshold || state.areRelaysAhead && state.aheadScore > 0
}

// hasPaused ignores a pause of up to follower.MinAcceptanceDelay, because no message is both listed and accepted within it.
func (state *completeness) hasPaused(now clock.Local) bool {
	return now.Sub(state.tickedAt) > follower.MinAcceptanceDelay
}

func (state *completeness) isRecent(confirmedAt, now clock.Local) bool {
	return now.Sub(confirmedAt) <= follower.StaleTimeout && state.resumedAt.Sub(confirmedAt) <= follower.MinAcceptanceDelay
}

func (state *completeness) isComplete(now clock.Local) bool {
	return !state.hasPaused(now) && state.isRecent(state.completeAt, now)
}

func (node *Node) updateCompleteness() {
	state, now, head := &node.completeness, node.now.Local, node.inbox.Chain.Head()
	if state.hasPaused(now) {
		state.resumedAt = now
	}
	if state.tickedAt = now; head != state.head {
		state.head, state.headArrivedAt = head, now
	}
	if confirmedAt := node.confirmHead(); confirmedAt.Sub(state.markedAt) >= markInterval {
		state.unsynced, state.markedAt = append(state.unsynced, completenessMark{confirmedAt: confirmedAt, end: head.Listed.End}), confirmedAt
	}
	for index := range state.unsynced {
		mark := &state.unsynced[index]
		if !mark.isDone && node.inbox.GetCompleteEnd() >= min(mark.end, head.Listed.End) {
			mark.isDone, mark.logEnd = true, node.inbox.Log.End()
		}
		if mark.isDone && node.inbox.Log.SyncedEnd() >= mark.logEnd {
			state.completeAt = mark.confirmedAt
		}
	}
	state.unsynced = slices.DeleteFunc(state.unsynced, func(mark completenessMark) bool {
		return mark.confirmedAt <= state.completeAt || !state.isRecent(mark.confirmedAt, now)
	})
}

// confirmHead returns the latest time at which the network is known to have had no newer head than this node's, or 0. The head's own
// time is one. If no successor follows, the neighbors can only confirm that once the probes have ruled out a partition as the cause.
// A partition of the links alone lets the probes pass, and shows in their replies.
func (node *Node) confirmHead() clock.Local {
	state, now := &node.completeness, node.now.Local
	if !node.isTimeTrusted() || node.inbox.Chain.HasConflict() {
		return 0
	}
	signedAt := min(node.now.ToLocal(state.head.Time), state.headArrivedAt)
	if state.areRelaysAhead {
		return signedAt
	}
	if overdueAt := max(signedAt.Add(follower.EffectDelay), state.resumedAt); node.prober.GetProvenAt() >= overdueAt {
		return max(signedAt, node.gossip.GetHeadConfirmedAt())
	} else if now.Sub(signedAt) > follower.StaleTimeout-proofLeadTime {
		node.prober.RequestProof(overdueAt)
	}
	return signedAt
}
