package enrollment

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

const (
	connectTimeout = 10 * time.Second
	// RequestTimeout covers a queue of relay tests, and a roster on a slow link.
	RequestTimeout = 3 * time.Minute
)

// Client calls the join service as one member.
type Client struct {
	// Source must not change during a call.
	Source Source
	// OtherAddress, if not empty, is dialed beside that of the service, which may have moved there.
	OtherAddress string
	service      Service
	tlsConfig    *tls.Config
	httpClient   *http.Client
	lastPath     atomic.Pointer[[2]netip.Addr]
}

// NewClient returns a Client that accepts only the pinned service. It uses no
// proxy, because the service tests the address that it sees.
func NewClient(service Service, member keys.MemberPrivate) (*Client, error) {
	certificate, err := newCertificate(member.Identity, &x509.Certificate{Subject: ownSubject})
	if err != nil {
		return nil, err
	}
	client := &Client{service: service, tlsConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		// VerifyConnection replaces chain verification. TLS still checks that the
		// server holds the certificate's key.
		InsecureSkipVerify: true, VerifyConnection: service.verifyServer,
	}}
	client.httpClient = &http.Client{
		Timeout:       RequestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     &http.Transport{DialTLSContext: client.dial, DisableKeepAlives: true, ExpectContinueTimeout: RequestTimeout},
	}
	return client, nil
}

// Join redeems an invitation. After an error that is not a *Refusal the service may
// have recorded the keys, and the caller can repeat the request.
func (client *Client) Join(ctx context.Context, request JoinRequest) (response JoinResponse, err error) {
	encoded, _ := json.Marshal(request) // No field can fail.
	if encoded, err = client.post(ctx, PathJoin, encoded, MaxMessageSize); err == nil {
		err = json.Unmarshal(encoded, &response)
	}
	response.Name, response.NonRelayReason = removeControls(response.Name), removeControls(response.NonRelayReason)
	return response, err
}

// CheckIn tells the service that the node runs, and asks whether it is listed.
func (client *Client) CheckIn(ctx context.Context) (response CheckInResponse, err error) {
	encoded, err := client.post(ctx, PathCheckIn, nil, MaxMessageSize)
	if err == nil {
		err = json.Unmarshal(encoded, &response)
	}
	response.Reason = removeControls(response.Reason)
	return response, err
}

// SendOffer asks the operator to list a relay's next onion key.
func (client *Client) SendOffer(ctx context.Context, offer rotation.Offer) error {
	encoded, _ := json.Marshal(offer) // No field can fail.
	_, err := client.post(ctx, PathOffer, encoded, MaxMessageSize)
	return err
}

// ReportMove asks the operator to list a relay at the IP address from which it calls.
func (client *Client) ReportMove(ctx context.Context) error {
	_, err := client.post(ctx, PathMove, nil, MaxMessageSize)
	return err
}

// FetchNameCertificate returns the member's encoded roster.NameCertificate, unverified.
func (client *Client) FetchNameCertificate(ctx context.Context) ([]byte, error) {
	return client.post(ctx, PathName, nil, MaxMessageSize)
}

// FetchRoster returns the newest roster, verified. Only its members get it.
func (client *Client) FetchRoster(ctx context.Context) (*roster.Roster, error) {
	encoded, err := client.post(ctx, PathRoster, nil, roster.MaxEncodedSize)
	if err != nil {
		return nil, err
	}
	return roster.Parse(encoded, client.service.Operator)
}

func (client *Client) post(ctx context.Context, path string, body []byte, maxResponseSize int64) ([]byte, error) {
	return client.postStream(ctx, path, bytes.NewReader(body), maxResponseSize)
}

func (client *Client) postStream(ctx context.Context, path string, body io.Reader, maxResponseSize int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+client.service.Address+path, body)
	if err != nil {
		return nil, err
	}
	if path == PathOutbound {
		request.Header.Set("Expect", "100-continue") // The service may refuse the upload, or queue it.
	}
	response, err := client.httpClient.Do(request)
	if hostErr, ok := errors.AsType[hostError](err); ok {
		return nil, hostErr
	}
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("cannot reach the operator's join service at %s: %w", client.service.Address, urlErr.Err)
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	var refusal Refusal
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the join service's answer: %w", err)
	case response.StatusCode == http.StatusOK:
		return encoded, nil
	case response.StatusCode == http.StatusForbidden && json.Unmarshal(encoded, &refusal) == nil:
		refusal.Reason = removeControls(refusal.Reason)
		return nil, &refusal
	}
	return nil, fmt.Errorf("the operator's join service answered with status %d; try again later", response.StatusCode)
}

// removeControls keeps the service's text from controlling a terminal.
func removeControls(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}
