package test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/devnet"
)

// runJSONCommand returns the lines that a successful command prints with --json.
func runJSONCommand[Line any](ctx context.Context, t *testing.T, configFile string, arguments ...string) (lines []Line) {
	t.Helper()
	command := exec.CommandContext(ctx, "treecast", append(arguments, "--json", "--config", configFile)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	checkNoError(t, err)
	for encoded := range bytes.Lines(output) {
		var line Line
		checkNoError(t, json.Unmarshal(encoded, &line))
		lines = append(lines, line)
	}
	return lines
}

func checkCommandRefusal(ctx context.Context, t *testing.T, node devnet.Node, expected string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(ctx, "treecast", append(arguments, "--config", node.ConfigFile)...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), expected) {
		t.Errorf("%q printed %q and ended with %v; expected %s", arguments, output, command.ProcessState, expected)
	}
}

func waitForTipStatus(ctx context.Context, t *testing.T, node devnet.Node, id string, expected client.TipStatus) {
	t.Helper()
	waitUntil(ctx, t, fmt.Sprintf("node %d has the tip with the status %q", node.Index, expected), func() bool {
		entry, err := node.Client.GetMessage(ctx, id)
		return err == nil && entry.Status == expected
	})
}

func waitForReply(ctx context.Context, t *testing.T, configFile, secretFile string) (reply client.Reply) {
	t.Helper()
	waitUntil(ctx, t, "exactly one reply has arrived", func() bool {
		replies := runJSONCommand[client.Reply](ctx, t, configFile, "replies", "--secret-file", secretFile)
		for _, reply = range replies {
			t.Logf("a reply has %q", reply.Payload)
		}
		return len(replies) == 1
	})
	return reply
}

// checkFilesLackConversation searches the files of all nodes for the secrets and for the private texts.
func checkFilesLackConversation(t *testing.T, cluster *devnet.Cluster, secretTexts []string, privateTexts ...string) {
	t.Helper()
	var secrets []secret
	for _, text := range secretTexts {
		key, err := hex.DecodeString(strings.TrimPrefix(strings.Fields(text)[0], client.SecretPrefix))
		checkNoError(t, err)
		secrets = append(secrets, secret{name: text, value: key})
	}
	for _, text := range privateTexts {
		secrets = append(secrets, secret{name: text, value: []byte(text)})
	}
	for _, node := range cluster.Nodes {
		if found := findSecrets(t, node, secrets); len(found) > 0 {
			t.Errorf("the files of node %d have %q", node.Index, found)
		}
	}
}

const (
	conversationTip        = "The harbor permit was backdated."
	conversationQuestion   = "Which office has signed it?"
	conversationAnswer     = "The deputy's office, in March."
	conversationCorrection = "It was the dredging license."
	conversationRetraction = "My copy was a forgery."
)

// startForwarding forwards the tips about the harbor to a webhook. checkPost checks its next post.
func startForwarding(ctx context.Context, t *testing.T, node devnet.Node) (checkPost func(string, client.Kind, string)) {
	posts := make(chan client.Entry, 16)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var entry client.Entry
		_ = json.NewDecoder(request.Body).Decode(&entry) // checkPost reports an empty entry.
		posts <- entry
	}))
	t.Cleanup(webhook.Close)
	startCommand(t, "forward", "--config", node.ConfigFile, "--url", webhook.URL, "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--match", "harbor")
	return func(expectedText string, expectedKind client.Kind, expectedTipID string) {
		t.Helper()
		waitUntil(ctx, t, "the webhook has a post", func() bool { return len(posts) > 0 })
		if entry := <-posts; string(entry.Payload) != expectedText || entry.Kind != expectedKind || entry.TipID != expectedTipID {
			t.Errorf("the webhook got %+v; expected %q", entry, expectedText)
		}
	}
}

