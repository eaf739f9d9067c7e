package api

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/knownbug"
)

func TestClockStepWithARestartMakesNoStampYounger(t *testing.T) {
	const age, wallAge = 122 * time.Second, 32 * time.Second
	for name, test := range map[string]struct {
		warnings   []node.Warning
		networkAge time.Duration
	}{
		"all clocks step":      {nil, wallAge},
		"unsynchronized stamp": {[]node.Warning{{Code: "clock_unsynchronized"}}, age},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &keylessBackend{}
			backend.status.Time.Network, backend.status.Warnings = clock.Network(time.Hour), test.warnings
			desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
			stamp := desk.fetchStampText(t)
			time.Sleep(age)
			backend.status.Time.Network, backend.status.Warnings = clock.Network(time.Hour+test.networkAge), nil
			desk.handler = NewHandler(testToken, t.TempDir(), backend, emptyLog{})
			var violation error
			if desk.submitWithWallAge(stamp, wallAge).Code == http.StatusAccepted {
				violation = fmt.Errorf("%s: a repeat after %v was stored as a new broadcast", name, age)
			}
			knownbug.ExpectFailure(t, "step-with-restart-defeats-stamp", violation)
		})
	}
}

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
