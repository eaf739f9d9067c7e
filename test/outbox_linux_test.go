package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/daemon"
	"treecast/internal/host/devnet"
)

// outboxDeskIndex is a node that is no directory.
const outboxDeskIndex = 4

// startLargeCluster returns 5 nodes with the rules of a large network.
func startLargeCluster(ctx context.Context, t *testing.T, needsConsent bool, retryDelayMs uint32) *devnet.Cluster {
	t.Helper()
	cluster := generateCluster(t, devnet.Spec{
		NodeCount: 5, IdleMemberCount: roster.MinAnonymousMemberCount, Directories: []roster.Index{0}, NeedsConsent: needsConsent,
		EditRoster: func(parameters *roster.Parameters, _ []roster.Member) {
			parameters.TreesPerRound, parameters.RetryDelayMs = 4, retryDelayMs
		},
	})
	checkNoError(t, cluster.StartAll(ctx))
	return cluster
}

// cutOffDesk pauses all other nodes until restoreLink, and returns once the desk is not ready.
func cutOffDesk(ctx context.Context, t *testing.T, cluster *devnet.Cluster) (restoreLink func()) {
	t.Helper()
	signalOthers := func(signal os.Signal) {
		for index := range outboxDeskIndex {
			_ = cluster.SignalNode(index, signal) // A node that has exited fails the test later.
		}
	}
	restoreLink = func() { signalOthers(syscall.SIGCONT) }
	t.Cleanup(restoreLink)
	signalOthers(syscall.SIGSTOP)
	waitUntil(ctx, t, "the desk is cut off", func() bool {
		status, err := cluster.Nodes[outboxDeskIndex].Client.GetStatus(ctx)
		return err == nil && !status.IsReady
	})
	return restoreLink
}

// waitForOutbox waits until the list has exactly these entries, each as "REASON PAYLOAD".
func waitForOutbox(ctx context.Context, t *testing.T, sender *client.Client, expected ...string) (list client.Outbox) {
	t.Helper()
	waitUntil(ctx, t, fmt.Sprintf("the outbox has %q", expected), func() bool {
		var err error
		list, err = sender.ListOutbox(ctx)
		return err == nil && slices.EqualFunc(list.Broadcasts, expected, func(entry client.OutboxEntry, text string) bool {
			return fmt.Sprintf("%s %s", entry.Reason, entry.Payload) == text
		})
	})
	return list
}

func queueTip(ctx context.Context, t *testing.T, sender *client.Client, text string) (receipt client.Receipt) {
	t.Helper()
	receipt, err := sender.Submit(ctx, client.Submission{Payload: []byte(text), IsQueueable: true}, 0)
	checkNoError(t, err)
	return receipt
}

func checkErrorCode(t *testing.T, step string, err error, expected client.ErrorCode) {
	t.Helper()
	if client.GetErrorCode(err) != expected {
		t.Errorf("%s gave %v; expected %s", step, err, expected)
	}
}

func TestEachTokenListsItsQueuedTipsAcrossARestart(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 5)
	desk := cluster.Nodes[outboxDeskIndex]
	var senders []*client.Client
	for _, name := range []string{"first", "second"} {
		token, err := desk.Client.CreateToken(ctx, name, client.ScopeSend)
		checkNoError(t, err)
		senders = append(senders, client.New(desk.Config.APIURL(), token.Token))
	}
	restoreLink := cutOffDesk(ctx, t, cluster)
	_, err := senders[0].Submit(ctx, newTip("", "refused"), 0)
	checkErrorCode(t, "a tip without IsQueueable", err, client.CodeBusy)
	kept, cancelled, own := queueTip(ctx, t, senders[0], "kept"), queueTip(ctx, t, senders[0], "cancelled"), queueTip(ctx, t, desk.Client, "own")
	waitForOutbox(ctx, t, senders[1])
	waitForOutbox(ctx, t, desk.Client, "offline own")
	if list := waitForOutbox(ctx, t, senders[0], "offline kept", "offline cancelled"); !list.Broadcasts[1].CanCancel {
		t.Error("a queued tip has CanCancel false")
	}
	_, err = senders[1].ReleaseBroadcast(ctx, kept.ID)
	checkErrorCode(t, "another token's release", err, client.CodeNotFound)
	_, err = senders[0].ReleaseBroadcast(ctx, kept.ID)
	checkErrorCode(t, "the release of a tip that is not deferred", err, client.CodeNotDeferred)
	_, err = senders[0].CancelBroadcast(ctx, cancelled.ID)
	checkNoError(t, err)

	cluster.KillNode(outboxDeskIndex)
	checkNoError(t, cluster.StartNode(outboxDeskIndex))
	waitForOutbox(ctx, t, senders[0], "offline kept")
	if list := waitForOutbox(ctx, t, desk.Client); !list.IsSinceStart {
		t.Error("the api_token's list has IsSinceStart false")
	}
	checkNoError(t, desk.Client.RevokeToken(ctx, "first"))
	later := queueTip(ctx, t, senders[1], "after the restart")
	waitForOutbox(ctx, t, senders[1], "offline after the restart")
	checkNoError(t, desk.Client.RevokeToken(ctx, "second"))
	if list, err := desk.Client.ListOutbox(ctx); err != nil || len(list.Broadcasts) > 0 {
		t.Errorf("after the revocations, the api_token's list is %+v with the error %v; expected no tip", list, err)
	}
	restoreLink()
	waitUntil(ctx, t, "no tip is pending", func() bool {
		status, err := desk.Client.GetStatus(ctx)
		return err == nil && status.PendingCount == 0
	})
	payloadSet{kept.ID: "kept", own.ID: "own", later.ID: "after the restart"}.checkDeliveries(ctx, t, cluster.Nodes)
}

