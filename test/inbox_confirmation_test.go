package test

import (
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// startUnconfirmedTipTest types and sends text, and deletes it once the form is unlocked. The proxy drops
// the node's confirmations until its interceptor is removed.
func startUnconfirmedTipTest(t *testing.T, text string) sendingFixture {
	f := startSendingTest(t)
	f.shortenConnectTimeout()
	f.proxy.setInterceptor("POST /v1/broadcasts", dropResponse)
	f.pressKeys("n" + text)
	f.activateControl("#send")
	f.waitForText("#outcomes", "Outcome unknown.")
	evaluateScript[chromedp.Void](f.browser, `draft.focus(), draft.select()`)
	f.pressKeys(kb.Backspace)
	f.checkDraft("")
	return f
}

func TestInboxDropsTheUndoHistoryAtALateConfirmation(t *testing.T) {
	f := startUnconfirmedTipTest(t, "secret tip")
	f.proxy.removeInterceptor()
	f.waitForText("#outcomes", "Accepted.")
	f.checkEmptyUndoHistory()
}

func TestInboxKeepsTheCaretAtALateConfirmation(t *testing.T) {
	f := startUnconfirmedTipTest(t, "tip")
	f.pressKeys("next tip" + kb.ArrowLeft + kb.ArrowLeft + kb.ArrowLeft)
	f.proxy.removeInterceptor()
	f.waitForText("#outcomes", "Accepted.")
	f.pressKeys("long ")
	f.checkDraft("next long tip")
}

func TestInboxRemovesAnAppendedTipAtALateConfirmation(t *testing.T) {
	for name, suffix := range map[string]string{"end": "", "middle": "\n\ntip C"} {
		t.Run(name, func(t *testing.T) {
			f := startUnconfirmedTipTest(t, "tip A")
			f.pressKeys("tip B")
			f.activateControl("#outcomes button")
			f.activateControl("#outcomes button")
			f.checkDraft("tip B\n\ntip A")
			_, err := chromedp.Call(f.ctx, input.InsertText, input.InsertTextParams{Text: suffix})
			checkNoError(t, err)
			f.proxy.removeInterceptor()
			f.waitForText("#outcomes", "Accepted.")
			f.pressKeys("!")
			f.checkDraft("tip B" + suffix + "!")
		})
	}
}

func TestInboxSendsNoDraftThatContainsAnUnconfirmedTip(t *testing.T) {
	f := startUnconfirmedTipTest(t, "tip A")
	f.pressKeys("tip B")
	f.activateControl("#outcomes button")
	f.activateControl("#send")
	if texts := f.readTexts("#outcomes li"); len(texts) != 1 {
		t.Errorf("the outcomes are %q; expected one", texts)
	}
}
