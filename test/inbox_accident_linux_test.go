package test

import (
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/seedtest"
)

func (tab *browser) checkCount(selector string, expected int) {
	tab.t.Helper()
	if texts := tab.readTexts(selector); len(texts) != expected {
		tab.t.Errorf("%s shows %.100q; expected %d elements", selector, texts, expected)
	}
}

// checkSecondClickIsIgnored gives the control the second click of a double click, as if it had moved under the pointer.
func (tab *browser) checkSecondClickIsIgnored(selector string) {
	tab.t.Helper()
	click := tab.pointAt(selector)
	evaluateScript[chromedp.Void](tab, `window.isActivated = false, void (document.querySelector(%s).addEventListener('click', () => { isActivated = true; }))`, selector)
	click(2)
	if evaluateScript[bool](tab, `isActivated`) {
		tab.t.Fatalf("%s has taken the second click of a double click", selector)
	}
}

func TestInboxIgnoresTheSecondClickOnIrreversibleControls(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 4).Nodes[3]
	tab.openInbox(desk)
	tab.openNewKeyring()
	tab.toggleCheckbox("#accepts-replies")
	tab.pasteDraft(conversationTip)
	fillQueue(ctx, t, desk)
	tab.activateControl("#send")
	tab.checkSecondClickIsIgnored("#outcomes .cancel-tip")
	tab.activateControl("#outcomes .cancel-tip")
	tab.waitForText("#outcomes", "Cancelled.")
	tab.activateControl("#show-keyring")
	tab.waitForText("#keyring-note", "stores no tip")
	tab.activateControl("#close-keyring")
	tab.findReplies(string(client.NewSecret()))
	tab.activateControl("#retract")
	tab.checkSecondClickIsIgnored("#confirm-retraction")
}

func TestInboxChecksTheSecretBeforeARetraction(t *testing.T) {
	f := startSendingTest(t)
	first, second := string(client.NewSecret()), string(client.NewSecret())
	checksum := fmt.Sprintf(" secret_checksum %08x", crc32.ChecksumIEEE([]byte(first)))
	f.activateControl("#use-secret")
	for _, test := range [][2]string{
		{first + second, "several secrets"}, {second + checksum, "mistyped"}, {first + " tip_status retracted", "retracted already"},
		{second, "Not sent. This computer has no tip"}, {"", "no tip has changed"}, {second + " tip_status retracted", "retracted already"},
		{first + checksum, "Not sent. This computer has no tip"}, {"", "no tip has changed"}, {"", "Not sent. The tip is retracted already"},
	} {
		if test[0] != "" { // Otherwise the user repeats the step.
			f.fillField("#secret", test[0])
		}
		f.activateControl("#retract")
		f.activateControl("#confirm-retraction")
		f.waitForText("#author-outcome", test[1])
	}
}

func TestInboxCarriesTheCountsOfASecret(t *testing.T) {
	f := startSendingTest(t)
	var query atomic.Value
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		query.Store(request.URL.RawQuery)
		_, _ = io.WriteString(writer, `{"id":"a","state":"accepted","linked_count":2,"revision":7,"remaining":1}`)
	})
	secretText := f.storeTipWithSecret()
	for range 2 {
		f.activateControl("#use-secret")
		f.fillField("#secret", secretText+" linked_count 1")
		f.fillField("#author-text", "می\u200cخواهم")
		f.waitForText("#author-dialog", "17 of 3,840 bytes. The text has 1 invisible character")
		f.activateControl("#correct")
		f.waitForText("#author-outcome", "Accepted")
		f.waitForText("#author-dialog", "linked_count 2 last_revision 7")
		f.activateControl("#correct")
		f.waitForText("#author-outcome", "Accepted")
		f.activateControl("#author-dialog .close-dialog")
		f.waitForText("#secrets", "linked_count 2")
	}
	if actual := query.Load().(string); !strings.Contains(actual, "linked_count=2&last_revision=7") {
		t.Errorf("the second correction has the parameters %s", actual)
	}
}

