package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/host/conversation"
	"treecast/internal/host/devnet"
)

// callConcurrently calls call for each index below count, from a few goroutines.
func callConcurrently(count int, call func(index int)) {
	const workerCount = 8
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < count; index += workerCount {
				call(index)
			}
		})
	}
	workers.Wait()
}

func formatFiller(index int) string { return fmt.Sprint("filler ", index) }

// fillQueue stores tips that keep later ones at desk for about 100 s. They share the outbox's writes, so that a slow disk cannot keep the queue short.
func fillQueue(ctx context.Context, t *testing.T, desk devnet.Node) []client.Receipt {
	t.Helper()
	const tipCount = 192
	receipts, errs := make([]client.Receipt, tipCount), make([]error, tipCount)
	callConcurrently(tipCount, func(index int) {
		receipts[index], errs[index] = submitUntilAdmitted(ctx, desk, newTip("", formatFiller(index)), 0)
	})
	checkNoError(t, errors.Join(errs...))
	return receipts
}

// cancelFillers takes the result of fillQueue, and adds the tips that have left desk to the set.
func (expected payloadSet) cancelFillers(ctx context.Context, t *testing.T, desk devnet.Node, fillers []client.Receipt) {
	t.Helper()
	errs := make([]error, len(fillers))
	callConcurrently(len(fillers), func(index int) { _, errs[index] = desk.Client.CancelBroadcast(ctx, fillers[index].ID) })
	for index, err := range errs {
		if client.GetErrorCode(err) == client.CodeNotCancellable {
			expected[fillers[index].ID] = formatFiller(index)
		} else {
			checkNoError(t, err)
		}
	}
}

func TestRetractCancelsAnUnsentTip(t *testing.T) {
	ctx := startParallelTest(t)
	desk, directory := startCluster(ctx, t, 5).Nodes[4], t.TempDir()
	proxy := startAPIProxy(t, desk)
	colleague, err := desk.Client.CreateToken(ctx, "colleague", client.ScopeSend)
	checkNoError(t, err)
	fillQueue(ctx, t, desk)
	// runRetraction stores a tip through submitter, and retracts it with a file that has only its secret and suffix.
	runRetraction := func(submitter *client.Client, secret client.Secret, suffix string) (tipID, output string) {
		tip, err := submitter.StoreSubmission(ctx, client.Submission{Payload: []byte(conversationTip), Secret: secret})
		path := filepath.Join(directory, tip.ID)
		checkNoError(t, errors.Join(err, os.WriteFile(path, []byte(string(secret)+"\n"+strings.ReplaceAll(suffix, "ID", tip.ID)), 0o600)))
		command := exec.CommandContext(ctx, "treecast", "retract", "--timeout", "0s", "--secret-file", path, "A reason.")
		command.Env = append(os.Environ(), "TREECAST_TOKEN="+desk.Config.APIToken, "TREECAST_API_ADDRESS="+strings.TrimPrefix(proxy.url, "http://"))
		command.Stderr = t.Output()
		stdout, _ := command.Output()
		if receipt, err := submitter.GetReceipt(ctx, tip.ID); receipt.State != client.StateCancelled {
			t.Errorf("with the file's suffix %q, the tip is %s with error %v; expected cancelled", suffix, receipt.State, err)
		}
		return tip.ID, string(stdout)
	}
	checkOnlyCancellation := func(description string, submitter *client.Client, suffix string) {
		if tipID, output := runRetraction(submitter, client.NewSecret(), suffix); output != "cancelled "+tipID+"\n" {
			t.Errorf("%s, retract printed %q; expected only the cancellation", description, output)
		}
	}
	checkOnlyCancellation("without tip_id", desk.Client, "")
	checkOnlyCancellation("for another token's tip", client.New(desk.Config.APIURL(), colleague.Token), "tip_id ID")
	for _, suffix := range []string{"tip_id ID linked_count 2 last_revision 1", "tip_id " + strings.Repeat("a", 64)} {
		if _, output := runRetraction(desk.Client, client.NewSecret(), suffix); !strings.HasPrefix(output, "pending") {
			t.Errorf("with %q from another desk, retract printed %q; expected a retraction", suffix, output)
		}
	}

	var requestCount atomic.Int32
	proxy.setInterceptor("DELETE", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		switch requestCount.Add(1) {
		case 1:
			dropRequest(writer, request, node)
		case 2:
			dropResponse(writer, request, node)
		default:
			node.ServeHTTP(writer, request)
		}
	})
	checkOnlyCancellation("after a lost request and a lost response", desk.Client, "")
}

const successorText = "a later tip"

// storeTipWithSuccessor stores a tip with secret, and then a further one in its channel.
func storeTipWithSuccessor(ctx context.Context, t *testing.T, desk devnet.Node, secret client.Secret) (tip, successor client.Receipt) {
	tip, err := desk.Client.StoreSubmission(ctx, client.Submission{Payload: []byte(conversationTip), Secret: secret, Channel: "story"})
	checkNoError(t, err)
	successor, err = desk.Client.StoreSubmission(ctx, client.Submission{Payload: []byte(successorText), Secret: client.NewSecret(), Channel: "story"})
	checkNoError(t, err)
	return tip, successor
}

