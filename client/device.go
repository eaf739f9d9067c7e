package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"treecast/internal/host/apitls"
)

// PairingFragment precedes the code in a pairing link. A browser sends a URL's fragment to no server.
const PairingFragment = "/#pair="

var pairingCodePattern = regexp.MustCompile(`^\w{26,128}$`)

// Pairing lets one device get a token from the desk's HTTPS listener.
type Pairing struct {
	// Link holds the code, and works once, until ExpiresAt.
	Link      string    `json:"link"`
	ExpiresAt time.Time `json:"expires_at"`
	// Certificate is present if the node has generated its own.
	Certificate CertificateDigests `json:"certificate,omitzero"`
}

// CertificateDigests are SHA-256 fingerprints in hexadecimal.
type CertificateDigests struct {
	Server string `json:"server_sha256"`
	// Authority is that of the certificate at /authority.crt, which has signed only the server's.
	Authority string `json:"authority_sha256"`
}

// CreatePairing returns a link for a device with the Name, Person and Scopes of device. Without Scopes, it only reads.
// It needs the node's api_token. ListTokens and RevokeToken include devices.
func (client *Client) CreatePairing(ctx context.Context, device NamedToken) (Pairing, error) {
	return requestJSON[Pairing](ctx, client, http.MethodPost, "/v1/pairing-codes", device.newQuery())
}

// parsePairingLink returns the arguments of New. A code in the form of a named token pins the key of a desk without a public certificate.
func parsePairingLink(link string) (baseURL, code string, err error) {
	baseURL, code, _ = strings.Cut(strings.TrimSpace(link), PairingFragment)
	parsed, err := url.Parse(baseURL)
	if err != nil || baseURL != "https://"+parsed.Host || parsed.Hostname() == "" || !pairingCodePattern.MatchString(code) {
		return "", "", errors.New(`the link is malformed; expected "https://HOST/#pair=CODE", as "treecast device pair" prints it`)
	}
	if _, isPinned := apitls.ParseNamedToken(code); isPinned {
		baseURL = "http://" + net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443"))
	}
	return baseURL, code, nil
}

// PairDevice uses the Link of a Pairing. baseURL and device.Token are the arguments of New.
func PairDevice(ctx context.Context, link string) (baseURL string, device NamedToken, err error) {
	baseURL, code, err := parsePairingLink(link)
	if err != nil {
		return "", device, err
	}
	pairing := New(baseURL, code)
	defer pairing.CloseIdleConnections()
	device, err = requestJSON[NamedToken](ctx, pairing, http.MethodPost, "/v1/devices", nil)
	return baseURL, device, err
}

// UnpairDevice revokes the client's own token, which must be a device's.
func (client *Client) UnpairDevice(ctx context.Context) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, "/v1/devices", nil)
	return err
}