func TestInboxGivesTheCorrectionOfAnotherPageANewRevision(t *testing.T) {
	f := startSendingTest(t)
	secretText := f.storeTipWithSecret() + " linked_count 1"
	// The desk lacks the earlier corrections, and so continues from last_revision.
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		lastRevision, _ := strconv.Atoi(request.URL.Query().Get("last_revision"))
		fmt.Fprintf(writer, `{"id":"a","state":"accepted","linked_count":2,"revision":%d,"remaining":1}`, lastRevision+1)
	})
	var lines []string
	for _, tab := range []*browser{f.browser, startBrowser(f.testCtx, t)} {
		if tab != f.browser {
			tab.openInboxThrough(f.proxy, f.desk)
		}
		tab.activateControl("#use-secret")
		tab.fillField("#secret", secretText)
		tab.fillField("#author-text", "text")
		tab.activateControl("#correct")
		tab.waitForText("#author-counts", "last_revision")
		lines = append(lines, tab.readTexts("#author-counts code")...)
	}
	var violation error
	if lines[0] == lines[1] {
		violation = fmt.Errorf("both corrections have %s", lines[0])
	}
	knownbug.ExpectFailure(t, "inbox-discards-secret-counts", violation)
}

func TestInboxReportsTheOutcomeOfAClosedDialog(t *testing.T) {
	f := startSendingTest(t)
	for response, expected := range seedtest.IterateMap(map[string]string{`{"error":"tip_retracted"}`: "Not sent. The tip is retracted already, or cancelled.my reason", `{"id":"a","state":"accepted"}`: "Accepted"}) {
		release := make(chan struct{})
		f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			select {
			case <-release:
			case <-t.Context().Done():
			}
			if expected != "Accepted" {
				writer.WriteHeader(http.StatusConflict)
			}
			_, _ = io.WriteString(writer, response)
		})
		f.activateControl("#use-secret")
		f.fillField("#secret", f.storeTipWithSecret())
		f.fillField("#author-text", "my reason")
		f.pressKeys(kb.Escape)
		f.waitForText("#author-outcome", "discards it")
		f.activateControl("#correct")
		f.waitForText("#author-outcome", "Saving")
		f.activateControl("#author-dialog .close-dialog")
		f.waitForText("#outcomes", "Saving")
		close(release)
		f.waitForText("#outcomes", expected)
	}
}

func TestInboxKeepsTheCancelButtonAndFollowsTheLimit(t *testing.T) {
	f := startSendingTest(t)
	f.openNewKeyring()
	f.pasteDraft("a tip")
	f.toggleCheckbox("#accepts-replies")
	f.waitForText("#byte-count", "of 3,840 bytes")
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		switch {
		case request.Method == http.MethodDelete:
			writer.WriteHeader(http.StatusConflict)
			_, _ = io.WriteString(writer, `{"error":"not_cancellable","message":"later tips"}`)
		case strings.HasPrefix(request.URL.Path, "/v1/broadcasts"):
			_, _ = io.WriteString(writer, `{"id":"a","state":"pending"}`)
		default:
			node.ServeHTTP(writer, request)
		}
	})
	f.activateControl("#send")
	f.activateControl("#outcomes .cancel-tip")
	f.waitForText("#outcomes", "Cancel the later tips")
	f.checkCount(".cancel-tip", 1)
}

func TestInboxOpensEachQuestionUnsigned(t *testing.T) {
	f := startSendingTest(t)
	_, err := f.desk.Client.Broadcast(f.testCtx, client.Submission{Secret: client.NewSecret(), Payload: []byte(conversationTip)})
	checkNoError(t, err)
	f.activateControl(".tip .reply")
	f.toggleCheckbox("#is-signed")
	f.activateControl("#question-dialog .close-dialog")
	f.activateControl(".tip .reply")
	f.checkCount("#is-signed:checked", 0)
}

func TestInboxPublishesNothingWithTheSecretOfAQuestion(t *testing.T) {
	f := startSendingTest(t)
	f.activateControl("#use-secret")
	f.checkCount("#author-text, #correct, #retract", 3)
	f.fillField("#secret", appendChecksum(client.NewSecret())+" secret_kind question")
	f.checkCount("#author-text, #correct, #retract, #confirm-retraction", 0)
}

func TestInboxStartsWithoutSiteData(t *testing.T) {
	f := startReadingTest(t)
	_, err := chromedp.Call(f.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: `
		for (const name of ['localStorage', 'sessionStorage']) Object.defineProperty(window, name, { get() { throw new DOMException('', 'SecurityError'); } })`})
	checkNoError(t, err)
	f.appendTips("a tip")
	f.openPage()
	f.activateControl("[data-action=mute]")
	f.waitForText("#tips", "is muted")
}

