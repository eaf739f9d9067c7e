package api

import (
	"net/http"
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