func TestInboxQueuesListsCancelsAndReleasesTips(t *testing.T) {
	ctx := startParallelTest(t)
	// A deferral follows the retry delay, so no tip leaves by chance within that time.
	cluster := startLargeCluster(ctx, t, false, 60_000)
	desk := cluster.Nodes[outboxDeskIndex]
	f := sendingFixture{browser: startBrowser(ctx, t), testCtx: ctx, desk: desk}
	f.openInbox(desk)
	restoreLink := cutOffDesk(ctx, t, cluster)
	const releasedText = "<b>released</b> in the inbox"
	for count, text := range []string{"cancelled", releasedText} {
		f.sendText(text)
		f.waitForTexts("#outcomes .reason", "the reason of each tip", func(texts []string) bool {
			return len(texts) == count+1 && strings.Contains(texts[0], "cannot reach the network")
		})
	}
	if texts := f.readTexts("#outbox li"); len(texts) > 0 {
		t.Errorf("the panel repeats the form's tips %q", texts)
	}
	checkCommand(ctx, t, desk, 75, "repeat the command with --queue", "send", "refused")
	checkCommand(ctx, t, desk, 3, "offline: this desk cannot send", "send", "--queue", "--timeout", "0s", "released\x1b by command")

	runAction(f.browser, chromedp.EmulateViewport(360, 640))
	runAction(f.browser, chromedp.Reload())
	f.waitForText("#outbox", releasedText)
	f.activateControl("#switch-pane")
	f.activateControl("#outbox .cancel-tip")
	f.waitForText("#outbox", "Cancelled. The tip has not left this desk")
	restoreLink()
	list := waitForOutbox(ctx, t, desk.Client, "deferred "+releasedText, "deferred released\x1b by command")
	f.waitForText("#outbox", "It leaves at a random time within")
	for _, isConfirmed := range []bool{false, true} {
		f.activateControl("#outbox .release-tip")
		f.waitForText("#release-dialog[open]", client.ReleaseRisk)
		if evaluateScript[bool](f.browser, `[...document.querySelectorAll('html, #outbox, #release-dialog')].some((element) => element.scrollWidth > element.clientWidth)`) {
			t.Error("the list or its dialog overflows at a phone's width")
		}
		if isConfirmed {
			f.activateControl("#confirm-release")
		} else {
			f.pressKeys(kb.Enter)
		}
	}
	id := list.Broadcasts[1].ID
	checkCommand(ctx, t, desk, 0, `tip: "released\x1b by command"`, "outbox")
	checkCommand(ctx, t, desk, 1, client.ReleaseRisk, "release", id)
	checkCommand(ctx, t, desk, 0, "released "+id, "release", "--accept-exposure", id)
	f.waitForTexts("#outbox [data-state=accepted]", "both released tips", func(texts []string) bool { return len(texts) == 2 })
	payloadSet{list.Broadcasts[0].ID: releasedText, id: "released\x1b by command"}.checkDeliveries(ctx, t, cluster.Nodes)
}

func checkCommand(ctx context.Context, t *testing.T, desk devnet.Node, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(ctx, "treecast", append(arguments, "--config", desk.ConfigFile)...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Fatalf("%q ended with %v and the output %q; expected the exit code %d and %q", arguments, command.ProcessState, output, expectedCode, expectedText)
	}
}

func TestPlannedStopRefusesNewTipsAndDefersNone(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startLargeCluster(ctx, t, true, 2000)
	desk, tip := cluster.Nodes[outboxDeskIndex], client.Submission{Payload: []byte("before the stop"), AcceptsExposure: true, IdempotencyKey: "key"}
	beginStop := func(index int) {
		checkNoError(t, cluster.SignalNode(index, syscall.SIGTERM))
		waitUntil(ctx, t, "the node warns of its stop", func() bool {
			status, err := cluster.Nodes[index].Client.GetStatus(ctx)
			checkNoError(t, err)
			_, isStopping := status.FindWarning("stopping")
			return isStopping && !status.IsReady
		})
	}
	waitForExit := func(index int) {
		waitUntil(ctx, t, "the node exits", func() bool { return cluster.GetPID(index) == 0 })
	}
	receipt, err := submitUntilAdmitted(ctx, desk, tip, 0)
	checkNoError(t, err)
	startTime := time.Now()
	beginStop(outboxDeskIndex)
	_, err = desk.Client.Submit(ctx, client.Submission{Payload: []byte("refused"), AcceptsExposure: true, IsQueueable: true}, 0)
	checkErrorCode(t, "a tip during the stop", err, client.CodeBusy)
	if repeated, err := desk.Client.Submit(ctx, tip, 0); repeated.ID != receipt.ID {
		t.Errorf("a repeat during the stop gave %q and %v; expected the receipt of %s", repeated.ID, err, receipt.ID)
	}
	if waitForExit(outboxDeskIndex); time.Since(startTime) < daemon.DrainDuration {
		t.Errorf("the node stopped after %v; expected %v, whatever its outbox holds", time.Since(startTime), daemon.DrainDuration)
	}
	restartNode(ctx, t, cluster, outboxDeskIndex)
	waitForOutbox(ctx, t, desk.Client)
	payloadSet{receipt.ID: "before the stop"}.checkDeliveries(ctx, t, cluster.Nodes)

	startTime = time.Now()
	beginStop(1)
	checkNoError(t, cluster.SignalNode(1, syscall.SIGTERM))
	if waitForExit(1); time.Since(startTime) >= daemon.DrainDuration {
		t.Error("a second signal has not ended the delay")
	}
}
