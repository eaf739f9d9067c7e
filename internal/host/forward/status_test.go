package forward

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/apitest"
)

// Another desk may have posted the amendment meanwhile, and the webhook then discards this desk's post of it by its key.
func TestRepeatedPostHasThePresentStatus(t *testing.T) {
	const (
		corrected = `{"status":"corrected","amendment":{"id":"correction"}}`
		retracted = `{"status":"retracted","amendment":{"id":"retraction"}}`
		absent    = `{"error":"not_found"}`
	)
	for _, test := range []struct{ description, streamed, message, author, expectedID string }{
		{"a retraction", `"accepts_replies":true`, retracted, retracted, "retraction"},
		{"a later correction", `"kind":"correction"`, corrected, corrected, "correction"},
		{"a retraction and retention", `"accepts_replies":true`, absent, retracted, "retraction"},
		{"a correction and retention", `"accepts_replies":true`, absent, corrected, "correction"},
		{"a later correction and retention", `"kind":"correction"`, absent, corrected, "correction"},
		{"retention of the latest correction", `"kind":"correction"`, absent, `{"status":"corrected","amendment":{"id":"entry"}}`, ""},
		{"a rollback to an earlier correction", `"kind":"correction"`, absent, corrected, ""},
		{"a rollback of the retraction", retracted[1 : len(retracted)-1], corrected, corrected, "retraction"},
		{"a rollback of the correction", corrected[1 : len(corrected)-1], `{}`, `{}`, "correction"},
	} {
		t.Run(test.description, func(t *testing.T) {
			t.Parallel()
			var postCount atomic.Int32
			node := apitest.StartServer(t, "token", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, isLookup := map[string]string{"/v1/messages/entry": test.message, "/v1/authors/aa": test.author}[request.URL.Path]
				switch {
				case request.URL.Path == "/v1/messages" && strings.Contains(test.description, "rollback"):
					writer.WriteHeader(http.StatusGone)
					body = `{"error":"unknown_cursor"}`
				case request.URL.Path == "/v1/messages":
					body = "{\"messages\":[\n],\"next_cursor\":\"1\"}\n"
				case !isLookup:
					body = `data: {"cursor":"1","id":"entry","author_key":"aa",` + test.streamed + "}\n\ndata: malformed\n"
				case postCount.Load() == 0:
					body = `{}`
				case body == absent:
					writer.WriteHeader(http.StatusNotFound)
				}
				_, _ = io.WriteString(writer, body)
			}))
			posted := client.Entry{Annotation: client.Annotation{Amendment: &client.Amendment{}}}
			receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if postCount.Add(1) == 1 {
					writer.WriteHeader(http.StatusServiceUnavailable)
				} else if err := json.NewDecoder(request.Body).Decode(&posted); err != nil {
					t.Error(err)
				}
			}))
			webhook, err := NewWebhook(receiver.URL, FormatJSON, 1, nil)
			checkNoError(t, err)
			err = Forwarder{
				Node: client.New(node.URL, "token"), Webhook: webhook, CursorPath: filepath.Join(t.TempDir(), "cursor"), Logger: slog.New(slog.DiscardHandler),
			}.Run(t.Context())
			if receiver.Close(); posted.ID != "entry" || posted.Amendment.ID != test.expectedID {
				t.Errorf("the webhook got %q with the amendment %q before the error %v; expected %q", posted.ID, posted.Amendment.ID, err, test.expectedID)
			}
		})
	}
}
