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
	rereader       rereader
	firstAbandoned chain.Position
	undoer         Undoer
}

type arrival struct {
	*chain.Checkpoint
	// arrivedAt is zero for the head from which the process started.
	arrivedAt clock.Instant
}

// New returns a Follower that resumes from a stored epoch and head, which may be nil, and a result of GetUnverified.
func New(network keys.NetworkID, store Store, epoch *chain.Epoch, head *chain.Checkpoint, unverified chain.Range, undoer Undoer) *Follower {
	follower := &Follower{
		network: network, store: store, epoch: epoch, head: &chain.Header{}, stored: store.ListCheckpointRanges(),
		firstAbandoned: chain.MaxPosition, undoer: undoer,
	}
	if head != nil {
		follower.head, follower.recent = &head.Header, []arrival{{Checkpoint: head}}
	} else if epoch != nil {
		follower.head = &epoch.Base
	}
	follower.rereader = rereader{follower.GetStoredEnd(), maxRereadCount}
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

// HasConflict reports whether this epoch's directories have signed two branches, and most relays have confirmed neither since.
func (follower *Follower) HasConflict() bool { return follower.hasConflict }

// AlignFork moves fork to the start of this node's checkpoint across it. That one is of another branch, and void
// as a whole, because a new head would replace it before VerifyAncestors could read it.
func (follower *Follower) AlignFork(fork chain.Fork) (chain.Fork, error) {
	checkpoint, err := follower.ReadApplied(fork.End)
	if checkpoint != nil && fork.End < follower.head.Listed.End && checkpoint.Listed.First < fork.End {
		fork = chain.Fork{End: checkpoint.Listed.First}
	}
	return fork, err
}

// SwitchBranch continues from base, under the present epoch or a higher one. It forgets the checkpoints from validEnd on, which is aligned.
func (follower *Follower) SwitchBranch(epoch *chain.Epoch, base *chain.Header, validEnd chain.Position) {
	follower.expectHistory(base.Listed.End, base.ExtendHistoryHash())
	follower.isForked = follower.isForked || epoch == follower.epoch || validEnd < epoch.FindFork(follower.epoch).End
	if follower.epoch != nil {
		if validEnd < epoch.GetValidEnd(follower.epoch.ID()) {
			follower.firstAbandoned = min(follower.firstAbandoned, validEnd)
		}
		follower.stored.Remove(chain.Range{First: validEnd, End: chain.MaxPosition})
		follower.unverified.First = min(follower.unverified.First, validEnd)
	}
	follower.epoch, follower.head, follower.recent, follower.hasConflict = epoch, base, nil, false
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
	// ResultOtherBranch: most relays are on its branch. It can be added after SwitchBranch.
	ResultOtherBranch
)

// AddCheckpoint verifies and keeps a checkpoint of any height, unless it adds nothing.
func (follower *Follower) AddCheckpoint(now clock.Instant, added *chain.Checkpoint) (Result, error) {
	if follower.isRedundant(added) {
		return ResultIgnored, nil
	}
	if err := follower.epoch.VerifyCheckpoint(follower.network, added); err != nil {
		return ResultIgnored, err
	}
	// Of two branches, the one counts that most relays have confirmed after the other was signed.
	isConfirmedLater := added.Epoch == follower.epoch.ID() && added.ReplicatedTime > follower.head.Time
	switch isConflicting := follower.isConflicting(added); {
	case isConflicting && isConfirmedLater:
		return ResultOtherBranch, nil
	case isConflicting && follower.head.ReplicatedTime > added.Time:
	case isConflicting || follower.hasConflict && !isConfirmedLater:
		follower.hasConflict = true
	case added.Epoch == follower.epoch.ID() && added.Height > follower.head.Height:
		follower.hasConflict = false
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

// isRedundant reports whether added would change nothing even if it were valid, so that a replay costs no verification.
func (follower *Follower) isRedundant(added *chain.Checkpoint) bool {
	return follower.epoch != nil && follower.epoch.Contains(&added.Header) && !follower.hasConflict && added.Height <= follower.head.Height &&
		follower.stored.FindMissing(added.Listed.First).First >= added.Listed.End && !follower.isConflicting(added)
}

// isConflicting leaves the heads from before a skip to VerifyAncestors, because they may be of an abandoned branch.
func (follower *Follower) isConflicting(added *chain.Checkpoint) bool {
	for index, known := range slices.Backward(follower.recent) {
		if known.ContradictsOrder(added) {
			return true
		}
		if follower.unverified.End > 0 && !follower.hasPrevious(index) {
			break
		}
	}
	return false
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
