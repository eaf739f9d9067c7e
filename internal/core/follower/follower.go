// Package follower is a node's copy of the chain: the newest epoch and checkpoint, the checkpoints
// above the floor (stored.go), their links to the head (ancestry.go), and the moments at which they take effect (effect.go).
//
// Everything in it has been verified. Nothing here can tell which messages are the node's own.
package follower

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
)

// recentCapacity checkpoints stay in memory. They include every height that is not replicated yet.
const recentCapacity = 2 * chain.MaxUnreplicatedCount

// Follower verifies and keeps checkpoints.
type Follower struct {
	network keys.NetworkID
	store   Store
	epoch   *chain.Epoch
	head    *chain.Header
	// recent has the latest heads of this epoch, oldest first. Heights may be missing between them.
	recent []arrival
	// stored has the positions whose checkpoint is in store.
	stored      chain.RangeSet
	hasConflict bool

	ancestry
	firstAbandoned chain.Position
	// undoPositions has the node forget what it has matched to them. It returns false while a read is in progress.
	undoPositions func(chain.Range) bool
}

type arrival struct {
	*chain.Checkpoint
	// arrivedAt is zero for the head from which the process started.
	arrivedAt clock.Instant
}

// New returns a Follower that resumes from a stored epoch and head, which may be nil, and a result of GetUnverified.
func New(network keys.NetworkID, store Store, epoch *chain.Epoch, head *chain.Checkpoint, unverified chain.Range, undoPositions func(chain.Range) bool) *Follower {
	follower := &Follower{
		network: network, store: store, epoch: epoch, head: &chain.Header{}, stored: store.ListCheckpointRanges(),
		firstAbandoned: chain.MaxPosition, undoPositions: undoPositions,
	}
	if head != nil {
		follower.head, follower.recent = &head.Header, []arrival{{Checkpoint: head}}
	} else if epoch != nil {
		follower.head = &epoch.Base
	}
	if unverified.End > 0 {
		follower.setUnverified(chain.Range{First: unverified.First, End: follower.head.Listed.End}, follower.head.ExtendHistoryHash())
	}
	return follower
}

// Epoch returns the newest epoch, or nil before the first.
func (follower *Follower) Epoch() *chain.Epoch { return follower.epoch }

// Head returns the newest checkpoint's header. Before an epoch's first, that is its base, and without an epoch it is zero.
func (follower *Follower) Head() *chain.Header { return follower.head }

// GetHeadCheckpoint returns the newest checkpoint of this epoch, or nil.
func (follower *Follower) GetHeadCheckpoint() *chain.Checkpoint {
	if len(follower.recent) == 0 {
		return nil
	}
	return follower.recent[len(follower.recent)-1].Checkpoint
}

// HasConflict reports whether this epoch's directories have signed two different chains.
func (follower *Follower) HasConflict() bool { return follower.hasConflict }

// FindValidEnd returns the position from which next voids this node's listings. A checkpoint across the epoch's valid end
// is of another branch, and void as a whole, because a new head would replace it before VerifyAncestors could read it.
func (follower *Follower) FindValidEnd(next *chain.Epoch) (chain.Position, error) {
	validEnd := next.GetValidEnd(follower.epoch.ID())
	checkpoint, err := follower.ReadApplied(validEnd)
	if checkpoint != nil && validEnd < follower.head.Listed.End {
		validEnd = checkpoint.Listed.First
	}
	return validEnd, err
}

// SetEpoch moves to a verified epoch with a higher number, and forgets the checkpoints from validEnd on, which is the result of FindValidEnd.
func (follower *Follower) SetEpoch(next *chain.Epoch, validEnd chain.Position) {
	follower.expectHistory(next.Base.Listed.End, next.Base.ExtendHistoryHash())
	if follower.epoch != nil {
		if validEnd < next.GetValidEnd(follower.epoch.ID()) {
			follower.firstAbandoned = min(follower.firstAbandoned, validEnd)
		}
		follower.stored.Remove(chain.Range{First: validEnd, End: chain.MaxPosition})
		follower.unverified.First = min(follower.unverified.First, validEnd)
	}
	follower.epoch, follower.head, follower.recent, follower.hasConflict = next, &next.Base, nil, false
}

// Result is what became of a checkpoint that was added.
type Result uint8

// The values of Result.
const (
	// ResultIgnored: the node has a checkpoint of those positions, or cannot take one now.
	ResultIgnored Result = iota
	// ResultStored: it lies below the head, and the node lacked it.
	ResultStored
	// ResultHead: it is the new head.
	ResultHead
)

// AddCheckpoint verifies and keeps a checkpoint of any height.
func (follower *Follower) AddCheckpoint(now clock.Instant, added *chain.Checkpoint) (Result, error) {
	if err := follower.epoch.VerifyCheckpoint(follower.network, added); err != nil {
		return ResultIgnored, err
	}
	switch follower.hasConflict = follower.hasConflict || follower.isConflicting(added); {
	case follower.hasConflict: // Positions are ambiguous until the next epoch.
	case added.Epoch == follower.epoch.ID() && added.Height > follower.head.Height:
		if len(follower.recent) == recentCapacity {
			follower.recent = slices.Delete(follower.recent, 0, 1)
		}
		follower.expectHistory(added.Listed.First, added.HistoryHash)
		follower.head, follower.recent = &added.Header, append(follower.recent, arrival{added, now})
		follower.storeCheckpoint(added)
		return ResultHead, nil
	case follower.stored.FindMissing(added.Listed.First).First < added.Listed.End && follower.prepareReplacement(added):
		follower.storeCheckpoint(added)
		return ResultStored, nil
	}
	return ResultIgnored, nil
}

// isConflicting leaves the heads from before a skip to VerifyAncestors, because the operator does not see one node's conflict.
func (follower *Follower) isConflicting(added *chain.Checkpoint) bool {
	return slices.ContainsFunc(follower.recent, func(known arrival) bool {
		isOnBranch := known.Listed.First >= follower.unverified.End || &known.Header == follower.head
		return isOnBranch && known.Epoch == added.Epoch && !canPrecede(known.Checkpoint, added) && !canPrecede(added, known.Checkpoint)
	})
}

// canPrecede reports whether earlier can be later or one of its ancestors. Across missing heights it has only the monotonic fields to compare.
func canPrecede(earlier, later *chain.Checkpoint) bool {
	switch later.Height {
	case earlier.Height:
		return later.Hash() == earlier.Hash()
	case earlier.Height + 1:
		return later.Previous == earlier.Hash()
	}
	return earlier.Height < later.Height && earlier.Time <= later.Time && earlier.Listed.End <= later.Listed.First &&
		earlier.ReplicatedHeight <= later.ReplicatedHeight
}

// ListRecent returns the checkpoints of this epoch above a height that are still in memory, oldest first.
func (follower *Follower) ListRecent(after chain.Height) (checkpoints []*chain.Checkpoint) {
	first := len(follower.recent)
	for first > 0 && follower.recent[first-1].Height > after {
		first--
	}
	for _, known := range follower.recent[first:] {
		checkpoints = append(checkpoints, known.Checkpoint)
	}
	return checkpoints
}
