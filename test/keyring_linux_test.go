package test

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

// createKeyring completes the dialog that asks for a passphrase, and returns the new one.
func (tab *browser) createKeyring() string {
	tab.t.Helper()
	tab.activateControl("#create-keyring")
	tab.waitForText("#new-passphrase", " ")
	tab.checkOnScreen("#new-passphrase")
	passphrase := tab.readTexts("#new-passphrase")[0]
	tab.enterPassphrase(passphrase)
	return passphrase
}

func (tab *browser) enterPassphrase(passphrase string) {
	tab.t.Helper()
	tab.waitForText("#unlock-title", "keyring")
	tab.fillField("#passphrase", passphrase)
	tab.activateControl("#unlock")
	tab.waitForTexts("#unlock-dialog", "a closed dialog", func(texts []string) bool { return len(texts) == 0 })
}

// openNewKeyring keeps the next tip or question from asking for a passphrase.
func (tab *browser) openNewKeyring() {
	tab.t.Helper()
	tab.activateControl("#show-replies")
	tab.createKeyring()
	tab.activateControl("#close-keyring")
}

// openOwnTip opens the dialog for the latest tip of the open keyring.
func (tab *browser) openOwnTip() {
	tab.t.Helper()
	tab.activateControl("#show-keyring")
	tab.activateControl(".open-tip")
}

func runTextCommand(ctx context.Context, t *testing.T, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, "treecast", arguments...)
	command.Stderr = io.MultiWriter(t.Output(), &errorOutput)
	output, err := command.Output()
	checkNoError(t, err)
	return string(output), errorOutput.String()
}

func TestKeyringCommandsKeepAConversationAcrossRestartsAndDesks(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, directory := startCluster(ctx, t, 6), t.TempDir()
	sender, editor, third := cluster.Nodes[3], cluster.Nodes[4], cluster.Nodes[5]
	var passphrases []string
	createKeyring := func(name string) (flag string) {
		passphrase, _ := runTextCommand(ctx, t, "keyring", "new")
		passphrases = append(passphrases, strings.TrimSpace(passphrase))
		checkNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("\ufeff"+strings.ToUpper(passphrase)+"\r\n"), 0o600))
		return "--passphrase-file=" + filepath.Join(directory, name)
	}
	senderFlag, editorFlag := createKeyring("sender"), createKeyring("editor")
	sendMessage := func(desk devnet.Node, arguments ...string) string {
		return runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, arguments...)[0].ID
	}
	waitForTip := func(desk devnet.Node, id string) {
		waitUntil(ctx, t, "the desk has "+id, func() bool {
			_, err := desk.Client.GetMessage(ctx, id)
			return err == nil
		})
	}
	waitForReply := func(desk devnet.Node, flag, expected string) {
		cluster.KillNode(desk.Index)
		restartNode(ctx, t, cluster, desk.Index)
		waitUntil(ctx, t, "the keyring has "+expected, func() bool {
			replies := runJSONCommand[client.Reply](ctx, t, desk.ConfigFile, "replies", flag)
			return len(replies) == 1 && string(replies[0].Payload) == expected
		})
	}

	otherID, tipID := sendMessage(sender, "send", senderFlag, "another tip"), sendMessage(sender, "send", senderFlag, conversationTip)
	waitForTip(editor, tipID)
	questionID := sendMessage(editor, "reply", editorFlag, tipID, conversationQuestion)
	waitForReply(sender, senderFlag, conversationQuestion)
	sendMessage(sender, "answer", senderFlag, questionID, conversationAnswer)
	waitForReply(editor, editorFlag, conversationAnswer)
	checkCommandRefusal(ctx, t, sender, "reserved for a correction", "answer", senderFlag, questionID, "a second answer")
	checkCommandRefusal(ctx, t, sender, "contains a keyring's passphrase", "correct", senderFlag, "--tip", tipID, passphrases[0])
	checkCommandRefusal(ctx, t, sender, "stores 0 tips of the keyring", "retract", editorFlag, "--tip", tipID)
	checkCommandRefusal(ctx, t, sender, "at least 8 digits", "retract", senderFlag)

	waitForTip(third, tipID)
	waitForTip(third, otherID)
	if _, stderr := runTextCommand(ctx, t, "correct", senderFlag, "--config", third.ConfigFile, "--tip", tipID[:8], conversationCorrection); !strings.Contains(stderr, conversationTip) {
		t.Errorf("correct prints %q; expected the tip's text", stderr)
	}
	exported, _ := runTextCommand(ctx, t, "keyring", "export", senderFlag, "--config", third.ConfigFile, "--tip", otherID)
	checkNoError(t, os.WriteFile(filepath.Join(directory, "secret"), []byte(exported), 0o600))
	sendMessage(editor, "retract", "--secret-file", filepath.Join(directory, "secret"), conversationRetraction)
	waitUntil(ctx, t, "the keyring lists both amendments", func() bool {
		statuses := map[string]client.TipStatus{}
		for _, entry := range runJSONCommand[client.KeyringEntry](ctx, t, sender.ConfigFile, "keyring", "list", senderFlag) {
			statuses[entry.ID] = entry.Status
		}
		return len(statuses) == 2 && statuses[tipID] == client.StatusCorrected && statuses[otherID] == client.StatusRetracted
	})

	passphrase, err := sender.Client.CreateKeyring(ctx)
	checkNoError(t, err)
	fillQueue(ctx, t, sender)
	unsent, err := sender.Client.StoreSubmission(ctx, client.Submission{Payload: []byte("an unsent tip"), Passphrase: passphrase})
	checkNoError(t, err)
	entries, err := sender.Client.ListKeyring(ctx, passphrase)
	if err != nil || len(entries) != 1 || entries[0].ID != unsent.ID || string(entries[0].Payload) != "an unsent tip" {
		t.Errorf("the keyring has %+v with error %v; expected the unsent tip", entries, err)
	}
	cluster.StopAll()
	checkFilesLackConversation(t, cluster, []string{exported, string(entries[0].Secret)}, append(passphrases, conversationQuestion, conversationAnswer)...)
}

