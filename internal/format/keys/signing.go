package keys

import (
	"crypto/ed25519"
	"crypto/sha256"
)

// SigningPublic is the Ed25519 key to which the operator delegates its routine
// signatures, so that the operator key can stay offline.
type SigningPublic [Size]byte

// Verify reports whether signature is the key's signature of digest.
func (key SigningPublic) Verify(digest [sha256.Size]byte, signature []byte) bool {
	return ed25519.Verify(key[:], digest[:], signature)
}

// SigningPrivate is the private half of a SigningPublic.
type SigningPrivate struct{ Key ed25519.PrivateKey }

// NewSigningPrivate derives a signing key from a secret random seed.
func NewSigningPrivate(seed [Size]byte) SigningPrivate {
	return SigningPrivate{ed25519.NewKeyFromSeed(seed[:])}
}

// DeriveSigningKey returns the signing key of an operator that never rotates it.
func (private OperatorPrivate) DeriveSigningKey() SigningPrivate {
	return NewSigningPrivate(deriveSeed([Size]byte(private.key), "treecast signing key"))
}

// Public returns the matching public key.
func (private SigningPrivate) Public() SigningPublic {
	return SigningPublic(private.Key[ed25519.SeedSize:])
}

// Sign returns the signature of digest.
func (private SigningPrivate) Sign(digest [sha256.Size]byte) []byte {
	return ed25519.Sign(private.Key, digest[:])
}
