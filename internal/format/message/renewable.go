package message

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"treecast/internal/format/keys"
)

// A renewable message can be signed again for a later hour. All its versions have one ID and tag,
// and a renewed one shows nothing of an earlier one (journal/signed-hour.md).
//
// Bit 0 of its version byte is 0, and the top 2 bits of each hour field are a Form. Its digest omits
// the hour fields and the final distance, which the signature covers instead. A first message has
// 16 more bytes before its payload. In FormOriginal they are a nonce, and the digest covers a
// commitment to that nonce and the hour, so it still needs no signature. In FormRenewed they
// are that commitment, and a signature follows the payload.

// Form says under which other hours a message's ID can exist.
type Form uint8

// The values of Form.
const (
	// FormFixed: under none.
	FormFixed Form = iota
	// FormOriginal: under later ones.
	FormOriginal
	// FormRenewed: under earlier and later ones.
	FormRenewed
)

const (
	nonceSize    = 16
	hourBitCount = 30
)

// Form returns the form of this version of the message.
func (message *Message) Form() Form { return message.reference.Form }

// IsRenewable reports whether the message can have other versions.
func (message *Message) IsRenewable() bool { return message.Form() != FormFixed }

// Renew returns a version of the message in FormRenewed, without a token. predecessor must refer
// to a version of its predecessor, and key must be that of its channel.
func (message *Message) Renew(network keys.NetworkID, key ChannelKey, predecessor Reference, finalSequence uint32, hour Hour) (*Message, error) {
	var commitment [nonceSize]byte
	if message.IsRenewable() && !message.HasPredecessor() {
		commitment = message.getHourCommitment()
	}
	draft := Draft{predecessor, finalSequence, hour, FormRenewed, message.IsLast(), message.Payload()}
	renewed, err := draft.signWithNonce(network, key, commitment)
	if err == nil && renewed.ID() != message.ID() {
		return nil, errors.New("message is not renewable with this key and predecessor")
	}
	return renewed, err
}

func deriveNonce(key ChannelKey) [nonceSize]byte {
	digest := sha256.Sum256(append([]byte("treecast nonce"), key[:]...))
	return [nonceSize]byte(digest[:])
}

func commitToHour(nonce [nonceSize]byte, hour Hour) [nonceSize]byte {
	input := append(append(make([]byte, 0, 64), "treecast hour"...), nonce[:]...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(input, uint32(hour)))
	return [nonceSize]byte(digest[:])
}

// getHourCommitment applies to a renewable first message.
func (message *Message) getHourCommitment() [nonceSize]byte {
	field := [nonceSize]byte(message.getSigned()[headerSize:])
	if message.Form() == FormOriginal {
		return commitToHour(field, message.Hour())
	}
	return field
}

// computeRenewableDigest needs predecessorID, which covers the origin.
func (message *Message) computeRenewableDigest() [sha256.Size]byte {
	encoded := message.getSigned()
	prefix := append(append(make([]byte, 0, 128), "treecast renewable"...), encoded[0]&versionMask)
	prefix = append(prefix, encoded[sequenceOffset:headerSize]...)
	if message.HasPredecessor() {
		prefix = append(prefix, message.predecessorID[:]...)
	} else {
		commitment := message.getHourCommitment()
		prefix = append(prefix, commitment[:]...)
	}
	hash := sha256.New()
	hash.Write(prefix)
	hash.Write(message.Payload())
	return [sha256.Size]byte(hash.Sum(prefix[:0]))
}

// getSignatureInput returns the ID, or for a renewable message a hash of the ID and all that precedes the payload.
func (message *Message) getSignatureInput() []byte {
	if !message.IsRenewable() {
		return message.id[:]
	}
	digest := sha256.Sum256(slices.Concat([]byte("treecast version"), message.id[:], message.getSigned()[:message.getPayloadOffset()]))
	return digest[:]
}

func appendHourField(encoded []byte, hour Hour, form Form) []byte {
	return binary.BigEndian.AppendUint32(encoded, uint32(form)<<hourBitCount|uint32(hour))
}

func (message *Message) readHourField(offset int) (Hour, Form) {
	encoded := message.getSigned()
	field := binary.BigEndian.Uint32(encoded[offset:])
	if encoded[0]&FormatVersion != 0 {
		return Hour(field), FormFixed
	}
	return Hour(field & (1<<hourBitCount - 1)), Form(field >> hourBitCount)
}
