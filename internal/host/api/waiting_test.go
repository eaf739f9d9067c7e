package api

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/host/inboxlog"
)

type unreadableLog struct{ Storage }

func (unreadableLog) ReadEntries(string, int) ([]inboxlog.Entry, string, error) {
	return nil, "", errors.New("the cause\ndata: x")
}

func TestOnlyALastingRefusalClosesAnEventSource(t *testing.T) {
	newWaitingHandler := func(code string) http.Handler {
		getWarnings := func() []client.Warning { return []client.Warning{{Code: code, Message: "the cause"}} }
		return NewWaitingHandler(testToken, t.TempDir(), true, getWarnings, readZeroRun)
	}
	for _, handler := range []http.Handler{newWaitingHandler(client.WarningJoining), NewHandler(testToken, t.TempDir(), &fakeBackend{}, unreadableLog{})} {
		desk := &fixture{handler: handler}
		response := desk.sendRequest("GET", streamPath, "")
		body := response.Body.String()
		isOneComment := strings.HasPrefix(body, ":") && strings.Count(body, "\n") == 1
		if response.Code != http.StatusOK || response.Header().Get("Content-Type") != "text/event-stream" || !isOneComment || !strings.Contains(body, "the cause") {
			t.Errorf("the response is %d %q; expected a stream with one comment that names the cause", response.Code, body)
		}
		checkError(t, desk.sendRequest("GET", streamPath, "", "Authorization", ""), http.StatusUnauthorized, client.CodeUnauthorized)
	}
	revoked := &fixture{handler: newWaitingHandler(client.WarningRevoked)}
	checkError(t, revoked.sendRequest("GET", streamPath, ""), http.StatusForbidden, client.CodeRevoked)
}

func TestJoiningDeskReportsNoCompleteLog(t *testing.T) {
	getWarnings := func() []client.Warning { return []client.Warning{{Code: client.WarningJoining}} }
	desk := &fixture{handler: NewWaitingHandler(testToken, t.TempDir(), false, getWarnings, readZeroRun)}
	if body := desk.sendRequest("GET", "/v1/status", "").Body.String(); !strings.Contains(body, `"catching_up":true`) {
		t.Errorf("the status is %s; expected catching_up to be true", body)
	}
}