func TestTipIsQuestionedAnsweredCorrectedAndRetractedByCommands(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, directory := startCluster(ctx, t, 8), t.TempDir()
	sender, editor, third := cluster.Nodes[5], cluster.Nodes[6], cluster.Nodes[7]
	tipFile, questionFile, otherFile := filepath.Join(directory, "tip"), filepath.Join(directory, "question"), filepath.Join(directory, "other")
	var sent []secret
	runBroadcast := func(node devnet.Node, arguments ...string) string {
		t.Helper()
		receipt := runJSONCommand[client.Receipt](ctx, t, node.ConfigFile, arguments...)[0]
		id, _ := hex.DecodeString(receipt.ID)
		sent = append(sent, secret{arguments[0] + " ID", id, true}, secret{arguments[0] + " text", []byte(arguments[len(arguments)-1]), true})
		return receipt.ID
	}
	crashNode := func(node devnet.Node) {
		cluster.KillNode(node.Index)
		restartNode(ctx, t, cluster, node.Index)
	}
	checkNoError(t, startCommand(t, "watch", "add", "ports", "harbor", "--config", editor.ConfigFile).Wait())
	checkPost := startForwarding(ctx, t, editor)
	startCommand(t, "send", "--config", third.ConfigFile, "--secret-file", otherFile, "An unrelated tip.")

	tipID := runBroadcast(sender, "send", "--secret-file", tipFile, conversationTip)
	checkPost(conversationTip, "", "")
	checkNoError(t, startCommand(t, "pin", "add", tipID, "--config", editor.ConfigFile).Wait())
	checkViews := func(expected client.TipStatus, expectedText string) {
		t.Helper()
		for _, arguments := range [][]string{{"tail"}, {"tail", "--watch", "ports"}, {"search", `"backdated" -tcfrm1`}, {"show", tipID}, {"pin", "list"}} {
			var tip client.Entry
			for _, entry := range runJSONCommand[client.Entry](ctx, t, editor.ConfigFile, arguments...) {
				if entry.ID == tipID {
					tip = entry
				}
			}
			if !tip.AcceptsReplies || string(tip.Payload) != conversationTip || tip.Status != expected || expected != "" && string(tip.Amendment.Payload) != expectedText {
				t.Errorf("%q shows %+v; expected the status %q", arguments, tip, expected)
			}
		}
	}
	checkViews("", "")
	checkCommandRefusal(ctx, t, sender, "each tip needs a new --secret-file", "send", "--secret-file", tipFile, "Another tip.")

	crashNode(editor)
	questionID := runBroadcast(editor, "reply", "--signed", "--secret-file", questionFile, tipID, conversationQuestion)
	crashNode(sender)
	for _, node := range []devnet.Node{sender, third} {
		if reply := waitForReply(ctx, t, node.ConfigFile, tipFile); reply.ID != questionID || string(reply.Payload) != conversationQuestion || reply.DeskName != "devnet node 6" {
			t.Errorf("the question is %+v", reply)
		}
	}
	answerID := runBroadcast(sender, "answer", "--secret-file", tipFile, questionID, conversationAnswer)
	crashNode(third)
	if reply := waitForReply(ctx, t, editor.ConfigFile, questionFile); string(reply.Payload) != conversationAnswer || reply.TipID != tipID || reply.QuestionID != questionID {
		t.Errorf("the answer is %+v", reply)
	}

	runBroadcast(sender, "correct", "--secret-file", tipFile, conversationCorrection)
	checkPost(conversationCorrection, client.KindCorrection, tipID)
	checkViews(client.StatusCorrected, conversationCorrection)
	crashNode(third)
	runBroadcast(third, "retract", "--secret-file", tipFile, conversationRetraction)
	checkPost(conversationRetraction, client.KindRetraction, tipID)
	crashNode(editor)
	checkViews(client.StatusRetracted, conversationRetraction)

	waitForTipStatus(ctx, t, third, tipID, client.StatusRetracted)
	entries := runJSONCommand[client.Entry](ctx, t, third.ConfigFile, "tail")
	if replies := runJSONCommand[client.Reply](ctx, t, third.ConfigFile, "replies", "--secret-file", otherFile); len(entries) != 4 || len(replies) > 0 {
		t.Errorf("the third desk reads %+v and %+v; expected two tips and two amendments", entries, replies)
	}
	checkCommandRefusal(ctx, t, third, "not_found", "show", answerID)
	cluster.StopAll()
	tipSecret, _ := os.ReadFile(tipFile)
	questionSecret, _ := os.ReadFile(questionFile)
	checkFilesLackConversation(t, cluster, []string{string(tipSecret), string(questionSecret)}, conversationQuestion, conversationAnswer)
	if found := findSecrets(t, sender, sent); len(found) > 0 {
		t.Errorf("outside its log, the sender's files have %q", found)
	}
}

