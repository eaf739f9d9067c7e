package apitls

import (
	"crypto/ed25519"
	"testing"
)

func FuzzGetPinnedKey(f *testing.F) {
	f.Add("treecast_00_secret")
	f.Add(GenerateNamedToken(GetTokenPrefix("an api_token")))
	f.Fuzz(func(t *testing.T, token string) {
		if key := getPinnedKey(token); len(key) != ed25519.PublicKeySize {
			t.Errorf("the key for %q is %x", token, key)
		}
		if named := GenerateNamedToken(GetTokenPrefix(token)); !getPinnedKey(named).Equal(derivePublicKey(token)) {
			t.Errorf("%q does not pin the key of %q", named, token)
		}
	})
}
