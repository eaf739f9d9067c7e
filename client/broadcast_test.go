package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"treecast/internal/testutil/apitest"
)

// scriptedResponse with status code 0 closes the connection without an answer.
type scriptedResponse struct {
	statusCode int
	body       string
}

var (
	disconnection    = scriptedResponse{}
	storedResponse   = scriptedResponse{202, `{"id":"01","state":"pending"}`}
	pendingResponse  = scriptedResponse{200, `{"id":"01","state":"pending"}`}
	acceptedResponse = scriptedResponse{200, `{"id":"01","state":"accepted"}`}
	busyResponse     = scriptedResponse{429, `{"error":"busy"}`}
	notFoundResponse = scriptedResponse{404, `{"error":"not_found"}`}
	unknownResponse  = scriptedResponse{410, `{"error":"outcome_unknown"}`}
	stoppingResponse = scriptedResponse{503, `{"error":"unavailable"}`}
)

// newScriptedClient answers with responses in turn, and then repeats the last. It
// checks that all submissions have one idempotency key.
func newScriptedClient(t *testing.T, responses []scriptedResponse) *Client {
	var mutex sync.Mutex
	var firstKey string
	server := apitest.StartServer(t, "token", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			fmt.Fprint(writer, "{}")
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if key := request.Header.Get("Idempotency-Key"); request.Method == http.MethodPost {
			if key == "" || firstKey != "" && key != firstKey {
				t.Errorf("idempotency key is %q after %q", key, firstKey)
			}
			firstKey = key
		}
		response := responses[0]
		responses = responses[min(1, len(responses)-1):]
		if response == disconnection {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(response.statusCode)
		fmt.Fprint(writer, response.body)
	}))
	return New(server.URL, "token")
}

func TestBroadcastOutcomes(t *testing.T) {
	for _, test := range []struct {
		name            string
		responses       []scriptedResponse
		timeout         time.Duration
		expectedState   State
		expectedCode    ErrorCode
		expectedUnknown bool
	}{
		{name: "restart while storing", responses: []scriptedResponse{disconnection, busyResponse, stoppingResponse, storedResponse, acceptedResponse}, expectedState: StateAccepted},
		{name: "restart while pending", responses: []scriptedResponse{storedResponse, stoppingResponse, disconnection, disconnection, acceptedResponse}, expectedState: StateAccepted},
		{name: "timeout while pending", responses: []scriptedResponse{storedResponse, pendingResponse}, timeout: 2 * time.Second, expectedState: StatePending},
		{name: "busy", responses: []scriptedResponse{busyResponse, storedResponse}, expectedCode: CodeBusy},
		{name: "busy after a lost answer", responses: []scriptedResponse{disconnection, busyResponse}, timeout: 2 * time.Second, expectedUnknown: true},
		{name: "record lost", responses: []scriptedResponse{storedResponse, notFoundResponse, unknownResponse}, expectedState: StatePending, expectedCode: CodeOutcomeUnknown, expectedUnknown: true},
		{name: "acceptance known only by key", responses: []scriptedResponse{storedResponse, pendingResponse, notFoundResponse, acceptedResponse}, expectedState: StateAccepted},
		{name: "key of a failed broadcast", responses: []scriptedResponse{{500, `{"error":"broadcast_failed"}`}, acceptedResponse}, expectedCode: CodeBroadcastFailed, expectedUnknown: true},
		{name: "refusal after a lost answer", responses: []scriptedResponse{disconnection, {409, `{"error":"channel_exists"}`}}, expectedCode: CodeChannelExists, expectedUnknown: true},
		{name: "expiry after a lost answer", responses: []scriptedResponse{disconnection, {409, `{"error":"submission_expired"}`}}, expectedCode: CodeSubmissionExpired},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(test.timeout, time.Minute))
			defer cancel()
			receipt, err := newScriptedClient(t, test.responses).Broadcast(ctx, Submission{Payload: []byte("tip")})
			if receipt.State != test.expectedState || GetErrorCode(err) != test.expectedCode || errors.Is(err, ErrOutcomeUnknown) != test.expectedUnknown {
				t.Errorf("Broadcast = %+v, %v", receipt, err)
			}
		})
	}
}

func TestFailedConnectionMeansNotStored(t *testing.T) {
	client, errRefused := newScriptedClient(t, []scriptedResponse{storedResponse}), &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	client.httpClient.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errRefused }}
	if _, err := client.Broadcast(t.Context(), Submission{Payload: []byte("tip")}); !errors.Is(err, errRefused) || errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("Broadcast returned %v; expected only the connection error", err)
	}
}

func TestEmptySubmissionIsNotRepeatedByTheTransport(t *testing.T) {
	client := newScriptedClient(t, []scriptedResponse{disconnection, busyResponse})
	if _, err := client.GetStatus(t.Context()); err != nil { // net/http repeats only on a reused connection.
		t.Fatal(err)
	}
	if _, err := client.Submit(t.Context(), Submission{Kind: KindRetraction, IdempotencyKey: "key"}, 0); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("the error is %v; expected an unknown outcome", err)
	}
}
