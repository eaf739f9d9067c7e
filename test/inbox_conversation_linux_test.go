package test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/host/devnet"
)

func (tab *browser) fillField(selector, text string) {
	evaluateScript[chromedp.Void](tab, `document.querySelector(%s).select(), document.execCommand('insertText', false, %s)`, selector, text)
}

func (tab *browser) toggleCheckbox(selector string) {
	evaluateScript[chromedp.Void](tab, `document.querySelector(%s).focus()`, selector)
	tab.pressKeys(" ")
}

func (tab *browser) findReplies(secretText string) {
	if len(tab.readTexts("#switch-pane")) > 0 && evaluateScript[string](tab, `document.body.dataset.pane`) == "feed" {
		tab.activateControl("#switch-pane")
	}
	tab.activateControl("#use-secret")
	tab.fillField("#secret", secretText)
	tab.pressKeys("\r")
}

func TestInboxQuestionsAnswersCorrectsAndRetracts(t *testing.T) {
	ctx := startParallelTest(t)
	senderTab, editorTab, cluster := startBrowser(ctx, t), startBrowser(ctx, t), startCluster(ctx, t, 8)
	sender, editor, third := cluster.Nodes[5], cluster.Nodes[6], cluster.Nodes[7]
	crashNode := func(node devnet.Node) {
		cluster.KillNode(node.Index)
		restartNode(ctx, t, cluster, node.Index)
	}
	checkPost := startForwarding(ctx, t, editor)
	runAction(senderTab, chromedp.EmulateViewport(1366, 657))
	senderTab.openInbox(sender)
	runAction(editorTab, chromedp.EmulateViewport(390, 664))
	editorTab.openInbox(editor)
	editorTab.pressKeys("/harbor\r")
	editorTab.activateControl("#add-watch")
	editorTab.pressKeys("Ports\r")
	editorTab.waitForText("#feed-title", "Watch")
	editorTab.activateControl("#show-all")

	senderTab.toggleCheckbox("#accepts-replies")
	senderTab.pasteDraft(conversationTip)
	senderTab.waitForText("#byte-count", "of 3,840 bytes")
	senderTab.activateControl("#send")
	senderPassphrase := senderTab.createKeyring()
	senderTab.waitForText("#outcomes", "Accepted")
	senderTab.checkOnScreen("#outcomes li")
	checkPost(conversationTip, "", "")

	crashNode(editor)
	editorTab.waitForText("#watches button", "1 new")
	editorTab.activateControl("#watches button")
	editorTab.activateControl(".tip .reply")
	tipID := evaluateScript[string](editorTab, `document.querySelector('.tip').dataset.id`)
	editorTab.waitForText("#question-tip", conversationTip)
	editorTab.fillField("#question", conversationQuestion)
	editorTab.toggleCheckbox("#is-signed")
	editorTab.activateControl("#send-question")
	editorPassphrase := editorTab.createKeyring()
	editorTab.waitForText("#question-dialog [role=status]", "Accepted")
	editorTab.activateControl("#question-dialog .close-dialog")

	crashNode(sender)
	senderTab.activateControl("#show-replies")
	senderTab.activateControl("#lock-keyring")
	senderTab.activateControl("#show-replies")
	senderTab.enterPassphrase(senderPassphrase)
	senderTab.activateControl(".open-tip")
	senderTab.waitForText("#author-tip", conversationTip)
	senderTab.activateControl("#secret-export summary")
	senderTab.waitForText("#secret-export code", "linked_count 1")
	tipSecret := strings.Fields(senderTab.readTexts("#secret-export code")[0])[0]
	senderTab.waitForText("#replies blockquote", conversationQuestion)
	senderTab.waitForText("#replies strong", "devnet node 6")
	senderTab.fillField("#replies textarea", conversationAnswer)
	senderTab.activateControl("#replies button")
	senderTab.waitForText("#author-outcome", "Accepted")
	senderTab.checkOnScreen("#author-outcome")
	senderTab.waitForText("#secret-export code", "linked_count 2")

	crashNode(editor)
	editorTab.waitForText("#reply-count", "1 new")
	editorTab.activateControl("#show-replies")
	editorTab.waitForText("#keyring-entries blockquote", conversationAnswer)
	editorTab.waitForText("#keyring-entries .quotation", conversationTip)
	editorTab.checkOnScreen("#keyring-entries li")
	editorTab.checkCount(".open-tip", 0)
	editorTab.activateControl("#close-keyring")

	senderTab.fillField("#author-text", conversationCorrection)
	senderTab.activateControl("#correct")
	editorTab.waitForText(".tip[data-status=corrected] .amendment", conversationCorrection)
	editorTab.activateControl(".tip[data-status=corrected] [data-action=pin]")
	editorTab.waitForText("#pin-count", "1")
	editorTab.activateControl("#show-pins")
	checkPost(conversationCorrection, client.KindCorrection, tipID)
	senderTab.waitForText("#author-outcome", "Accepted")

	crashNode(sender)
	senderTab.fillField("#author-text", conversationRetraction)
	senderTab.activateControl("#retract")
	senderTab.waitForText("#retraction-tip", conversationTip)
	senderTab.activateControl("#confirm-retraction")
	editorTab.waitForText(".tip[data-status=retracted] .amendment", "Retracted by its sender")
	checkPost(conversationRetraction, client.KindRetraction, tipID)
	senderTab.waitForText("#author-outcome", "Accepted")
	senderTab.activateControl("#author-dialog .close-dialog")

	crashNode(third)
	if page := evaluateScript[string](senderTab, `document.body.outerHTML + secret.value`); strings.Contains(page, tipSecret) || strings.Contains(page, conversationQuestion) {
		t.Error("the closed dialog still has the secret or the question")
	}
	editorTab.openInbox(third)
	editorTab.waitForTexts(".tip > .tip-text", "the tip and its two amendments", func(texts []string) bool { return len(texts) == 3 && texts[2] == conversationTip })
	editorTab.activateControl(".amendment a")
	editorTab.waitForTexts(".tip > .tip-text", "only the tip", func(texts []string) bool { return len(texts) == 1 && texts[0] == conversationTip })
	editorTab.findReplies(string(client.NewSecret()))
	editorTab.waitForText("#author-outcome", "stores no reply")
	senderTab.checkRecordedEvents(sender.Config.APIURL())
	senderTab.quit()
	if path := findInProfile(t, senderTab, tipSecret) + findInProfile(t, senderTab, senderPassphrase) + findInProfile(t, senderTab, conversationAnswer); path != "" {
		t.Errorf("the browser has stored the secret or the answer in %s", path)
	}
	cluster.StopAll()
	checkFilesLackConversation(t, cluster, []string{tipSecret}, senderPassphrase, editorPassphrase, conversationQuestion, conversationAnswer)
	id, _ := hex.DecodeString(tipID)
	sent := []secret{{"tip ID", id, true}}
	for _, text := range []string{conversationTip, conversationCorrection, conversationRetraction} {
		sent = append(sent, secret{text, []byte(text), true})
	}
	if found := findSecrets(t, sender, sent); len(found) > 0 {
		t.Errorf("outside its log, the sender's files have %q", found)
	}
}

