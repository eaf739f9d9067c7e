package test

import (
	"syscall"
	"testing"

	"treecast/client"
)

// The nonce file is rolled back in place too, so the node cannot notice the restoration.
func TestRepeatAfterARollbackIsNoSecondTip(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, expected := startCluster(ctx, t, 5), payloadSet{}
	desk := cluster.Nodes[1]
	expected.broadcastTips(ctx, t, desk, newTip("open", "an earlier tip"))
	status, err := desk.Client.GetStatus(ctx)
	checkNoError(t, err)
	pauseNode(ctx, t, cluster, 1)
	restore := takeMachineSnapshot(t, desk)
	checkNoError(t, cluster.SignalNode(1, syscall.SIGCONT))

	submissions := []client.Submission{newTip("", "a single tip"), newTip("new", "a first tip"), newTip("open", "a successor")}
	for index, submission := range submissions {
		submissions[index].IdempotencyKey, submissions[index].IdempotencyStamp = string(submission.Payload), status.IdempotencyStamp
	}
	receipts := expected.storeTips(ctx, t, desk, submissions...)
	expected.checkDeliveries(ctx, t, cluster.Nodes)
	cluster.KillNode(1)
	restore()
	restartNode(ctx, t, cluster, 1)

	for index, submission := range submissions {
		repeat, err := submitUntilAdmitted(ctx, desk, submission, 0)
		switch {
		case receipts[index].Sequence > 1 && client.GetErrorCode(err) == client.CodeOutcomeUnknown:
		case err != nil || repeat.ID != receipts[index].ID:
			t.Errorf("the repeat of %q returned the ID %q and %v; expected %s", submission.Payload, repeat.ID, err, receipts[index].ID)
		default:
			waitUntilAccepted(ctx, t, desk, repeat)
		}
	}
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}
