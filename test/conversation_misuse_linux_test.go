package test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"treecast/client"
)

func TestRepeatAfterARollbackKeepsSecretsAndDuplicatesNothing(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, tipSecret := startCluster(ctx, t, 5), client.NewSecret()
	desk := cluster.Nodes[4]
	tip, err := desk.Client.Broadcast(ctx, client.Submission{Payload: []byte(conversationTip), Secret: tipSecret})
	checkNoError(t, err)
	status, err := desk.Client.GetStatus(ctx)
	checkNoError(t, err)
	pauseNode(ctx, t, cluster, desk.Index)
	restore := takeMachineSnapshot(t, desk)
	checkNoError(t, cluster.SignalNode(desk.Index, syscall.SIGCONT))

	submissions := []client.Submission{
		{IdempotencyKey: "ordinary tip"},
		{IdempotencyKey: "tip with a secret", Secret: client.NewSecret()},
		{IdempotencyKey: "question", Kind: client.KindQuestion, To: tip.ID},
		{IdempotencyKey: "correction", Kind: client.KindCorrection, Secret: tipSecret},
	}
	receipts := make([]client.Receipt, len(submissions))
	for index := range submissions {
		submissions[index].Payload, submissions[index].IdempotencyStamp = []byte("text"), status.IdempotencyStamp
		receipts[index], err = submitUntilAdmitted(ctx, desk, submissions[index], 0)
		checkNoError(t, err)
	}
	for _, receipt := range receipts {
		waitUntilAccepted(ctx, t, desk, receipt)
	}
	cluster.KillNode(desk.Index)
	restore()
	restartNode(ctx, t, cluster, desk.Index)
	waitForTipStatus(ctx, t, desk, tip.ID, client.StatusCorrected)
	waitForTipStatus(ctx, t, desk, receipts[1].ID, "")

	for index, submission := range submissions {
		// Any other refusal says that nothing was sent, so a client would discard the secret.
		repeat, err := submitUntilAdmitted(ctx, desk, submission, 0)
		if client.GetErrorCode(err) != client.CodeOutcomeUnknown && repeat.ID != receipts[index].ID {
			t.Errorf("the repeat of the %s returned the ID %q and %v; expected %s", submission.IdempotencyKey, repeat.ID, err, receipts[index].ID)
		}
		if _, err := desk.Client.CancelBroadcast(ctx, receipts[index].ID); err == nil {
			t.Errorf("the delivered %s was reported as cancelled", submission.IdempotencyKey)
		}
	}
}

func TestCommandsRefuseWhatWouldExposeOrMisleadASender(t *testing.T) {
	ctx := startParallelTest(t)
	desk, directory := startCluster(ctx, t, 5).Nodes[4], t.TempDir()
	tipFile, questionFile := filepath.Join(directory, "tip"), filepath.Join(directory, "question")
	tipID := runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, "send", "--secret-file", tipFile, conversationTip)[0].ID
	content, err := os.ReadFile(tipFile)
	checkNoError(t, err)
	checkCommandRefusal(ctx, t, desk, "link to an inbox", "send", "See file:///home/user/.treecast/inbox.html#tip="+tipID)
	checkCommandRefusal(ctx, t, desk, "contains a secret", "send", string(content))
	checkCommandRefusal(ctx, t, desk, "contains a secret", "retract", "--secret-file", tipFile, strings.Fields(string(content))[0])
	runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, "reply", "--secret-file", questionFile, tipID, conversationQuestion)
	checkCommandRefusal(ctx, t, desk, "secret of a question", "retract", "--secret-file", questionFile)

	content, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
	checkNoError(t, errors.Join(err, os.WriteFile(tipFile, content, 0o600)))
	checkCommandRefusal(ctx, t, desk, "not UTF-8", "retract", "--secret-file", tipFile)
}

func TestWebhookGetsOnlyTheAmendmentsOfItsTips(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, payloads := startCluster(ctx, t, 5), make(chan string, 2)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var entry client.Entry
		_ = json.NewDecoder(request.Body).Decode(&entry) // An empty payload fails the test.
		payloads <- string(entry.Payload)
	}))
	t.Cleanup(webhook.Close)
	desk := cluster.Nodes[4]
	startCommand(t, "forward", "--config", desk.ConfigFile, "--url", webhook.URL, "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--match", "harbor")
	for _, text := range []string{"An advertisement.", conversationTip} {
		_, err := desk.Client.Broadcast(ctx, client.Submission{Kind: client.KindRetraction, Secret: client.NewSecret(), Payload: []byte(text), IsTipPublished: true})
		checkNoError(t, err)
	}
	waitUntil(ctx, t, "the webhook has a post", func() bool { return len(payloads) > 0 })
	if payload := <-payloads; payload != conversationTip {
		t.Errorf("the webhook got %q; expected %q", payload, conversationTip)
	}
}
