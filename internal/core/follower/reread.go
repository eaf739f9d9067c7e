package follower

import "treecast/internal/format/chain"

// The outbox resumes its search in the last checkpoints that an earlier process has stored, and must not have a
// damaged one fetched. So every node reads those at its start, whether or not it has a pending message.

// maxRereadCount bounds those reads. It covers a minute of checkpoints under load.
const maxRereadCount = 256

// rereader is the progress of those reads, which go backward from end.
type rereader struct {
	end            chain.Position
	remainingCount int
}

// IsRereading reports whether a damaged checkpoint may yet be fetched again for that reason.
func (follower *Follower) IsRereading() bool {
	return follower.rereader.remainingCount > 0 && follower.rereader.end > follower.head.Floor
}

// rereadStored continues until a read is in progress.
func (follower *Follower) rereadStored() {
	for r := &follower.rereader; follower.IsRereading(); r.remainingCount-- {
		checkpoint, err := follower.LoadCheckpoint(r.end - 1)
		if err != nil {
			return
		}
		if r.end--; checkpoint != nil {
			r.end = checkpoint.Listed.First
		}
	}
}
