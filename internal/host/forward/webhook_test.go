package forward

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (function roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return function(request)
}

func TestEveryFailureIsRepeatedWithTheSameRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionFailure, noAnswer = 0, 1
		outcomes := []int{connectionFailure, 500, 400, 302, noAnswer, 429, 404, 409, 204}
		entry := client.Entry{Cursor: "c", ID: "id", Payload: []byte("tip")}
		webhook, err := NewWebhook("http://127.0.0.1/secret", FormatJSON, 1, []string{"authorization:  Bearer secret\r"})
		checkNoError(t, err)
		var attemptSeconds []float64
		startTime := time.Now()
		webhook.transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
			body, _ := io.ReadAll(request.Body)
			if request.URL.Path != "/secret" || !bytes.Equal(body, encodeJSON(entry)) ||
				request.Header.Get("Idempotency-Key") != "id" || request.Header.Get("Authorization") != "Bearer secret" {
				t.Errorf("the request to %s has %v and %s", request.URL, request.Header, body)
			}
			response := &http.Response{StatusCode: outcomes[len(attemptSeconds)], Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}
			attemptSeconds = append(attemptSeconds, time.Since(startTime).Seconds())
			switch response.StatusCode {
			case connectionFailure:
				return nil, errors.New("connection refused")
			case noAnswer:
				<-request.Context().Done()
				return nil, request.Context().Err()
			case http.StatusTooManyRequests:
				response.Header.Set("Retry-After", "99999999999")
			}
			return response, nil
		})
		var log strings.Builder
		runQueue(t, Forwarder{Webhook: webhook, Logger: slog.New(slog.NewTextHandler(&log, nil))}, entry)
		if expected := []float64{0, 0.25, 0.75, 1.75, 3.75, 67.75, 367.75, 382.75, 397.75}; !slices.Equal(attemptSeconds, expected) {
			t.Errorf("the attempts are at %v s; expected %v", attemptSeconds, expected)
		}
		if strings.Contains(log.String(), "secret") || !strings.Contains(log.String(), "status 404") {
			t.Errorf("the log is %s; expected each status and no secret", &log)
		}
	})
}

func TestRetryAfterMayBeADate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		webhook, err := NewWebhook("http://127.0.0.1/", FormatJSON, 1, nil)
		checkNoError(t, err)
		for delay, expected := range map[time.Duration]time.Duration{time.Minute: time.Minute, time.Hour: maxRetryAfter, -time.Hour: 0} {
			webhook.transport = roundTripFunc(func(*http.Request) (*http.Response, error) {
				header := http.Header{"Retry-After": {time.Now().Add(delay).UTC().Format(http.TimeFormat)}}
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: header, Body: http.NoBody}, nil
			})
			if refusal, _ := errors.AsType[*refusalError](webhook.postEntries(t.Context(), client.Entry{})); refusal.retryAfter != expected {
				t.Errorf("a date in %v gives the delay %v; expected %v", delay, refusal.retryAfter, expected)
			}
		}
	})
}

func FuzzNewWebhook(f *testing.F) {
	f.Add("https://127.0.0.1/a", "A: b")
	f.Add("127.0.0.1:80/a", "A: b")
	f.Add("http://127.0.0.1", "A: b\r\nC: d")
	f.Fuzz(func(t *testing.T, rawURL, headerLine string) {
		webhook, err := NewWebhook(rawURL, FormatJSON, 1, []string{headerLine})
		if err != nil {
			return
		}
		_, err = http.NewRequestWithContext(t.Context(), http.MethodPost, rawURL, nil) // It is never sent.
		checkNoError(t, err)
		for name, values := range webhook.header {
			if strings.ContainsAny(name+values[0], "\r\n") {
				t.Errorf("the header %q is accepted", headerLine)
			}
		}
	})
}
