package api

import (
	"errors"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/knownbug"
)

func TestNewClientWithAnOutdatedURLRevealsNoToken(t *testing.T) {
	listener := newForwarder(t, newFixture(t, &fakeBackend{}).server, "")
	listener.Start()
	_ = requestStatus(t, client.New(listener.URL, testToken)) // A fix would make this fail.
	var violation error
	if listener.hasToken.Load() {
		violation = errors.New("the listener at the node's previous address got the token")
	}
	knownbug.ExpectFailure(t, "outdated-url-reveals-token", violation)
}
