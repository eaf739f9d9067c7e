// Package byline puts a desk's certified name under the tips of a public feed. The payload of such a tip is
//
//	text "\n" name "\n" name_size(2) desk_index(4) operator_signature(64) desk_signature(64) channel_signature(64) magic(8)
//
// The operator signs the name for the desk's key, the desk signs the channel's key, and that key signs the ID which the
// message has without the last two fields. So a byline is valid in no other message or network. A node signs
// with a channel's key only here and in package conversation, so no ordinary submission has a byline, whatever its bytes.
package byline

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	magic      = "\xffTCbyl1\xfe"
	suffixSize = ed25519.SignatureSize + len(magic)
	separator  = "\n"
)

// fields follow the name.
type fields struct {
	NameSize                         uint16
	DeskIndex                        roster.Index
	OperatorSignature, DeskSignature [ed25519.SignatureSize]byte
}

// Credential is the same in all tips of a feed. It is comparable, so that a reader can verify it once.
type Credential struct {
	// ClaimedName is not verified.
	ClaimedName string
	fields      fields
	channelKey  [ed25519.PublicKeySize]byte
}

func buildDeskInput(network keys.NetworkID, channelKey []byte, name string) []byte {
	return slices.Concat([]byte("treecast feed"), network[:], channelKey, []byte(name))
}

func buildChannelInput(id message.ID) []byte { return append([]byte("treecast byline"), id[:]...) }

// Encode returns the payload without the result of Sign. identity is the key of the desk that certificate names.
func Encode(text []byte, network keys.NetworkID, channel message.ChannelKey, certificate roster.NameCertificate, identity ed25519.PrivateKey) []byte {
	name := certificate.GetClaimedName()
	signature := ed25519.Sign(identity, buildDeskInput(network, ed25519.NewKeyFromSeed(channel[:])[ed25519.SeedSize:], name))
	return codec.Append(slices.Concat(text, []byte(separator+name+separator)),
		fields{uint16(len(name)), certificate.Index, certificate.Signature, [ed25519.SignatureSize]byte(signature)})
}

// Sign returns the end of the payload. id is that of the message whose payload is the result of Encode.
func Sign(channel message.ChannelKey, id message.ID) []byte {
	return append(ed25519.Sign(ed25519.NewKeyFromSeed(channel[:]), buildChannelInput(id)), magic...)
}

// Split returns a nil text unless payload has the layout of a byline. It verifies no signature.
func Split(payload []byte) (text []byte, credential Credential) {
	if !bytes.HasSuffix(payload, []byte(magic)) {
		return nil, Credential{}
	}
	fieldsOffset := len(payload) - suffixSize - binary.Size(credential.fields)
	if fieldsOffset < 0 {
		return nil, Credential{}
	}
	codec.NewReader(payload[fieldsOffset:], &credential.fields)
	nameEnd := fieldsOffset - len(separator)
	textSize := nameEnd - int(credential.fields.NameSize) - len(separator)
	if textSize < 1 {
		return nil, Credential{}
	}
	credential.ClaimedName = string(payload[textSize+len(separator) : nameEnd])
	return payload[:textSize:textSize], credential
}

// Parse is Split for a byline that the channel's key has signed for carrier. The text is nil for an ordinary tip.
func Parse(network keys.NetworkID, carrier *message.Message) (text []byte, credential Credential) {
	payload := carrier.Payload()
	if text, credential = Split(payload); text == nil {
		return nil, Credential{}
	}
	bodySize := len(payload) - suffixSize
	id, err := carrier.ComputeTruncatedID(network, bodySize)
	if err != nil || !ed25519.Verify(carrier.PublicKey(), buildChannelInput(id), payload[bodySize:][:ed25519.SignatureSize]) {
		return nil, Credential{}
	}
	credential.channelKey = [ed25519.PublicKeySize]byte(carrier.PublicKey())
	return text, credential
}

// Verify reports whether an active member of members has signed a result of Parse, and has the certified name ClaimedName.
func (credential Credential) Verify(members *roster.Roster) bool {
	certificate := roster.NameCertificate{Index: credential.fields.DeskIndex, Signature: credential.fields.OperatorSignature}
	copy(certificate.Name[:], credential.ClaimedName)
	name, identity, isValid := certificate.Verify(members)
	return isValid && name == credential.ClaimedName &&
		ed25519.Verify(identity[:], buildDeskInput(members.NetworkID(), credential.channelKey[:], name), credential.fields.DeskSignature[:])
}
