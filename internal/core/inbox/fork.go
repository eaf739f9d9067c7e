package inbox

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// Bounds of Forks.
const (
	maxSkippedHeadCount = 8
	// The node keeps the latest resumptions, and of the earlier ones those after the longest stalls. A restoration
	// of most hosts stalls the chain for longer than an election does, or than one corrupt directory can.
	latestResumptionCount, longestResumptionCount = 64, 64
	// A skipped head below the floor is shown to the neighbors while this many heads arrive, which takes at least a minute.
	skippedHeadLifetime = 256
)

// Forks keeps the invariant of Void for two branches of one epoch, where no epoch says which one is void. The proof is a chain.Conflict.
//
// A node that skips heights compares its last head with the checkpoints that it takes next. If the floor has passed that head, its
// neighbors compare it with their resumptions: a branch cannot advance while most relays are on another one, so it stalls meanwhile.
type Forks struct {
	// Skipped are the heads after which this node has missed checkpoints, until it knows that they are ancestors of the present one.
	Skipped []SkippedHead
	// Resumptions are heads that followed a stall, oldest first.
	Resumptions []chain.SignedHeader
	// Own has the head of a branch that this node has left, until the messages of that are listed again.
	Own chain.Conflict
	// Loss is the latest conflict that any node has reported. The log has its gap up to RecordedUntil.
	Loss          chain.Conflict
	RecordedUntil clock.Network
}

// SkippedHead is an element of Forks.Skipped.
type SkippedHead struct {
	Head chain.SignedHeader
	// LogEnd is the log's end at the skip. IsComplete: all of the head's replicated positions were done.
	LogEnd     Position
	IsComplete bool
}

func (forks Forks) clone() Forks {
	forks.Skipped, forks.Resumptions = slices.Clone(forks.Skipped), slices.Clone(forks.Resumptions)
	return forks
}

// recordSkip follows the replacement of previous, which may be nil, by a head that is not known to descend from it.
func (inbox *Inbox) recordSkip(previous *chain.Checkpoint) {
	if skipped := &inbox.forks.Skipped; previous != nil && previous.Listed.End > 0 {
		added := SkippedHead{previous.GetSignedHeader(), inbox.Log.End(), inbox.GetCompleteEnd() >= previous.ReplicatedEnd}
		*skipped, inbox.skipHeadCount = append((*skipped)[:min(len(*skipped), maxSkippedHeadCount-1)], added), inbox.pool.headCount
	}
}

// recordResumption keeps head if it follows a stall. The directories sign at least once per follower.EffectDelay,
// and another branch needs one more to have a message accepted.
func (inbox *Inbox) recordResumption(previous *chain.Header, head *chain.Checkpoint) {
	if kept := &inbox.forks.Resumptions; head.Time.Sub(previous.Time).Seconds() > follower.EffectDelay.Seconds()*float64(head.Height-previous.Height+1) {
		if *kept = append(*kept, head.GetSignedHeader()); len(*kept) > latestResumptionCount+longestResumptionCount {
			shortest := slices.Index(*kept, slices.MinFunc((*kept)[:len(*kept)-latestResumptionCount], compareStalls))
			*kept = slices.Delete(*kept, shortest, shortest+1)
		}
		inbox.persistence.isSaveUrgent = true
	}
}

// compareStalls orders resumptions by the time for which nothing was replicated before them.
func compareStalls(a, b chain.SignedHeader) int {
	return cmp.Compare(a.Time.Sub(a.ReplicatedTime), b.Time.Sub(b.ReplicatedTime))
}

// compareWithSkipped takes a verified checkpoint that the node is about to apply.
func (inbox *Inbox) compareWithSkipped(checkpoint *chain.Checkpoint) {
	forks := &inbox.forks
	for index := range forks.Skipped {
		if skipped := &forks.Skipped[index]; skipped.Head.Time > forks.Own.Abandoned.Time && skipped.Head.ToCheckpoint().Contradicts(checkpoint) {
			if forks.Own = (chain.Conflict{Abandoned: skipped.Head, Rival: checkpoint.GetSignedHeader()}); !skipped.IsComplete {
				inbox.reportOwnConflict()
			}
		}
	}
}

// reportOwnConflict says that a message of the branch that the node has left, if there is one, may not be listed again.
func (inbox *Inbox) reportOwnConflict() { inbox.HandleConflict(&inbox.forks.Own) }

// GetConflict returns Forks.Loss. The caller must not modify or retain it.
func (inbox *Inbox) GetConflict() *chain.Conflict { return &inbox.forks.Loss }

