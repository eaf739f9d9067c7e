package daemon

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/api"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

// unreadyCore answers each submission as a node that is starting, until it refuses them as invalid.
type unreadyCore struct {
	scriptedCore
	submitCount atomic.Int32
	hasStarted  atomic.Bool
}

func (core *unreadyCore) Submit(clock.Local, outbox.Submission) (outbox.Receipt, error) {
	if core.submitCount.Add(1); core.hasStarted.Load() {
		return outbox.Receipt{}, outbox.ErrInvalidSubmission
	}
	return outbox.Receipt{}, &outbox.BusyError{IsStarting: true, RetryAfter: time.Millisecond}
}

func (*unreadyCore) CloseChannel(string) (outbox.ClosureID, error) {
	return 0, outbox.ErrUnknownChannel
}

type backendWithoutStatus struct{ *backend }

func (backendWithoutStatus) GetStatus(context.Context) (api.Status, error) { return api.Status{}, nil }
func (backendWithoutStatus) ListChannels(context.Context) ([]outbox.ChannelSummary, error) {
	return nil, nil
}

func TestRevocationEndsASubmissionThatAwaitsTheStart(t *testing.T) {
	const apiToken = "0123456789abcdef"
	log, err := store.Open(t.TempDir(), inboxlog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	core := &unreadyCore{scriptedCore: scriptedCore{nextTick: clock.Never}}
	handler := api.NewHandler(apiToken, t.TempDir(), backendWithoutStatus{&backend{driver: newDriver(core, &recordingNetwork{}, newFakeClock()), checkExposure: findNoExposure}}, log)
	sendRequest := func(method, target, token string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(method, "http://127.0.0.1"+target, strings.NewReader("tip")), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		return response
	}
	var created client.Credential
	if err := json.NewDecoder(sendRequest("POST", "/v1/tokens?name=editor&scope=send", apiToken).Body).Decode(&created); err != nil {
		t.Fatal(err)
	}
	statusCodes := make(chan int, 1)
	go func() { statusCodes <- sendRequest("POST", "/v1/broadcasts", created.Token).Code }()
	for core.submitCount.Load() == 0 && len(statusCodes) == 0 {
		time.Sleep(time.Millisecond)
	}
	if response := sendRequest("DELETE", "/v1/tokens/editor", apiToken); response.Code != http.StatusOK || core.submitCount.Load() == 0 {
		t.Errorf("the revocation gave %s after %d calls of the core", response.Body, core.submitCount.Load())
	}
	core.hasStarted.Store(true)
	if statusCode := <-statusCodes; statusCode != http.StatusUnauthorized {
		t.Errorf("the submission has the status %d; expected 401", statusCode)
	}
}
