package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/internal/host/devnet"
)

// sendingFixture is an inbox whose ready node is behind a proxy.
type sendingFixture struct {
	*browser
	testCtx context.Context
	desk    devnet.Node
	proxy   *apiProxy
}

func startSendingTest(t *testing.T) sendingFixture {
	ctx := startParallelTest(t)
	f := sendingFixture{browser: startBrowser(ctx, t), testCtx: ctx, desk: startCluster(ctx, t, 5).Nodes[1]}
	f.proxy = startAPIProxy(t, f.desk)
	f.openInboxThrough(f.proxy, f.desk)
	return f
}

func (f sendingFixture) sendText(text string) {
	f.t.Helper()
	f.pasteDraft(text)
	f.activateControl("#send")
}

func (f sendingFixture) chooseNewChannel(name string) {
	evaluateScript[chromedp.Void](f.browser, `channel.focus()`)
	f.pressKeys(kb.End + kb.Tab + name)
}

func (f sendingFixture) checkDraft(expected string) {
	f.t.Helper()
	if actual := evaluateScript[string](f.browser, `draft.value`); actual != expected {
		f.t.Errorf("the draft is %q; expected %q", actual, expected)
	}
}

// checkSequences checks the number of tips in each of the node's channels.
func (f sendingFixture) checkSequences(expected ...uint32) {
	f.t.Helper()
	channels, err := f.desk.Client.ListChannels(f.testCtx)
	checkNoError(f.t, err)
	var actual []uint32
	for _, channel := range channels {
		actual = append(actual, channel.Sequence)
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("the channels have %v tips; expected %v", actual, expected)
	}
}

// checkEmptyUndoHistory checks that undo and redo leave the empty form empty.
func (f sendingFixture) checkEmptyUndoHistory() {
	f.t.Helper()
	evaluateScript[chromedp.Void](f.browser, `draft.focus()`)
	for _, command := range []string{"undo", "undo", "undo", "redo", "redo", "redo"} {
		_, err := chromedp.Call(f.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "rawKeyDown", Commands: []string{command}})
		checkNoError(f.t, err)
		if text := evaluateScript[string](f.browser, `draft.value + document.getElementById('channel-name').value`); text != "" {
			f.t.Errorf("%s restored %q", command, text)
		}
	}
}

// shortenConnectTimeout makes the page's timers of 60 s expire after 1 s.
func (f sendingFixture) shortenConnectTimeout() {
	evaluateScript[chromedp.Void](f.browser, `const realSetTimeout = setTimeout;
		window.setTimeout = (callback, delay) => realSetTimeout(callback, delay === 60000 ? 1000 : delay)`)
}

func TestInboxKeepsNoTraceOfASentTip(t *testing.T) {
	f := startSendingTest(t)
	f.pressKeys("nsecret tip")
	f.chooseNewChannel("story")
	f.activateControl("#send")
	f.waitForText("#outcomes", "Accepted.")
	f.checkEmptyUndoHistory()
	for _, address := range evaluateScript[[]string](f.browser, `performance.getEntries().map((entry) => entry.name)`) {
		if strings.Contains(address, "/v1/broadcasts") {
			t.Errorf("the tab lists %s", address)
		}
	}
}

func TestInboxSendsOnlyInTheChosenChannel(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		t.Run(fmt.Sprint("reopened=", isReopened), func(t *testing.T) {
			f := startSendingTest(t)
			f.chooseNewChannel("story")
			f.sendText("first story")
			f.waitForText("#outcomes", "Accepted.")

			// Until the page learns of the change, only the node can refuse the tip.
			f.proxy.setInterceptor("GET /v1/channels", dropRequest)
			_, err := f.desk.Client.CloseChannel(f.testCtx, "story")
			checkNoError(t, err)
			var expectedSequences []uint32
			if isReopened {
				payloadSet{}.storeTips(f.testCtx, t, f.desk, newTip("story", "second story"))
				expectedSequences = []uint32{1}
			}
			f.sendText("more of the first story")
			f.waitForText("#outcomes", "Not sent. The channel has been closed.")

			f.proxy.removeInterceptor()
			f.waitForText("#channel-hint", "The selected channel is closed")
			f.activateControl("#send")
			f.waitForText("#outcomes", "Not sent. The channel is closed.")
			f.checkDraft("more of the first story")
			f.checkSequences(expectedSequences...)
		})
	}
}

func reportFailure(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
	fmt.Fprint(writer, `{"state":"failed"}`)
}

func TestInboxRestoresTheChannelOfATipThatIsEditedAgain(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("GET /v1/broadcasts/", reportFailure)
	f.sendText("unlinked tip")
	f.waitForText("#outcomes", "Failed.")
	f.chooseNewChannel("other story")
	f.activateControl("#outcomes button")
	if choice := evaluateScript[string](f.browser, `channel.value`); choice != "none" {
		t.Errorf("the picker has the value %q; expected none", choice)
	}
}

