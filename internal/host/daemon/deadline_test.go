package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/store"
)

func TestExpiryOfAStampIsStoredBeforeItIsReported(t *testing.T) {
	const stampAge = 61 * time.Second
	originalStart := runStartUptime
	t.Cleanup(func() { runStartUptime = originalStart })
	runStartUptime -= stampAge
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	settings := writeNetwork(t, 6)[0]
	running := startNode(t, settings, Options{})
	waitUntil(ctx, t, "the first write of the outbox", func() error {
		_, err := os.Stat(filepath.Join(settings.DataDir, "outbox"))
		return err
	})
	run := ReadRun()
	stamp := fmt.Sprintf("%d..0.%d.%d.0", time.Now().Add(-stampAge).UnixMilli(), run.ID, (run.Uptime - stampAge).Milliseconds())
	_, err := running.Submit(ctx, client.Submission{Payload: []byte("tip"), IdempotencyKey: "key", IdempotencyStamp: stamp}, 0)
	if client.GetErrorCode(err) != client.CodeSubmissionExpired {
		t.Errorf("Submit returned %v; expected %s", err, client.CodeSubmissionExpired)
	}

	content, err := os.ReadFile(filepath.Join(settings.DataDir, "outbox"))
	requireNoError(t, err)
	copyDirectory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(copyDirectory, "outbox"), content, 0o600))
	members, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey)
	requireNoError(t, err)
	copied, err := store.Open(copyDirectory, inboxlog.Options{Network: members.NetworkID()})
	requireNoError(t, err)
	snapshot, err := copied.ReadOutbox("")
	requireNoError(t, errors.Join(err, copied.Close()))
	if stored := snapshot.Runs[len(snapshot.Runs)-1]; stored.Uptime < run.Uptime {
		t.Errorf("the stored uptime is %s; expected at least %s", stored.Uptime, run.Uptime)
	}
}
