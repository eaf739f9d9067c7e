package message_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/propertytest"
)

var network = keys.NetworkID{1}

func TestChannelLinksEachMessageToItsPredecessor(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		channel := messagetest.NewChannel(network, "a")
		var previous *message.Message
		for index, hour := range rapid.SliceOfN(rapid.Uint32(), 1, 4).Draw(t, "hours") {
			payload := rapid.SliceOfN(rapid.Byte(), 1, message.MaxPayloadSize).Draw(t, "payload")
			signed := channel.Sign(message.Hour(hour), string(payload))
			parsed, err := message.Parse(network, signed.Bytes())
			if err != nil || parsed.ID() != signed.ID() || !bytes.Equal(parsed.Payload(), payload) ||
				int(parsed.Sequence()) != index+1 || parsed.HasPredecessor() != (previous != nil) {
				t.Fatalf("message %d parses as %+v, %v", index, parsed, err)
			}
			if previous != nil && (parsed.PredecessorID() != previous.ID() || parsed.PredecessorFingerprint() != previous.Fingerprint() ||
				parsed.Tag() != previous.Tag() || parsed.Hour() != max(message.Hour(hour), previous.Hour())) {
				t.Fatalf("message %d does not follow its predecessor", index)
			}
			previous = parsed
		}
	})
}

func TestPayloadSizeLimits(t *testing.T) {
	for size, isValid := range map[int]bool{0: false, 1: true, message.MaxPayloadSize: true, message.MaxPayloadSize + 1: false} {
		signed, err := message.Sign(network, message.ChannelKey{}, message.Reference{Sequence: 1}, 0, make([]byte, size))
		if (err == nil) != isValid || size == message.MaxPayloadSize && len(signed.WithToken(message.Token{}).Bytes()) != message.MaxEncodedSize {
			t.Errorf("a payload of %d bytes gave error %v, or MaxEncodedSize is not tight", size, err)
		}
	}
}

func TestAnyChangeOfAFirstMessageLeavesItsChannel(t *testing.T) {
	first := messagetest.NewChannel(network, "a").Sign(7, "a tip")
	inputs := [][]byte{append(bytes.Clone(first.Bytes()), 0)}
	for offset := range first.Bytes() {
		changed := bytes.Clone(first.Bytes())
		changed[offset] ^= 1
		inputs = append(inputs, changed, first.Bytes()[:offset])
	}
	for _, input := range inputs {
		if parsed, err := message.Parse(network, input); err == nil && (parsed.Tag() == first.Tag() || parsed.ID() == first.ID()) {
			t.Errorf("%x has the tag or the ID of %x", input, first.Bytes())
		}
	}
	if parsed, err := message.Parse(keys.NetworkID{2}, first.Bytes()); err != nil || parsed.Tag() == first.Tag() {
		t.Errorf("another network gave error %v, or the same tag", err)
	}
}

func TestParseRejectsAnyChangeOfASuccessorAndAnotherNetwork(t *testing.T) {
	for _, signed := range messagetest.NewChannel(network, "a").SignMany(7, 3)[1:] {
		for offset := range signed.Bytes() {
			changed := bytes.Clone(signed.Bytes())
			changed[offset] ^= 1
			for name, input := range map[string][]byte{"changed": changed, "truncated": signed.Bytes()[:offset]} {
				if _, err := message.Parse(network, input); err == nil {
					t.Errorf("accepted a message that is %s at offset %d", name, offset)
				}
			}
		}
		if _, err := message.Parse(keys.NetworkID{2}, signed.Bytes()); !errors.Is(err, message.ErrInvalidSignature) {
			t.Errorf("another network gave %v", err)
		}
	}
}

func TestMessageCannotClaimAPredecessorInAnotherChannel(t *testing.T) {
	victim := messagetest.NewChannel(network, "victim").Sign(7, "first")
	forged, err := message.Sign(network, message.ChannelKey{9}, victim.Reference(), 7, []byte("second"))
	if err != nil || forged.PredecessorID() == victim.ID() || forged.Tag() == victim.Tag() {
		t.Fatalf("error %v, or the tag or the predecessor's ID does not depend on the key", err)
	}
	if _, err := message.Parse(network, bytes.Replace(forged.Bytes(), forged.PublicKey(), victim.PublicKey(), 1)); !errors.Is(err, message.ErrInvalidSignature) {
		t.Errorf("the victim's key with another key's signature gave error %v", err)
	}
}

func TestShortIDDependsOnTheSalt(t *testing.T) {
	fingerprint := messagetest.NewChannel(network, "a").Sign(7, "tip").Fingerprint()
	if first, second := fingerprint.Key(2), fingerprint.Key(4); first.Short == second.Short || first.Hour != 7 {
		t.Errorf("two salts gave the keys %v and %v", first, second)
	}
}

