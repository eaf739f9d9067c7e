package test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"treecast/client"
)

func TestConcurrentTipsReachEveryLiveNode(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 16)
	cluster.KillNode(0)
	cluster.KillNode(1)
	liveNodes := cluster.Nodes[2:]

	random := rand.New(rand.NewPCG(1, 2))
	expected := payloadSet{}
	var mutex sync.Mutex
	var senders sync.WaitGroup
	for _, node := range liveNodes {
		for _, submission := range []client.Submission{
			{Payload: generatePayload(1)},
			{Payload: generatePayload(client.MaxPayloadSize)},
			{Payload: generatePayload(1 + random.IntN(client.MaxPayloadSize)), Channel: "story"},
			{Payload: generatePayload(1 + random.IntN(client.MaxPayloadSize)), Channel: "story"},
			{Payload: generatePayload(1 + random.IntN(client.MaxPayloadSize)), Channel: "story"},
		} {
			senders.Go(func() {
				receipt, err := submitUntilAdmitted(ctx, node, submission, testTimeout)
				if err != nil || receipt.State != client.StateAccepted {
					t.Errorf("node %d answered %+v, %v; expected acceptance", node.Index, receipt, err)
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				expected[receipt.ID] = string(submission.Payload)
			})
		}
	}
	senders.Wait()
	if expectedCount := 5 * len(liveNodes); len(expected) != expectedCount {
		t.Fatalf("%d distinct broadcasts were accepted; expected %d", len(expected), expectedCount)
	}
	expected.checkDeliveries(ctx, t, liveNodes)
}

func TestChannelIsExhaustedAtItsLimit(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	sender, maxLength := cluster.Nodes[0], int(cluster.Roster.Parameters.MaxChannelLength)
	expected := payloadSet{}
	var receipts []client.Receipt
	for index := range maxLength {
		receipt := expected.storeTips(ctx, t, sender, newTip("limited", "equal bytes"))[0]
		if int(receipt.Sequence) != index+1 || receipt.Remaining == nil || *receipt.Remaining != maxLength-index-1 {
			t.Fatalf("receipt %d is %+v", index, receipt)
		}
		receipts = append(receipts, receipt)
	}
	for range maxLength + 1 {
		receipt := expected.storeTips(ctx, t, sender, client.Submission{Channel: "open", IsUnlimited: true, Payload: []byte("tip")})[0]
		if receipt.Remaining != nil {
			t.Fatalf("an unlimited channel has %d remaining", *receipt.Remaining)
		}
		receipts = append(receipts, receipt)
	}
	checkExhausted := func() {
		t.Helper()
		// The flag must not lift the limit of a channel that is already open.
		_, err := submitUntilAdmitted(ctx, sender, client.Submission{Channel: "limited", IsUnlimited: true, Payload: []byte("refused")}, 0)
		if client.GetErrorCode(err) != client.CodeChannelExhausted {
			t.Fatalf("submission past the limit returned %v; expected %s", err, client.CodeChannelExhausted)
		}
	}
	checkExhausted()
	for _, receipt := range receipts {
		waitUntilAccepted(ctx, t, sender, receipt)
	}
	cluster.KillNode(0)
	restartNode(ctx, t, cluster, 0)
	checkExhausted()
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}
