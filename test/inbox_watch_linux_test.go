package test

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/watchkeeper"
	"treecast/internal/testutil/messagetest"
)

// waitForNoText waits until no visible element matches selector.
func (tab *browser) waitForNoText(selector string) {
	tab.t.Helper()
	tab.waitForTexts(selector, "nothing", func(texts []string) bool { return len(texts) == 0 })
}

func TestInboxFollowsAWatchAmidSpamAndCopiesOnAPhone(t *testing.T) {
	const original = "The port authority has backdated the dredging permit, and the deputy mayor has known about it since March."
	f := startReadingTest(t)
	watchkeeper.New(conversation.NewLog(f.store, conversation.Desk{}), func(inboxlog.Entry) bool { return false }, slog.New(slog.DiscardHandler))
	runAction(f.browser, chromedp.EmulateViewport(390, 664))
	texts := []string{original, "a report", "port casino"}
	for index := range 120 {
		texts = append(texts, fmt.Sprintf("FWD %d: %s", index, strings.ToUpper(original)))
	}
	f.appendTips(texts...)
	f.openPage()
	f.waitForTips(original, "port casino", "a report")
	f.waitForText("[data-action=similar]", "120 similar")

	f.submitSearch("casino")
	f.activateControl("#add-exclusion")
	f.pressKeys("spam" + kb.Enter)
	f.waitForText("#action-notice", "The exclusion is saved.")
	f.activateControl("#show-all")
	f.waitForTips(original, "a report")
	f.submitSearch("port")
	f.waitForTips(original, "port casino", "a report")
	f.checkOnScreen(".tip")
	f.saveScreenshot("search-groups-390")
	f.activateControl("#add-watch")
	f.saveScreenshot("watch-dialog-390")
	f.pressKeys("Ports" + kb.Enter)
	f.waitForTips(original)
	f.activateControl("[data-action=similar]")
	f.waitForText("#feed-title", "121 similar tips")
	f.waitForTexts(".tip-text", "a page of copies", func(texts []string) bool { return len(texts) == 50 && strings.HasPrefix(texts[0], "FWD 119") })

	f.activateControl("#show-all")
	f.appendTips("port fees", "airport", "casino at the port")
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End()}, true)
	f.log.SetRetention(clock.Network(time.Now().Add(48*time.Hour).UnixNano()), f.log.End())
	waitUntil(t.Context(), t, "retention has emptied the log", func() bool { return f.log.Start() == f.log.End() })
	f.waitForTexts("#watches .count", "1 new", func(texts []string) bool { return slices.Equal(texts, []string{"1 new"}) })
	f.activateControl("#watches button")
	f.waitForTips("port fees", original)
	f.checkCount(".kept-label", 2)
	f.checkCount(".new-label", 1)
	f.saveScreenshot("kept-390")
	f.waitForNoText("#watches .count")
	f.activateControl("#remove-watch")
	f.waitForText("#erase-count", "122 tips")
	f.activateControl("#confirm-erase")
	f.waitForText("#feed-title", "Tips with")
	f.waitForText("#feed-progress", "No stored tip matches")
	f.checkRecordedEvents(f.proxy.url)
}

func TestInboxShowsTheTipsOfARemovedExclusionAndUngroupsOnRequest(t *testing.T) {
	const text = "The same long sentence about the harbor permit and its date"
	f := startReadingTest(t)
	checkNoError(t, f.desk.Client.PutExclusion(f.ctx, client.Exclusion{Name: "spam", Query: "casino"}))
	f.appendTips(text+".", "casino", text+"!")
	f.openPage()
	f.waitForTips(text + ".")
	f.activateControl("summary:has(#exclusion-count)")
	f.activateControl("#exclusions button")
	f.waitForTips(text+".", "casino")
	f.activateControl("[data-action=mute]")
	f.waitForTips(text+"!", "casino")
	f.appendTips(text + "?")
	f.disableGrouping()
	f.waitForTips(text+"?", text+"!", "casino")
}

