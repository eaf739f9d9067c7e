package availability

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Credential is a checkpoint, without its verdicts, that names the signer of a bitmap as the monitor.
// Each bitmap carries one, so whether it is valid does not depend on which checkpoints a node has, or
// on when they arrived (journal/monitor-failover.md).
type Credential struct {
	Header chain.Header
	// Signatures starts with a quorum, in ascending order of signer.
	Signatures [chain.MaxDirectoryCount/2 + 1]chain.Signature
}

var credentialSize = binary.Size(Credential{})

// errUnknownDirectory costs no signature check, and a newer epoch or roster can resolve it.
var errUnknownDirectory = errors.New("the signer of the availability bitmap is not a directory in this node's epoch and roster")

// NewCredential returns the Credential of checkpoint.Monitor.
func NewCredential(checkpoint *chain.Checkpoint) Credential {
	credential := Credential{Header: checkpoint.Header}
	copy(credential.Signatures[:], checkpoint.Signatures)
	return credential
}

// verify accepts a checkpoint that a later epoch has voided, because the nodes get that epoch at different times.
func (credential *Credential) verify(network keys.NetworkID, epoch *chain.Epoch) error {
	header := &credential.Header
	term := epoch.FindTerm(header.Epoch)
	if !hasMember(term, header.Monitor) {
		return errUnknownDirectory
	}
	hash := header.ComputeHash()
	for index, signature := range credential.Signatures[:term.GetQuorum()] {
		if index > 0 && signature.Signer <= credential.Signatures[index-1].Signer || !term.VerifySignature(network, hash, signature) {
			return fmt.Errorf("the availability bitmap's checkpoint at height %d lacks a quorum of valid signatures", header.Height)
		}
	}
	return nil
}

// rank orders the bitmaps, and an honest monitor signs one per rank. The credential's height is a fencing
// token: once a monitor has signed, no bitmap of an earlier one counts, whatever its serial.
//
//	epoch(8) height(8) signer(4) serial(8)
type rank [rankSize]byte

const (
	rankSignerOffset = 8 + 8
	rankSerialOffset = rankSignerOffset + 4
	rankSize         = rankSerialOffset + 8
)

func (credential *Credential) buildRank(serial uint64) (built rank) {
	binary.BigEndian.PutUint64(built[:], uint64(credential.Header.Epoch))
	binary.BigEndian.PutUint64(built[8:], uint64(credential.Header.Height))
	binary.BigEndian.PutUint32(built[rankSignerOffset:], uint32(credential.Header.Monitor))
	binary.BigEndian.PutUint64(built[rankSerialOffset:], serial)
	return built
}

// IsSupersededBy reports whether bitmap, which may be nil, has a later credential.
func (credential *Credential) IsSupersededBy(bitmap *Bitmap) bool {
	return bitmap != nil && credential.buildRank(bitmap.Serial()).compare(bitmap.getRank()) < 0
}

func (own rank) compare(other rank) int { return bytes.Compare(own[:], other[:]) }

func (own rank) getSigner() roster.Index {
	return roster.Index(binary.BigEndian.Uint32(own[rankSignerOffset:]))
}
