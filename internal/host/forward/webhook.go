package forward

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"treecast/client"
	"treecast/internal/host/wait"
)

const (
	// attemptTimeout keeps a webhook that never answers from stopping the feed for good.
	attemptTimeout = time.Minute
	// pingTimeout is the silence before an HTTP/2 ping, and the wait for its answer. A request's timeout leaves a dead connection in use.
	pingTimeout   = 20 * time.Second
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 15 * time.Second
	// maxRetryAfter bounds the webhook's Retry-After header, far below the node's retention.
	maxRetryAfter = 5 * time.Minute
	// maxResponseSize is the most that is read of a response, so that its connection can be reused.
	maxResponseSize = 64 << 10
)

// Format is the encoding of a request's body.
type Format string

// The formats of a webhook.
const (
	// FormatJSON is the API's entry.
	FormatJSON  Format = "json"
	FormatNinjs Format = "ninjs"
)

// Webhook is an HTTP endpoint that takes one entry per request. Its URL and headers
// can be secrets, so no error contains more of them than the host.
type Webhook struct {
	url       string
	header    http.Header
	format    Format
	transport http.RoundTripper
}

// NewWebhook takes each further header as "NAME: VALUE".
func NewWebhook(rawURL string, format Format, headerLines []string) (*Webhook, error) {
	if parsed, err := url.Parse(rawURL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the webhook's URL is malformed; expected https://HOST/PATH or http://HOST/PATH")
	}
	header := http.Header{}
	for index, line := range headerLines {
		name, value, hasColon := strings.Cut(strings.TrimSpace(line), ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, fmt.Errorf("header %d is malformed; expected \"NAME: VALUE\"", index+1)
		}
		if slices.Contains([]string{"Content-Length", "Idempotency-Key", "Trailer", "Transfer-Encoding"}, http.CanonicalHeaderKey(name)) {
			return nil, fmt.Errorf("header %d is %s, which the command controls itself", index+1, name)
		}
		header.Add(name, strings.TrimSpace(value))
	}
	transport := &http.Transport{IdleConnTimeout: attemptTimeout, HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}}
	return &Webhook{rawURL, header, format, transport}, nil
}

// getIdempotencyKey returns a message's ID, which is the same at every desk, or a gap's digest.
func getIdempotencyKey(entry client.Entry) string {
	if entry.Gap == nil {
		return entry.ID
	}
	return fmt.Sprintf("gap-%.16x", sha256.Sum256(encodeJSON(entry)))
}

func encodeJSON[Body client.Entry | ninjsItem](body Body) []byte {
	encoded, _ := json.Marshal(body) // Its times were decoded from JSON, and no other field can fail.
	return encoded
}

// postUntilAccepted repeats the request after every failure, because a refusal can be a wrong setting
// of the receiver. It calls getEntry before each attempt, and returns nil or the error of ctx.
func (webhook *Webhook) postUntilAccepted(ctx context.Context, getEntry func() client.Entry, logger *slog.Logger) error {
	for delay, attemptCount := minRetryDelay, 1; ; delay, attemptCount = min(2*delay, maxRetryDelay), attemptCount+1 {
		retryAfter, err := webhook.postEntry(ctx, getEntry())
		if err == nil {
			if attemptCount > 1 {
				logger.Info("the webhook has accepted the entry", "attempt_count", attemptCount)
			}
			return nil
		}
		if ctx.Err() == nil {
			logger.Warn("the webhook has not accepted an entry", "error", err, "retry_delay", max(delay, retryAfter))
		}
		if err := wait.Sleep(ctx, max(delay, retryAfter)); err != nil {
			return err
		}
	}
}

func (webhook *Webhook) postEntry(ctx context.Context, entry client.Entry) (retryAfter time.Duration, err error) {
	var body []byte
	if webhook.format == FormatNinjs {
		body = encodeJSON(convertToNinjs(entry))
	} else {
		body = encodeJSON(entry)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, webhook.url, bytes.NewReader(body)) // NewWebhook has parsed the URL.
	request.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"treecast"}}
	maps.Copy(request.Header, webhook.header)
	request.Host = cmp.Or(webhook.header.Get("Host"), request.Host) // net/http ignores it in request.Header.
	request.Header.Set("Idempotency-Key", getIdempotencyKey(entry))
	// After most redirects, net/http sends a GET, whose success would lose the entry.
	httpClient := http.Client{Transport: webhook.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // err is a *url.Error, which has the URL.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // An error page can repeat the URL or a header, in any encoding.
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	return min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter), fmt.Errorf("status %d", response.StatusCode)
}

// parseRetryAfter takes a number of seconds or a date. A malformed value gives 0.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return max(time.Until(date), 0)
	}
	seconds, _ := strconv.ParseUint(value, 10, 16) // A large value gives the maximum.
	return time.Duration(seconds) * time.Second
}