// HandleConflict ignores a report that is invalid, or adds nothing to the known one.
func (inbox *Inbox) HandleConflict(reported *chain.Conflict) {
	forks, head, known := &inbox.forks, &reported.Abandoned, &inbox.forks.Loss.Abandoned
	isLater := head.Epoch > known.Epoch || head.Epoch == known.Epoch && head.Time > max(known.Time, forks.RecordedUntil)
	if !isLater || !inbox.Chain.Epoch().VerifyConflict(inbox.Roster.NetworkID(), reported) {
		return
	}
	if head.Epoch > known.Epoch { // The earlier one's dates may be false.
		forks.RecordedUntil = 0
	}
	forks.Loss, inbox.persistence.isSaveUrgent = *reported, true
}

// ListUncomparedHeads yields the skipped heads that the floor has passed, for the neighbors' HandleSkippedHead. The caller must not modify or retain them.
func (inbox *Inbox) ListUncomparedHeads() iter.Seq[*chain.SignedHeader] {
	return func(yield func(*chain.SignedHeader) bool) {
		for index := range inbox.forks.Skipped {
			if skipped := &inbox.forks.Skipped[index]; inbox.isBelowFloor(skipped) && !yield(&skipped.Head) {
				return
			}
		}
	}
}

func (inbox *Inbox) isBelowFloor(skipped *SkippedHead) bool {
	return skipped.Head.Listed.End <= inbox.Chain.Head().Floor
}

// HandleSkippedHead reports a loss if a neighbor's head, which is not verified, is of an abandoned branch.
func (inbox *Inbox) HandleSkippedHead(head *chain.SignedHeader) {
	checkpoint := head.ToCheckpoint()
	isRival := func(kept chain.SignedHeader) bool { return kept.ToCheckpoint().Contradicts(checkpoint) }
	if index := slices.IndexFunc(inbox.forks.Resumptions, isRival); index >= 0 {
		inbox.HandleConflict(&chain.Conflict{Abandoned: *head, Rival: inbox.forks.Resumptions[index]})
	}
}

// sweepForks forgets the skipped heads whose comparison has ended, and Own once no message awaits another listing.
func (inbox *Inbox) sweepForks() {
	forks := &inbox.forks
	if inbox.Chain.GetUnverified().End > 0 {
		return
	}
	forks.Skipped = slices.DeleteFunc(forks.Skipped, func(skipped SkippedHead) bool {
		if skipped.Head.Time <= forks.Own.Abandoned.Time || !inbox.isBelowFloor(&skipped) {
			return true
		}
		if rival := forks.Loss.Rival.ToCheckpoint(); skipped.Head.ToCheckpoint().Contradicts(rival) {
			return inbox.undoDeliveriesSince(rival.ReplicatedTime, skipped.LogEnd) == nil // The branches part shortly before that resumption.
		}
		return inbox.pool.headCount-inbox.skipHeadCount > skippedHeadLifetime
	})
	if len(inbox.void.Unlisted) == 0 {
		forks.Own = chain.Conflict{}
	}
}

// mayBeBehind reports whether reportedAt lies in the future of a time that is not proven, which would cut its gap short.
func (inbox *Inbox) mayBeBehind(reportedAt clock.Network) bool {
	return !inbox.isTimeProven && reportedAt > max(inbox.now.Network, inbox.Chain.Head().Time)
}

// recordConflict appends the gap of Forks.Loss. The headers do not show where the branches part, so the first gap has no start.
// A replaced single directory can sign any number of conflicts alone, so its second gap ends with its term, and is the last.
func (inbox *Inbox) recordConflict() {
	forks, head := &inbox.forks, &inbox.forks.Loss.Abandoned
	if head.Time <= forks.RecordedUntil || inbox.now.Local < inbox.nextGapAt || inbox.mayBeBehind(head.Time) {
		return
	}
	from, until := forks.RecordedUntil, min(head.Time, max(inbox.now.Network, inbox.Chain.Head().Time))
	forks.RecordedUntil, inbox.nextGapAt = head.Time, inbox.now.Local.Add(gapInterval)
	if terms := inbox.Chain.Epoch().ListTermsFrom(head.Epoch); len(terms) > 1 && len(terms[0].Directories) == 1 && (from > 0 || until > terms[1].Start.Time) {
		until, forks.RecordedUntil = max(terms[1].Start.Time, 1), math.MaxInt64
	}
	if from >= until { // The previous report was dated in the future.
		from = 0
	}
	inbox.appendGap(Gap{From: from, Until: until})
	inbox.saveProgress(true)
}
