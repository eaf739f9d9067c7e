package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
)

var preambleSize = binary.Size(preamble{})

// Certificate proves that the operator has signed a roster, without its members:
//
//	preamble, extension fields, SHA-256 of the entries and the relay table, signature
//
// It is immutable, and never refers to a mapped file.
type Certificate struct {
	Header
	memberCount int
	encoded     []byte
	// upgradeError is nil unless only a later release can use the roster.
	upgradeError error
}

// ParseCertificate verifies that operator signed encoded. The Certificate refers
// to encoded, which must not change afterwards. It accepts the certificate of a roster
// that Parse refuses with extension.ErrUpgradeRequired.
func ParseCertificate(encoded []byte, operator keys.OperatorPublic) (*Certificate, error) {
	start, err := parsePrefix(encoded, operator)
	if err != nil {
		return nil, err
	}
	signedSize := start.size + sha256.Size
	if expected := signedSize + ed25519.SignatureSize; len(encoded) != expected {
		return nil, fmt.Errorf("roster certificate has %d bytes; expected %d", len(encoded), expected)
	}
	if start.Delegation.Verify(operator) != nil || !start.Delegation.Key.Verify(sha256.Sum256(encoded[:signedSize]), encoded[signedSize:]) {
		return nil, errors.New("roster signature is invalid")
	}
	header := Header{Serial: start.Serial, ActivationRound: start.ActivationRound, Seed: start.Seed, Parameters: Parameters{Scalars: start.Scalars}}
	header.TokenKey = TokenKey{Modulus: start.TokenModulus, SealedPrime: start.SealedPrime}
	for _, childCount := range bytes.TrimRight(start.Fanout[:], "\x00") {
		header.Parameters.Fanout = append(header.Parameters.Fanout, int(childCount))
	}
	var windows retiredWindows
	if header.UnknownFields, err = decodeFields(append(header.listFields(), windows.listFields()...), start.fields); err != nil {
		return nil, fmt.Errorf("roster: %w", err)
	}
	windows.replaceTree(&header.Parameters)
	return &Certificate{header, int(start.MemberCount), encoded, header.checkSupported()}, nil
}

// checkSupported judges a header that the operator has signed. Sign validates the
// parameters, so values outside this build's limits come from a later release.
func (header Header) checkSupported() error {
	if err := extension.CheckSkippable(header.UnknownFields); err != nil {
		return fmt.Errorf("roster %d: %w", header.Serial, err)
	}
	if err := header.Parameters.Validate(); err != nil {
		return fmt.Errorf("roster %d: %w: %w", header.Serial, extension.ErrUpgradeRequired, err)
	}
	return nil
}

// splitEncoding returns the bytes of the certified roster before and after its tables.
func (certificate *Certificate) splitEncoding() (prefix, signature []byte) {
	signatureOffset := len(certificate.encoded) - ed25519.SignatureSize
	return certificate.encoded[:signatureOffset-sha256.Size], certificate.encoded[signatureOffset:]
}

// Bytes returns the encoding. The caller must not modify it.
func (certificate *Certificate) Bytes() []byte { return certificate.encoded }

// MemberCount returns the number of entries in the certified roster.
func (certificate *Certificate) MemberCount() int { return certificate.memberCount }

// buildSignedPart returns the part of a certificate that precedes the signature.
// tables are the roster's entries and its relay table.
func buildSignedPart(prefix, tables []byte) []byte {
	digest := sha256.Sum256(tables)
	return slices.Concat(prefix, digest[:])
}