func TestKeyringAnswersAQuestionThatRetentionHasRemoved(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := createCluster(t, 5, func(parameters *roster.Parameters) { parameters.HistoryS = 10 })
	editor, sender := cluster.Nodes[3], cluster.Nodes[4]
	sender.Config.RetentionAge = config.MinRetentionAge
	checkNoError(t, config.Save(sender.ConfigFile, sender.Config))
	checkNoError(t, cluster.StartAll(ctx))
	passphrase, err := sender.Client.CreateKeyring(ctx)
	checkNoError(t, err)
	tip, err := sender.Client.Broadcast(ctx, client.Submission{Payload: []byte(conversationTip), Passphrase: passphrase})
	checkNoError(t, err)
	_, err = editor.WaitForMessages(ctx, 1)
	checkNoError(t, err)
	question, err := editor.Client.Broadcast(ctx, client.Submission{Kind: client.KindQuestion, To: tip.ID, Secret: client.NewSecret(), Payload: []byte(conversationQuestion)})
	checkNoError(t, err)
	findReplies := func() (client.KeyringEntry, []client.Reply) {
		entries, err := sender.Client.ListKeyring(ctx, passphrase)
		if err != nil || len(entries) != 1 || string(entries[0].Payload) != conversationTip {
			t.Fatalf("the keyring has %+v with error %v; expected the tip", entries, err)
		}
		list, err := sender.Client.ListReplies(ctx, entries[0].Secret, entries[0].RepliesCursor)
		checkNoError(t, err)
		return entries[0], list.Replies
	}
	waitUntil(ctx, t, "retention has removed a tip that follows the question", func() bool {
		_, err := editor.Client.Broadcast(ctx, newTip("", "a later tip"))
		checkNoError(t, err)
		_, replies := findReplies()
		if len(replies) == 0 {
			return false
		}
		page, err := sender.Client.ReadPage(ctx, replies[0].Cursor, 1)
		checkNoError(t, err)
		return len(page.Entries) > 0 && page.Entries[0].Gap != nil
	})
	cluster.KillNode(sender.Index)
	restartNode(ctx, t, cluster, sender.Index)

	entry, replies := findReplies()
	if len(replies) != 1 || replies[0].ID != question.ID {
		t.Fatalf("the replies are %+v; expected the question", replies)
	}
	answer := entry.NewSubmission(client.KindAnswer, []byte(conversationAnswer))
	answer.To = question.ID
	for _, submission := range []client.Submission{answer, entry.NewSubmission(client.KindCorrection, []byte(conversationCorrection))} {
		_, err := sender.Client.Broadcast(ctx, submission)
		checkNoError(t, err)
	}
	waitForTipStatus(ctx, t, editor, tip.ID, client.StatusCorrected)
}

