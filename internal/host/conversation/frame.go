// Package conversation adds replies, answers, corrections and retractions to tips (docs/tips.md).
//
// Each is a frame in the payload of an ordinary message:
//
//	content fields author_key(32) frame_kind(1) author_signature(64) channel_signature(64) magic(8)
//
// Both signatures cover all that precedes the first, and the message's public key and sequence. A node signs
// with a channel's key only for a Draft, so no ordinary submission is a frame, whatever its bytes.
//
// Integers are big-endian, signatures are Ed25519, and all keys derive from the Secret by HKDF-SHA256.
// The content of a question or an answer is a plaintext under HPKE (X25519, HKDF-SHA256, ChaCha20-Poly1305).
// A tip's masked account gives the secret's holder a key that also derives from the channel's key, and
// the nth answer or amendment carries that key's nth marker. A channel pays for its tips' shared budget
// at its first secret, and an unlimited channel has no budget.
package conversation

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

const (
	frameMagic  = message.FrameMagic
	trailerSize = message.FrameTrailerSize
)

type frameKind uint8

const (
	frameTip        frameKind = message.FrameKindTip
	frameCorrection frameKind = message.FrameKindCorrection
	frameRetraction frameKind = message.FrameKindRetraction
	// frameSealed is a question or an answer. Its author key is used once.
	frameSealed frameKind = message.FrameKindReply
)

type authorKey [ed25519.PublicKeySize]byte

type tipFields struct {
	ReplyKey [keySize]byte
	// MaskedAccount is an account, encrypted for the author.
	MaskedAccount [accountSize]byte
}

// linkedFields are those of every other kind than frameTip.
type linkedFields struct {
	Marker marker
	// Revision orders the amendments of one author.
	Revision uint32
}

type frame struct {
	kind frameKind
	// content is text, or the ciphertext of a frameSealed.
	content []byte
	author  authorKey
	tip     tipFields
	linked  linkedFields
}

func (f *frame) getFields() any {
	if f.kind == frameTip {
		return &f.tip
	}
	return &f.linked
}

func hasFrameMagic(payload []byte) bool { return bytes.HasSuffix(payload, []byte(frameMagic)) }

func buildSignatureInput(messageKey []byte, sequence uint32, body []byte) []byte {
	return slices.Concat([]byte("treecast frame"), messageKey, binary.BigEndian.AppendUint32(nil, sequence), body)
}

func deriveMessageKey(channel outbox.Channel) []byte {
	return ed25519.NewKeyFromSeed(channel.Key[:])[ed25519.SeedSize:]
}

// encodePayload returns the payload of the next message of channel.
func (f *frame) encodePayload(author Secret, channel outbox.Channel) []byte {
	authorPrivate := author.deriveAuthorKey()
	body, _ := binary.Append(slices.Clone(f.content), binary.BigEndian, f.getFields()) // The fields have fixed sizes.
	body = append(append(body, authorPrivate[ed25519.SeedSize:]...), byte(f.kind))
	input := buildSignatureInput(deriveMessageKey(channel), channel.Last.Sequence+1, body)
	return slices.Concat(body, ed25519.Sign(authorPrivate, input), ed25519.Sign(ed25519.NewKeyFromSeed(channel.Key[:]), input), []byte(frameMagic))
}

// splitFrame returns nil unless payload has the layout of a frame. It verifies no signature.
func splitFrame(payload []byte) *frame {
	kindOffset := len(payload) - trailerSize - 1
	if !hasFrameMagic(payload) || kindOffset < 0 {
		return nil
	}
	f := &frame{kind: frameKind(payload[kindOffset])}
	authorOffset := kindOffset - len(f.author)
	contentSize := authorOffset - binary.Size(f.getFields())
	if f.kind < frameTip || f.kind > frameSealed || contentSize < 1 {
		return nil
	}
	f.content, f.author = payload[:contentSize:contentSize], authorKey(payload[authorOffset:])
	_, _ = binary.Decode(payload[contentSize:], binary.BigEndian, f.getFields()) // contentSize leaves room for the fields.
	return f
}

// parseFrame returns nil if carrier is an ordinary tip.
func parseFrame(carrier *message.Message) *frame {
	payload := carrier.Payload()
	f := splitFrame(payload)
	if f == nil || f.kind != frameTip && carrier.HasPredecessor() {
		return nil
	}
	bodySize := len(payload) - trailerSize
	input, signatures := buildSignatureInput(carrier.PublicKey(), carrier.Sequence(), payload[:bodySize]), payload[bodySize:]
	if !ed25519.Verify(carrier.PublicKey(), input, signatures[ed25519.SignatureSize:][:ed25519.SignatureSize]) ||
		!ed25519.Verify(f.author[:], input, signatures[:ed25519.SignatureSize]) {
		return nil
	}
	return f
}

// HasSubmittedPayload reports whether a tip whose outbox.Submission has the Payload submitted can be logged with stored.
func HasSubmittedPayload(stored, submitted []byte) bool {
	f := splitFrame(stored)
	hasAuthor := func(author authorKey) bool { return bytes.Equal(slices.Concat(f.content, author[:]), submitted) }
	return bytes.Equal(stored, submitted) || f != nil && (hasAuthor(f.author) || hasAuthor(authorKey{}))
}
