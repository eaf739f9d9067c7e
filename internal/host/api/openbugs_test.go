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

func TestListenerOnAStoppedTunnelsPortGetsNoToken(t *testing.T) {
	listener := newForwarder(t, newFixture(t, &fakeBackend{}).server, "")
	listener.Start()
	_ = requestStatus(t, client.New(listener.URL, testToken))
	var violation error
	if listener.hasToken.Load() {
		violation = errors.New("a listener that forwards to the node got the token")
	}
	knownbug.ExpectFailure(t, "stopped-tunnel-reveals-token", violation)
}

// The restored outbox is from 30 s before the stamp, and so lacks the key of the first request.
func TestRepeatAfterARecentMachineSnapshotIsNotStored(t *testing.T) {
	backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1, Uptime: time.Hour}}}}
	desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
	stamp := desk.fetchStampText(t)
	backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{{ID: 1, Uptime: time.Hour - 30*time.Second}}
	var violation error
	if desk.submitWithWallAge(stamp, 20*time.Second).Code == http.StatusAccepted {
		violation = errors.New("the repeat was stored as a new broadcast")
	}
	knownbug.ExpectFailure(t, "send-duplicates-after-restore", violation)
}
