package test

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/seedtest"
)

var screenshotDirectory = flag.String("screenshot-directory", "", "the directory to which the inbox's tests write PNG files of what they check")

func (tab *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		checkNoError(tab.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), runAction(tab, chromedp.CaptureScreenshot()), 0o644))
	}
}

// checkOnScreen checks that the top and the bottom of an element can be seen without scrolling.
func (tab *browser) checkOnScreen(selector string) {
	tab.t.Helper()
	if !evaluateScript[bool](tab, `{
		const element = document.querySelector(%s), box = element.getBoundingClientRect();
		[box.top + 2, box.bottom - 2].every((y) => element.contains(document.elementFromPoint(box.left + box.width / 2, y))) &&
			document.documentElement.scrollWidth <= innerWidth;
	}`, selector) {
		tab.t.Errorf("%s is not on the screen", selector)
	}
}

// markTip gives the tip with text the ID "marked".
func (tab *browser) markTip(text string) {
	tab.t.Helper()
	tab.waitForTexts(".tip-text", text, func(texts []string) bool { return slices.Contains(texts, text) })
	evaluateScript[string](tab, `[...document.querySelectorAll('.tip-text')].find((e) => e.textContent === %s).parentElement.id = 'marked'`, text)
}

func (tab *browser) waitForTips(expected ...string) {
	tab.t.Helper()
	tab.waitForTexts(".tip-text", fmt.Sprintf("%q", expected), func(texts []string) bool { return slices.Equal(texts, expected) })
}

func (tab *browser) readTop(selector string) float64 {
	tab.t.Helper()
	return evaluateScript[float64](tab, `document.querySelector(%s).getBoundingClientRect().top`, selector)
}

// appendThread appends the tips "part 1" to "part N" of one channel, and "filler N" after each.
func (f readingFixture) appendThread(partCount int) {
	story, now := messagetest.NewChannel(keys.NetworkID{}, "story"), clock.Network(time.Now().UnixNano())
	for sequence := 1; sequence <= partCount; sequence++ {
		filler := fmt.Sprint("filler ", sequence)
		f.log.AppendMessage(story.Sign(message.GetHour(now), fmt.Sprint("part ", sequence)), now)
		f.log.AppendMessage(messagetest.NewChannel(keys.NetworkID{}, filler).Sign(message.GetHour(now), filler), now)
	}
	f.appendTips()
}

func TestInboxShowsTipsResultsAndOutcomesOnSmallScreens(t *testing.T) {
	f := startSendingTest(t)
	f.waitForText("#warnings", "too few members")
	for _, size := range [][2]int64{{1366, 657}, {390, 664}} {
		text := fmt.Sprint("The São Paulo permit was backdated by ", size[0], " days.")
		runAction(f.browser, chromedp.EmulateViewport(size[0], size[1]))
		if len(f.readTexts("#switch-pane")) > 0 {
			f.pointAt("#switch-pane")(1)
		}
		f.pasteDraft(text)
		f.pointAt("#send")(1)
		for _, state := range []string{"Pending.", "Accepted."} {
			f.waitForText("#outcomes > :first-child", state)
			f.checkOnScreen("#outcomes li")
		}
		f.saveScreenshot(fmt.Sprint("outcome-", size[0]))
		f.pressKeys(kb.Escape + kb.Escape)
		f.waitForText("#tips", text)
		f.checkOnScreen(".tip")
		f.saveScreenshot(fmt.Sprint("tips-", size[0]))
		f.pressKeys(fmt.Sprint("/backdated ", size[0], kb.Enter))
		f.waitForTips(text)
		f.checkOnScreen(".tip")
		f.saveScreenshot(fmt.Sprint("search-", size[0]))
	}
}

func TestInboxReturnsFromAThreadToTheSearchAndPosition(t *testing.T) {
	f := startReadingTest(t)
	f.appendThread(90)
	f.openPage()
	f.pressKeys("/filler" + kb.Enter)
	f.activateControl("#show-older")
	f.markTip("filler 20")
	for name, leaveThread := range seedtest.IterateMap(map[string]func(){
		"the page's button":    func() { f.activateControl("#back") },
		"Escape":               func() { f.pressKeys(kb.Escape) },
		"the browser's button": func() { evaluateScript[chromedp.Void](f.browser, `history.back()`) },
	}) {
		click := f.pointAt("#marked [data-action=thread]")
		top := f.readTop("#marked")
		click(1)
		f.waitForTips("filler 20")
		f.pointAt("h1")
		leaveThread()
		f.waitForText("#feed-title", "filler")
		if actual := f.readTop("#marked"); actual != top || evaluateScript[string](f.browser, `document.getElementById('search-text').value`) != "filler" {
			t.Errorf("after %s, the tip is at %v; expected %v and the search's text", name, actual, top)
		}
	}
	f.appendTips("filler that is new")
	f.waitForText("#show-newest", "Show 1 new tip")
	evaluateScript[chromedp.Void](f.browser, `history.forward()`)
	f.waitForTips("filler 20")
	evaluateScript[chromedp.Void](f.browser, `history.go(-2)`)
	f.waitForText("#feed-title", "All tips")
	f.waitForText("#tips > :first-child", "filler that is new")
	f.checkRecordedEvents(f.proxy.url)
}

