package forward

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
)

func TestAnyWatchResumesAfterALostLogOnlyWithAllItsWatches(t *testing.T) {
	forwarder := Forwarder{Filter: client.Filter{Watch: client.AnyWatch}, CursorPath: filepath.Join(t.TempDir(), "cursor")}
	// runWithNode serves one tip whose cursor and ID are logName, and returns the posted keys.
	runWithNode := func(logName string, watchNames ...string) []string {
		return collectKeys(t, forwarder, func(writer http.ResponseWriter, request *http.Request) {
			switch after := request.URL.Query().Get("after"); {
			case request.URL.Path == "/v1/watches":
				_, _ = io.WriteString(writer, `{"watches":[{"name":"`+strings.Join(watchNames, `"},{"name":"`)+`"}]}`)
			case after != "" && after != logName:
				http.Error(writer, `{"error":"unknown_cursor"}`, http.StatusGone)
			case request.URL.Path == "/v1/messages":
				_, _ = io.WriteString(writer, "{\"messages\":[\n],\"next_cursor\":\"\"}\n")
			default:
				for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
					if content, _ := os.ReadFile(forwarder.CursorPath + ".watches"); strings.Count(string(content), `"`) == 2*len(watchNames) {
						break
					}
				}
				_, _ = io.WriteString(writer, `data: {"cursor":"`+logName+`","id":"`+logName+"\"}\n\ndata: malformed\n")
			}
		})
	}
	runWithNode("first", "dock", "port", "removed")
	runWithNode("first", "dock", "port")
	for range 2 { // A service manager repeats the start.
		if keys := runWithNode("second", "dock"); len(keys) > 0 {
			t.Fatalf("the webhook got %q while a watch was missing", keys)
		}
	}
	if keys := runWithNode("second", "dock", "port"); len(keys) != 2 || !strings.HasPrefix(keys[0], "gap-") || !slices.Contains(keys, "second") {
		t.Errorf("the webhook got %q; expected the reset gap and the tip", keys)
	}
}
