package test

import (
	"fmt"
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

// takeSecret reads and dismisses the secret that the page shows.
func (tab *browser) takeSecret() string {
	tab.waitForText(".secret", "Save this secret")
	text := tab.readTexts(".secret code")[0]
	tab.activateControl(".secret button")
	return text
}

func (tab *browser) findReplies(secretText string) {
	tab.activateControl("#use-secret")
	tab.fillField("#secret", secretText)
	tab.activateControl("#find-replies")
}

func TestInboxQuestionsAnswersCorrectsAndRetracts(t *testing.T) {
	ctx := startParallelTest(t)
	senderTab, editorTab, cluster := startBrowser(ctx, t), startBrowser(ctx, t), startCluster(ctx, t, 8)
	sender, editor, third := cluster.Nodes[5], cluster.Nodes[6], cluster.Nodes[7]
	crashNode := func(node devnet.Node) {
		cluster.KillNode(node.Index)
		restartNode(ctx, t, cluster, node.Index)
	}
	checkNoError(t, editor.Client.PutWatch(ctx, "Ports", "harbor"))
	for tab, node := range map[*browser]devnet.Node{senderTab: sender, editorTab: editor} {
		runAction(tab, chromedp.EmulateViewport(1200, 900))
		tab.openInbox(node)
	}
	editorTab.activateControl("#watches button")

	senderTab.toggleCheckbox("#accepts-replies")
	senderTab.pasteDraft(conversationTip)
	senderTab.waitForText("#byte-count", "of 3,840 bytes")
	senderTab.activateControl("#send")
	tipSecret := senderTab.takeSecret()

	editorTab.activateControl(".tip .reply")
	editorTab.fillField("#question", conversationQuestion)
	editorTab.toggleCheckbox("#is-signed")
	editorTab.activateControl("#send-question")
	editorTab.waitForText("#question-dialog [role=status]", "Accepted")
	editorTab.activateControl("#question-dialog .close-dialog")
	questionSecret := editorTab.takeSecret()

	crashNode(sender)
	senderTab.findReplies(tipSecret)
	senderTab.waitForText("#replies blockquote", conversationQuestion)
	senderTab.waitForText("#replies strong", "devnet node 6")
	senderTab.fillField("#author-text", conversationAnswer)
	senderTab.activateControl("#replies button")
	senderTab.waitForText("#author-outcome", "Accepted")

	crashNode(editor)
	editorTab.findReplies(questionSecret)
	editorTab.waitForText("#replies blockquote", conversationAnswer)
	editorTab.activateControl("#author-dialog .close-dialog")

	senderTab.fillField("#author-text", conversationCorrection)
	senderTab.activateControl("#correct")
	editorTab.waitForText(".tip[data-status=corrected] .amendment", conversationCorrection)
	editorTab.activateControl(".tip[data-status=corrected] [data-action=pin]")
	editorTab.waitForText("#pin-count", "1")
	editorTab.activateControl("#show-pins")
	senderTab.activateControl("#retract")
	senderTab.activateControl("#confirm-retraction")
	editorTab.waitForText(".tip[data-status=retracted] .amendment", "Retracted by its sender")
	senderTab.activateControl("#author-dialog .close-dialog")

	crashNode(third)
	if page := evaluateScript[string](senderTab, `document.body.outerHTML + secret.value`); strings.Contains(page, tipSecret) || strings.Contains(page, conversationQuestion) {
		t.Error("the closed dialog still has the secret or the question")
	}
	editorTab.openInbox(third)
	editorTab.waitForTexts(".tip > .tip-text", "the tip and its two amendments", func(texts []string) bool { return len(texts) == 3 && texts[2] == conversationTip })
	editorTab.activateControl(".amendment a")
	editorTab.waitForTexts(".tip > .tip-text", "only the tip", func(texts []string) bool { return len(texts) == 1 && texts[0] == conversationTip })
	senderTab.checkRecordedEvents(sender.Config.APIURL())
	senderTab.quit()
	if path := findInProfile(t, senderTab, tipSecret) + findInProfile(t, senderTab, conversationAnswer); path != "" {
		t.Errorf("the browser has stored the secret or the answer in %s", path)
	}
	checkFilesLackConversation(t, cluster, []string{tipSecret, questionSecret}, conversationQuestion, conversationAnswer)
}

func TestInboxCancelsAQueuedTip(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 4).Nodes[3]
	tab.openInbox(desk)
	tab.pressKeys("n")
	tab.pasteDraft(conversationTip)
	for index := range 40 {
		payloadSet{}.storeTips(ctx, t, desk, newTip("", fmt.Sprint("tip ", index)))
	}
	tab.activateControl("#send")
	tab.activateControl(".cancel-tip")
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
		_, err := desk.Client.Broadcast(ctx, client.Submission{Kind: client.KindRetraction, Secret: client.NewSecret(), Payload: []byte(text)})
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
