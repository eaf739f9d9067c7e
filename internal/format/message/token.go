package message

import (
	"crypto/ed25519"
	"slices"
)

const (
	// IssuerSignatureSize is the size of an RSA-2048 signature.
	IssuerSignatureSize = 256

	// tokenMarker takes the place of the version in an encoding that starts with a token.
	tokenMarker     = 0x80 | FormatVersion
	tokenPrefixSize = 1 + ed25519.PublicKeySize + IssuerSignatureSize + ed25519.SignatureSize
)

// Token is a spent rate-limit token: a one-time key that the issuer has signed
// blindly, and that has signed one message's ID. It is not part of that ID, so
// anyone can remove it, and a sender can add it to a message that it has already sent.
type Token struct {
	Key             [ed25519.PublicKeySize]byte
	IssuerSignature [IssuerSignatureSize]byte
	IDSignature     [ed25519.SignatureSize]byte
}

// HasToken reports whether the message carries a token.
func (message *Message) HasToken() bool { return message.encoded[0] == tokenMarker }

// Token returns the message's token, not yet verified. HasToken must hold.
func (message *Message) Token() (token Token) {
	remaining := message.encoded[1:]
	for _, field := range [...][]byte{token.Key[:], token.IssuerSignature[:], token.IDSignature[:]} {
		remaining = remaining[copy(field, remaining):]
	}
	return token
}

// WithToken returns the same message with token in place of any other.
func (message *Message) WithToken(token Token) *Message {
	copied := *message
	copied.encoded = slices.Concat([]byte{tokenMarker}, token.Key[:], token.IssuerSignature[:], token.IDSignature[:], message.getSigned())
	return &copied
}

// WithoutToken returns the same message without a token.
func (message *Message) WithoutToken() *Message {
	copied := *message
	copied.encoded = message.getSigned()
	return &copied
}

// getSigned returns the encoding without the token.
func (message *Message) getSigned() []byte { return skipToken(message.encoded) }

func skipToken(encoded []byte) []byte {
	if len(encoded) > 0 && encoded[0] == tokenMarker {
		return encoded[min(tokenPrefixSize, len(encoded)):]
	}
	return encoded
}
