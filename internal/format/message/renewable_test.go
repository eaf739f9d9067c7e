package message_test

import (
	"bytes"
	"slices"
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

func TestRenewalKeepsTheIDAndTagAndDropsTheEarlierHour(t *testing.T) {
	originals, renewed := messagetest.NewChannel(network, "a").SignVersions(0x07a120, 0x07a128, 3)
	for index, original := range originals {
		parsed, err := message.Parse(network, renewed[index].Bytes())
		if err != nil || parsed.ID() != original.ID() || parsed.Tag() != originals[0].Tag() || parsed.Hour() != 0x07a128 ||
			parsed.PredecessorID() != original.PredecessorID() || !bytes.Equal(parsed.Payload(), original.Payload()) {
			t.Fatalf("renewed message %d parses as %+v, %v", index, parsed, err)
		}
		if bytes.Contains(parsed.Bytes(), []byte{0x07, 0xa1, 0x20}) {
			t.Errorf("renewed message %d contains the earlier hour", index)
		}
	}
	if err := message.Verify(slices.Concat(originals, renewed)...); err != nil {
		t.Error(err)
	}
}

// Otherwise anybody could give a message a later hour, and have it delivered again once its key is forgotten.
func TestNoVersionCanBeChangedWithoutTheKey(t *testing.T) {
	originals, renewed := messagetest.NewChannel(network, "a").SignVersions(7, 9, 2)
	for _, signed := range slices.Concat(originals, renewed) {
		for offset := range signed.Bytes() {
			for _, mask := range []byte{1, 2, 4, 0x40, 0x80, 0xc0} {
				changed := bytes.Clone(signed.Bytes())
				changed[offset] ^= mask
				if parsed, err := message.Parse(network, changed); err == nil && parsed.Tag() == signed.Tag() {
					t.Errorf("sequence %d of form %d stays in its channel with byte %d XOR %#x", signed.Sequence(), signed.Form(), offset, mask)
				}
			}
		}
	}
}

func TestRenewalNeedsARenewableMessageAndItsKey(t *testing.T) {
	for form, key := range map[message.Form]message.ChannelKey{message.FormFixed: {1}, message.FormOriginal: {2}, message.FormRenewed: {1}} {
		signed, err := message.Draft{Hour: 7, Form: form, Payload: make([]byte, message.MaxPayloadSize)}.Sign(network, message.ChannelKey{1})
		if err != nil || len(signed.WithToken(message.Token{}).Bytes()) > message.MaxEncodedSize {
			t.Fatalf("form %d gave error %v, or exceeds MaxEncodedSize", form, err)
		}
		if _, err := signed.Renew(network, key, message.Reference{}, 0, 9); (err == nil) != (form == message.FormRenewed) {
			t.Errorf("the renewal of form %d with key %d gave error %v", form, key[0], err)
		}
	}
}