func TestRetractCancelsAnUnsentTipThatHasASuccessor(t *testing.T) {
	ctx, secret, path := startParallelTest(t), client.NewSecret(), filepath.Join(t.TempDir(), "secret")
	cluster, expected := startCluster(ctx, t, 5), payloadSet{}
	desk := cluster.Nodes[4]
	checkNoError(t, os.WriteFile(path, []byte(secret), 0o600))
	fillers := fillQueue(ctx, t, desk)
	tip, successor := storeTipWithSuccessor(ctx, t, desk, secret)
	correction, err := desk.Client.StoreSubmission(ctx, client.Submission{Kind: client.KindCorrection, Secret: secret, Payload: []byte(conversationCorrection)})
	checkNoError(t, err)
	output, err := exec.CommandContext(ctx, "treecast", "retract", "--config", desk.ConfigFile, "--secret-file", path, "A reason.").CombinedOutput()
	if text := string(output); err != nil || !strings.Contains(text, "cancelled "+tip.ID) || !strings.Contains(text, successor.ID) || !strings.HasSuffix(strings.Split(text, "\n")[0], successorText) {
		t.Errorf("retract printed %q and ended with %v; expected the cancellation, and the successor's ID and text", output, err)
	}
	if repeat, err := desk.Client.CancelTip(ctx, secret); len(repeat.Successors) != 1 || string(repeat.Successors[0].Payload) != successorText {
		t.Errorf("a repeat of the cancellation gave %+v and %v; expected the successor's text", repeat, err)
	}
	expected.cancelFillers(ctx, t, desk, fillers)
	cluster.KillNode(desk.Index)
	restartNode(ctx, t, cluster, desk.Index)
	for _, id := range []string{tip.ID, successor.ID, correction.ID} {
		if receipt, err := desk.Client.GetReceipt(ctx, id); receipt.State != client.StateCancelled {
			t.Errorf("after a crash, a receipt is %+v with error %v; expected cancelled", receipt, err)
		}
	}
	expected.broadcastTips(ctx, t, desk, newTip("", successorText))
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func TestAmendmentPublishesNoTextOfATipThatTheDeskLacks(t *testing.T) {
	ctx, path := startParallelTest(t), filepath.Join(t.TempDir(), "secret")
	cluster, expected := startCluster(ctx, t, 5), payloadSet{}
	desk, otherDesk := cluster.Nodes[4], cluster.Nodes[3]
	fillers := fillQueue(ctx, t, desk)
	output, _ := exec.CommandContext(ctx, "treecast", "send", "--config", desk.ConfigFile, "--timeout", "0s", "--secret-file", path, conversationTip).Output()
	tipID := strings.TrimSpace(strings.TrimPrefix(string(output), "pending "))
	checkCommandRefusal(ctx, t, otherDesk, "--tip-published", "correct", "--secret-file", path, conversationCorrection)
	_, err := desk.Client.CancelBroadcast(ctx, tipID)
	checkNoError(t, err)
	expected.cancelFillers(ctx, t, desk, fillers)
	cluster.KillNode(desk.Index)
	restartNode(ctx, t, cluster, desk.Index)

	// Without its ID, the restarted node knows as little of the tip as once it has erased the receipt.
	content, err := os.ReadFile(path)
	checkNoError(t, errors.Join(err, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), tipID, strings.Repeat("a", len(tipID)))), 0o600)))
	checkCommandRefusal(ctx, t, desk, "--tip-published", "correct", "--secret-file", path, conversationCorrection)
	runAmendment := func(arguments ...string) string {
		return runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, append(arguments, "--secret-file", path)...)[0].ID
	}
	expected[runAmendment("correct", "--tip-published", "an asserted correction")] = "an asserted correction"
	expected[runAmendment("retract", "a reason that names the source")] = conversation.DefaultRetractionText
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func TestInboxRetractionReturnsTheTextOfASuccessor(t *testing.T) {
	f, secret := startSendingTest(t), client.NewSecret()
	f.activateControl("#use-secret")
	f.fillField("#secret", appendChecksum(secret))
	f.activateControl("#retract")
	fillQueue(f.testCtx, t, f.desk)
	tip, _ := storeTipWithSuccessor(f.testCtx, t, f.desk, secret)
	f.activateControl("#confirm-retraction")
	f.waitForText("#author-outcome", "Neither it nor the retraction is sent. Its channel has ended")
	f.activateControl("#author-dialog .close-dialog")
	f.waitForText(".successor .tip-text", successorText)
	if receipt, err := f.desk.Client.GetReceipt(f.testCtx, tip.ID); receipt.State != client.StateCancelled {
		t.Errorf("the tip is %s with error %v; expected cancelled", receipt.State, err)
	}
}

