package onion_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestHeaderCipherMatchesAnotherImplementation(t *testing.T) {
	// OpenSSL's primitives gave this header, combined as docs/wire-format.md says.
	const expected = "fb41b1fcf75c1227fa08876056a5ed07ac44fe0c116ec2de80b8e523959d7824fa866ed2d0a87ef1a3dcdb6f75f208546bc8efa9c2322991aa"
	private := keys.OnionPrivate{9}
	network := rostertest.NewNetwork(t, memberCount, func(_ *roster.Parameters, members []roster.Member) { members[1].Keys.Onion = private.Public() })
	cipher := onion.NewHeaderCipher(network.Roster, private)
	sealed, err := cipher.Seal(nil, strings.NewReader(strings.Repeat("e", keys.Size)), 1, []byte("associated"), []byte("plaintext"))
	if hex.EncodeToString(sealed) != expected {
		t.Fatalf("Seal returned %x, %v", sealed, err)
	}
	if plaintext, err := cipher.Open([]byte("associated"), sealed); string(plaintext) != "plaintext" {
		t.Errorf("Open returned %q, %v", plaintext, err)
	}
}
