// Package signature verifies Ed25519 signatures in batches, with the same result at every node.
package signature

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// minBatchSize is the least number of signatures that are faster to verify together.
const minBatchSize = 3

// verifyOptions selects ZIP-215, under which single and batch verification agree
// on every signature. Otherwise a crafted one could reach only some of the nodes.
var verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Claim says that Key, which has 32 bytes, has signed Input.
type Claim struct{ Key, Input, Signature []byte }

// Verify reports whether all claims are true. It seeds a batch's coefficients with a hash of all its
// inputs, as BIP-340 does, so a forger cannot choose signatures whose errors cancel out.
func Verify(claims ...Claim) bool {
	if len(claims) < minBatchSize {
		return !slices.ContainsFunc(claims, func(claim Claim) bool {
			return !ed25519.VerifyWithOptions(claim.Key, claim.Input, claim.Signature, verifyOptions)
		})
	}
	batch, transcript := ed25519.NewBatchVerifierWithCapacity(len(claims)).ForceNoPublicKeyExpansion(), sha256.New()
	var inputDigest [sha256.Size]byte
	for _, claim := range claims {
		batch.AddWithOptions(claim.Key, claim.Input, claim.Signature, verifyOptions)
		inputDigest = sha256.Sum256(claim.Input)
		transcript.Write(claim.Key)
		transcript.Write(inputDigest[:])
		transcript.Write(claim.Signature)
	}
	return batch.VerifyBatchOnly(bytes.NewReader(transcript.Sum(nil)))
}