func TestChannelAndSecretShareOneBudgetAcrossDesks(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := createCluster(t, 5, func(parameters *roster.Parameters) { parameters.MaxChannelLength = 4 })
	checkNoError(t, cluster.StartAll(ctx))
	sender, other, tipSecret := cluster.Nodes[3], cluster.Nodes[4], client.NewSecret()
	broadcastSubmission := func(node devnet.Node, submission client.Submission, expected client.ErrorCode) client.Receipt {
		t.Helper()
		if submission.Kind != client.KindRetraction {
			submission.Payload = []byte("text")
		}
		receipt, err := node.Client.Broadcast(ctx, submission)
		if client.GetErrorCode(err) != expected || expected == "" && receipt.State != client.StateAccepted {
			t.Fatalf("%+v gave %+v with error %v; expected %q", submission, receipt, err, expected)
		}
		return receipt
	}
	tip := broadcastSubmission(sender, client.Submission{Channel: "story", Secret: tipSecret}, "")
	ordinary := broadcastSubmission(sender, client.Submission{Channel: "story"}, "")
	question := broadcastSubmission(other, client.Submission{Kind: client.KindQuestion, To: tip.ID, Secret: client.NewSecret()}, "")
	broadcastSubmission(other, client.Submission{Kind: client.KindQuestion, To: ordinary.ID}, client.CodeInvalidRequest)
	broadcastSubmission(other, client.Submission{Kind: client.KindCorrection}, client.CodeInvalidRequest)
	broadcastSubmission(other, client.Submission{To: tip.ID}, client.CodeInvalidRequest)
	broadcastSubmission(other, client.Submission{Secret: tipSecret}, client.CodeSecretInUse)
	answer := client.Submission{Kind: client.KindAnswer, To: question.ID, Secret: tipSecret, IdempotencyKey: "answer"}
	if first, repeat := broadcastSubmission(other, answer, ""), broadcastSubmission(other, answer, ""); first.ID != repeat.ID || first.LinkedCount != 3 || repeat.LinkedCount != 3 {
		t.Errorf("the answer has the receipts %+v and %+v; expected one broadcast, the third", first, repeat)
	}
	answer.IdempotencyKey = "second answer"
	broadcastSubmission(other, answer, client.CodeBudgetExhausted)
	broadcastSubmission(other, client.Submission{Kind: client.KindCorrection, Secret: tipSecret}, "")
	waitForTipStatus(ctx, t, sender, tip.ID, client.StatusCorrected)
	cluster.KillNode(sender.Index)
	restartNode(ctx, t, cluster, sender.Index)
	waitUntil(ctx, t, "the channel is exhausted", func() bool {
		_, err := sender.Client.Submit(ctx, newTip("story", "text"), 0)
		if err == nil {
			t.Fatal("the channel took a fifth linked broadcast")
		}
		return client.GetErrorCode(err) == client.CodeChannelExhausted
	})
	broadcastSubmission(sender, client.Submission{Kind: client.KindCorrection, Secret: tipSecret}, client.CodeBudgetExhausted)
	broadcastSubmission(sender, client.Submission{Kind: client.KindRetraction, Secret: tipSecret}, "")
	waitForTipStatus(ctx, t, other, tip.ID, client.StatusRetracted)
}

