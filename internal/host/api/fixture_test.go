package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
)

const (
	testToken        = "0123456789abcdef"
	testAppendTime   = clock.Network(1500 * time.Millisecond)
	testRetentionAge = time.Hour
)

// fakeBackend returns fixed results, and records what it is asked to submit.
type fakeBackend struct {
	receipt  outbox.Receipt
	status   Status
	channels []outbox.ChannelSummary
	progress []outbox.Progress
	err      error
	// storedRun is set by StoreUptime, which returns writeErr.
	storedRun outbox.Run
	writeErr  error

	mutex       sync.Mutex
	submissions []outbox.Submission
	lastTimeout time.Duration
}

func (backend *fakeBackend) Submit(_ context.Context, submission outbox.Submission, _ time.Time, timeout time.Duration) (outbox.Receipt, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	backend.submissions, backend.lastTimeout = append(backend.submissions, submission), timeout
	return backend.receipt, backend.err
}

func (backend *fakeBackend) GetReceipt(_ context.Context, id message.ID) (outbox.Receipt, bool, error) {
	return backend.receipt, id == backend.receipt.ID, backend.err
}

func (backend *fakeBackend) CancelBroadcast(context.Context, message.ID) (outbox.Receipt, error) {
	return backend.receipt, backend.err
}

func (backend *fakeBackend) CancelWithDependents(context.Context, message.ID) (outbox.Receipt, []outbox.Successor, error) {
	return backend.receipt, nil, backend.err
}

func (*fakeBackend) SearchArchive(string, clock.Network) error { return nil }

func (backend *fakeBackend) ListProgress(context.Context) ([]outbox.Progress, error) {
	return backend.progress, backend.err
}

func (backend *fakeBackend) ReleaseBroadcast(context.Context, message.ID) (outbox.Receipt, error) {
	return backend.receipt, backend.err
}

func (*fakeBackend) GetConversationLog() *conversation.Log { return nil }

func (backend *fakeBackend) GetStatus(context.Context) (Status, error) {
	return backend.status, backend.err
}

func (backend *fakeBackend) StoreUptime(context.Context) error {
	backend.storedRun = backend.status.Run
	return backend.writeErr
}

// fixture is the API over a fakeBackend and a real store.
type fixture struct {
	handler http.Handler
	store   *store.Store
	server  *httptest.Server
	client  *client.Client
}

func newFixture(t *testing.T, backend Backend) *fixture {
	t.Helper()
	opened, err := store.Open(t.TempDir(), inboxlog.Options{CommitInterval: time.Millisecond, RetentionAge: testRetentionAge})
	if err != nil {
		t.Fatal(err)
	}
	handler := NewHandler(testToken, t.TempDir(), backend, opened)
	server := apitest.StartServer(t, testToken, handler)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
		if err := opened.Close(); err != nil {
			t.Error(err)
		}
	})
	return &fixture{handler: handler, store: opened, server: server, client: client.New(server.URL, testToken)}
}

// sendRequest sends an authorized request. headers are pairs of name and value,
// which replace the defaults.
func (fixture *fixture) sendRequest(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "http://127.0.0.1"+target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+testToken)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	if host, isSet := request.Header["Host"]; isSet {
		request.Host = host[0]
	}
	response := httptest.NewRecorder()
	fixture.handler.ServeHTTP(response, request)
	return response
}

func (fixture *fixture) appendMessages(messages []*message.Message) {
	for _, appended := range messages {
		fixture.store.Log().AppendMessage(appended, testAppendTime)
	}
	fixture.waitUntilSynced()
}

func (fixture *fixture) waitUntilSynced() {
	for log := fixture.store.Log(); log.SyncedEnd() < log.End(); {
		time.Sleep(time.Millisecond)
	}
}

// signChannel returns one channel whose payloads have payloadSize bytes.
func signChannel(t testing.TB, messageCount, payloadSize int) []*message.Message {
	t.Helper()
	var messages []*message.Message
	var predecessor message.Reference
	for index := range messageCount {
		payload := make([]byte, payloadSize)
		for offset := range payload {
			payload[offset] = byte(index + offset)
		}
		signed, err := message.Sign(keys.NetworkID{}, message.ChannelKey{1}, predecessor, 0, payload)
		if err != nil {
			t.Fatal(err)
		}
		messages, predecessor = append(messages, signed), signed.Reference()
	}
	return messages
}
