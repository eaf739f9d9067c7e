package message_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

// editMessage returns an unverified copy of original with changed bytes.
func editMessage(t *testing.T, original *message.Message, edit func(key, signature []byte)) *message.Message {
	t.Helper()
	encoded, key := bytes.Clone(original.Bytes()), original.PublicKey()
	edit(encoded[bytes.Index(encoded, key):][:len(key)], encoded[len(encoded)-ed25519.SignatureSize:])
	edited, err := message.ParseTrusted(network, encoded)
	if err != nil {
		t.Fatal(err)
	}
	return edited
}

func TestVerifyFindsAnInvalidSignatureAtEveryIndex(t *testing.T) {
	signed := messagetest.NewChannel(network, "a").SignMany(7, 9)[1:]
	for count := range len(signed) + 1 {
		valid := signed[:count]
		if err := errors.Join(message.Verify(valid...), message.Verify(slices.Concat(make([]*message.Message, count), valid)...),
			message.Verify(make([]*message.Message, count)...)); err != nil {
			t.Errorf("%d valid or absent messages: %v", count, err)
		}
		for index := range valid {
			batch := slices.Clone(valid)
			batch[index] = editMessage(t, valid[index], func(_, signature []byte) { signature[32] ^= 1 })
			if err := message.Verify(batch...); !errors.Is(err, message.ErrInvalidSignature) {
				t.Errorf("an invalid signature at index %d of %d gave error %v", index, count, err)
			}
		}
	}
}

func TestVerifyRejectsErrorsThatCancelOutInAnUnweightedSum(t *testing.T) {
	batch := messagetest.NewChannel(network, "a").SignMany(7, 9)[1:]
	// Exchanging two scalars preserves the sum of all scalars.
	first, second := batch[0].Bytes(), batch[1].Bytes()
	batch[0] = editMessage(t, batch[0], func(_, signature []byte) { copy(signature[32:], second[len(second)-32:]) })
	batch[1] = editMessage(t, batch[1], func(_, signature []byte) { copy(signature[32:], first[len(first)-32:]) })
	if err := message.Verify(batch...); !errors.Is(err, message.ErrInvalidSignature) {
		t.Errorf("exchanged scalars gave error %v", err)
	}
}

func TestSingleAndBatchVerificationAgreeOnSmallOrderPoints(t *testing.T) {
	signed := messagetest.NewChannel(network, "a").SignMany(7, 9)[1:]
	// The key is the identity, R has order 4, and S is 0. Only the cofactored equation holds.
	crafted := editMessage(t, signed[0], func(key, signature []byte) {
		clear(key)
		clear(signature)
		key[0] = 1
	})
	if singleErr, batchErr := message.Verify(crafted), message.Verify(append(signed, crafted)...); singleErr != nil || batchErr != nil {
		t.Errorf("alone: %v; in a batch: %v; expected both to accept under ZIP-215", singleErr, batchErr)
	}
}