func TestInboxKeepsItsPositionAtAMute(t *testing.T) {
	f := startReadingTest(t)
	f.appendThread(60)
	f.openPage()
	f.activateControl("#show-older")
	f.markTip("part 35")
	click := f.pointAt("#marked [data-action=mute]")
	top := f.readTop("#marked")
	click(1)
	f.waitForText("#tips > .hint", "is muted")
	if actual := f.readTop("#tips > .hint"); math.Abs(actual-top) > 1 {
		t.Errorf("the muted tip's row is at %v; expected %v", actual, top)
	}
}

func TestInboxAcceptsAClickAfterAWheelScroll(t *testing.T) {
	f := startReadingTest(t)
	tag := f.appendTips(listFillers(20)...)
	f.appendTips("third", "second", "first")
	f.openPage()
	f.markTip("filler 19")
	click := f.pointAt("[data-action=mute]")
	top := f.readTop(".tip")
	_, err := chromedp.Call(f.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: "mouseWheel", X: 300, Y: 400, DeltaX: 1, DeltaY: f.readTop("#marked") - top})
	checkNoError(t, err)
	f.waitForTexts("#marked", "the end of the scroll", func([]string) bool { return math.Abs(f.readTop("#marked")-top) < 2 })
	click(1)
	f.checkMutedTags("a wheel scroll and a click", tag)
}

func TestInboxOpensAThreadAtTheClickedTip(t *testing.T) {
	const partCount = 400
	f := startReadingTest(t)
	f.appendThread(partCount)
	f.openPage()
	for _, text := range []string{"part 380", "part 120"} {
		f.submitSearch(text)
		f.waitForTips(text)
		f.activateControl("[data-action=thread]")
		f.waitForText("#show-older", "Show")
		f.markTip(text)
		f.checkOnScreen("#marked")
	}
	// Paging reaches both ends, and the list is an unbroken run at each step.
	for _, end := range [][2]string{{"#show-older", "part 1"}, {"#show-later:enabled", fmt.Sprint("part ", partCount)}} {
		f.waitForTexts(".tip-text", end[1], func(texts []string) bool {
			var first int
			_, _ = fmt.Sscanf(texts[0], "part %d", &first)
			for index, text := range texts {
				if text != fmt.Sprint("part ", first+index) || index >= 200 {
					t.Fatalf("row %d is %q after %q", index, text, texts[0])
				}
			}
			evaluateScript[chromedp.Void](f.browser, `document.querySelector(%s + ':not([hidden])')?.click()`, end[0])
			return slices.Contains(texts, end[1])
		})
	}
	f.checkRecordedEvents(f.proxy.url)
}

func TestInboxShowsNoRawAPIError(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("a tip")
	f.openPage()
	refuseRequests := func(prefix, code string) {
		f.proxy.setInterceptor(prefix, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(writer, fmt.Sprintf(`{"error":%q,"message":"raw_detail"}`, code), http.StatusConflict)
		})
	}
	checkText := func(selector, expected string) {
		t.Helper()
		f.waitForTexts(selector, expected, func(texts []string) bool {
			if text := f.readTexts("body")[0]; strings.Contains(text, "raw_detail") {
				t.Fatalf("the page shows the API's message in %q", texts)
			}
			return strings.Contains(strings.Join(texts, ""), expected)
		})
	}
	for code, expected := range seedtest.IterateMap(map[string]string{
		"storage_failed": "disk", "channel_exhausted": "used up", "invalid_request": "public feed", "revoked": "removed this desk", "later_code": "treecast status",
	}) {
		refuseRequests("POST /v1/broadcasts", code)
		f.pasteDraft("a draft")
		f.activateControl("#send")
		checkText("#outcomes", expected)
	}
	refuseRequests("PUT /v1/pins", "storage_failed")
	f.activateControl("[data-action=pin]")
	checkText("#action-notice", "disk")
	refuseRequests("GET /v1/messages/search", "forbidden")
	f.pressKeys("/tip" + kb.Enter)
	checkText("#feed-progress", "Open the inbox again.")
}

func TestInboxShowsThePinsAgainAfterAReload(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("other", "pinned")
	f.openPage()
	f.activateControl("[data-action=pin]")
	f.waitForText("#pin-count", "1")
	f.activateControl("#show-pins")
	for range 2 {
		f.waitForTips("pinned")
		runAction(f.browser, chromedp.Reload())
	}
	f.waitForTips("pinned")
	evaluateScript[chromedp.Void](f.browser, `history.back()`)
	f.waitForTips("pinned", "other")
}