func TestInboxCancelsAQueuedTip(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 4).Nodes[3]
	tab.openInbox(desk)
	tab.pressKeys("n")
	tab.pasteDraft(conversationTip)
	fillQueue(ctx, t, desk)
	tab.activateControl("#send")
	tab.activateControl("#outcomes .cancel-tip")
	tab.waitForText("#outcomes", "Cancelled. The tip has not left this desk")
}

func TestInboxRefusesSecretsAndOmitsForeignRetractions(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 4).Nodes[3]
	checkNoError(t, desk.Client.PutWatch(ctx, "Ports", "harbor"))
	runAction(tab, chromedp.EmulateViewport(1200, 900))
	tab.openInbox(desk)
	tab.activateControl("#watches button")
	for _, text := range []string{"An advertisement.", conversationTip} {
		_, err := desk.Client.Broadcast(ctx, client.Submission{Kind: client.KindRetraction, Secret: client.NewSecret(), Payload: []byte(text), IsTipPublished: true})
		checkNoError(t, err)
	}
	tab.waitForText(".tip > .tip-text", conversationTip)
	if texts := tab.readTexts(".tip > .tip-text"); len(texts) != 1 {
		t.Errorf("the watch lists %q; expected only the match", texts)
	}
	secretText := string(client.NewSecret())
	tab.pasteDraft(secretText)
	tab.activateControl("#send")
	tab.waitForText("body", "The text contains a secret")
	tab.findReplies(secretText)
	tab.fillField("#author-text", secretText)
	tab.activateControl("#correct")
	tab.waitForText("#author-outcome", "The text contains a secret")
}