func TestInboxNotifiesOfAQuestionUntilTheKeyringIsLocked(t *testing.T) {
	f := startSendingTest(t)
	runAction(f.browser, chromedp.EmulateViewport(390, 664))
	f.activateControl("#switch-pane")
	f.toggleCheckbox("#accepts-replies")
	f.sendText("first")
	f.fillField("#passphrase", "my own password")
	f.activateControl("#unlock")
	f.waitForText("#unlock-outcome", "has 3 words")
	f.activateControl("#cancel-unlock")
	f.checkDraft("first")
	f.activateControl("#send")
	passphrase := f.createKeyring()
	f.waitForText("#outcomes", "Accepted")
	f.sendText(passphrase)
	f.waitForText("#outcomes", "contains your keyring’s passphrase")
	f.sendText(conversationTip)
	f.waitForTexts("#outcomes [data-state=accepted]", "two tips", func(texts []string) bool { return len(texts) == 2 })
	f.checkOnScreen("#outcomes li")

	evaluateScript[chromedp.Void](f.browser, `document.getElementById('notifies').click(), void Object.defineProperty(document, 'hidden', {value: true})`)
	var entries []client.KeyringEntry
	waitUntil(f.testCtx, t, "the desk has both tips", func() bool {
		entries, _ = f.desk.Client.ListKeyring(f.testCtx, client.Passphrase(passphrase))
		return len(entries) == 2 && !entries[0].IsPending && !entries[1].IsPending
	})
	_, err := f.desk.Client.Broadcast(f.testCtx, client.Submission{Kind: client.KindQuestion, To: entries[0].ID, Payload: []byte(conversationQuestion)})
	checkNoError(t, err)
	waitUntil(f.testCtx, t, "the title counts the question", func() bool { return evaluateScript[string](f.browser, `document.title`) == "(1) Treecast" })
	f.activateControl("#show-keyring")
	f.waitForText("#keyring-entries", "1 question, 1 new")
	f.checkOnScreen(".open-tip")
	evaluateScript[chromedp.Void](f.browser, `window.buttons = [...document.querySelectorAll('.open-tip')], undefined`)
	_, err = f.desk.Client.Broadcast(f.testCtx, client.Submission{Kind: client.KindQuestion, To: entries[0].ID, Payload: []byte("a second question")})
	checkNoError(t, err)
	if f.waitForText("#keyring-entries", "2 questions"); !evaluateScript[bool](f.browser, `buttons.every((button) => button.isConnected)`) {
		t.Error("a new question has replaced a button, which may have had the focus")
	}
	f.activateControl("#lock-keyring")
	waitUntil(f.testCtx, t, "the page has no entry", func() bool {
		return evaluateScript[string](f.browser, `document.getElementById('keyring-entries').textContent`) == ""
	})
	f.activateControl("#show-keyring")
	f.waitForText("#unlock-title", "keyring")
}

func TestInboxNamesTheTipOfASecretBeforeItsRetraction(t *testing.T) {
	f := startSendingTest(t)
	f.findReplies("treecast-secret-12")
	f.waitForText("#author-outcome", "Enter a secret")
	if outcome := f.readTexts("#author-outcome")[0]; strings.Contains(outcome, "Not sent") {
		t.Errorf("a search says %q", outcome)
	}
	for secret, expected := range map[string]string{f.storeTipWithSecret(): conversationTip, string(client.NewSecret()): "does not have the text"} {
		f.fillField("#secret", secret)
		f.activateControl("#retract")
		f.waitForText("#retraction-tip", expected)
	}
}

func TestInboxReportsACorrectionThatAnotherDeskSupersedes(t *testing.T) {
	f := startSendingTest(t)
	secretText := f.storeTipWithSecret()
	// The other correction is sent once the page's has its revision.
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		node.ServeHTTP(writer, request)
		if _, err := f.desk.Client.StoreSubmission(f.testCtx, client.Submission{Kind: client.KindCorrection, Secret: client.Secret(strings.Fields(secretText)[0]), Payload: []byte("another text")}); err != nil {
			t.Log(err) // A repeat of the page's request finds the budget spent.
		}
	})
	f.activateControl("#use-secret")
	f.fillField("#secret", secretText)
	f.fillField("#author-text", conversationCorrection)
	f.activateControl("#correct")
	f.waitForTexts("#author-outcome", "an outcome", func(texts []string) bool { return len(texts) > 0 && !strings.HasPrefix(texts[0], "Saving") })
	f.pressKeys("\r")
	f.waitForText("#author-outcome", "readers see another correction")
	if text := evaluateScript[string](f.browser, `document.getElementById('author-text').value`); text != conversationCorrection {
		t.Errorf("after a second Enter, the field has %q; expected the superseded text", text)
	}
}
