package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func checkError(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedCode client.ErrorCode) {
	t.Helper()
	var body client.Error
	err := json.Unmarshal(response.Body.Bytes(), &body)
	if response.Code != expectedStatus || err != nil || body.Code != expectedCode || body.Message == "" ||
		response.Header().Get("Content-Type") != "application/json" {
		t.Errorf("response is %d %s; expected %d with JSON error %s", response.Code, response.Body, expectedStatus, expectedCode)
	}
}

func TestEveryRouteNeedsTheToken(t *testing.T) {
	backend := &fakeBackend{}
	fixture := newFixture(t, backend)
	for _, target := range []string{"/v1/broadcasts", "/v1/broadcasts/00", "/v1/messages", "/v1/messages/stream", "/v1/status", "/metrics", "/v1/messages/search", "/v1/login-codes", "/openapi.yaml", "/v1"} {
		for _, authorization := range []string{"", "Bearer", "Bearer " + testToken[1:], "Bearer " + testToken + "0", "Basic " + testToken, testToken} {
			for _, method := range []string{http.MethodGet, http.MethodPost} {
				checkError(t, fixture.sendRequest(method, target, "tip", "Authorization", authorization), 401, "unauthorized")
			}
		}
	}
	if len(backend.submissions) > 0 {
		t.Error("an unauthorized submission reached the backend")
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	backend := &fakeBackend{receipt: outbox.Receipt{ID: message.ID{1}}}
	fixture := newFixture(t, backend)
	foreignCursor := newFixture(t, backend).store.EndCursor()
	for _, test := range []struct {
		request, body  string
		expectedStatus int
		expectedCode   client.ErrorCode
	}{
		{"GET /assets/../web.go", "", 404, "not_found"},
		{"GET /v1//status", "", 404, "not_found"},
		{"PUT /v1/broadcasts", "", 405, "method_not_allowed"},
		{"DELETE /v1/messages", "", 405, "method_not_allowed"},
		{"POST /v1/broadcasts", "", 400, "invalid_request"},
		{"POST /v1/broadcasts", strings.Repeat("x", 4097), 413, "payload_too_large"},
		{"POST /v1/broadcasts?topic=a", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?channel=a&channel=b", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?channel=", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?channel=%zz", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?channel=a&unlimited=maybe", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?channel=a&new_channel=", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?timeout=30", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?timeout=-1s", "tip", 400, "invalid_request"},
		{"POST /v1/broadcasts?timeout=2h", "tip", 400, "invalid_request"},
		{"GET /v1/broadcasts/xyz", "", 400, "invalid_request"},
		{"GET /v1/broadcasts/" + message.ID{2}.String(), "", 404, "not_found"},
		{"GET /v1/broadcasts/" + message.ID{1}.String(), "", 404, "not_found"}, // still storing
		{"GET /v1/messages?limit=0", "", 400, "invalid_request"},
		{"GET /v1/messages?limit=ten", "", 400, "invalid_request"},
		{"GET /v1/messages?after=xyz", "", 400, "invalid_request"},
		{"GET /v1/messages?after=" + foreignCursor, "", 410, "unknown_cursor"},
		{"GET /v1/messages/stream?after=xyz", "", 400, "invalid_request"},
		{"GET /v1/messages/stream?after=" + foreignCursor, "", 410, "unknown_cursor"},
		{"GET /v1/messages/search?until=" + foreignCursor, "", 410, "unknown_cursor"},
		{"GET /v1/messages/search?tag=abcd", "", 400, "invalid_request"},
		{"GET /v1/messages/search?tag=", "", 400, "invalid_request"},
		{"GET /v1/messages/search?text=%ff", "", 400, "invalid_request"},
		{"GET /v1/messages/search?text=" + strings.Repeat("a", 1025), "", 400, "invalid_request"},
		{"GET /v1/status?verbose=1", "", 400, "invalid_request"},
	} {
		t.Run(test.request, func(t *testing.T) {
			method, target, _ := strings.Cut(test.request, " ")
			checkError(t, fixture.sendRequest(method, target, test.body), test.expectedStatus, test.expectedCode)
		})
	}
	checkError(t, fixture.sendRequest("POST", "/v1/broadcasts", "tip", "Idempotency-Key", ""), 400, "invalid_request")
	for _, contentType := range []string{"multipart/form-data; boundary=x", "Multipart/Mixed"} {
		checkError(t, fixture.sendRequest("POST", "/v1/broadcasts", "tip", "Content-Type", contentType), 400, "invalid_request")
	}
	if len(backend.submissions) > 0 {
		t.Errorf("%d refused submissions reached the backend", len(backend.submissions))
	}
}

func TestSubmissionReachesBackendUnchanged(t *testing.T) {
	backend := &fakeBackend{receipt: outbox.Receipt{State: outbox.StateAccepted}}
	payload := []byte("\ufeff\xff\r\n" + strings.Repeat("\x00", 4090))
	submission := client.Submission{Payload: payload, Channel: "a&b ö", IsUnlimited: true, IsNewChannel: true, IdempotencyKey: "key"}
	if _, err := newFixture(t, backend).client.Submit(t.Context(), submission, 5*time.Second); err != nil {
		t.Fatal(err)
	}
	expected := []outbox.Submission{{Payload: payload, Channel: "a&b ö", IsUnlimited: true, IsNewChannel: true, IdempotencyKey: "key", Owner: backend.submissions[0].Owner}}
	if !reflect.DeepEqual(backend.submissions, expected) || backend.lastTimeout != 5*time.Second {
		t.Errorf("backend got %v with timeout %s", backend.submissions, backend.lastTimeout)
	}
}

func TestReceiptResponses(t *testing.T) {
	id, tag := message.ID{0xab}, message.Tag{0xcd}
	for _, test := range []struct {
		request           string
		state             outbox.State
		remaining         int
		expectedStatus    int
		expectedRemaining string
	}{
		{"POST /v1/broadcasts", outbox.StateAccepted, 0, 201, "0"},
		{"POST /v1/broadcasts", outbox.StatePending, outbox.UnlimitedRemaining, 202, "null"},
		{"GET /v1/broadcasts/" + id.String(), outbox.StatePending, 5, 200, "5"},
		{"GET /v1/broadcasts/" + id.String(), outbox.StateFailed, 5, 200, "5"},
	} {
		backend := &fakeBackend{receipt: outbox.Receipt{ID: id, Tag: tag, Sequence: 3, Remaining: test.remaining, State: test.state}}
		method, target, _ := strings.Cut(test.request, " ")
		response := newFixture(t, backend).sendRequest(method, target, "tip")
		expectedBody := fmt.Sprintf(`{"id":"%s","state":"%s","tag":"%s","sequence":3,"remaining":%s}`+"\n", id, test.state, tag, test.expectedRemaining)
		if response.Code != test.expectedStatus || response.Body.String() != expectedBody {
			t.Errorf("%s: response is %d %s; expected %d %s", test.request, response.Code, response.Body, test.expectedStatus, expectedBody)
		}
	}
}

func TestUnsuccessfulSubmissions(t *testing.T) {
	for _, test := range []struct {
		state          outbox.State
		err            error
		expectedStatus int
		expectedCode   client.ErrorCode
	}{
		{state: outbox.StateFailed, expectedStatus: 500, expectedCode: "broadcast_failed"},
		{state: outbox.StateRefused, expectedStatus: 500, expectedCode: "storage_failed"},
		{state: outbox.StateStoring, expectedStatus: 503, expectedCode: "unavailable"},
		{err: errors.New("stopping"), expectedStatus: 503, expectedCode: "unavailable"},
		{err: fmt.Errorf("a: %w", outbox.ErrChannelExhausted), expectedStatus: 409, expectedCode: "channel_exhausted"},
		{err: fmt.Errorf("a: %w", outbox.ErrInvalidSubmission), expectedStatus: 400, expectedCode: "invalid_request"},
		{err: outbox.ErrChannelExists, expectedStatus: 409, expectedCode: "channel_exists"},
		{err: outbox.ErrPayloadTooLarge, expectedStatus: 413, expectedCode: "payload_too_large"},
		{err: &outbox.BusyError{Reason: "queue is full"}, expectedStatus: 429, expectedCode: "busy"},
	} {
		fixture := newFixture(t, &fakeBackend{receipt: outbox.Receipt{State: test.state}, err: test.err})
		checkError(t, fixture.sendRequest("POST", "/v1/broadcasts", "tip"), test.expectedStatus, test.expectedCode)
	}
}

func TestSubmissionWithoutTimeoutWaitsForTheOutcome(t *testing.T) {
	backend := &fakeBackend{receipt: outbox.Receipt{State: outbox.StateAccepted}}
	newFixture(t, backend).sendRequest("POST", "/v1/broadcasts", "tip")
	if backend.lastTimeout < 365*24*time.Hour {
		t.Errorf("the backend got the timeout %s; expected none that can pass", backend.lastTimeout)
	}
}

func TestRetryAfterRoundsUp(t *testing.T) {
	for retryAfter, expected := range map[time.Duration]time.Duration{0: time.Second, 2100 * time.Millisecond: 3 * time.Second} {
		fixture := newFixture(t, &fakeBackend{err: &outbox.BusyError{Reason: "queue is full", RetryAfter: retryAfter}})
		_, err := fixture.client.Submit(t.Context(), client.Submission{Payload: []byte("tip")}, 0)
		if apiErr, ok := errors.AsType[*client.Error](err); !ok || apiErr.RetryAfter != expected {
			t.Errorf("Submit returned %#v; expected RetryAfter %s", err, expected)
		}
	}
}

func TestStatusReportsStoreError(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{status: Status{
		Status:     node.Status{IsReady: true, Warnings: []node.Warning{{Code: "small", Message: "Too small."}}},
		StoreError: errors.New("disk full"),
	}})
	status, err := fixture.client.GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if status.IsReady || len(status.Warnings) != 2 || !strings.Contains(status.Warnings[0].Message, "disk full") ||
		status.Warnings[1].Code != "small" || status.EndCursor != fixture.store.EndCursor() {
		t.Errorf("status is %+v", status)
	}
}

func TestStatusReportsReadError(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{status: Status{ReadError: errors.New("too many open files")}})
	status, err := fixture.client.GetStatus(t.Context())
	if warning, _ := status.FindWarning("log_unreadable"); !strings.Contains(warning.Message, "too many open files") {
		t.Errorf("the warnings are %v with error %v; expected log_unreadable with its cause", status.Warnings, err)
	}
}

