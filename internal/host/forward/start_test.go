package forward

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/knownbug"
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
	const (
		early = `{"cursor":"1","id":"early","author_key":"aa","kind":"retraction","is_unmatched":true}`
		tip   = `{"cursor":"2","id":"tip","author_key":"aa","accepts_replies":true,"status":"retracted","amendment":{"id":"early"}}`
	)
	keys := collectKeys(t, Forwarder{Filter: client.Filter{Match: "port"}}, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "data: "+early+"\n\ndata: "+tip+"\n\ndata: malformed\n")
	})
	var violation error
	if slices.Equal(keys, []string{"tip"}) {
		violation = errors.New("the webhook got no request with the retraction's key")
	} else if !slices.Equal(keys, []string{"early", "tip"}) {
		t.Fatalf("the webhook got %q", keys)
	}
	knownbug.ExpectFailure(t, "second-desk-hides-early-retraction", violation)
}
