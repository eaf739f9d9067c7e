package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

var errNotMember = errors.New("certificate does not match the roster")

// linkIdentity proves the local member's identity and checks its peers'.
type linkIdentity struct {
	members atomic.Pointer[roster.Roster]
	// networkName is the subject of every certificate in the network.
	networkName string
	protocol    string
	// config accepts a link from any member, and the handshake of a check or port test from anyone.
	config *tls.Config
}

func newLinkIdentity(config Config) (*linkIdentity, error) {
	network := config.Roster.NetworkID()
	identity := &linkIdentity{
		networkName: hex.EncodeToString(network[:]),
		protocol:    "treecast/" + strconv.Itoa(wire.Version),
	}
	identity.members.Store(config.Roster)
	// The roster alone grants membership, so the validity period is unlimited and
	// a wrong clock cannot keep a node out.
	template := &x509.Certificate{
		SerialNumber: big.NewInt(int64(config.Self) + 1),
		Subject:      pkix.Name{CommonName: identity.networkName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	key := config.Keys.Identity
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the link certificate: %w", err)
	}
	identity.config = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		NextProtos:                  []string{identity.protocol, checkProtocol, operatorProtocol, portTestProtocol, archiveProtocol, proxyProtocol},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		// VerifyConnection replaces chain verification. TLS still checks that the
		// peer holds the certificate's key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if slices.Contains(identity.config.NextProtos[1:], state.NegotiatedProtocol) {
				return nil
			}
			_, err := identity.identifyPeer(state)
			return err
		},
	}
	return identity, nil
}

// newClientConfig returns a configuration that accepts only the expected member.
func (identity *linkIdentity) newClientConfig(expected roster.Index, protocols ...string) *tls.Config {
	config := identity.config.Clone()
	config.NextProtos = protocols
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peer, err := identity.identifyMember(state)
		if err == nil && peer != expected {
			return fmt.Errorf("%w: member %d answered; expected %d", errNotMember, peer, expected)
		}
		return err
	}
	return config
}

// newCheckConfig omits the post-quantum key share, so that the handshake fits small packets.
// A check carries nothing that must stay secret for years.
func (identity *linkIdentity) newCheckConfig(expected roster.Index, protocols ...string) *tls.Config {
	config := identity.newClientConfig(expected, protocols...)
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	return config
}

// identifyPeer returns the member at the other end of a link.
func (identity *linkIdentity) identifyPeer(state tls.ConnectionState) (roster.Index, error) {
	if state.NegotiatedProtocol != identity.protocol {
		return 0, fmt.Errorf("peer negotiated protocol %q; expected %q", state.NegotiatedProtocol, identity.protocol)
	}
	return identity.identifyMember(state)
}

// identifyMember returns the member whose certificate the peer presented.
func (identity *linkIdentity) identifyMember(state tls.ConnectionState) (roster.Index, error) {
	if len(state.PeerCertificates) != 1 {
		return 0, errNotMember
	}
	certificate := state.PeerCertificates[0]
	serial := certificate.SerialNumber
	if certificate.Subject.CommonName != identity.networkName ||
		!serial.IsInt64() || serial.Int64() < 1 || serial.Int64() > roster.MaxMemberCount {
		return 0, errNotMember
	}
	peer := roster.Index(serial.Int64() - 1)
	members := identity.members.Load()
	if !members.IsActive(peer) {
		return 0, errNotMember
	}
	listed := members.Member(peer).Keys.Identity
	if !ed25519.PublicKey(listed[:]).Equal(certificate.PublicKey) {
		return 0, errNotMember
	}
	return peer, nil
}
