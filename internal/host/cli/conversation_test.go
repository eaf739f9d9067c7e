package cli

import (
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"treecast/internal/testutil/apitest"
)

func TestRetractWaitsForItsNodeUntilItsTimeout(t *testing.T) {
	const token = "0123456789abcdef"
	recoveryTime := time.Now().Add(minStoreTimeout + time.Second)
	node := apitest.StartServer(t, token, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(recoveryTime) {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, `{"id":"a","state":"cancelled"}`)
	}))
	t.Setenv(addressVariable, node.Listener.Addr().String())
	t.Setenv(tokenVariable, token)
	file, err := createSecretFile(filepath.Join(t.TempDir(), "secret"), "", false)
	if code := Run([]string{"retract", "--timeout", "5m", "--secret-file", file.path}); err != nil || code != exitSuccess {
		t.Errorf("retract exited with %d, and the file's creation gave %v; expected a cancellation", code, err)
	}
}
