// Package message defines a broadcast and its identifiers.
//
// Encoding, with integers in big-endian order, of a channel's first message and of
// a successor:
//
//	[marker(1) token(352)] version(1) hour(4) sequence(4) key(32) payload
//	[marker(1) token(352)] version(1) hour(4) sequence(4) key(32) origin(16) predecessor hour(4) digest(32) payload signature(64)
//
// Bits 2 to 6 of a successor's version byte are its final distance: see Message.FinalSequence.
// Bits 0 and 1 are 3 instead of the version in a message that ends its channel.
//
// The digest is the SHA-256 of everything but the token and the signature, and the
// signature is over the ID. The tag is a hash of the key and the origin, which is
// the start of the first message's digest. So the tag itself authenticates the first
// message, and the key its successors (journal/first-message-signature.md).
//
// A renewable message differs in that its ID does not depend on its hour (renewable.go).
package message

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/keys"
)

// FormatVersion is the version of a message of FormFixed. That of a renewable one is 0.
const FormatVersion = 1

// The version byte has the version in its low versionBitCount bits, and the final distance above them.
const (
	versionBitCount  = 2
	maxFinalDistance = 31
	versionMask      = 1<<versionBitCount - 1
	// lastBit is set in the version of the last message of a channel.
	lastBit = 2
)

// Sizes in bytes.
const (
	MaxPayloadSize = 4096
	MaxEncodedSize = tokenPrefixSize + headerSize + predecessorSize + MaxPayloadSize + ed25519.SignatureSize

	hourOffset     = 1
	sequenceOffset = hourOffset + 4
	keyOffset      = sequenceOffset + 4
	headerSize     = keyOffset + ed25519.PublicKeySize
	// originSize resists second preimages. A collision would only let a channel's
	// owner fork it, which the key does anyway.
	originSize      = 16
	predecessorSize = originSize + 4 + sha256.Size
)

// ChannelKey is the secret seed of a channel's signing key.
type ChannelKey [ed25519.SeedSize]byte

// Reference names a message within its channel. The zero value precedes the
// first message of a channel, which has sequence 1.
type Reference struct {
	Sequence uint32
	Hour     Hour
	Form     Form
	Digest   [sha256.Size]byte
	// Origin is the same for all messages of a channel.
	Origin [originSize]byte
}

func computeTag(network keys.NetworkID, publicKey []byte, origin [originSize]byte) Tag {
	input := append(make([]byte, 0, 128), "treecast tag"...)
	return sha256.Sum256(append(append(append(input, network[:]...), publicKey...), origin[:]...))
}

// ComputeID binds a reference to its network and tag. A predecessor's ID is
// computed this way too, so it always has its successor's tag and sequence - 1.
func (reference Reference) ComputeID(network keys.NetworkID, tag Tag) ID {
	input := append(make([]byte, 0, 128), "treecast message"...)
	input = append(append(input, network[:]...), tag[:]...)
	input = binary.BigEndian.AppendUint32(input, reference.Sequence)
	if reference.Form == FormFixed {
		input = binary.BigEndian.AppendUint32(input, uint32(reference.Hour))
	}
	return sha256.Sum256(append(input, reference.Digest[:]...))
}

// Message is an immutable broadcast that its tag authenticates. It is
// safe for concurrent use.
type Message struct {
	id            ID
	predecessorID ID
	tag           Tag
	reference     Reference
	encoded       []byte
}

// Sign returns the message that follows predecessor in key's channel. Its hour
// is raised to the predecessor's if it is earlier.
func Sign(network keys.NetworkID, key ChannelKey, predecessor Reference, hour Hour, payload []byte) (*Message, error) {
	return SignWithFinalSequence(network, key, predecessor, 0, hour, payload)
}

// SignWithFinalSequence is Sign for a message whose FinalSequence is finalSequence. It stores 0
// instead if finalSequence is above predecessor.Sequence, or maxFinalDistance or more below it.
func SignWithFinalSequence(
	network keys.NetworkID, key ChannelKey, predecessor Reference, finalSequence uint32, hour Hour, payload []byte,
) (*Message, error) {
	return Draft{Predecessor: predecessor, FinalSequence: finalSequence, Hour: hour, Payload: payload}.Sign(network, key)
}

// Draft is the content of a message that is not signed yet.
type Draft struct {
	Predecessor   Reference
	FinalSequence uint32
	Hour          Hour
	// Form is at least FormOriginal if Predecessor is renewable.
	Form    Form
	IsLast  bool
	Payload []byte
}

// Sign is SignWithFinalSequence for any draft.
func (draft Draft) Sign(network keys.NetworkID, key ChannelKey) (*Message, error) {
	nonce := deriveNonce(key)
	if draft.Form == FormRenewed {
		nonce = commitToHour(nonce, draft.Hour)
	}
	return draft.signWithNonce(network, key, nonce)
}

