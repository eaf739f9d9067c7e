package forward

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"treecast/client"
)

func TestAnyWatchAdvancesOnlyWhileNoWatchIsLost(t *testing.T) {
	forwarder := Forwarder{Filter: client.Filter{Watch: client.AnyWatch}, CursorPath: filepath.Join(t.TempDir(), "cursor")}
	for _, step := range []struct {
		description, logName, watchNames string
		removalCount, expectedPostCount  int
	}{
		{"at the start", "first", "dock port removed", 0, 1},
		{"after a removal", "first", "dock port", 1, 1},
		{"after a rollback that keeps the cursor", "first", "dock", 1, 0},
		{"after the loss of the log", "second", "dock", 1, 0},
		{"after the removal of a mistyped watch", "second", "dock", 2, 0},
		{"after the loss of the whole host", "second", "dock", 0, 0},
		{"with all watches", "second", "dock port", 0, 2}, // The reset gap precedes the tip.
	} {
		// The node has one tip, whose cursor and ID are logName.
		keys := collectKeys(t, forwarder, func(writer http.ResponseWriter, request *http.Request) {
			switch after := request.URL.Query().Get("after"); {
			case request.URL.Path == "/v1/watches":
				_, _ = fmt.Fprintf(writer, `{"watches":[{"name":"%s"}],"removal_count":%d}`, strings.ReplaceAll(step.watchNames, " ", `"},{"name":"`), step.removalCount)
			case after != "" && after != step.logName:
				http.Error(writer, `{"error":"unknown_cursor"}`, http.StatusGone)
			case request.URL.Path == "/v1/messages":
				_, _ = fmt.Fprint(writer, "{\"messages\":[\n],\"next_cursor\":\"\"}\n")
			default:
				_, _ = fmt.Fprintf(writer, "data: {\"cursor\":%q,\"id\":%[1]q}\n\ndata: malformed\n", step.logName)
			}
		})
		if len(keys) != step.expectedPostCount {
			t.Fatalf("%s, the webhook got %q; expected %d posts", step.description, keys, step.expectedPostCount)
		}
	}
}