func TestInboxAsksBeforeItErasesTheOnlyCopy(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("older", "newer")
	f.openPage()
	f.activateControl("[data-action=pin]")
	f.waitForText("#pin-count", "1")
	f.activateControl("#show-pins")
	f.waitForTips("newer")
	f.proxy.setInterceptor("GET /v1/messages/search", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(writer, `{"messages":[]}`)
	})
	f.activateControl("[data-action=pin]")
	f.activateControl("#keep-pin")
	f.waitForText("#pin-count", "1")
	f.activateControl("[data-action=pin]")
	f.activateControl("#confirm-unpin")
	f.waitForTexts("#pin-count", "no pin", func(texts []string) bool { return len(texts) == 0 })
}

func TestInboxListsAPinThatWasAddedAfterItsList(t *testing.T) {
	f := startReadingTest(t)
	f.openPage()
	f.activateControl("#show-pins")
	f.waitForText("#feed-progress", "No tip is pinned")
	f.appendTips("a tip")
	f.activateControl("#show-all")
	f.activateControl("[data-action=pin]")
	f.waitForText("#pin-count", "1")
	evaluateScript[chromedp.Void](f.browser, `history.back()`)
	f.waitForText("#feed-title", "Pinned")
	f.waitForTips("a tip")
}

func TestInboxFindsAnIDThatArrivesLater(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("a tip")
	f.openPage()
	f.waitForTips("a tip")
	id := evaluateScript[string](f.browser, `document.querySelector('[data-action=link]').hash.slice(5)`)
	f.proxy.setInterceptor("GET /v1/messages/"+id, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(writer, `{"error":"not_found"}`)
	})
	f.submitSearch(id + ".")
	f.waitForText("#feed-progress", "No stored tip matches")
	f.proxy.removeInterceptor()
	f.waitForTips("a tip")
}

func TestInboxCountsNoUnlistedMatchAsSeen(t *testing.T) {
	f := startReadingTest(t)
	checkNoError(t, f.desk.Client.PutWatch(t.Context(), "Fillers", "filler"))
	f.appendTips(listFillers(60)...)
	f.openPage()
	f.waitForText("#watches button", "60 new")
	f.activateControl("#watches button")
	f.waitForText("#show-older", "older")
	time.Sleep(5 * time.Second) // two rounds of polling
	f.waitForText("#watches button", "60 new")
	f.activateControl("#show-older")
	f.waitForTexts("#watches .count", "no count", func(texts []string) bool { return len(texts) == 0 })
}

func TestInboxKeepsThePositionAtAnUnmuteAndABanner(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips(listFillers(40)...)
	f.openPage()
	f.activateControl("#tips > :nth-child(30) [data-action=mute]")
	f.waitForText("#tips", "is muted")
	const row = "#marked"
	f.markTip("filler 11")
	top := f.readTop(row)
	evaluateScript[chromedp.Void](f.browser, `document.querySelector('#mutes button').click()`)
	f.waitForText("#tips > :nth-child(30)", "filler 10")
	f.proxy.setInterceptor("", func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	f.waitForText("#health", "Not connected")
	evaluateScript[chromedp.Void](f.browser, `new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(() => resolve())))`)
	if shift := f.readTop(row) - top; shift > 2 || shift < -2 {
		t.Errorf("the text has moved by %v px", shift)
	}
}

func TestInboxCountsNoMutedArrival(t *testing.T) {
	f := startReadingTest(t)
	story, now := messagetest.NewChannel(keys.NetworkID{}, "story"), clock.Network(time.Now().UnixNano())
	appendParts := func(count int) {
		for range count {
			f.log.AppendMessage(story.Sign(message.GetHour(now), "part"), now)
		}
		f.appendTips()
	}
	appendParts(1)
	f.openPage()
	f.waitForTips("part")
	f.activateControl("#pause")
	f.appendTips("other")
	appendParts(120)
	f.waitForText("#show-newest", "Show 121 new tips")
	f.activateControl("[data-action=mute]")
	f.waitForText("#show-newest", "Show 1 new tip")
	f.activateControl("#show-newest")
	f.waitForTips("other")
}

func TestInboxFindsAPinThatTheLogHasDropped(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("harbor permit", "airport")
	f.openPage()
	f.activateControl("#tips > :first-child [data-action=pin]")
	f.activateControl("#tips > :last-child [data-action=pin]")
	f.waitForText("#pin-count", "2")
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End()}, true)
	f.log.SetRetention(clock.Network(time.Now().Add(48*time.Hour).UnixNano()), f.log.End())
	waitUntil(t.Context(), t, "retention has emptied the log", func() bool { return f.log.Start() == f.log.End() })
	f.submitSearch("harbor")
	f.waitForText("#feed-title", "harbor")
	f.waitForTips("harbor permit")
}