// signWithNonce uses nonce only in a renewable first message.
func (draft Draft) signWithNonce(network keys.NetworkID, key ChannelKey, nonce [nonceSize]byte) (*Message, error) {
	predecessor, versionByte := draft.Predecessor, byte(0)
	if draft.Form = max(draft.Form, min(predecessor.Form, FormOriginal)); draft.Form == FormFixed {
		versionByte = FormatVersion
	}
	if draft.IsLast {
		versionByte |= lastBit
	}
	if draft.FinalSequence > 0 && predecessor.Sequence-draft.FinalSequence < maxFinalDistance {
		versionByte |= byte(predecessor.Sequence+1-draft.FinalSequence) << versionBitCount
	}
	private := ed25519.NewKeyFromSeed(key[:])
	encoded := append(make([]byte, 0, MaxEncodedSize-tokenPrefixSize-MaxPayloadSize+len(draft.Payload)), versionByte)
	encoded = appendHourField(encoded, max(draft.Hour, predecessor.Hour), draft.Form)
	encoded = binary.BigEndian.AppendUint32(encoded, predecessor.Sequence+1)
	encoded = append(encoded, private[ed25519.SeedSize:]...)
	if predecessor.Sequence > 0 {
		encoded = appendHourField(append(encoded, predecessor.Origin[:]...), predecessor.Hour, predecessor.Form)
		encoded = append(encoded, predecessor.Digest[:]...)
	} else if draft.Form != FormFixed {
		encoded = append(encoded, nonce[:]...)
	}
	encoded = append(append(encoded, draft.Payload...), make([]byte, getSignatureSize(predecessor.Sequence+1, draft.Form))...)
	message, err := ParseTrusted(network, encoded)
	if err != nil {
		return nil, err
	}
	if message.getSignatureSize() > 0 {
		copy(message.getSignature(), ed25519.Sign(private, message.getSignatureInput()))
	}
	return message, nil
}

// Parse decodes a message and verifies its signature. The Message refers to
// encoded, which must not change afterwards.
func Parse(network keys.NetworkID, encoded []byte) (*Message, error) {
	message, err := ParseTrusted(network, encoded)
	if err != nil {
		return nil, err
	}
	if err := Verify(message); err != nil {
		return nil, err
	}
	return message, nil
}

// ParseTrusted is Parse without the signature check, for checksummed bytes that
// this node verified before it stored them, or if the caller calls Verify.
func ParseTrusted(network keys.NetworkID, whole []byte) (*Message, error) {
	encoded := skipToken(whole)
	if len(encoded) < headerSize {
		return nil, fmt.Errorf("message is truncated at %d bytes", len(encoded))
	}
	if version := encoded[0] &^ (maxFinalDistance << versionBitCount); version > versionMask {
		return nil, fmt.Errorf("message has format version %d; this build reads versions up to %d", version, versionMask)
	}
	message := &Message{encoded: whole, reference: Reference{Sequence: binary.BigEndian.Uint32(encoded[sequenceOffset:])}}
	message.reference.Hour, message.reference.Form = message.readHourField(hourOffset)
	if form := message.Form(); encoded[0]&FormatVersion == 0 && form != FormOriginal && form != FormRenewed {
		return nil, fmt.Errorf("renewable message has form %d; expected %d or %d", form, FormOriginal, FormRenewed)
	}
	if message.Sequence() == 0 {
		return nil, errors.New("message has sequence 0; sequences start at 1")
	}
	if distance := message.getFinalDistance(); distance >= message.Sequence() {
		return nil, fmt.Errorf("message has final distance %d; expected less than its sequence %d", distance, message.Sequence())
	}
	signedSize := len(encoded) - message.getSignatureSize()
	if payloadSize := signedSize - message.getPayloadOffset(); payloadSize < 1 || payloadSize > MaxPayloadSize {
		return nil, fmt.Errorf("message payload has %d bytes; expected 1 to %d", payloadSize, MaxPayloadSize)
	}
	if message.HasPredecessor() {
		message.reference.Origin = [originSize]byte(encoded[headerSize:])
		message.tag = computeTag(network, message.PublicKey(), message.reference.Origin)
		predecessor := message.PredecessorReference()
		if predecessor.Hour > message.Hour() {
			return nil, fmt.Errorf("message of hour %d has a predecessor of the later hour %d", message.Hour(), predecessor.Hour)
		}
		if predecessor.Form > FormRenewed {
			return nil, fmt.Errorf("message has a predecessor of form %d; expected at most %d", predecessor.Form, FormRenewed)
		}
		message.predecessorID = predecessor.ComputeID(network, message.Tag())
	}
	if message.IsRenewable() {
		message.reference.Digest = message.computeRenewableDigest()
	} else {
		message.reference.Digest = sha256.Sum256(encoded[:signedSize])
	}
	if !message.HasPredecessor() {
		message.reference.Origin = [originSize]byte(message.reference.Digest[:])
		message.tag = computeTag(network, message.PublicKey(), message.reference.Origin)
	}
	message.id = message.reference.ComputeID(network, message.Tag())
	return message, nil
}

