package signature

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestVerifyRejectsAnyChangedClaim(t *testing.T) {
	var claims []Claim
	for index := range byte(5) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{index}, ed25519.SeedSize))
		claims = append(claims, Claim{key[ed25519.SeedSize:], []byte{index}, ed25519.Sign(key, []byte{index})})
		if !Verify(claims...) {
			t.Fatalf("%d true claims were rejected", len(claims))
		}
		for claimIndex, claim := range claims {
			for fieldIndex, field := range [][]byte{claim.Key, claim.Input, claim.Signature} {
				if field[0]++; Verify(claims...) {
					t.Errorf("field %d of claim %d of %d was changed and accepted", fieldIndex, claimIndex, len(claims))
				}
				field[0]--
			}
		}
	}
}