func TestInboxKeepsATipThatIsEditedAgain(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("GET /v1/broadcasts/", reportFailure)
	f.sendText("tip A")
	f.waitForText("#outcomes", "Failed.")
	if evaluateScript[bool](f.browser, `dispatchEvent(new Event('beforeunload', {cancelable: true}))`) {
		t.Error("the page can be left without a warning, although it has the only copy of a tip")
	}
	isReleased := make(chan struct{})
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		select {
		case <-isReleased:
			node.ServeHTTP(writer, request)
		case <-request.Context().Done():
		}
	})
	f.sendText("tip B")
	f.waitForText("#outcomes", "Saving.")
	f.activateControl("#outcomes button")
	close(isReleased)
	f.waitForText("#outcomes", "Accepted.")
	f.checkDraft("tip A")
}

func TestInboxSettlesAnUnknownOutcomeWithoutASecondBroadcast(t *testing.T) {
	f := startSendingTest(t)
	f.shortenConnectTimeout()
	f.proxy.setInterceptor("POST /v1/broadcasts", dropResponse)
	f.chooseNewChannel("story")
	f.sendText("the only copy")
	f.waitForText("#outcomes", "Outcome unknown.")
	f.activateControl("#send")
	f.proxy.removeInterceptor()
	f.waitForText("#outcomes", "Accepted.")
	// The second click of a double click finds the form empty.
	f.activateControl("#send")
	if texts := f.readTexts("#outcomes li"); len(texts) != 1 {
		t.Errorf("the outcomes are %q; expected one", texts)
	}
	f.checkDraft("")
	f.checkSequences(1)
}

func TestInboxReportsARefusedRepeatAsNotSent(t *testing.T) {
	f := startSendingTest(t)
	var requestCount atomic.Int32
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		switch count := requestCount.Add(1); {
		case count == 1:
			if _, err := submitUntilAdmitted(f.testCtx, f.desk, newTip("story", "other story"), 0); err != nil {
				t.Error(err)
			}
			dropRequest(writer, request, node)
			return
		case count > 2: // This is the node's answer after a minute.
			http.Error(writer, `{"error":"submission_expired"}`, http.StatusConflict)
			return
		}
		node.ServeHTTP(writer, request)
	})
	f.chooseNewChannel("story")
	f.sendText("my story")
	f.waitForText("#outcomes", "Not sent. The channel’s name is in use.")
	f.checkDraft("my story")
	f.checkSequences(1)
}

func TestInboxConfirmsAClosureWhoseAnswerIsLost(t *testing.T) {
	f := startSendingTest(t)
	f.chooseNewChannel("story")
	f.sendText("a tip")
	f.waitForText("#outcomes", "Accepted.")
	f.proxy.setInterceptor("DELETE", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		f.proxy.removeInterceptor()
		dropResponse(writer, request, node)
	})
	f.activateControl("#close-channel")
	f.activateControl("#confirm-close")
	f.waitForText("#outcomes", "Channel closed.")
	f.checkSequences()
}

func TestInboxReportsANodeThatHangs(t *testing.T) {
	f := startSendingTest(t)
	f.waitForText("#health", "Connected")
	var hasSubmitted atomic.Bool
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		hasSubmitted.CompareAndSwap(false, request.Method == http.MethodPost)
		stallRequest(writer, request, node)
	})
	f.sendText("a tip")
	f.waitForText("#health", "Not connected")
	evaluateScript[chromedp.Void](f.browser, `const realNow = Date.now; Date.now = () => realNow() + 60000`)
	f.waitForText("#outcomes", "Not sent. Treecast did not answer")
	if isLocked := evaluateScript[bool](f.browser, `draft.readOnly`); isLocked || hasSubmitted.Load() {
		t.Errorf("the draft is locked: %t; the hanging node got the tip: %t", isLocked, hasSubmitted.Load())
	}
	f.checkDraft("a tip")
}

func TestInboxGivesAnotherListenerNothing(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.isOpaque.Store(true)
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		allowFileOrigin(writer)
		fmt.Fprint(writer, `{"ready":true,"member_count":5,"warnings":[],"channels":[],"messages":[],"remaining_count":0}`)
	})
	f.waitForText("#signed-out", "quit the browser")

	// A request from before the sign-out may still be under way, so the page itself counts the later ones.
	evaluateScript[chromedp.Void](f.browser, `window.requestCount = 0; const realStringify = JSON.stringify;
		JSON.stringify = (value) => (requestCount += value.target ? 1 : 0, realStringify(value))`)
	f.sendText("a tip")
	f.waitForText("#outcomes", "Not sent.")
	f.checkDraft("a tip")
	if !evaluateScript[bool](f.browser, `requestCount === 0`) {
		t.Error("the page has made a further request")
	}
}

func TestInboxReportsATipForAWaitingNodeAsNotSent(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(writer, `{"warnings":[],"end_cursor":"","idempotency_stamp":"1..0"}`)
	})
	f.sendText("a tip")
	evaluateScript[chromedp.Void](f.browser, `const realNow = Date.now; Date.now = () => realNow() + 60000`)
	f.waitForText("#outcomes", "Not sent.")
	f.checkDraft("a tip")
}
