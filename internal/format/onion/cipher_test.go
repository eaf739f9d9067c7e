package onion_test

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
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

func TestPreparedAgreementSealsOneHeaderWithoutRandomness(t *testing.T) {
	network := rostertest.NewNetwork(t, memberCount, nil)
	sender, recipient := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion), onion.NewHeaderCipher(network.Roster, network.Keys[1].Onion)
	sender.PrepareSeals(rand.NewChaCha8([32]byte{}), []roster.Index{1, 2, 1})
	var ids []onion.HeaderID
	for range 2 {
		sealed, err := sender.Seal(nil, strings.NewReader(""), 1, nil, []byte("key"))
		if err != nil {
			t.Fatal(err)
		}
		if opened, err := recipient.Open(nil, sealed); string(opened) != "key" || slices.Contains(ids, onion.HeaderID(sealed)) {
			t.Errorf("the header opens to %q with the error %v, or repeats an ephemeral key", opened, err)
		}
		ids = append(ids, onion.HeaderID(sealed))
	}
	if _, err := sender.Seal(nil, strings.NewReader(""), 1, nil, nil); err == nil {
		t.Error("a third header was sealed with two agreements and no randomness")
	}
	sender.PrepareSeals(nil, nil)
	if _, err := sender.Seal(nil, strings.NewReader(""), 2, nil, nil); err == nil {
		t.Error("a discarded agreement has sealed a header")
	}
}
