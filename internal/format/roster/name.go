package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"treecast/internal/format/keys"
)

// maxCertifiedNameSize is in bytes.
const maxCertifiedNameSize = 400

// NameCertificate is the operator's statement of a member's name. Rosters have no names.
type NameCertificate struct {
	Index Index
	// Name is padded with zeros.
	Name      [maxCertifiedNameSize]byte
	Signature [ed25519.SignatureSize]byte
}

// CertifyName returns the encoded certificate of the member at index, whose key is identity.
func CertifyName(key keys.SigningPrivate, index Index, identity keys.IdentityPublic, name string) ([]byte, error) {
	certificate := NameCertificate{Index: index}
	if copy(certificate.Name[:], name) < len(name) {
		return nil, fmt.Errorf("the name has %d bytes; the limit is %d", len(name), maxCertifiedNameSize)
	}
	copy(certificate.Signature[:], key.Sign(certificate.computeDigest(identity)))
	return binary.Append(nil, binary.BigEndian, certificate)
}

// ParseNameCertificate decodes a result of CertifyName, without verifying it.
func ParseNameCertificate(encoded []byte) (certificate NameCertificate, err error) {
	_, err = binary.Decode(encoded, binary.BigEndian, &certificate)
	return certificate, err
}

func (certificate *NameCertificate) computeDigest(identity keys.IdentityPublic) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat([]byte("treecast name"), identity[:], certificate.Name[:]))
}

// Verify accepts only the signing key and the active members of members, so a revocation or a new key ends a certificate.
func (certificate *NameCertificate) Verify(members *Roster) (name string, identity keys.IdentityPublic, isValid bool) {
	if !members.IsActive(certificate.Index) {
		return "", identity, false
	}
	identity = members.Member(certificate.Index).Keys.Identity
	isValid = members.GetSigningKey().Verify(certificate.computeDigest(identity), certificate.Signature[:])
	return certificate.GetClaimedName(), identity, isValid
}

// GetClaimedName returns the name without verifying it.
func (certificate *NameCertificate) GetClaimedName() string {
	return string(bytes.TrimRight(certificate.Name[:], "\x00"))
}
