package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// fakeTransport answers without a socket, so that it can run under synctest.
type fakeTransport func(*http.Request) (*http.Response, error)

func (respond fakeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := httptrace.ContextClientTrace(request.Context())
	if trace != nil && trace.GetConn != nil {
		trace.GetConn(request.Host)
	}
	if trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	return respond(request)
}

func newFakeClient(respond fakeTransport) *Client {
	client := New("http://127.0.0.1", "token")
	client.httpClient.Transport = respond
	return client
}

func (response scriptedResponse) buildResponse() (*http.Response, error) {
	return &http.Response{StatusCode: response.statusCode, Body: io.NopCloser(strings.NewReader(response.body))}, nil
}

func TestRepeatAfterALongOutageCannotStore(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			client := newFakeClient(func(request *http.Request) (*http.Response, error) {
				if request.URL.Path == "/v1/status" {
					return scriptedResponse{200, `{"idempotency_stamp":"` + time.Since(startTime).String() + `"}`}.buildResponse()
				}
				if time.Since(startTime) < 140*time.Second {
					if isStalled {
						<-request.Context().Done()
					}
					return nil, io.EOF
				}
				if stamp := request.Header.Get("Idempotency-Stamp"); stamp != "0s" || !request.URL.Query().Has("lookup") {
					t.Errorf("the late repeat is %s with the stamp %q; expected a lookup with the first stamp", request.URL, stamp)
				}
				return unknownResponse.buildResponse()
			})
			if _, err := client.StoreSubmission(t.Context(), Submission{Payload: []byte("tip")}); !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("StoreSubmission returned %v; expected ErrOutcomeUnknown", err)
			}
		})
	}
}

func TestSubmitSendsOneRequestOnAReusedConnection(t *testing.T) {
	client := newScriptedClient(t, []scriptedResponse{disconnection, storedResponse})
	if _, err := client.GetStatus(t.Context()); err != nil {
		t.Fatal(err)
	}
	receipt, err := client.Submit(t.Context(), Submission{Payload: []byte("tip"), IdempotencyKey: "key"}, 0)
	if !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("Submit = %+v, %v; expected ErrOutcomeUnknown", receipt, err)
	}
}

func TestWaitEndsAtARevokedDesk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFakeClient(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/status" {
				return scriptedResponse{200, `{"warnings":[{"code":"revoked"}]}`}.buildResponse()
			}
			return pendingResponse.buildResponse()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.WaitUntilFinal(ctx, Receipt{State: StatePending}); GetErrorCode(err) != CodeRevoked || !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("WaitUntilFinal returned %v; expected %s with ErrOutcomeUnknown", err, CodeRevoked)
		}
	})
}

func TestExpiredSubmissionNamesTheFailureOfItsFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		responses := []scriptedResponse{{200, `{}`}, {503, `{"error":"unavailable","message":"read archive/0"}`}, {409, `{"error":"submission_expired"}`}}
		client := newFakeClient(func(*http.Request) (*http.Response, error) {
			defer func() { responses = responses[1:] }()
			return responses[0].buildResponse()
		})
		_, err := client.StoreSubmission(t.Context(), Submission{Payload: []byte("tip")})
		if GetErrorCode(err) != CodeSubmissionExpired || errors.Is(err, ErrOutcomeUnknown) || !strings.Contains(err.Error(), "archive/0") {
			t.Errorf("StoreSubmission returned %v; expected CodeSubmissionExpired with the cause", err)
		}
	})
}
