package chain

import (
	"crypto/ed25519"
	"crypto/sha256"

	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// RegistryVersion names a state of the operator's registry, and reveals nothing of its content.
// It is zero until the chain has listed a RegistryChange.
type RegistryVersion struct {
	// ID is random, so two copies of a registry never continue with the same version.
	ID [16]byte
	// Serial is at least that of each roster which this state has signed.
	Serial uint64
}

// RegistryChange is the operator's compare-and-swap on Header.Registry.
type RegistryChange struct {
	Previous, Next RegistryVersion
	// RetiredEnd makes the change follow any version with a lower serial too, so that
	// the thief of a retired key cannot outrun a recovery.
	RetiredEnd uint64
	Delegation roster.Delegation
	Signature  [ed25519.SignatureSize]byte
}

// SignRegistryChange returns the change from previous to next.
func SignRegistryChange(signer roster.Signer, previous, next RegistryVersion, retiredEnd uint64) *RegistryChange {
	change := &RegistryChange{Previous: previous, Next: next, RetiredEnd: retiredEnd, Delegation: signer.Delegation}
	copy(change.Signature[:], signer.Key.Sign(change.computeDigest()))
	return change
}

func (change *RegistryChange) computeDigest() Hash {
	return sha256.Sum256(codec.Append([]byte("treecast registry change"), &change.Previous, &change.Next, change.RetiredEnd))
}

// CanFollow reports whether the change is authentic and replaces current. Serials never fall, and a
// key signs none above its range, so the first change of a new signing key retires all earlier ones.
func (change *RegistryChange) CanFollow(current RegistryVersion, operator keys.OperatorPublic) bool {
	return change.Next != current && (change.Previous == current || current.Serial < change.RetiredEnd) &&
		max(current.Serial, change.RetiredEnd) <= change.Next.Serial && change.Next.Serial <= change.Delegation.MaxSerial &&
		change.Delegation.Verify(operator) == nil && change.Delegation.Key.Verify(change.computeDigest(), change.Signature[:])
}