func TestInboxShowsATipThatArrivesAfterItsLinkOrWatch(t *testing.T) {
	f := startReadingTest(t)
	now := clock.Network(time.Now().UnixNano())
	late := messagetest.NewChannel(keys.NetworkID{}, "late").Sign(message.GetHour(now), "late tip")
	id := late.ID().String()
	f.openPage()
	f.submitSearch("ID: " + id[:30] + " " + id[30:])
	f.activateControl("#add-watch")
	f.pressKeys(kb.Enter)
	f.waitForText("#feed-title", "Watch")
	f.submitSearch("file:///other/desk.html#tip=" + id)
	f.waitForText("#feed-progress", "does not store that tip")
	f.log.AppendMessage(late, now)
	f.waitForTips("late tip")
	f.waitForText("#watches .count", "1 new")
	f.activateControl("#watches button")
	f.waitForText("#feed-title", "Watch")
	f.waitForTips("late tip")
	f.waitForNoText("#watches .count")
	f.submitSearch("ID: " + id)
	f.waitForText("#feed-title", "One tip")
}

func TestInboxHidesTheCorrectionOfAMutedChannel(t *testing.T) {
	ctx := startParallelTest(t)
	tab, cluster, secret := startBrowser(ctx, t), startCluster(ctx, t, 4), client.NewSecret()
	sender := cluster.Nodes[1].Client
	_, err := sender.Broadcast(ctx, client.Submission{Payload: []byte("tip"), Secret: secret})
	checkNoError(t, err)
	tab.openInbox(cluster.Nodes[0])
	tab.activateControl("[data-action=mute]")
	evaluateScript[chromedp.Void](tab, `document.getElementById('feed-title').focus()`)
	for _, submission := range []client.Submission{{Payload: []byte("correction"), Secret: secret, Kind: client.KindCorrection}, {Payload: []byte("other")}} {
		_, err = sender.Broadcast(ctx, submission)
		checkNoError(t, err)
	}
	tab.waitForText("#tips", "other")
	tab.checkCount(".tip", 1)
}

func TestInboxKeepsARowInPlaceWhenMuteLabelsWrap(t *testing.T) {
	f := startReadingTest(t)
	f.appendThread(150)
	f.openPage()
	f.submitSearch("part")
	f.markTip("part 110")
	// The fonts decide at which width a longer label wraps.
	evaluateScript[chromedp.Void](f.browser, `{
		const [list, row] = ['tips', 'marked'].map((id) => document.getElementById(id));
		let width = list.offsetWidth;
		for (const height = row.offsetHeight; row.offsetHeight === height;) list.style.width = --width + 'px';
		list.style.width = width + 2 + 'px';
		undefined;
	}`)
	click := f.pointAt("#marked [data-action=mute]")
	top := f.readTop("#marked")
	click(1)
	f.waitForText("#marked [data-action=mute]", "Unmute")
	if actual := f.readTop("#marked"); math.Abs(actual-top) > 1 {
		t.Errorf("the row is at %v; expected %v", actual, top)
	}
}

func TestInboxFitsAPhoneWithLargeText(t *testing.T) {
	f := startReadingTest(t)
	checkNoError(t, f.desk.Client.PutWatch(f.ctx, "Ports and harbors", "port"))
	f.appendTips("port")
	runAction(f.browser, chromedp.EmulateViewport(390, 664))
	f.openPage()
	evaluateScript[string](f.browser, `document.documentElement.style.fontSize = '200%%'`)
	checkWidth := func(name string) {
		t.Helper()
		f.saveScreenshot("large-" + name)
		if wide := evaluateScript[[]string](f.browser, `[...document.querySelectorAll('body *:not(#views *)')]
			.filter((e) => e.checkVisibility({visibilityProperty: true}) && (e.getBoundingClientRect().right > innerWidth || e.matches('dialog, #feed, #sidebar') && e.scrollWidth > e.clientWidth))
			.map((e) => e.id || e.localName)`); len(wide) > 0 || evaluateScript[bool](f.browser, `document.documentElement.scrollWidth > innerWidth`) {
			t.Errorf("in the %s, the page or the elements %q exceed the screen", name, wide)
		}
	}
	f.submitSearch("port")
	f.waitForText("#feed-progress", "No more")
	checkWidth("search")
	f.activateControl("#switch-pane")
	evaluateScript[chromedp.Void](f.browser, `document.querySelectorAll('details').forEach((panel) => { panel.open = true; })`)
	checkWidth("sidebar")
	for _, id := range evaluateScript[[]string](f.browser, `[...document.querySelectorAll('dialog')].map((dialog) => dialog.id)`) {
		evaluateScript[chromedp.Void](f.browser, `document.querySelector('dialog[open]')?.close(), document.getElementById(%s).showModal()`, id)
		checkWidth(id)
	}
}