func TestMetricsDoNotMarkASender(t *testing.T) {
	backend := &fakeBackend{
		receipt: outbox.Receipt{State: outbox.StateAccepted},
		status: Status{
			Status:            node.Status{IsReady: true, Counters: counter.Set{counter.TreeEmitted: 7}},
			TransportCounters: []Counter{{Name: "datagrams_dropped", Help: "Dropped datagrams.", Value: 3}},
		},
	}
	fixture := newFixture(t, backend)
	readNodeMetrics := func() string { return fixture.sendRequest("GET", "/metrics", "").Body.String() }
	before := readNodeMetrics()
	for _, expected := range []string{
		"# TYPE treecast_ready gauge\ntreecast_ready 1\n",
		"treecast_trees_emitted_total 7\n", "treecast_transport_datagrams_dropped_total 3\n",
	} {
		if !strings.Contains(before, expected) {
			t.Errorf("metrics lack %q:\n%s", expected, before)
		}
	}
	fixture.sendRequest("POST", "/v1/broadcasts", "tip")
	backend.status.PendingCount = 1
	backend.status.IsReady, backend.status.Warnings = false, []node.Warning{{Code: node.WarningCheckingChannels}}
	if after := readNodeMetrics(); after != before {
		t.Errorf("metrics changed with a submission:\n%s", after)
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("timeout=30s&channel=a%20b")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		query, err := parseQuery(rawQuery, []string{"channel", "timeout"})
		if err != nil {
			return
		}
		if len(query["channel"])+len(query["timeout"]) != len(query) {
			t.Errorf("parseQuery(%q) accepted %v", rawQuery, query)
		}
		if timeout, err := parseTimeout(query); err == nil && query.Has("timeout") && (timeout < 0 || timeout > maxSubmitTimeout) {
			t.Errorf("parseTimeout accepted %s", timeout)
		}
	})
}