func TestInboxCorrectsAnUnknownTipOnlyAtTheSecondRequest(t *testing.T) {
	f := startSendingTest(t)
	f.activateControl("#use-secret")
	f.fillField("#secret", appendChecksum(client.NewSecret())+" linked_count 1")
	f.fillField("#author-text", conversationCorrection)
	for _, expected := range []string{"If the tip has been published, send again.", "Accepted."} {
		f.activateControl("#correct")
		f.waitForText("#author-outcome", expected)
	}
}

func TestInboxRetractionCancelsAnUnsentTip(t *testing.T) {
	f, secret := startSendingTest(t), client.NewSecret()
	f.activateControl("#use-secret")
	f.fillField("#secret", string(secret))
	f.activateControl("#retract")
	fillQueue(f.testCtx, t, f.desk)
	tip, err := f.desk.Client.StoreSubmission(f.testCtx, client.Submission{Payload: []byte(conversationTip), Secret: secret})
	checkNoError(t, err)
	f.activateControl("#confirm-retraction")
	f.waitForTexts("#author-outcome", "an outcome", func(texts []string) bool { return len(texts) > 0 && !strings.HasPrefix(texts[0], "Saving") })
	receipt, err := f.desk.Client.GetReceipt(f.testCtx, tip.ID)
	if outcome := f.readTexts("#author-outcome")[0]; receipt.State != client.StateCancelled || !strings.Contains(outcome, "Neither it nor the retraction is sent") {
		t.Errorf("the tip is %s with error %v, and the page says %q; expected only a cancellation", receipt.State, err, outcome)
	}
}

func TestInboxRetractsACancelledTipThatMayHaveACopy(t *testing.T) {
	f, secret := startSendingTest(t), client.NewSecret()
	f.activateControl("#use-secret")
	f.fillField("#secret", string(secret)+" tip_attempt started")
	f.fillField("#author-text", "a reason")
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if reason, _ := io.ReadAll(request.Body); len(reason) > 0 {
			t.Errorf("the retraction of a cancelled tip has the reason %q", reason)
		}
		request.Body, request.ContentLength = http.NoBody, 0
		node.ServeHTTP(writer, request)
	})
	f.activateControl("#retract")
	fillQueue(f.testCtx, t, f.desk)
	_, err := f.desk.Client.StoreSubmission(f.testCtx, client.Submission{Payload: []byte(conversationTip), Secret: secret})
	checkNoError(t, err)
	f.activateControl("#confirm-retraction")
	f.waitForText("#author-outcome", "is erased")
	if outcome := f.readTexts("#author-outcome")[0]; !strings.HasPrefix(outcome, "Pending.") {
		t.Errorf("the page says %q; expected a pending retraction", outcome)
	}
}

func TestInboxAsksBeforeItAmendsACancelledTip(t *testing.T) {
	f, secretText := startSendingTest(t), appendChecksum(client.NewSecret())+" linked_count 1"
	var cancellationCount atomic.Int32
	// The node cancels the tip, and restarts before its answer. Its scan then outlasts the page's lookup.
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		switch {
		case request.Method == http.MethodPost:
			t.Errorf("the page has submitted %s", request.URL)
		case request.Method == http.MethodDelete && cancellationCount.Add(1) == 1, request.URL.Path == "/v1/replies" && cancellationCount.Load() > 0:
			dropRequest(writer, request, node)
		default:
			node.ServeHTTP(writer, request)
		}
	})
	for _, controls := range [][]string{{"#correct"}, {"#retract", "#confirm-retraction"}} {
		f.activateControl("#use-secret")
		f.fillField("#secret", secretText)
		f.fillField("#author-text", "a text that names the source")
		for _, control := range controls {
			f.activateControl(control)
		}
		f.waitForTexts("#author-outcome", "an outcome", func(texts []string) bool {
			return t.Failed() || len(texts) > 0 && strings.Contains(texts[0], "may be cancelled")
		})
		f.activateControl("#author-dialog .close-dialog")
	}
}

func TestInboxCancelsACorrectionAndThenItsTip(t *testing.T) {
	f := startSendingTest(t)
	f.openNewKeyring()
	f.toggleCheckbox("#accepts-replies")
	fillQueue(f.testCtx, t, f.desk)
	f.sendText(conversationTip)
	f.waitForText("#outcomes", "Pending")
	f.openOwnTip()
	f.fillField("#author-text", conversationCorrection)
	f.activateControl("#correct")
	f.activateControl("#author-outcome .cancel-tip")
	f.waitForText("#author-outcome", "It was cancelled")
	f.activateControl("#author-dialog .close-dialog")
	f.activateControl("#close-keyring")
	f.activateControl("#outcomes .cancel-tip")
	f.waitForText("#outcomes", "Cancelled. The tip has not left this desk")
}
