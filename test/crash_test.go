package test

import (
	"context"
	"os"
	"sync"
	"testing"

	"treecast/client"
	"treecast/internal/host/devnet"
)

func TestSenderKilledAtAcceptanceLosesNothing(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	payload := generatePayload(client.MaxPayloadSize)
	receipt, err := submitUntilAdmitted(ctx, cluster.Nodes[0], client.Submission{Payload: payload}, testTimeout)
	cluster.KillNode(0)
	if err != nil || receipt.State != client.StateAccepted {
		t.Fatalf("sender answered %+v, %v; expected acceptance", receipt, err)
	}
	payloadSet{receipt.ID: string(payload)}.checkDeliveries(ctx, t, cluster.Nodes[1:])
}

func TestSenderKilledWhilePendingFinishesAfterRestart(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	sender, expected := cluster.Nodes[0], payloadSet{}
	submissions := []client.Submission{
		{Payload: []byte("delivered before the crash"), Channel: "story", IdempotencyKey: "first"},
		{Payload: []byte("only stored before the crash"), Channel: "story", IdempotencyKey: "second"},
	}
	receipts := expected.storeTips(ctx, t, sender, submissions[0])
	expected.checkDeliveries(ctx, t, cluster.Nodes[1:2])
	receipts = append(receipts, expected.storeTips(ctx, t, sender, submissions[1])...)
	cluster.KillNode(0)
	if receipts[1].State != client.StatePending {
		t.Fatalf("receipt before the crash is %+v; expected pending", receipts[1])
	}

	restartNode(ctx, t, cluster, 0)
	// The node must finish without a repeated submission.
	waitUntilAccepted(ctx, t, sender, receipts[1])
	for index, submission := range submissions {
		repeat, err := sender.Client.Submit(ctx, submission, testTimeout)
		if err != nil || repeat.ID != receipts[index].ID || repeat.State != client.StateAccepted {
			t.Fatalf("repeat returned %+v, %v; expected %s, accepted", repeat, err, receipts[index].ID)
		}
	}
	// A duplicate would precede this broadcast in the channel.
	expected.broadcastTips(ctx, t, sender, newTip("story", "after the restart"))
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func TestReaderResumesByCursorAcrossKill(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	sender, reader, expected := cluster.Nodes[0], cluster.Nodes[1], payloadSet{}

	streamed := make(chan client.Entry, 100)
	followCtx, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	defer follower.Wait()
	defer stopFollowing()
	follower.Go(func() {
		defer close(streamed)
		err := reader.Client.Follow(followCtx, "", func(entry client.Entry) error {
			if entry.Gap == nil {
				streamed <- entry
			}
			return nil
		})
		if followCtx.Err() == nil {
			t.Errorf("Follow returned %v", err)
		}
	})

	expected.storeTips(ctx, t, sender, newTip("story", "one"), newTip("story", "two"))
	messages := []client.Entry{<-streamed, <-streamed}
	cluster.KillNode(1)
	expected.broadcastTips(ctx, t, sender, newTip("story", "three"), newTip("", "four"))
	restartNode(ctx, t, cluster, 1)
	messages = append(messages, <-streamed, <-streamed)
	checkNoError(t, devnet.CheckDeliveries(messages, expected))

	page, err := reader.Client.ReadPage(ctx, messages[1].Cursor, 0)
	checkNoError(t, err)
	checkNoError(t, devnet.CheckDeliveries(append(messages[:2], page.Entries...), expected))
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func TestEmptyDiskCatchesUpAndRejectsOldCursors(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	reader, expected := cluster.Nodes[1], payloadSet{}
	expected.broadcastTips(ctx, t, cluster.Nodes[0], newTip("story", "one"), newTip("story", "two"), newTip("", "alone"))
	oldMessages, err := reader.WaitForMessages(ctx, len(expected))
	checkNoError(t, err)

	cluster.KillNode(1)
	checkNoError(t, os.RemoveAll(reader.Config.DataDir))
	restartNode(ctx, t, cluster, 1)
	expected.checkDeliveries(ctx, t, cluster.Nodes)
	for _, entry := range oldMessages {
		_, pageErr := reader.Client.ReadPage(ctx, entry.Cursor, 0)
		streamErr := reader.Client.Follow(ctx, entry.Cursor, func(client.Entry) error { return nil })
		if client.GetErrorCode(pageErr) != client.CodeUnknownCursor || client.GetErrorCode(streamErr) != client.CodeUnknownCursor {
			t.Fatalf("an old cursor returned %v and %v; expected %s", pageErr, streamErr, client.CodeUnknownCursor)
		}
	}
}
