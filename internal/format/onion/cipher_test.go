package onion_test

import (
	"bytes"
	"encoding/binary"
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
	sender.PrepareSeals(rand.NewChaCha8([32]byte{}), 0, nil, []roster.Index{1, 2, 1})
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
	sender.PrepareSeals(nil, 0, nil, nil)
	if _, err := sender.Seal(nil, strings.NewReader(""), 2, nil, nil); err == nil {
		t.Error("a discarded agreement has sealed a header")
	}
}

func buildAssociatedData(round uint64, layer, bodyDigest byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, len(keys.NetworkID{})), round), layer, bodyDigest)
}

func TestOnlyAFirstHopGetsAReusedAgreementAndOnlyFor64Rounds(t *testing.T) {
	network := rostertest.NewNetwork(t, memberCount, nil)
	sender, recipient := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion), onion.NewHeaderCipher(network.Roster, network.Keys[1].Onion)
	sender.PrepareSeals(rand.NewChaCha8([32]byte{}), 64, []roster.Index{1}, nil)
	var headers [][]byte
	for _, data := range [][]byte{buildAssociatedData(64, 1, 0), buildAssociatedData(64, 1, 1), buildAssociatedData(127, 1, 0)} {
		sealed, err := sender.Seal(nil, strings.NewReader(""), 1, data, []byte("body key"))
		if err != nil {
			t.Fatal(err)
		}
		// A restarted first hop has no secret of an earlier header.
		for _, opener := range []onion.HeaderCipher{recipient, onion.NewHeaderCipher(network.Roster, network.Keys[1].Onion)} {
			if opened, err := opener.Open(data, sealed); string(opened) != "body key" {
				t.Errorf("the header opens to %q with the error %v", opened, err)
			}
		}
		for _, earlier := range headers {
			if bytes.Equal(earlier[:8], sealed[:8]) || bytes.Equal(earlier[keys.Size:][:8], sealed[keys.Size:][:8]) {
				t.Error("two headers have the same prefix or key stream")
			}
			if _, err := recipient.Open(data, earlier); err == nil {
				t.Error("a header opens with another's associated data")
			}
		}
		for index := range sealed {
			changed := bytes.Clone(sealed)
			changed[index] ^= 0x80
			if _, err := recipient.Open(data, changed); err == nil {
				t.Errorf("a header opens with byte %d changed", index)
			}
		}
		headers = append(headers, sealed)
	}
	for name, data := range map[string][]byte{"layer 2": buildAssociatedData(64, 2, 0), "round 128": buildAssociatedData(128, 1, 0)} {
		if _, err := sender.Seal(nil, strings.NewReader(""), 1, data, nil); err == nil {
			t.Errorf("a header of %s was sealed without a new ephemeral key", name)
		}
	}
}
