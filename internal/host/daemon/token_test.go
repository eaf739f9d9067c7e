package daemon

import (
	"context"
	"os"
	"testing"

	"treecast/client"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/rsatoken"
	"treecast/internal/testutil/rostertest"
)

func TestMemberThatIsNoRelaySendsWithABlindToken(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	configs := writeNetwork(t, 6)
	encoded, err := os.ReadFile(configs[0].RosterFile)
	requireNoError(t, err)
	plain, err := roster.Parse(encoded, configs[0].OperatorKey)
	requireNoError(t, err)
	strict := rostertest.SignUpdate(t, rostertest.NewNetwork(t, 4, nil).Operator, plain, func(header *roster.Header, members []roster.Member) []roster.Member {
		members[0].IsDirectory, header.Parameters.TokenThresholdPercent = true, 0
		header.TokenKey, err = rsatoken.DeriveKey([keys.Size]byte{}, members, nil)
		requireNoError(t, err)
		return members
	})
	requireNoError(t, os.WriteFile(configs[0].RosterFile, strict.Bytes(), 0o600))
	var nodes []runningNode
	for _, settings := range configs {
		nodes = append(nodes, startNode(t, settings, Options{}))
	}
	sender, payload := nodes[len(nodes)-1], []byte("tip")
	sender.waitForStatus(ctx, t, "the warning", func(status client.Status) bool { return hasWarning(status, "tokens_required", "share") })
	waitUntil(ctx, t, "a token", func() error {
		_, err := sender.Submit(ctx, client.Submission{Payload: payload}, testTimeout)
		return err
	})
	// Strict leaves release nothing without a valid token.
	for _, running := range nodes {
		running.waitForPayloads(ctx, t, [][]byte{payload})
	}
}
