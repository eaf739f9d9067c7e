package daemon

import (
	"context"
	"os"
	"testing"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
)

func TestNodeNoticesThatItsDataDirectoryWasErased(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	configs, payload := writeNetwork(t, 5), []byte("tip")
	for _, settings := range configs[1:] {
		startNode(t, settings, Options{})
	}
	sender := startNode(t, configs[0], Options{})
	sender.waitUntilReady(ctx, t)
	_, err := sender.Submit(ctx, client.Submission{Payload: payload}, 0)
	requireNoError(t, err)
	sender.waitForPayloads(ctx, t, [][]byte{payload})
	sender.stop()

	for _, isErased := range []bool{false, true} {
		if isErased {
			requireNoError(t, os.RemoveAll(configs[0].DataDir))
		}
		var lostUntil clock.Network
		restarted := startNode(t, configs[0], Options{WrapCore: func(core node.Core, nodeConfig node.Config) node.Core {
			lostUntil = nodeConfig.Log.LostUntil()
			return core
		}})
		restarted.waitForPayloads(ctx, t, [][]byte{payload})
		restarted.stop()
		if (lostUntil != 0) != isErased {
			t.Errorf("LostUntil is %d with isErased %t; expected a time only after an erasure", lostUntil, isErased)
		}
	}
}
