package api

import (
	"net/http"
	"strings"
	"testing"

	"treecast/internal/host/store"
)

func TestAnyWatchNeedsAWatch(t *testing.T) {
	if response := newFixture(t, &fakeBackend{}).sendRequest("GET", "/v1/messages?watch=*", ""); response.Code != http.StatusNotFound {
		t.Errorf("the response is %d %s; expected no cursor that passes the matches of lost watches", response.Code, response.Body)
	}
}

func TestWatchReportsTheRemovalOfCountedMatches(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "port"))
	fixture.appendMessages(signTips("port"))
	fixture.checkNewCounts(t, false, 1)
	fixture.removeAllEntries()
	fixture.checkNewCounts(t, true, 1)
}

func TestStoredWatchWithATermThatFoldsToNothingKeepsWorking(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	requireNoError(t, fixture.store.PutWatch(store.Watch{Name: "a", Query: "port OR \u3164", SeenCursor: fixture.store.EndCursor()}))
	fixture.appendMessages(signTips("port", "other"))
	fixture.checkNewCounts(t, false, 1)
}

func TestWatchReportsNoGapIfRetentionRemovedOnlyCountedMismatches(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "port"))
	fixture.appendMessages(signTips("other"))
	fixture.checkNewCounts(t, false, 0)
	fixture.removeAllEntries()
	fixture.store.Log().SetRetention(testAppendTime, fixture.store.Log().End())
	fixture.appendMessages(signTips("port"))
	fixture.checkNewCounts(t, false, 1)
	fixture.removeAllEntries()
	fixture.checkNewCounts(t, true, 1)
}

func TestRemovalCountOutlastsTheDataDirectory(t *testing.T) {
	sessionDirectory := t.TempDir()
	for _, expected := range []string{`"removal_count":1`, `"removal_count":2`} {
		fixture := newFixture(t, &fakeBackend{})
		fixture.handler = NewHandler(testToken, sessionDirectory, &fakeBackend{}, fixture.store)
		fixture.sendRequest("PUT", "/v1/watches/a?match=port", "")
		fixture.sendRequest("DELETE", "/v1/watches/a", "")
		fixture.sendRequest("DELETE", "/v1/watches/a", "")
		if body := fixture.sendRequest("GET", "/v1/watches", "").Body.String(); !strings.Contains(body, expected) {
			t.Errorf("the list is %s; expected %s", body, expected)
		}
	}
}