func TestInboxKeepsOlderPagesUntilTheUserLeavesThem(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips(listFillers(250)...)
	f.openPage()
	for range 4 {
		f.activateControl("#show-older")
	}
	f.waitForText("#show-newest", "Show the newest")
	evaluateScript[chromedp.Void](f.browser, `document.activeElement.blur(), void (feed.scrollTop = 0)`)
	time.Sleep(2 * time.Second) // four renderings
	f.checkCount(".tip", 200)
}

func TestInboxPagesThePinsOfASearch(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("harbor permit")
	f.openPage()
	var pins []string
	for index := range 210 {
		pins = append(pins, fmt.Sprintf(`{"id":"%064x","tag":"%064[1]x","payload":"cGlu","received_at":"2027-01-01T00:00:00Z"}`, index))
	}
	f.proxy.setInterceptor("GET /v1/pins", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(writer, `{"messages":[`+strings.Join(pins, ",")+`]}`)
	})
	f.submitSearch("harbor")
	f.waitForText("#tips", "pin")
	f.waitForText("#tips", "harbor permit")
	for range 4 {
		f.activateControl("#show-older")
	}
	f.waitForText("#feed-progress", "No more stored tips match")
}

// storeTipWithSecret returns a text with which the page amends a new tip without asking.
func (f sendingFixture) storeTipWithSecret() string {
	secret := client.NewSecret()
	_, err := f.desk.Client.StoreSubmission(f.testCtx, client.Submission{Payload: []byte(conversationTip), Secret: secret})
	checkNoError(f.t, err)
	return appendChecksum(secret)
}

func appendChecksum(secret client.Secret) string {
	return fmt.Sprintf("%s secret_checksum %08x", secret, crc32.ChecksumIEEE([]byte(secret)))
}

func TestInboxWarnsOfADraftedQuestionAtAReload(t *testing.T) {
	f := startSendingTest(t)
	_, err := f.desk.Client.Broadcast(f.testCtx, client.Submission{Secret: client.NewSecret(), Payload: []byte(conversationTip)})
	checkNoError(t, err)
	f.activateControl(".tip .reply")
	for _, draft := range []string{"", conversationQuestion} {
		f.fillField("#question", draft)
		if isWarned := !evaluateScript[bool](f.browser, `dispatchEvent(new Event('beforeunload', {cancelable: true}))`); isWarned != (draft != "") {
			t.Errorf("with the draft %q, a reload asks the user: %t", draft, isWarned)
		}
	}
}

func TestInboxShowsAGapOnceRetentionRemovesANewMatch(t *testing.T) {
	f := startReadingTest(t)
	checkNoError(t, f.desk.Client.PutWatch(f.ctx, "ports", "port"))
	f.appendTips("port 1", "port 2")
	f.openPage()
	f.waitForText("#watches .count", "2 new")
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End()}, true)
	f.log.SetRetention(clock.Network(time.Now().Add(48*time.Hour).UnixNano()), f.log.End())
	f.waitForText("#watches .count", "2 new, gap")
}

func TestInboxNamesTheCancellationThatEndedAChannel(t *testing.T) {
	f := startSendingTest(t)
	f.chooseNewChannel("story")
	fillQueue(f.testCtx, t, f.desk)
	f.sendText(conversationTip)
	f.activateControl("#outcomes .cancel-tip")
	f.waitForText("#outcomes", "Cancelled.")
	f.waitForText("#channel-hint", "cancelled tip")
}

func TestInboxUpdatesThePinCountThatAnotherPageHasChanged(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("a tip")
	f.openPage()
	other := f.openWindow()
	other.activateControl("[data-action=pin]")
	other.waitForText("#pin-count", "1")
	evaluateScript[bool](f.browser, `dispatchEvent(new Event('focus'))`)
	f.waitForText("#pin-count", "1")
}
