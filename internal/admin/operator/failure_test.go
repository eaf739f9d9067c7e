package operator

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/rotation"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
)

// blockCommits fails each transaction after its changes, as a full disk does.
func (f *fixture) blockCommits() (unblock func()) {
	checkNoError(f.t, os.MkdirAll(f.getPath(revisionDraftFileName+"/blocker"), 0o700))
	return func() { checkNoError(f.t, os.RemoveAll(f.getPath(revisionDraftFileName))) }
}

func TestFailedPublicationKeepsTheOffers(t *testing.T) {
	f := newFixture(t)
	newest, err := f.findNewestRoster()
	checkNoError(t, err)
	var offers rotation.Queue
	next := keys.NewMemberPrivate(drawSeed()).Public().Onion
	checkNoError(t, offers.Add(newest, 1, rotation.Offer{Listed: newest.Member(1).Keys.Onion, Next: next}))
	unblock := f.blockCommits()
	_, err = f.publish(time.Now(), 0, &offers, skipListing)
	checkError(t, err, revisionDraftFileName)
	unblock()
	signed, err := f.publish(time.Now(), 0, &offers, skipListing)
	if checkNoError(t, err); signed.Member(1).Keys.Onion != next {
		t.Error("the next roster lacks the offered key")
	}
}

func TestFailedRotationLeavesNoPendingDirectoryKey(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	f.blockCommits()
	checkError(t, f.RotateDirectoryKey(), revisionDraftFileName)
	if _, err := os.Stat(f.getPath("directory/node.key.pending")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the error for the pending key is %v; expected no such file", err)
	}
}

func TestSetLowersNoEarlierOverride(t *testing.T) {
	f := &fixture{Operator: New(t.TempDir()), t: t}
	_, err := f.Create(Addresses{Directory: testDirectoryAddress})
	checkNoError(t, errors.Join(err, f.set("history_s=86000"), f.set("accept_delay_ms=default")))
	checkError(t, f.set("message_lifetime_hours=12"), "history_s is 86000")
	checkNoError(t, f.set("message_lifetime_hours=12", "history_s=default"))
}

func TestStatusIsServedOnlyOnLoopback(t *testing.T) {
	handler := newFixture(t).createServer().newHealthHandler()
	for _, test := range []struct {
		source, url string
		expected    int
	}{
		{"127.0.0.1:1", "http://127.0.0.1:7412/status", http.StatusOK},
		{"127.0.0.1:1", "http://rebound.example:7412/status", http.StatusForbidden},
		{"192.0.2.2:1", "http://127.0.0.1:7412/status", http.StatusForbidden},
		{"192.0.2.2:1", "http://192.0.2.1:7412/metrics", http.StatusOK},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		request.RemoteAddr = test.source
		if handler.ServeHTTP(response, request); response.Code != test.expected {
			t.Errorf("%s gets status %d for %s; expected %d", test.source, response.Code, test.url, test.expected)
		}
	}
}

func TestReadinessDoesNotShowThatTheNodeHasChannels(t *testing.T) {
	var monitor healthMonitor
	if monitor.recordStatus(client.Status{Warnings: []client.Warning{{Code: node.WarningCheckingChannels}}}); !monitor.getHealth().IsReady {
		t.Error("the service is not ready while its node only checks its channels")
	}
}

func TestEarlierDiagnosisDoesNotTurnABriefLossIntoAnOutage(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service := f.createServer()
		service.health.recordStatus(client.Status{Warnings: []client.Warning{{Code: client.WarningNetworkUnreachable}}})
		isCutOffAtFirst := service.describeHealth().IsCutOff
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		service.monitor.recordStatus(newLinkedStatus(false, 1))
		isCutOffAtOnce := service.describeHealth().IsCutOff
		time.Sleep(outageTimeout + time.Second)
		if isCutOffLater := service.describeHealth().IsCutOff; !isCutOffAtFirst || isCutOffAtOnce || !isCutOffLater {
			t.Errorf("IsCutOff is %t before the contact, %t at its loss and %t later", isCutOffAtFirst, isCutOffAtOnce, isCutOffLater)
		}
	})
}
