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

// The limits of a Forwarder's Concurrency and of a webhook's batch size.
const (
	MaxConcurrency = 128
	MaxBatchSize   = maxQueuedCount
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

// Webhook is an HTTP endpoint that takes entries. Its URL and headers can be secrets, so no error contains more of them than the host.
type Webhook struct {
	url    string
	header http.Header
	format Format
	// batchSize is the most entries of one request.
	batchSize int
	transport http.RoundTripper
}

// NewWebhook takes each further header as "NAME: VALUE". A batchSize of 0 is the format's default.
func NewWebhook(rawURL string, format Format, batchSize int, headerLines []string) (*Webhook, error) {
	if parsed, err := url.Parse(rawURL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the webhook's URL is malformed; expected https://HOST/PATH or http://HOST/PATH")
	}
	if batchSize > 1 && format.omitsLaterEntries {
		return nil, fmt.Errorf("the batch size is %d, but the template shows only one entry; expected {{range .Entries}}", batchSize)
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
	transport := &http.Transport{
		IdleConnTimeout: attemptTimeout, MaxIdleConnsPerHost: MaxConcurrency, HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	return &Webhook{rawURL, header, format, cmp.Or(batchSize, format.defaultBatchSize), transport}, nil
}

// getIdempotencyKey returns a message's ID, which is the same at every desk, or a gap's digest.
func getIdempotencyKey(entry client.Entry) string {
	if entry.Gap == nil {
		return entry.ID
	}
	return fmt.Sprintf("gap-%.16x", sha256.Sum256(encodeJSON(entry)))
}

func encodeJSON(body any) []byte {
	encoded, _ := json.Marshal(body) // Its times were decoded from JSON, and no other field can fail.
	return encoded
}

// getBatchKey returns the idempotency key of a request.
func getBatchKey(entries []client.Entry) string {
	if len(entries) == 1 {
		return getIdempotencyKey(entries[0])
	}
	digest := sha256.New()
	for _, entry := range entries {
		digest.Write([]byte(getIdempotencyKey(entry)))
	}
	return fmt.Sprintf("batch-%.16x", digest.Sum(nil))
}

// refusalError is a status other than 2xx.
type refusalError struct {
	statusCode int
	retryAfter time.Duration
}

func (refusal *refusalError) Error() string { return fmt.Sprintf("status %d", refusal.statusCode) }

// errBatchTooLarge stands for the refusal of a batch that exceeds the limit of its format.
var errBatchTooLarge = &refusalError{statusCode: http.StatusRequestEntityTooLarge}

// mayDependOnEntries is false for a status that a webhook gives to every request while it is down, busy or wrongly addressed.
func (refusal *refusalError) mayDependOnEntries() bool {
	return refusal.statusCode/100 != 3 && !slices.Contains([]int{
		http.StatusUnauthorized, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusRequestTimeout, http.StatusGone, http.StatusTooManyRequests,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
	}, refusal.statusCode)
}

// postUntilAnswered repeats the request until the webhook accepts it, refuses it for a reason that may depend on the entries, or ctx ends.
// It calls getEntries before each attempt, and doubles retryDelay after each wait.
func (webhook *Webhook) postUntilAnswered(
	ctx context.Context, getEntries func() []client.Entry, retryDelay *time.Duration, logger *slog.Logger,
) (*refusalError, error) {
	for ; ; *retryDelay = min(2**retryDelay, maxRetryDelay) {
		err := webhook.postEntries(ctx, getEntries()...)
		if err == nil {
			if *retryDelay > minRetryDelay {
				logger.Info("the webhook has accepted the entry")
			}
			return nil, nil
		}
		refusal, isRefusal := errors.AsType[*refusalError](err)
		delay := max(*retryDelay, cmp.Or(refusal, &refusalError{}).retryAfter)
		if ctx.Err() == nil && refusal != errBatchTooLarge {
			logger.Warn("the webhook has not accepted an entry", "error", err, "retry_delay", delay)
		}
		if isRefusal && refusal.mayDependOnEntries() {
			return refusal, nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// postEntries makes one attempt.
func (webhook *Webhook) postEntries(ctx context.Context, entries ...client.Entry) error {
	body, err := webhook.format.encodeBody(entries, webhook.batchSize > 1)
	if err != nil {
		return fmt.Errorf("%w, because the template fails: %w", &refusalError{statusCode: http.StatusUnprocessableEntity}, err)
	} else if len(entries) > 1 && len(body) > webhook.format.maxBatchBodySize {
		return errBatchTooLarge
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, webhook.url, bytes.NewReader(body)) // NewWebhook has parsed the URL.
	request.Header = http.Header{"Content-Type": {webhook.format.contentType}, "User-Agent": {"treecast"}}
	maps.Copy(request.Header, webhook.header)
	request.Host = cmp.Or(webhook.header.Get("Host"), request.Host) // net/http ignores it in request.Header.
	request.Header.Set("Idempotency-Key", getBatchKey(entries))
	// After most redirects, net/http sends a GET, whose success would lose the entry.
	httpClient := http.Client{Transport: webhook.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := httpClient.Do(request)
	if err != nil {
		return errors.Unwrap(err) // err is a *url.Error, which has the URL.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // An error page can repeat the URL or a header, in any encoding.
	if response.StatusCode/100 == 2 {
		return nil
	}
	return &refusalError{response.StatusCode, min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter)}
}

// parseRetryAfter takes a number of seconds or a date. A malformed value gives 0.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return max(time.Until(date), 0)
	}
	seconds, _ := strconv.ParseUint(value, 10, 16) // A large value gives the maximum.
	return time.Duration(seconds) * time.Second
}
