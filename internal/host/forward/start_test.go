package forward

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
)

// collectKeys runs forwarder against a node with handler until that fails, and returns the idempotency keys that it has posted.
func collectKeys(t *testing.T, forwarder Forwarder, handler http.HandlerFunc) (keys []string) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		keys = append(keys, request.Header.Get("Idempotency-Key"))
	}))
	var err error
	forwarder.Webhook, err = NewWebhook(receiver.URL, FormatJSON, nil)
	checkNoError(t, err)
	forwarder.Node, forwarder.Logger = client.New(apitest.StartServer(t, "token", handler).URL, "token"), slog.New(slog.DiscardHandler)
	forwarder.CursorPath = filepath.Join(t.TempDir(), "cursor")
	t.Log("the forwarder ended with", forwarder.Run(t.Context()))
	receiver.Close()
	return keys
}

func TestStartAtTheEndWaitsForTheLogOfAJoiningNode(t *testing.T) {
	var statusCount atomic.Int32
	keys := collectKeys(t, Forwarder{StartsAtEnd: true}, func(writer http.ResponseWriter, request *http.Request) {
		body := `data: {"cursor":"2","id":"new"}` + "\n\ndata: malformed\n"
		switch isStatus := request.URL.Path == "/v1/status"; {
		case isStatus && statusCount.Add(1) == 1:
			body = `{}`
		case isStatus:
			body = `{"end_cursor":"1"}`
		case request.URL.Query().Get("after") == "":
			body = `data: {"cursor":"1","id":"old"}` + "\n\n" + body
		}
		_, _ = io.WriteString(writer, body)
	})
	if !slices.Equal(keys, []string{"new"}) {
		t.Errorf("the webhook got %q; expected only the new tip", keys)
	}
}

// A webhook that has the tip from another desk discards the repeat, and with it the field amendment.
func TestRetractionThatPrecedesItsMatchingTipIsPosted(t *testing.T) {
	cursors := listCursors(t, 4)
	early := `{"cursor":"` + cursors[0] + `","id":"early","author_key":"aa","kind":"retraction","is_unmatched":true}`
	tip := `{"cursor":"` + cursors[1] + `","id":"tip","author_key":"aa","accepts_replies":true,"status":"retracted","amendment":{"id":"early"}}`
	other := `{"cursor":"` + cursors[2] + `","id":"other","author_key":"bb","accepts_replies":true,"status":"retracted","amendment":{"id":"late"}}`
	late := `{"cursor":"` + cursors[3] + `","id":"late","author_key":"bb","kind":"retraction"}`
	var lookupCount atomic.Int32
	keys := collectKeys(t, Forwarder{Filter: client.Filter{Match: "port"}}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/messages/early" && lookupCount.Add(1) == 1 {
			http.Error(writer, `{"error":"unavailable"}`, http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, map[string]string{
			"/v1/messages/early": early, "/v1/messages/late": late,
			"/v1/messages/stream": "data: " + early + "\n\ndata: " + tip + "\n\ndata: " + other + "\n\ndata: " + late + "\n\ndata: malformed\n",
		}[request.URL.Path])
	})
	if expected := []string{"early", "tip", "other", "late"}; !slices.Equal(keys, expected) {
		t.Errorf("the webhook got %q; expected %q", keys, expected)
	}
}

// listCursors returns count ascending cursors of a real log.
func listCursors(t *testing.T, count int) (cursors []string) {
	opened, err := store.Open(t.TempDir(), store.Options{CommitInterval: time.Millisecond, RetentionAge: time.Hour})
	checkNoError(t, err)
	defer func() { checkNoError(t, opened.Close()) }()
	for range count {
		previous := opened.EndCursor()
		opened.Log().AppendGap(inbox.Gap{Until: 1}, 1)
		checkNoError(t, opened.WaitForEntries(t.Context(), previous))
		cursors = append(cursors, opened.EndCursor())
	}
	return cursors
}
