package test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

func TestSenderWithTheShortestRetentionReportsAcceptance(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, expected := createCluster(t, 20), payloadSet{}
	senders := []devnet.Node{cluster.Nodes[1], cluster.Nodes[19]}
	for _, sender := range senders {
		sender.Config.RetentionAge = config.MinRetentionAge
		checkNoError(t, config.Save(sender.ConfigFile, sender.Config))
	}
	checkNoError(t, cluster.StartAll(ctx))
	var receipts []client.Receipt
	for _, sender := range senders {
		receipts = append(receipts, expected.storeTips(ctx, t, sender, newTip("", "tip"))...)
	}
	for index, sender := range senders {
		waitUntilAccepted(ctx, t, sender, receipts[index])
	}
	expected.checkDeliveries(ctx, t, cluster.Nodes[2:19])
}

// takeMachineSnapshot includes the nonce file, which restore rewrites in place, so the node cannot notice the restoration.
func takeMachineSnapshot(t *testing.T, node devnet.Node) (restore func()) {
	snapshot, nonceFile := t.TempDir(), node.Config.KeyFile+".nonce"
	nonce, err := os.ReadFile(nonceFile)
	checkNoError(t, errors.Join(err, os.CopyFS(snapshot, os.DirFS(node.Config.DataDir))))
	return func() {
		checkNoError(t, errors.Join(os.RemoveAll(node.Config.DataDir), os.CopyFS(node.Config.DataDir, os.DirFS(snapshot)), os.WriteFile(nonceFile, nonce, 0o600)))
	}
}

func TestMachineSnapshotReusesNoSequenceFromItsGap(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, expected := createCluster(t, 6, func(parameters *roster.Parameters) { parameters.HistoryS = 3 }), payloadSet{}
	checkNoError(t, cluster.StartAll(ctx))
	sender, others := cluster.Nodes[5], cluster.Nodes[:5]
	expected.broadcastTips(ctx, t, sender, newTip("story", "part 1"))
	cluster.StopAll()
	restoreFirst := takeMachineSnapshot(t, sender)

	checkNoError(t, cluster.StartAll(ctx))
	for _, other := range others {
		cluster.KillNode(other.Index)
	}
	unsent := payloadSet{}.storeTips(ctx, t, sender, newTip("story", "part 2, unsent"))[0]
	cluster.StopAll()
	restoreSecond := takeMachineSnapshot(t, sender)

	restoreFirst()
	checkNoError(t, cluster.StartAll(ctx))
	expected.broadcastTips(ctx, t, sender, newTip("story", "part 2"), newTip("story", "part 3"))
	cluster.KillNode(sender.Index)
	waitUntil(ctx, t, "the floor has passed the channel", func() bool {
		survey, err := cluster.SurveyDirectories(ctx)
		return err == nil && survey.Head.Floor == 3
	})

	restoreSecond()
	restartNode(ctx, t, cluster, sender.Index)
	if receipt, err := sender.Client.WaitUntilFinal(ctx, unsent); receipt.State != client.StateFailed {
		t.Fatalf("the restored tip is %q with error %v; expected failed", receipt.State, err)
	}
	page, err := sender.Client.ReadPage(ctx, "", 0)
	if err != nil || !slices.ContainsFunc(page.Entries, func(entry client.Entry) bool { return entry.Gap != nil }) {
		t.Errorf("the sender's log is %+v with error %v; expected a gap", page.Entries, err)
	}
	// A second part 2 would be delivered before this tip is accepted.
	expected.broadcastTips(ctx, t, sender, newTip("", "later"))
	expected.checkDeliveries(ctx, t, others)
}
