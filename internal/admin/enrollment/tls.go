package enrollment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// ownSubject names the wire version in the certificates of both ends. Those of version 1 have no subject.
var ownSubject = pkix.Name{SerialNumber: strconv.Itoa(wire.Version)}

func getWireVersion(state tls.ConnectionState) int {
	version, _ := strconv.Atoi(state.PeerCertificates[0].Subject.SerialNumber)
	return max(version, 1)
}

// checkServiceVersion keeps an invitation from being spent on a desk that could not work.
func checkServiceVersion(state tls.ConnectionState) error {
	if version := getWireVersion(state); version != wire.Version {
		return hostError{errors.New(describeVersions(wire.Version, version))}
	}
	return nil
}

func describeVersions(desk, service int) string {
	remedy := "upgrade Treecast on the desk"
	if desk > service {
		remedy = "ask the operator to upgrade Treecast"
	}
	return fmt.Sprintf(
		"this desk runs wire version %d, and the network runs version %d; %s, and try again",
		desk,
		service,
		remedy,
	)
}

// NewServiceCertificate returns a certificate for the signing key. Its subject key
// identifier holds the delegation, by which a desk verifies it. Its IP address is the directory's.
func NewServiceCertificate(signer roster.Signer, directory netip.Addr) (tls.Certificate, error) {
	delegation, _ := binary.Append(nil, binary.BigEndian, signer.Delegation)
	template := &x509.Certificate{
		Subject:      ownSubject,
		SubjectKeyId: delegation,
		IPAddresses:  []net.IP{directory.AsSlice()},
	}
	return newCertificate(signer.Key.Key, template)
}

func getDirectoryIP(state tls.ConnectionState) (directory netip.Addr) {
	if addresses := state.PeerCertificates[0].IPAddresses; len(addresses) > 0 {
		directory, _ = netip.AddrFromSlice(addresses[0])
	}
	return directory.Unmap()
}

func newCertificate(key ed25519.PrivateKey, template *x509.Certificate) (tls.Certificate, error) {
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

// GetClientIdentity returns the key that the client of a connection holds, or refuses that client.
func GetClientIdentity(state *tls.ConnectionState) (keys.IdentityPublic, error) {
	if version := getWireVersion(*state); version != wire.Version {
		return keys.IdentityPublic{}, NewRefusal("%s", describeVersions(version, wire.Version))
	}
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
		delegation.Verify(
			service.Operator,
		) != nil || !ed25519.PublicKey(delegation.Key[:]).Equal(certificate.PublicKey) {
		return errWrongService
	}
	if delegation.MaxSerial < service.MinSerial {
		return fmt.Errorf("%w: its signing key is retired", errWrongService)
	}
	return nil
}
