package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/seedtest"
)

func (tab *browser) submitSearch(text string) {
	evaluateScript[string](tab, `document.getElementById('search-text').value = %s`, text)
	tab.activateControl("#search-form button")
}

func (tab *browser) disableGrouping() {
	evaluateScript[chromedp.Void](tab, `document.getElementById('groups-similar').click()`)
}

func TestInboxSearchStaysCurrent(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("São Paulo", "airport")
	f.openPage()
	f.submitSearch(`"port`)
	f.waitForText("#feed-progress", "A closing quotation mark is missing.")
	f.submitSearch(`"port" OR sao paulo`)
	f.waitForTips("São Paulo")
	f.appendTips("the port", "a report")
	f.waitForTips("the port", "São Paulo")
	f.activateControl("#pause")
	f.appendTips(append(listFillers(2000), "port fees")...)
	f.waitForText("#show-newest", "Show 1 new tip")
	f.activateControl("#show-newest")
	f.waitForTips("port fees", "the port", "São Paulo")
}

func TestInboxWatchCountsNewMatchesAndLeavesNothingInTheBrowser(t *testing.T) {
	f := startReadingTest(t)
	tag := f.appendTips("dredging 1")
	f.openPage()
	f.pressKeys("/dredging NOT football" + kb.Enter)
	f.activateControl("#add-watch")
	f.saveScreenshot("watch-dialog")
	f.pressKeys("harbor/story?" + kb.Enter)
	f.waitForText("#feed-title", "harbor/story?")
	runAction(f.browser, chromedp.Reload())
	f.waitForText("#feed-title", "All tips")
	f.appendTips("Drédging 2", "dredging football", "other")
	f.waitForText("#watches .count", "1 new")
	f.activateControl("#watches button")
	f.waitForTips("Drédging 2", "dredging 1")
	f.saveScreenshot("watch")
	f.waitForTexts("#watches .count", "no count", func(texts []string) bool { return len(texts) == 0 })
	f.activateControl(".tip:last-child [data-action=thread]")
	f.waitForTips("dredging 1")
	f.activateControl("[data-action=link]")
	f.waitForText("#feed-title", "One tip")
	_, id, _ := strings.Cut(f.readTexts("#feed-note")[0], "ID: ")
	evaluateScript[chromedp.Void](f.browser, `history.go(-2)`)
	f.activateControl("#remove-watch")
	f.waitForText("#feed-title", "Tips with")
	if watches, err := f.desk.Client.ListWatches(f.ctx); err != nil || len(watches)+len(f.readTexts("#watches button")) > 0 {
		t.Errorf("the watches are %v, with error %v; expected none in the node and the page", watches, err)
	}
	f.checkRecordedEvents(f.proxy.url)
	f.quit()
	for _, secret := range []string{"dredging", "harbor/story", tag, id} {
		if path := findInProfile(t, f.browser, secret); path != "" {
			t.Errorf("%s contains %q", path, secret)
		}
	}
}

func TestInboxOpensAPinnedTipByItsLinkAfterRetention(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("deleted", "pinned")
	f.openPage()
	f.waitForTips("pinned", "deleted")
	links := evaluateScript[[]string](f.browser, `[...document.querySelectorAll('[data-action=link]')].map((link) => link.href)`)
	f.pressKeys("js")
	f.waitForText("[data-action=pin]", "Unpin")
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End()}, true)
	f.log.SetRetention(clock.Network(time.Now().Add(100*time.Hour).UnixNano()), f.log.End())
	f.waitForTexts("body", "the tips' removal", func([]string) bool { return f.log.Start() == f.log.End() })
	_, pinnedID, _ := strings.Cut(links[0], "#tip=")
	_, deletedID, _ := strings.Cut(links[1], "#tip=")
	f.appendTips("about " + deletedID)

	runAction(f.browser, chromedp.Navigate("about:blank"))
	runAction(f.browser, chromedp.Navigate(links[0]))
	f.waitForTips("pinned")
	f.saveScreenshot("tip")
	evaluateScript[string](f.browser, `location.href = %s`, links[1])
	f.waitForText("#feed-progress", "does not store that tip")
	for text, expected := range seedtest.IterateMap(map[string]string{pinnedID: "pinned", "file:///other/desk.html#tip=" + pinnedID: "pinned", deletedID: "about " + deletedID}) {
		f.submitSearch("absent")
		f.submitSearch(text)
		f.waitForTips(expected)
	}
	f.pasteDraft("See " + links[0])
	f.activateControl("#send")
	f.waitForText("#outcomes", "Not sent. The text has a link to this inbox")
	f.pasteDraft("")

	f.activateControl("#show-pins")
	f.waitForTips("pinned")
	f.activateControl("[data-action=pin]")
	f.activateControl("#confirm-unpin")
	f.waitForTexts("[data-action=pin]", "Pin", func(texts []string) bool { return slices.Equal(texts, []string{"Pin"}) })
	f.activateControl("#show-pins")
	f.waitForText("#feed-progress", "No tip is pinned.")
}
