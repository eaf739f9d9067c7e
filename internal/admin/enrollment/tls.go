package enrollment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// NewServiceCertificate returns a certificate for the signing key. Its subject key
// identifier holds the delegation, by which a desk verifies it.
func NewServiceCertificate(signer roster.Signer) (tls.Certificate, error) {
	delegation, _ := binary.Append(nil, binary.BigEndian, signer.Delegation)
	return newCertificate(signer.Key.Key, delegation)
}

func newCertificate(key ed25519.PrivateKey, subjectKeyID []byte) (tls.Certificate, error) {
	template := &x509.Certificate{SubjectKeyId: subjectKeyID}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create a TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// NewServerConfig returns the service's TLS configuration, which takes any client
// that holds the key of its certificate.
func NewServerConfig(getCertificate func() *tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
	}
}

// GetClientIdentity returns the key that the client of a connection holds.
func GetClientIdentity(state *tls.ConnectionState) (keys.IdentityPublic, error) {
	if key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); isEd25519 {
		return keys.IdentityPublic(key), nil
	}
	return keys.IdentityPublic{}, NewRefusal("the client certificate has no Ed25519 key")
}

var errWrongService = errors.New("the server is not the operator that the invitation names")

func (service Service) verifyServer(state tls.ConnectionState) error {
	certificate := state.PeerCertificates[0]
	var delegation roster.Delegation
	if _, err := binary.Decode(certificate.SubjectKeyId, binary.BigEndian, &delegation); err != nil ||
		delegation.Verify(service.Operator) != nil || !ed25519.PublicKey(delegation.Key[:]).Equal(certificate.PublicKey) {
		return errWrongService
	}
	if delegation.MaxSerial < service.MinSerial {
		return fmt.Errorf("%w: its signing key is retired", errWrongService)
	}
	return nil
}