// ID returns the message's ID.
func (message *Message) ID() ID { return message.id }

// Tag returns the message's channel tag.
func (message *Message) Tag() Tag { return message.tag }

// PublicKey returns the channel's Ed25519 key. The caller must not modify it.
func (message *Message) PublicKey() []byte { return message.getSigned()[keyOffset:headerSize] }

// Sequence returns the message's number within its channel, starting at 1.
func (message *Message) Sequence() uint32 { return message.reference.Sequence }

// Hour returns the signed hour.
func (message *Message) Hour() Hour { return message.reference.Hour }

// Reference returns the value from which Sign builds the message's successor.
func (message *Message) Reference() Reference { return message.reference }

// Fingerprint returns the message's fingerprint.
func (message *Message) Fingerprint() Fingerprint { return NewFingerprint(message.Hour(), message.id) }

// HasPredecessor reports whether an earlier message of the channel exists.
func (message *Message) HasPredecessor() bool { return message.Sequence() > 1 }

// PredecessorID returns the predecessor's ID. HasPredecessor must hold.
func (message *Message) PredecessorID() ID { return message.predecessorID }

// PredecessorFingerprint returns the predecessor's fingerprint. HasPredecessor must hold.
func (message *Message) PredecessorFingerprint() Fingerprint {
	hour, _ := message.readHourField(headerSize + originSize)
	return NewFingerprint(hour, message.predecessorID)
}

// FinalSequence returns a sequence up to which all broadcasts of the channel had been accepted
// or had failed when this one was signed, or 0. None of them can become accepted afterwards.
func (message *Message) FinalSequence() uint32 {
	if distance := message.getFinalDistance(); distance > 0 {
		return message.Sequence() - distance
	}
	return 0
}

// IsLast reports whether the sender has declared that this message ends its channel.
func (message *Message) IsLast() bool { return message.getSigned()[0]&lastBit != 0 }

func (message *Message) getFinalDistance() uint32 {
	return uint32(message.getSigned()[0] >> versionBitCount)
}

// Payload returns the submitted bytes. The caller must not modify them.
func (message *Message) Payload() []byte {
	signed := message.getSigned()
	return signed[message.getPayloadOffset() : len(signed)-message.getSignatureSize()]
}

// ComputeTruncatedID returns the ID that the message would have with only the first payloadSize bytes of its payload.
func (message *Message) ComputeTruncatedID(network keys.NetworkID, payloadSize int) (ID, error) {
	encoded := slices.Concat(message.getSigned()[:message.getPayloadOffset()+payloadSize], make([]byte, message.getSignatureSize()))
	truncated, err := ParseTrusted(network, encoded)
	if err != nil {
		return ID{}, err
	}
	return truncated.id, nil
}

// FindPayload returns the Payload of an encoding that ParseTrusted accepts, without hashing it.
// For other bytes it returns a part of them, or nil.
func FindPayload(whole []byte) []byte {
	message := Message{encoded: whole}
	encoded := message.getSigned()
	if len(encoded) < headerSize {
		return nil
	}
	message.reference.Sequence = binary.BigEndian.Uint32(encoded[sequenceOffset:])
	_, message.reference.Form = message.readHourField(hourOffset)
	if start, end := message.getPayloadOffset(), len(encoded)-message.getSignatureSize(); start <= end {
		return encoded[start:end]
	}
	return nil
}

// Bytes returns the encoding. The caller must not modify it.
func (message *Message) Bytes() []byte { return message.encoded }

// PredecessorReference returns the Draft.Predecessor of the message.
func (message *Message) PredecessorReference() Reference {
	if !message.HasPredecessor() {
		return Reference{}
	}
	hour, form := message.readHourField(headerSize + originSize)
	digest := [sha256.Size]byte(message.getSigned()[headerSize+originSize+4:])
	return Reference{Sequence: message.Sequence() - 1, Hour: hour, Form: form, Digest: digest, Origin: message.reference.Origin}
}

func (message *Message) getPayloadOffset() int {
	if message.HasPredecessor() {
		return headerSize + predecessorSize
	}
	if message.IsRenewable() {
		return headerSize + nonceSize
	}
	return headerSize
}

func (message *Message) getSignature() []byte {
	return message.encoded[len(message.encoded)-ed25519.SignatureSize:]
}

func (message *Message) getSignatureSize() int {
	return getSignatureSize(message.Sequence(), message.Form())
}

func getSignatureSize(sequence uint32, form Form) int {
	if sequence > 1 || form == FormRenewed {
		return ed25519.SignatureSize
	}
	return 0
}
