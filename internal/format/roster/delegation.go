package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"treecast/internal/format/keys"
)

// Delegation is the operator's permission for a signing key to sign the rosters up
// to MaxSerial. A roster with a higher serial therefore retires that key for good.
type Delegation struct {
	Key       keys.SigningPublic
	MaxSerial uint64
	Signature [ed25519.SignatureSize]byte
}

// Verify checks that operator signed the delegation.
func (delegation Delegation) Verify(operator keys.OperatorPublic) error {
	if !operator.Verify(delegation.computeDigest(), delegation.Signature[:]) {
		return errors.New("the operator's signature of the signing key is invalid")
	}
	return nil
}

func (delegation Delegation) computeDigest() [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("treecast delegation"), delegation.Key[:]...), delegation.MaxSerial))
}

// Signer is a signing key with its Delegation.
type Signer struct {
	Operator   keys.OperatorPublic
	Delegation Delegation
	Key        keys.SigningPrivate
}

// NewSigner lets key sign the rosters up to maxSerial.
func NewSigner(operator keys.OperatorPrivate, key keys.SigningPrivate, maxSerial uint64) Signer {
	delegation := Delegation{Key: key.Public(), MaxSerial: maxSerial}
	copy(delegation.Signature[:], operator.Sign(delegation.computeDigest()))
	return Signer{operator.Public(), delegation, key}
}