func TestParseID(t *testing.T) {
	id := message.ID{0xab, 31: 0xcd}
	for text, isValid := range map[string]bool{
		id.String(): true, strings.ToUpper(id.String()): true, "": false, id.String()[2:]: false, id.String() + "00": false, "x" + id.String()[1:]: false,
	} {
		if parsed, err := message.ParseID(text); (err == nil) != isValid || isValid && parsed != id {
			t.Errorf("%q gave %s, %v", text, parsed, err)
		}
	}
}

func TestGetHour(t *testing.T) {
	start := message.Hour(500_000).Start()
	for now, expected := range map[clock.Network]message.Hour{-start: 0, start - 1: 499_999, start: 500_000, start.Add(time.Hour - 1): 500_000} {
		if actual := message.GetHour(now); actual != expected {
			t.Errorf("time %d is in hour %d; expected %d", now, actual, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, signed := range messagetest.NewChannel(network, "a").SignMany(7, 2) {
		f.Add(signed.Bytes())
		f.Add(signed.WithToken(message.Token{}).Bytes())
	}
	originals, renewed := messagetest.NewChannel(network, "a").SignVersions(7, 9, 2)
	for _, signed := range append(originals, renewed...) {
		f.Add(signed.Bytes())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := message.ParseTrusted(network, encoded)
		if payload := message.FindPayload(encoded); err == nil && !bytes.Equal(payload, parsed.Payload()) {
			t.Errorf("FindPayload returned %x; expected %x", payload, parsed.Payload())
		}
		if _, verifyErr := message.Parse(network, encoded); err != nil {
			if verifyErr == nil {
				t.Errorf("Parse accepted what ParseTrusted rejected: %v", err)
			}
			return
		}
		if parsed.HasToken() && !bytes.Equal(parsed.WithoutToken().WithToken(parsed.Token()).Bytes(), encoded) {
			t.Errorf("the token of %x encodes differently", encoded)
		}
		encoded = parsed.WithoutToken().Bytes()
		// Sign the parsed fields again. Only the key, the nonce and the signature may differ.
		const keyOffset, keyEnd, nonceEnd = 9, 41, 57
		signed, err := message.Draft{
			Predecessor: parsed.PredecessorReference(), FinalSequence: parsed.FinalSequence(), Hour: parsed.Hour(),
			Form: parsed.Form(), IsLast: parsed.IsLast(), Payload: parsed.Payload(),
		}.Sign(network, message.ChannelKey{})
		if err != nil {
			t.Fatal(err)
		}
		rebuilt := bytes.Clone(signed.Bytes())
		if copy(rebuilt[keyOffset:], parsed.PublicKey()); parsed.HasPredecessor() || parsed.Form() == message.FormRenewed {
			copy(rebuilt[len(rebuilt)-ed25519.SignatureSize:], encoded[len(encoded)-ed25519.SignatureSize:])
		}
		if parsed.IsRenewable() && !parsed.HasPredecessor() {
			copy(rebuilt[keyEnd:], encoded[keyEnd:nonceEnd])
		}
		if !bytes.Equal(rebuilt, encoded) {
			t.Errorf("%x encodes as %x", encoded, rebuilt)
		}
	})
}

func TestFinalSequenceIsSignedIfItsDistanceFits(t *testing.T) {
	predecessor := message.Reference{Sequence: 40}
	for finalSequence, expected := range map[uint32]uint32{0: 0, 9: 0, 10: 10, 40: 40, 41: 0} {
		signed, err := message.SignWithFinalSequence(network, message.ChannelKey{}, predecessor, finalSequence, 0, []byte("a tip"))
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := message.Parse(network, signed.WithToken(message.Token{}).Bytes())
		if err != nil || parsed.FinalSequence() != expected {
			t.Fatalf("final sequence %d parses as %+v, %v; expected %d", finalSequence, parsed, err, expected)
		}
		changed := bytes.Clone(signed.Bytes())
		changed[0] ^= 1 << 2
		if _, err := message.Parse(network, changed); err == nil {
			t.Errorf("final sequence %d can be changed without the key", finalSequence)
		}
	}
}

func TestFinalDistanceCannotPrecedeTheChannel(t *testing.T) {
	encoded := bytes.Clone(messagetest.NewChannel(network, "a").Sign(7, "a tip").Bytes())
	encoded[0] |= 1 << 2
	if _, err := message.Parse(network, encoded); err == nil || !strings.Contains(err.Error(), "final distance 1") {
		t.Errorf("the error is %v; expected one about the final distance", err)
	}
}
