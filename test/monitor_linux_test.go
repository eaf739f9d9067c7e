package test

import (
	"testing"
	"time"

	"treecast/internal/format/roster"
)

func TestSuccessorOfAKilledMonitorSignsBitmapsAndTokens(t *testing.T) {
	// A bitmap is current for 20 s.
	const observationDuration = 22 * time.Second
	ctx := startParallelTest(t)
	cluster := createCluster(t, 8, func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
	checkNoError(t, cluster.StartAll(ctx))
	observer, sender, expected := cluster.Nodes[6], cluster.Nodes[7], payloadSet{}
	waitUntil(ctx, t, "the first bitmap is in use", func() bool { return getStatus(ctx, t, observer).HasBitmap })

	cluster.KillNode(0)
	killedAt := time.Now()
	cluster.KillNode(sender.Index) // It loses its tokens.
	restartNode(ctx, t, cluster, sender.Index)
	expected.broadcastTips(ctx, t, sender, newTip("", "with the successor's token"))
	t.Logf("a tip was accepted %.1f s after the monitor was killed", time.Since(killedAt).Seconds())
	expected.checkDeliveries(ctx, t, cluster.Nodes[1:])
	if getStatus(ctx, t, cluster.Nodes[1]).Counters["token_batches_issued"] == 0 {
		t.Error("the second directory has issued no tokens")
	}
	time.Sleep(time.Until(killedAt.Add(observationDuration)))
	waitUntil(ctx, t, "the successor's bitmap is in use", func() bool { return getStatus(ctx, t, observer).HasBitmap && getStatus(ctx, t, sender).HasBitmap })
}
