package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/keys"
)

var preambleSize = binary.Size(preamble{})

// Certificate proves that the operator has signed a roster, without its members:
//
//	preamble, SHA-256 of the entries and the relay table, signature
//
// It is immutable, and never refers to a mapped file.
type Certificate struct {
	Header
	memberCount int
	encoded     []byte
}

// ParseCertificate verifies that operator signed encoded. The Certificate refers
// to encoded, which must not change afterwards.
func ParseCertificate(encoded []byte, operator keys.OperatorPublic) (*Certificate, error) {
	start, err := parsePreamble(encoded, operator)
	if err != nil {
		return nil, err
	}
	signedSize := preambleSize + sha256.Size
	if expected := signedSize + ed25519.SignatureSize; len(encoded) != expected {
		return nil, fmt.Errorf("roster certificate has %d bytes; expected %d", len(encoded), expected)
	}
	if start.Delegation.Verify(operator) != nil || !start.Delegation.Key.Verify(sha256.Sum256(encoded[:signedSize]), encoded[signedSize:]) {
		return nil, errors.New("roster signature is invalid")
	}
	header := Header{Serial: start.Serial, ActivationRound: start.ActivationRound, Seed: start.Seed, TokenKey: start.TokenKey, Parameters: Parameters{Scalars: start.Scalars}}
	for _, childCount := range bytes.TrimRight(start.Fanout[:], "\x00") {
		header.Parameters.Fanout = append(header.Parameters.Fanout, int(childCount))
	}
	if err := header.Parameters.Validate(); err != nil {
		return nil, fmt.Errorf("roster parameters: %w", err)
	}
	return &Certificate{header, int(start.MemberCount), encoded}, nil
}

// Bytes returns the encoding. The caller must not modify it.
func (certificate *Certificate) Bytes() []byte { return certificate.encoded }

// MemberCount returns the number of entries in the certified roster.
func (certificate *Certificate) MemberCount() int { return certificate.memberCount }

// buildSignedPart returns the part of a certificate that precedes the signature,
// given the part of the roster that does.
func buildSignedPart(unsigned []byte) []byte {
	digest := sha256.Sum256(unsigned[preambleSize:])
	return slices.Concat(unsigned[:preambleSize], digest[:])
}
