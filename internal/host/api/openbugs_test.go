package api

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/testutil/knownbug"
)

// checkRepeatAfterRestart returns an error if a restarted node stores a repeat whose stamp is 20 s old by the wall clock.
// writeAge is the stamp's age at the write of the outbox that the node has found.
func checkRepeatAfterRestart(t *testing.T, writeAge time.Duration) error {
	backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1, Uptime: time.Hour}}}}
	desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
	stamp := desk.fetchStampText(t)
	backend.status.Run.Uptime += maxStoreAge + time.Second
	checkError(t, desk.submitWithWallAge(stamp, maxStoreAge+time.Second), http.StatusConflict, client.CodeSubmissionExpired)
	backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{{ID: 1, Uptime: time.Hour + writeAge}}
	if desk.submitWithWallAge(stamp, 20*time.Second).Code == http.StatusAccepted {
		return errors.New("the repeat was stored as a new broadcast")
	}
	return nil
}

// The restored outbox precedes the stamp, and so would lack the key of a first request.
func TestRepeatAfterARecentMachineSnapshotIsNotStored(t *testing.T) {
	knownbug.ExpectFailure(t, "send-duplicates-after-restore", checkRepeatAfterRestart(t, -30*time.Second))
}

func TestExpiredStampStaysExpiredAfterACrashAndAClockStep(t *testing.T) {
	knownbug.ExpectFailure(t, "expired-stamp-is-stored-after-step", checkRepeatAfterRestart(t, 30*time.Second))
}
