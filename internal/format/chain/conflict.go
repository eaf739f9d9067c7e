package chain

import "treecast/internal/format/keys"

// Conflict is two headers of one epoch that no chain has both of. It proves that the directories have signed two branches.
type Conflict struct {
	// Abandoned is the head of the branch whose messages may be lost. Its Epoch is 0 only in the zero Conflict.
	Abandoned, Rival SignedHeader
}

// Contradicts reports whether the checkpoints are of one epoch, and neither can be the other or one of its ancestors.
func (checkpoint *Checkpoint) Contradicts(other *Checkpoint) bool {
	hasOtherHistory := func(earlier, later *Checkpoint) bool {
		return earlier.Listed.End == later.Listed.First && !later.ContinuesHistory(&earlier.Header)
	}
	return checkpoint.ContradictsOrder(other) || checkpoint.Epoch == other.Epoch && (hasOtherHistory(checkpoint, other) || hasOtherHistory(other, checkpoint))
}

// ContradictsOrder is Contradicts without the comparison of HistoryHash.
func (checkpoint *Checkpoint) ContradictsOrder(other *Checkpoint) bool {
	return checkpoint.Epoch == other.Epoch && !canPrecede(checkpoint, other) && !canPrecede(other, checkpoint)
}

// canPrecede reports whether earlier can be later or one of its ancestors. Across missing heights it has only the monotonic fields to compare.
func canPrecede(earlier, later *Checkpoint) bool {
	switch later.Height {
	case earlier.Height:
		return later.hash == earlier.hash
	case earlier.Height + 1:
		return later.Previous == earlier.hash
	}
	return earlier.Height < later.Height && earlier.Time <= later.Time && earlier.Listed.End <= later.Listed.First &&
		earlier.ReplicatedHeight <= later.ReplicatedHeight
}

// VerifyConflict reports whether the directories of the epoch or of an earlier one have signed both headers, and these contradict
// each other. Their keys retire as in SignEpoch, and that of a single directory with its handover, unless they are the present ones.
func (epoch *Epoch) VerifyConflict(network keys.NetworkID, conflict *Conflict) bool {
	abandoned, rival := conflict.Abandoned.ToCheckpoint(), conflict.Rival.ToCheckpoint()
	term := epoch.FindTerm(abandoned.Epoch)
	if term.ID == 0 {
		return false
	}
	if terms := epoch.ListTermsFrom(term.ID); len(term.Directories) == 0 || len(terms) > 1 && terms[1].Start.isHandover() {
		term = epoch.GetTerm()
	}
	return abandoned.Contradicts(rival) && term.verifyQuorum(network, abandoned) == nil && term.verifyQuorum(network, rival) == nil
}

// ContinuesHistory reports whether header follows the listings of previous, and no others.
func (header *Header) ContinuesHistory(previous *Header) bool {
	return header.Listed.First == previous.Listed.End && header.HistoryHash == previous.ExtendHistoryHash()
}
