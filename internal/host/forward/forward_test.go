package forward

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/apitest"
)

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestGapsSkipsAndALostLog(t *testing.T) {
	const (
		reset = `{"cursor":"lost","gap":{"kind":"reset"}}`
		gap   = `{"cursor":"1","gap":{"kind":"retention","entry_count":5}}`
		tip   = `{"cursor":"2","id":"a","payload":"dGlw"}`
	)
	eventsByCursor := map[string]string{"": "data: " + gap + "\n\n", "1": "data: " + tip + "\n\nid: 9\n\n"}
	node := apitest.StartServer(t, "token", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		after := request.URL.Query().Get("after")
		body := eventsByCursor[after]
		switch {
		case request.URL.Path == "/v1/status":
			body = `{"end_cursor":"1"}`
		case after == "lost":
			writer.WriteHeader(http.StatusGone)
			body = `{"error":"unknown_cursor"}`
		case body == "":
			writer.WriteHeader(http.StatusUnauthorized)
			body = `{"error":"unauthorized"}`
		}
		_, _ = io.WriteString(writer, body)
	}))
	for _, test := range []struct {
		fileContent string
		startsAtEnd bool
		expected    []string
	}{
		{"", false, []string{gap, tip}},
		{"", true, []string{tip}},
		{"\n", true, []string{gap, tip}}, // after a kill that follows a reset
		{`""`, true, []string{gap, tip}}, // the logged cursor of a reset
		{"\ufeff1\r\n", false, []string{tip}},
		{"lost\n", true, []string{reset, gap, tip}},
	} {
		var bodies []string
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			bodies = append(bodies, string(body))
		}))
		webhook, err := NewWebhook(receiver.URL, FormatJSON, 1, nil)
		checkNoError(t, err)
		path := filepath.Join(t.TempDir(), "cursor")
		if test.fileContent != "" {
			checkNoError(t, os.WriteFile(path, []byte(test.fileContent), 0o600))
		}
		err = Forwarder{
			Node: client.New(node.URL, "token"), Webhook: webhook, CursorPath: path, StartsAtEnd: test.startsAtEnd, Logger: slog.New(slog.DiscardHandler),
		}.Run(t.Context())
		receiver.Close()
		if stored, _ := os.ReadFile(path); client.GetErrorCode(err) != client.CodeUnauthorized || !slices.Equal(bodies, test.expected) || string(stored) != "9\n" {
			t.Errorf("%+v: the webhook got %q, the cursor is %q and the error %v", test, bodies, stored, err)
		}
	}
}

func TestCursorFileHasOneUser(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	file, err := openCursorFile(path)
	checkNoError(t, err)
	defer file.close()
	if _, err := openCursorFile(path); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("the second opening gives %v", err)
	}
}

func TestRetractionOfAPostedTipIsPostedAfterRetention(t *testing.T) {
	eventsByCursor := map[string]string{
		"": `data: {"cursor":"1","id":"tip","author_key":"aa"}`,
		"1": `data: {"cursor":"2","id":"other","author_key":"bb","kind":"retraction","is_unmatched":true}` + "\n\n" +
			`data: {"cursor":"3","id":"retraction","author_key":"aa","kind":"retraction","is_unmatched":true}`,
	}
	node := apitest.StartServer(t, "token", refuseLookups(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, eventsByCursor[request.URL.Query().Get("after")]+"\n\ndata: malformed\n")
	}))
	for isFileLost, expected := range map[bool][]string{false: {"tip", "retraction"}, true: {"tip", "other", "retraction"}} {
		var keys []string
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			keys = append(keys, request.Header.Get("Idempotency-Key"))
		}))
		webhook, err := NewWebhook(receiver.URL, FormatJSON, 1, nil)
		checkNoError(t, err)
		path := filepath.Join(t.TempDir(), "cursor")
		for range 2 { // The malformed event ends each run.
			err = Forwarder{Node: client.New(node.URL, "token"), Webhook: webhook, CursorPath: path, Logger: slog.New(slog.DiscardHandler)}.Run(t.Context())
			if isFileLost {
				checkNoError(t, os.RemoveAll(path+authorFileSuffix))
			}
		}
		receiver.Close()
		if !slices.Equal(keys, expected) {
			t.Errorf("the webhook got %q before the error %v; expected %q", keys, err, expected)
		}
	}
}
