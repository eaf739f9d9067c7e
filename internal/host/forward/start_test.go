package forward

import (
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/apitest"
)

// refuseLookups is a node with handler that stores no entry and no status.
func refuseLookups(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if directory, name := path.Split(request.URL.Path); directory == "/v1/authors/" || directory == "/v1/messages/" && name != "stream" {
			http.Error(writer, `{"error":"not_found"}`, http.StatusNotFound)
		} else {
			handler(writer, request)
		}
	}
}

// collectKeys runs forwarder against a node with handler until that fails, and returns the idempotency keys that it has posted.
func collectKeys(t *testing.T, forwarder Forwarder, handler http.HandlerFunc) (keys []string) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		keys = append(keys, request.Header.Get("Idempotency-Key"))
	}))
	var err error
	forwarder.Webhook, err = NewWebhook(receiver.URL, FormatJSON, 1, nil)
	checkNoError(t, err)
	forwarder.Node, forwarder.Logger = client.New(apitest.StartServer(t, "token", refuseLookups(handler)).URL, "token"), slog.New(slog.DiscardHandler)
	forwarder.CursorPath = cmp.Or(forwarder.CursorPath, filepath.Join(t.TempDir(), "cursor"))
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
