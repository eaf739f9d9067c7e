package api

import (
	"errors"
	"testing"

	"treecast/client"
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
