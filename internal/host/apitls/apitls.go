// Package apitls is the authenticated channel between a client and its node: TLS 1.3 on the API's
// port, with a server key that derives from the api_token. It depends on no address, user
// ID, clock or file, so it passes every TCP tunnel.
package apitls

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"time"
)

// ErrWrongKey means that the server's key does not derive from the client's token.
var ErrWrongKey = errors.New("the listener is not the node that this token is for")

// pinnedProtocol is offered in ALPN, and never selected. It asks the HTTPS listener for the derived key in place of the browsers' certificate.
const pinnedProtocol = "treecast-pinned"

func deriveKey(token string) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, []byte(token), nil, "treecast api tls", ed25519.SeedSize) // The size is a valid constant.
	return ed25519.NewKeyFromSeed(seed)
}

// NewClientConfig returns a configuration whose handshake succeeds only with the node whose api_token or named token is token.
func NewClientConfig(token string) *tls.Config {
	pinnedKey := getPinnedKey(token)
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{pinnedProtocol, "http/1.1"},
		// The pinned key replaces the checks of chain, name and validity period.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !pinnedKey.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrWrongKey
			}
			return nil
		},
	}
}

// NewConfigSelector returns a tls.Config.GetConfigForClient that presents the key of token only to a client with NewClientConfig.
func NewConfigSelector(token string) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	pinned := newServerConfig(token)
	return func(hello *tls.ClientHelloInfo) (selected *tls.Config, _ error) {
		if slices.Contains(hello.SupportedProtos, pinnedProtocol) {
			selected = pinned
		}
		return selected, nil
	}
}

func newServerConfig(token string) *tls.Config {
	key := deriveKey(token)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "treecast"}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key) // The template is a valid constant.
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		SessionTicketsDisabled: true,
	}
}
