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

// VoidsReplicated reports whether a quorum of an earlier term has signed that positions are replicated which the epoch voids.
func (epoch *Epoch) VoidsReplicated(network keys.NetworkID, signed *SignedHeader) bool {
	if signed.Epoch == 0 || signed.Epoch >= epoch.ID() || signed.ReplicatedEnd <= epoch.GetValidEnd(signed.Epoch) || int(signed.SignatureCount) > len(signed.Signatures) {
		return false
	}
	checkpoint := &Checkpoint{Header: signed.Header, Signatures: signed.Signatures[:signed.SignatureCount], hash: signed.ComputeHash()}
	return epoch.verifyQuorum(network, checkpoint) == nil
}
