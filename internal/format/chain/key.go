package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// DirectoryKey verifies one directory's signatures. Its private part exists only in that directory's database.
type DirectoryKey [ed25519.PublicKeySize]byte

// verifyOptions selects ZIP-215, under which all nodes agree on every signature.
var verifyOptions = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// validDigests is a direct-mapped cache of valid signatures. A directory checks most signatures
// twice, and the nodes of a simulation all check the same ones.
var validDigests [1024]atomic.Pointer[Hash]

func (key DirectoryKey) findCacheSlot(input []byte, signature [ed25519.SignatureSize]byte) (*atomic.Pointer[Hash], Hash) {
	digest := sha256.Sum256(slices.Concat(key[:], signature[:], input))
	return &validDigests[(int(digest[0])<<8|int(digest[1]))%len(validDigests)], digest
}

// Sign returns a directory's signature of input.
func Sign(key ed25519.PrivateKey, input []byte) [ed25519.SignatureSize]byte {
	signature := [ed25519.SignatureSize]byte(voi.Sign(voi.PrivateKey(key), input))
	slot, digest := DirectoryKey(key[ed25519.SeedSize:]).findCacheSlot(input, signature)
	slot.Store(&digest)
	return signature
}

// Verify reports whether the key has signed input.
func (key DirectoryKey) Verify(input, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	slot, digest := key.findCacheSlot(input, [ed25519.SignatureSize]byte(signature))
	if cached := slot.Load(); cached != nil && *cached == digest {
		return true
	}
	isValid := voi.VerifyWithOptions(key[:], input, signature, verifyOptions)
	if isValid {
		slot.Store(&digest)
	}
	return isValid
}
