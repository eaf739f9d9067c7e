package test

import (
	"crypto/rand"
	"errors"
	"os/signal"
	"syscall"
	"testing"

	"treecast/client"
	"treecast/internal/format/roster"
)

func TestHangupErasesAnExhaustedChannel(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the nodes would inherit that SIGHUP is ignored")
	}
	ctx := startParallelTest(t)
	cluster := createCluster(t, 6, func(parameters *roster.Parameters) { parameters.MaxChannelLength = 1 })
	checkNoError(t, cluster.StartAll(ctx))
	sender := cluster.Nodes[1]
	submission := client.Submission{Payload: generatePayload(100), IdempotencyKey: rand.Text(), Channel: rand.Text()}
	receipt := payloadSet{}.storeTips(ctx, t, sender, submission)[0]
	waitUntilAccepted(ctx, t, sender, receipt)

	checkNoError(t, cluster.SignalNode(1, syscall.SIGHUP))
	waitUntil(ctx, t, "the sender has exited", func() bool { return cluster.GetPID(1) == 0 })
	secrets := append(listSecrets(t, submission, receipt), secret{"channel name", []byte(submission.Channel), false})
	if found := findSecrets(t, sender, secrets); len(found) > 0 {
		t.Errorf("the sender's files hold %q", found)
	}

	restartNode(ctx, t, cluster, 1)
	submission.IdempotencyKey = rand.Text()
	_, err := sender.Client.Submit(ctx, submission, 0)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != client.CodeChannelExhausted {
		t.Errorf("the exhausted name returned %v after the restart", err)
	}
}
