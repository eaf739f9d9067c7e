package follower

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// A signature shows that a checkpoint was on some branch, and only Header.HistoryHash that it is on the head's. So after
// skipped positions or a new epoch, the follower checks the hashes from the head backward, until it reaches a checkpoint
// that it had verified before. One that does not match is abandoned: its positions are undone, and fetched again.

// maxVerifiedCount bounds the checkpoints that one event reads, so that cells are not delayed.
const maxVerifiedCount = 128

// ancestry is the state of that check.
type ancestry struct {
	// The checkpoints before unverified.First form one chain, and those from unverified.End on are the head's
	// ancestors. It is zero once they all are.
	unverified chain.Range
	// expectedHash is the history's hash at unverified.End.
	expectedHash chain.Hash
	// ownFloor and ownFloorTime are those of the head before the check. An earlier checkpoint has been fetched since, and proves nothing.
	ownFloor     chain.Position
	ownFloorTime clock.Network
	// isForked: the node's branch is known to part from the head's somewhere.
	isForked bool
}

// Undoer has the node forget what it has matched to abandoned positions. Its functions return false while a read is in progress.
type Undoer struct {
	// UndoPositions reads their checkpoints.
	UndoPositions func(chain.Range) bool
	// UndoBefore applies to all positions before end. Those above the node's floor were listed after floorTime.
	UndoBefore func(end chain.Position, floorTime clock.Network) bool
}

// GetUnverified returns the value from which New resumes.
func (follower *Follower) GetUnverified() chain.Range { return follower.unverified }

// IsVerified reports whether the node's listing of position is known to be on the head's branch, or lies below the floor.
func (follower *Follower) IsVerified(position chain.Position) bool {
	return position >= follower.unverified.End || position < follower.head.Floor
}

// TakeAbandoned returns the lowest position that was abandoned since the last call, or chain.MaxPosition.
func (follower *Follower) TakeAbandoned() (first chain.Position) {
	first, follower.firstAbandoned = follower.firstAbandoned, chain.MaxPosition
	return first
}

// expectHistory precedes a new head, according to which the positions before end have this hash.
func (follower *Follower) expectHistory(end chain.Position, hash chain.Hash) {
	verifiedEnd := follower.head.Listed.End
	if end == verifiedEnd && hash == follower.head.ExtendHistoryHash() {
		return
	}
	if follower.unverified.End > 0 {
		verifiedEnd = follower.unverified.First
	} else {
		follower.ancestry = ancestry{ownFloor: follower.head.Floor, ownFloorTime: follower.head.FloorTime}
	}
	follower.setUnverified(chain.Range{First: min(verifiedEnd, end), End: end}, hash)
}

// setUnverified ends the check at a zero hash, with which the chain starts, or restarts after a discarded history.
func (follower *Follower) setUnverified(unverified chain.Range, expectedHash chain.Hash) {
	if follower.unverified, follower.expectedHash = unverified, expectedHash; expectedHash == (chain.Hash{}) {
		follower.ancestry = ancestry{}
	}
}

// VerifyAncestors advances the check as far as the checkpoints are at hand.
func (follower *Follower) VerifyAncestors() {
	follower.rereadStored()
	for count := 0; count < maxVerifiedCount && follower.unverified.End > 0; count++ {
		unverified := follower.unverified
		switch checkpoint, err := follower.LoadCheckpoint(unverified.End - 1); {
		case err != nil || checkpoint == nil && unverified.End > follower.head.Floor:
			return
		case checkpoint != nil && checkpoint.ExtendHistoryHash() != follower.expectedHash:
			follower.abandonPositions(checkpoint.Listed)
			return
		case follower.isForked && unverified.First > 0 && (checkpoint == nil || checkpoint.Listed.First < follower.ownFloor):
			follower.abandonBefore(unverified.First)
			return
		case checkpoint == nil || unverified.IsEmpty():
			follower.ancestry = ancestry{}
		default:
			follower.setUnverified(chain.Range{First: unverified.First, End: checkpoint.Listed.First}, checkpoint.HistoryHash)
		}
	}
}

// prepareReplacement reports whether a checkpoint below the head can be stored. It first abandons each one that it
// overlaps, because VerifyAncestors could no longer find the difference.
func (follower *Follower) prepareReplacement(added *chain.Checkpoint) bool {
	if added.Listed.End > follower.unverified.End {
		return added.Listed.First >= follower.unverified.End
	}
	overlapped := chain.Range{First: chain.MaxPosition}
	for position := added.Listed.First; position < added.Listed.End; position++ {
		switch replaced, err := follower.ReadApplied(position); {
		case err != nil:
			return false
		case replaced != nil && replaced.Hash() != added.Hash():
			overlapped, position = chain.Range{First: min(overlapped.First, replaced.Listed.First), End: replaced.Listed.End}, replaced.Listed.End-1
		}
	}
	return overlapped.IsEmpty() || follower.abandonPositions(overlapped)
}

// abandonPositions returns false, and keeps the positions, while a read is in progress.
func (follower *Follower) abandonPositions(abandoned chain.Range) bool {
	abandoned.End = min(abandoned.End, follower.unverified.End)
	if !follower.undoer.UndoPositions(abandoned) {
		return false
	}
	follower.forgetCheckpoints(abandoned)
	return true
}

// abandonBefore ends the search for a fork that lies before all checkpoints which the node can compare.
func (follower *Follower) abandonBefore(end chain.Position) {
	if follower.undoer.UndoBefore(end, follower.ownFloorTime) {
		follower.forgetCheckpoints(chain.Range{End: end})
	}
}

func (follower *Follower) forgetCheckpoints(abandoned chain.Range) {
	for len(follower.recent) > 1 && follower.recent[0].Listed.First < abandoned.End {
		follower.recent = follower.recent[1:]
	}
	follower.stored.Remove(abandoned)
	follower.unverified.First, follower.isForked = min(follower.unverified.First, abandoned.First), true
	follower.firstAbandoned = min(follower.firstAbandoned, abandoned.First)
}
