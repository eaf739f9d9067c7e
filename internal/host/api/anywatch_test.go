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
