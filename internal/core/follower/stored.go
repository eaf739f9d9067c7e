package follower

import (
	"slices"

	"treecast/internal/format/chain"
)

// Store keeps the checkpoints that list at least one message. The driver implements it, and no
// method waits for the disk. A checkpoint that it loses is fetched again.
type Store interface {
	// PutCheckpoint adds a checkpoint, in any order. It replaces any other at its own positions.
	PutCheckpoint(checkpoint *chain.Checkpoint)
	// ReadCheckpoint returns the checkpoint that lists position, or nil if that is absent or
	// damaged. An error means that the answer is unknown for now.
	ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error)
	// ListCheckpointRanges returns the positions of all stored checkpoints. It is called at start-up, and the caller owns the result.
	ListCheckpointRanges() chain.RangeSet
	// DropCheckpointsBefore lets the store delete the checkpoints that end at or before floor.
	DropCheckpointsBefore(floor chain.Position)
}

func (follower *Follower) storeCheckpoint(added *chain.Checkpoint) {
	if !added.Listed.IsEmpty() {
		follower.store.PutCheckpoint(added)
		follower.stored.Add(added.Listed)
	}
}

// DropBefore forgets the checkpoints before a position that is at most the floor, unless VerifyAncestors may still reach them.
func (follower *Follower) DropBefore(end chain.Position) {
	if len(follower.stored) > 0 && max(follower.stored[0].First, follower.unverified.First) < end {
		follower.store.DropCheckpointsBefore(end)
		follower.stored.Remove(chain.Range{End: end})
	}
}

// ReadCheckpoint returns the checkpoint that lists position, or nil if this node lacks it. The node fetches
// every checkpoint from the floor on, whoever reads it. An error means that the answer is unknown for now.
func (follower *Follower) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	checkpoint, err := follower.ReadApplied(position)
	if checkpoint == nil || !follower.epoch.Contains(&checkpoint.Header) {
		return nil, err
	}
	return checkpoint, nil
}

// ReadApplied is ReadCheckpoint, but also returns a void checkpoint, so that the node can undo its listings.
func (follower *Follower) ReadApplied(position chain.Position) (*chain.Checkpoint, error) {
	for _, known := range slices.Backward(follower.recent) {
		if known.Listed.Contains(position) {
			return known.Checkpoint, nil
		}
	}
	if !follower.stored.Contains(position) { // The store may still have an abandoned one.
		return nil, nil
	}
	return follower.store.ReadCheckpoint(position)
}

// LoadCheckpoint is ReadCheckpoint, and has the checkpoint fetched again if the store has lost it. Neighbors
// can observe that, so the outbox must not call it.
func (follower *Follower) LoadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	if !follower.stored.Contains(position) {
		return nil, nil
	}
	checkpoint, err := follower.ReadCheckpoint(position)
	if checkpoint == nil && err == nil {
		follower.stored.Remove(chain.Range{First: position, End: position + 1})
	}
	return checkpoint, err
}

// FindUnstored returns the first run of positions from first on, between the floor and the head, whose checkpoints this node lacks.
func (follower *Follower) FindUnstored(first chain.Position) chain.Range {
	return follower.stored.FindMissing(max(first, follower.head.Floor)).Intersect(chain.Range{End: follower.head.Listed.End})
}

// GetStoredEnd returns the position after the last stored checkpoint, or 0.
func (follower *Follower) GetStoredEnd() chain.Position {
	if len(follower.stored) == 0 {
		return 0
	}
	return follower.stored[len(follower.stored)-1].End
}
