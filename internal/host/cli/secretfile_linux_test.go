package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"treecast/client"
)

func TestRetractTakesItsSecretFromAPipe(t *testing.T) {
	startUndecidedNode(t, "0123456789abcdef")
	path, codes := filepath.Join(t.TempDir(), "pipe"), make(chan int, 1)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() { _ = os.WriteFile(path, []byte(client.NewSecret()), 0o600) }()
	go func() { codes <- Run([]string{"retract", "--secret-file", path}) }()
	select {
	case code := <-codes:
		if code != exitPending {
			t.Errorf("retract exited with %d; expected %d, for a submission with an unknown outcome", code, exitPending)
		}
	case <-time.After(time.Minute):
		t.Fatal("retract waits for the pipe")
	}
}