func TestQueuedTipsAreCancelledOnlyByTheirToken(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, expected, secretFile := startCluster(ctx, t, 5), payloadSet{}, filepath.Join(t.TempDir(), "secret")
	desk := cluster.Nodes[4]
	token, err := desk.Client.CreateToken(ctx, "colleague", client.ScopeSend)
	checkNoError(t, err)
	colleague := client.New(desk.Config.APIURL(), token.Token)
	receipts := expected.storeTips(ctx, t, desk, newTip("", "first"))
	fillers := fillQueue(ctx, t, desk)
	queued := payloadSet{}.storeTips(ctx, t, desk, newTip("", "cancelled by its ID"))[0]
	_ = startCommand(t, "send", "--config", desk.ConfigFile, "--timeout", "0s", "--secret-file", secretFile, "cancelled by its secret").Wait()
	_, cancellationErr := colleague.CancelBroadcast(ctx, queued.ID)
	if _, err := colleague.ListReplies(ctx, client.NewSecret(), ""); client.GetErrorCode(cancellationErr) != client.CodeNotFound || client.GetErrorCode(err) != client.CodeMissingScope {
		t.Errorf("another token's cancellation gave %v, and its reading %v", cancellationErr, err)
	}
	checkNoError(t, startCommand(t, "cancel", queued.ID, "--config", desk.ConfigFile).Wait())
	if receipt := runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, "retract", "--secret-file", secretFile)[0]; receipt.State != client.StateCancelled {
		t.Errorf("retracting a queued tip gave %+v", receipt)
	}
	waitUntilAccepted(ctx, t, desk, receipts[0])
	checkCommandRefusal(ctx, t, desk, "not_cancellable", "cancel", receipts[0].ID)
	expected.cancelFillers(ctx, t, desk, fillers)
	for index := range 23 {
		expected.storeTips(ctx, t, desk, newTip("", fmt.Sprint("tip ", index)))
	}
	cluster.KillNode(desk.Index)
	restartNode(ctx, t, cluster, desk.Index)
	waitUntil(ctx, t, "nothing is pending", func() bool {
		status, err := desk.Client.GetStatus(ctx)
		return err == nil && status.PendingCount == 0
	})
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func checkServiceCertifiesNames(t *testing.T) {
	network := startManagedNetwork(t)
	sender, editor := network.AdmitDesk("South"), network.AdmitDesk("São Paulo Post")
	network.WaitForMembers(5, sender, editor, network.AdmitDesk("East"), network.AdmitDesk("West"))
	tipID := strings.Fields(sender.Run("send", "--secret-file", "secret", conversationTip))[1]
	editor.WaitForOutput("[accepts replies to "+tipID+"]  "+conversationTip, "tail")
	editor.Run("reply", "--signed", tipID, conversationQuestion)
	sender.WaitForOutput(`question from "São Paulo Post":  `+conversationQuestion, "replies", "--secret-file", "secret")
	network.Operator.Run("operator", "revoke", "São Paulo Post")
	sender.WaitForOutput("unsigned question:  "+conversationQuestion, "replies", "--secret-file", "secret")
}

func TestForwardPostsTheRetractionOfAMatchingCorrection(t *testing.T) {
	ctx := startParallelTest(t)
	desk, tipSecret := startCluster(ctx, t, 4).Nodes[3], client.NewSecret()
	checkPost := startForwarding(ctx, t, desk)
	broadcastText := func(kind client.Kind, text string) string {
		receipt, err := desk.Client.Broadcast(ctx, client.Submission{Kind: kind, Secret: tipSecret, Payload: []byte(text)})
		checkNoError(t, err)
		return receipt.ID
	}
	tipID := broadcastText(client.KindTip, "The permit was backdated.")
	broadcastText(client.KindCorrection, "The license was backdated.")
	broadcastText(client.KindCorrection, conversationTip)
	checkPost(conversationTip, client.KindCorrection, tipID)
	broadcastText(client.KindRetraction, conversationRetraction)
	checkPost(conversationRetraction, client.KindRetraction, tipID)
}
