package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/testutil/apitest"
)

// keylessBackend has no idempotency key, and stores what it is allowed to.
type keylessBackend struct{ fakeBackend }

func (*keylessBackend) Submit(_ context.Context, submission outbox.Submission, storeDeadline time.Time, _ time.Duration) (outbox.Receipt, error) {
	if submission.IsLookup || !storeDeadline.IsZero() && time.Now().After(storeDeadline) {
		return outbox.Receipt{}, outbox.ErrUnknownKey
	}
	return outbox.Receipt{State: outbox.StatePending}, nil
}

func TestOnlyARecentStampOfThisLogStores(t *testing.T) {
	node := newFixture(t, &keylessBackend{})
	status, err := node.client.GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	submit := func(query, stamp string) *httptest.ResponseRecorder {
		return node.sendRequest("POST", "/v1/broadcasts"+query, "tip", "Idempotency-Key", "key", "Idempotency-Stamp", stamp)
	}
	if response := submit("", status.IdempotencyStamp); response.Code != http.StatusAccepted {
		t.Errorf("the response to a new stamp is %d %s; expected 202", response.Code, response.Body)
	}
	formatStamp := func(age time.Duration) string {
		return idempotencyStamp{time.Now().Add(-age), status.EndCursor, 0, stampClocks{}, ""}.String()
	}
	checkError(t, submit("", formatStamp(maxStoreAge+time.Second)), 410, client.CodeOutcomeUnknown)
	checkError(t, submit("", formatStamp(outbox.AcceptedReceiptLifetime)), 410, client.CodeOutcomeUnknown)
	checkError(t, submit("", formatStamp(-time.Hour)), 410, client.CodeOutcomeUnknown)
	checkError(t, submit("?lookup=true", status.IdempotencyStamp), 410, client.CodeOutcomeUnknown)
	lostLogStamp := idempotencyStamp{time.Now(), newFixture(t, &fakeBackend{}).store.EndCursor(), 0, stampClocks{}, ""}
	checkError(t, submit("", lostLogStamp.String()), 410, client.CodeOutcomeUnknown)
	lostOutboxStamp := idempotencyStamp{time.Now(), status.EndCursor, 1, stampClocks{}, ""}
	checkError(t, submit("", lostOutboxStamp.String()), 410, client.CodeOutcomeUnknown)
	checkError(t, submit("", "now"), 400, client.CodeInvalidRequest)
	checkError(t, node.sendRequest("POST", "/v1/broadcasts?lookup=true", "tip"), 400, client.CodeInvalidRequest)
}

func readZeroRun() outbox.Run { return outbox.Run{} }

func TestWaitingNodeDeniesNoStoredBroadcast(t *testing.T) {
	getWarnings := func() []client.Warning { return []client.Warning{{Code: client.WarningJoining, Message: "waiting"}} }
	newDesk := &fixture{handler: NewWaitingHandler(testToken, t.TempDir(), false, getWarnings, readZeroRun)}
	checkError(t, newDesk.sendRequest("POST", "/v1/broadcasts", "tip", "Idempotency-Key", "key"), 429, client.CodeBusy)
	oldDesk := &fixture{handler: NewWaitingHandler(testToken, t.TempDir(), true, getWarnings, readZeroRun)}
	checkError(t, oldDesk.sendRequest("POST", "/v1/broadcasts", "tip", "Idempotency-Key", "key"), 503, client.CodeUnavailable)
	checkError(t, oldDesk.sendRequest("GET", "/v1/broadcasts/01", ""), 503, client.CodeUnavailable)
	checkError(t, oldDesk.sendRequest("POST", "/v1/broadcasts", "tip"), 429, client.CodeBusy)

	server := apitest.StartServer(t, testToken, oldDesk.handler)
	_, err := client.New(server.URL, testToken).Broadcast(t.Context(), client.Submission{Payload: []byte("tip")})
	if client.GetErrorCode(err) != client.CodeBusy || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("Broadcast with a new key returned %v; expected only %s", err, client.CodeBusy)
	}
}

func TestNodeThatCannotWriteItsLogIsBusy(t *testing.T) {
	backend := &keylessBackend{fakeBackend{status: Status{StoreError: errors.New("disk full")}}}
	checkError(t, newFixture(t, backend).sendRequest("POST", "/v1/broadcasts", "tip"), 429, client.CodeBusy)
}

func FuzzParseStamp(f *testing.F) {
	f.Add("1799418365000.AX3k")
	f.Add("-1.")
	f.Add("1799418365000.AX3k.1.2.3.4")
	f.Fuzz(func(t *testing.T, text string) {
		stamp, err := parseStamp(http.Header{"Idempotency-Key": {"key"}, "Idempotency-Stamp": {text}})
		if err == nil && stamp.String() != text {
			t.Errorf("parseStamp(%q) = %s", text, stamp)
		}
	})
}
