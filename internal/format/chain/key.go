package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"treecast/internal/format/signature"
)

// DirectoryKey verifies one directory's signatures. Its private part exists only in that directory's database.
type DirectoryKey [ed25519.PublicKeySize]byte

// validDigests is a direct-mapped cache of valid signatures. A directory checks most signatures
// twice, and the nodes of a simulation all check the same ones.
var validDigests [1024]atomic.Pointer[Hash]

func findCacheSlot(claim signature.Claim) (*atomic.Pointer[Hash], Hash) {
	digest := sha256.Sum256(slices.Concat(claim.Key, claim.Signature, claim.Input))
	return &validDigests[(int(digest[0])<<8|int(digest[1]))%len(validDigests)], digest
}

func isCached(claim signature.Claim) bool {
	slot, digest := findCacheSlot(claim)
	cached := slot.Load()
	return cached != nil && *cached == digest
}

func cacheClaim(claim signature.Claim) {
	slot, digest := findCacheSlot(claim)
	slot.Store(&digest)
}

func (key DirectoryKey) newClaim(input []byte, value [ed25519.SignatureSize]byte) signature.Claim {
	return signature.Claim{Key: key[:], Input: input, Signature: value[:]}
}

// Sign returns a directory's signature of input.
func Sign(key ed25519.PrivateKey, input []byte) [ed25519.SignatureSize]byte {
	value := [ed25519.SignatureSize]byte(voi.Sign(voi.PrivateKey(key), input))
	cacheClaim(DirectoryKey(key[ed25519.SeedSize:]).newClaim(input, value))
	return value
}

// Verify reports whether value is the key's signature of input.
func (key DirectoryKey) Verify(input, value []byte) bool {
	return len(value) == ed25519.SignatureSize && verifyClaims(key.newClaim(input, [ed25519.SignatureSize]byte(value)))
}

// verifyClaims overwrites claims.
func verifyClaims(claims ...signature.Claim) bool {
	if claims = slices.DeleteFunc(claims, isCached); !signature.Verify(claims...) {
		return false
	}
	for _, claim := range claims {
		cacheClaim(claim)
	}
	return true
}
