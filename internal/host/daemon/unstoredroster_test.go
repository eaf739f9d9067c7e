package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

func TestRestartKeepsARosterThatCouldNotBeStored(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	network := startUpdatedNetwork(ctx, t, 5)
	rosterDirectory := filepath.Join(network.configs[0].DataDir, "rosters")
	requireNoError(t, os.RemoveAll(rosterDirectory))
	requireNoError(t, os.WriteFile(rosterDirectory, nil, 0o600)) // fails every write in the directory
	network.overwriteRoster(t, 1, rostertest.SignUpdate(t, network.operator, network.first, nil).Bytes())
	network.nodes[0].waitForStatus(ctx, t, "serial 2", func(status client.Status) bool { return status.RosterSerial == 2 })
	for _, running := range network.nodes {
		running.stop()
	}
	requireNoError(t, os.Remove(rosterDirectory))
	var violation error
	startNode(t, network.configs[0], Options{}).waitForStatus(ctx, t, "a roster", func(status client.Status) bool {
		if status.RosterSerial == 1 {
			violation = fmt.Errorf("the relay has returned from roster 2 to roster %d", status.RosterSerial)
		}
		return status.RosterSerial != 0
	})
	knownbug.ExpectFailure(t, "revoked-reads-through-full-relay", violation)
}
