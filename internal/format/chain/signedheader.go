package chain

import "treecast/internal/format/keys"

// SignedHeader is a checkpoint without its verdicts. It has a fixed size.
type SignedHeader struct {
	Header
	SignatureCount uint8
	Signatures     [MaxDirectoryCount/2 + 1]Signature
}

// GetSignedHeader requires a checkpoint with at most a quorum of signatures.
func (checkpoint *Checkpoint) GetSignedHeader() SignedHeader {
	signed := SignedHeader{Header: checkpoint.Header}
	signed.SignatureCount = uint8(copy(signed.Signatures[:], checkpoint.Signatures))
	return signed
}

// ToCheckpoint returns a checkpoint without verdicts or an encoding, for a comparison or a verification. A SignatureCount out of range yields no signatures.
func (signed *SignedHeader) ToCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{Header: signed.Header, hash: signed.ComputeHash()}
	if int(signed.SignatureCount) <= len(signed.Signatures) {
		checkpoint.Signatures = signed.Signatures[:signed.SignatureCount]
	}
	return checkpoint
}

// Branch is the head of a chain that a later epoch has left, with the epoch under which it was signed.
type Branch struct {
	// Epoch is nil only in the zero Branch.
	Epoch *Epoch
	Head  SignedHeader
}

// VoidsReplicated reports whether the directories of branch have signed that positions are replicated which the epoch
// voids. Their keys retire as in SignEpoch, and a handover refutes every report of later positions.
func (epoch *Epoch) VoidsReplicated(network keys.NetworkID, branch *Branch) bool {
	head := &branch.Head
	if head.Epoch == 0 || head.Epoch != branch.Epoch.ID() || head.Epoch >= epoch.ID() {
		return false
	}
	if terms := epoch.ListTermsFrom(head.Epoch); terms[0].ID == head.Epoch && terms[1].Start.isHandover() && head.ReplicatedEnd > terms[1].Start.End {
		return false
	}
	validEnd := epoch.FindFork(branch.Epoch).End
	isRetired := branch.Epoch.Number()+1 < epoch.Number() && validEnd <= epoch.Base.Floor
	return !isRetired && head.ReplicatedEnd > validEnd && branch.Epoch.verifyQuorum(network, head.ToCheckpoint()) == nil
}
