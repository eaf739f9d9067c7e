package api

import (
	"net/http"
	"testing"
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
