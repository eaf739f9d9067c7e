package test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/host/conversation"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/networktest"
)

// startUndeclaredCluster returns a small network whose operator has not set not_anonymous.
func startUndeclaredCluster(ctx context.Context, t *testing.T) *devnet.Cluster {
	cluster := generateCluster(t, devnet.Spec{NodeCount: 5, NeedsConsent: true})
	checkNoError(t, cluster.StartAll(ctx))
	return cluster
}

func TestSmallNetworkPublishesNothingAnonymousWithoutConsent(t *testing.T) {
	ctx, directory := startParallelTest(t), t.TempDir()
	cluster, expected := startUndeclaredCluster(ctx, t), payloadSet{}
	desk, tipFile, questionFile := cluster.Nodes[4], filepath.Join(directory, "tip"), filepath.Join(directory, "question")
	// sendWithConsent first runs the command without the flag.
	sendWithConsent := func(arguments ...string) string {
		t.Helper()
		checkCommandRefusal(ctx, t, desk, "too small to hide a sender; that takes at least 250\nNothing was sent", arguments...)
		if status, err := desk.Client.GetStatus(ctx); !status.NeedsConsent || status.PendingCount > 0 {
			t.Fatalf("after the refusal of %q, the status is %+v with error %v", arguments, status, err)
		}
		return runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, append(arguments, "--accept-exposure")...)[0].ID
	}
	tipID := sendWithConsent("send", "--secret-file", tipFile, conversationTip)
	expected[tipID] = conversationTip
	questionID := sendWithConsent("reply", "--secret-file", questionFile, tipID, conversationQuestion)
	sendWithConsent("answer", "--secret-file", tipFile, questionID, "an answer")
	expected[sendWithConsent("retract", "--secret-file", tipFile)] = conversation.DefaultRetractionText
	checkCommandRefusal(ctx, t, desk, "consent_required", "correct", "--tip-published", "--secret-file", writeNewSecret(t), "a correction")

	// The consent of a channel's first tip covers no other, and a repeat needs none.
	first := client.Submission{Channel: "story", Payload: []byte("first"), IdempotencyKey: "key", AcceptsExposure: true}
	stored := expected.storeTips(ctx, t, desk, first)[0]
	first.AcceptsExposure = false
	if repeat, err := desk.Client.Broadcast(ctx, first); repeat.ID != stored.ID {
		t.Errorf("the repeat gave %+v and %v; expected the ID %s", repeat, err, stored.ID)
	}
	for _, refused := range []client.Submission{newTip("story", "second"), {Channel: "long", Payload: []byte("unlimited"), IsUnlimited: true}} {
		if _, err := desk.Client.Broadcast(ctx, refused); client.GetErrorCode(err) != client.CodeConsentRequired {
			t.Errorf("%q gave %v; expected %s", refused.Payload, err, client.CodeConsentRequired)
		}
	}
	expected.broadcastTips(ctx, t, desk, client.Submission{Channel: "feed", Payload: []byte("public"), IsPublic: true})
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}

func writeNewSecret(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "secret")
	checkNoError(t, os.WriteFile(path, []byte(client.NewSecret()+" linked_count 1"), 0o600))
	return path
}

func TestOperatorWaivesAndRestoresTheConsent(t *testing.T) {
	t.Parallel()
	network := networktest.StartOperator(t, "--canary-interval", "1s")
	network.RunOperator("set", "not_anonymous=default")
	desk := network.AdmitDesks(3, 0)[0]
	desk.CheckRefusal("consent_required", "send", "a tip")
	network.WaitUntil(networktest.SetupTimeout, "a canary succeeds", func() bool { return network.GetHealth().Canaries.SucceededCount > 0 })
	network.RunOperator("set", "not_anonymous=1")
	desk.WaitForStatus("it needs no consent", func(status client.Status) bool { return status.IsReady && !status.NeedsConsent })
	desk.Run("send", "a tip")
}

func TestDevnetOfAnEarlierReleaseNeedsNoConsent(t *testing.T) {
	ctx := startParallelTest(t)
	earlier := generateCluster(t, devnet.Spec{NodeCount: 8, NeedsConsent: true})
	checkNoError(t, earlier.StartAll(ctx))
	earlier.StopAll()
	earlier.Close()
	command, manifest := startDevnet(ctx, t, earlier.Directory, 0)
	runJSONCommand[client.Receipt](ctx, t, manifest.Nodes[5].ConfigFile, "send", "a tip")
	checkNoError(t, command.Process.Signal(syscall.SIGINT))
	checkNoError(t, command.Wait())
}

func TestInboxAsksForConsentToEachMessage(t *testing.T) {
	ctx := startParallelTest(t)
	f := sendingFixture{browser: startBrowser(ctx, t), testCtx: ctx, desk: startUndeclaredCluster(ctx, t).Nodes[1]}
	waitForDialog := func() { f.waitForText("#consent-dialog[open]", "too few members to hide") }
	f.openInbox(f.desk)
	f.openNewKeyring()
	f.toggleCheckbox("#accepts-replies")
	f.pasteDraft(conversationTip)
	for _, refusingKey := range []string{kb.Enter, kb.Escape} {
		f.activateControl("#send")
		waitForDialog()
		f.pressKeys(refusingKey)
		f.waitForText("#outcomes", "Not sent. Your desk could be identified")
		f.checkDraft(conversationTip)
	}
	f.activateControl("#send")
	waitForDialog()
	runAction(f.browser, chromedp.EmulateViewport(360, 640))
	if evaluateScript[bool](f.browser, `(({ scrollWidth, clientWidth }) => scrollWidth > clientWidth)(document.getElementById('consent-dialog'))`) {
		t.Error("the dialog overflows at a phone's width")
	}
	runAction(f.browser, chromedp.EmulateViewport(1200, 900))
	f.activateControl("#give-consent")
	f.waitForText("#outcomes", "Accepted.")

	f.openOwnTip()
	f.fillField("#author-text", conversationCorrection)
	for _, step := range [][2]string{{"#refuse-consent", "Not sent. Your desk could be identified"}, {"#give-consent", "Accepted."}} {
		f.activateControl("#correct")
		waitForDialog()
		f.activateControl(step[0])
		f.waitForText("#author-outcome", step[1])
	}
	if page, err := f.desk.WaitForMessages(ctx, 2); len(page) != 2 {
		t.Errorf("the desk has %d entries, with error %v; expected the tip and its correction", len(page), err)
	}
}
