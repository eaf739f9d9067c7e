package keys_test

import (
	"crypto/ecdh"
	"crypto/sha256"
	"testing"

	"treecast/internal/format/keys"
)

func TestKeysAreDeterministicAndDistinct(t *testing.T) {
	distinct := map[[keys.Size]byte]bool{}
	for _, seed := range [][keys.Size]byte{{1}, {2}, {1}} {
		member, operator := keys.NewMemberPrivate(seed).Public(), keys.NewOperatorPrivate(seed).Public()
		for _, key := range [][keys.Size]byte{member.Identity, member.Transport, member.Onion, operator, operator.NetworkID()} {
			distinct[key] = true
		}
	}
	if len(distinct) != 10 {
		t.Errorf("two seeds gave %d distinct keys; expected 5 each", len(distinct))
	}
}

func TestPublicKeysMatchTheStandardLibrary(t *testing.T) {
	private := keys.NewMemberPrivate([keys.Size]byte{1})
	for public, scalar := range map[[keys.Size]byte][]byte{private.Public().Transport: private.Transport[:], private.Public().Onion: private.Onion[:]} {
		expected, err := ecdh.X25519().NewPrivateKey(scalar)
		if err != nil {
			t.Fatal(err)
		}
		if public != [keys.Size]byte(expected.PublicKey().Bytes()) {
			t.Errorf("public key is %x; expected %x", public, expected.PublicKey().Bytes())
		}
	}
}

func TestOperatorSignatureBindsKeyAndDigest(t *testing.T) {
	operator, other := keys.NewOperatorPrivate([keys.Size]byte{1}), keys.NewOperatorPrivate([keys.Size]byte{2})
	digest := sha256.Sum256(nil)
	signature := operator.Sign(digest)
	if !operator.Public().Verify(digest, signature) {
		t.Error("a valid signature was rejected")
	}
	if other.Public().Verify(digest, signature) || operator.Public().Verify([sha256.Size]byte{}, signature) || operator.Public().Verify(digest, nil) {
		t.Error("another key, another digest or an empty signature was accepted")
	}
}
