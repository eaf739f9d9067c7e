package chain

import (
	"slices"

	"treecast/internal/format/keys"
)

// minGroupQuorum is the quorum of 4 directories. It exceeds the 2 that can fork the chain of any epoch.
const minGroupQuorum = 3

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
	isSigned := func(checkpoint *Checkpoint) bool { return term.verifyQuorum(network, checkpoint) == nil }
	if terms := epoch.ListTermsFrom(term.ID); len(term.Directories) == 0 || len(terms) > 1 && terms[1].Start.isHandover() {
		isSigned = func(checkpoint *Checkpoint) bool { return epoch.GetTerm().hasSignedEarlier(network, checkpoint) }
	}
	return abandoned.Contradicts(rival) && isSigned(abandoned) && isSigned(rival)
}

// hasSignedEarlier is verifyQuorum for a checkpoint of an earlier term, in which the directories may have had other indexes.
// It takes minGroupQuorum signatures of 6 directories too, because that term may have had only 4.
func (term Term) hasSignedEarlier(network keys.NetworkID, checkpoint *Checkpoint) bool {
	quorum, input := min(term.GetQuorum(), minGroupQuorum), getSignatureInput(network, checkpoint.hash)
	unmatched, signerCount := slices.Clone(term.Directories), 0
	for offset, signed := range checkpoint.Signatures {
		if signerCount+len(checkpoint.Signatures)-offset < quorum {
			return false
		}
		if index := slices.IndexFunc(unmatched, func(directory Directory) bool { return directory.Key.Verify(input, signed.Value[:]) }); index >= 0 {
			unmatched, signerCount = slices.Delete(unmatched, index, index+1), signerCount+1
		}
	}
	return signerCount >= quorum && checkpoint.Validate() == nil
}

// ContinuesHistory reports whether header follows the listings of previous, and no others.
func (header *Header) ContinuesHistory(previous *Header) bool {
	return header.Listed.First == previous.Listed.End && header.HistoryHash == previous.ExtendHistoryHash()
}
