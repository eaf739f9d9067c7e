package test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/seedtest"
)

// readVisualOrder returns words from left to right, as the first element that matches selector draws them.
func (tab *browser) readVisualOrder(selector string, words ...string) []string {
	return evaluateScript[[]string](tab, `{
		const getLeft = (word) => {
			const walker = document.createTreeWalker(document.querySelector(%s), NodeFilter.SHOW_TEXT);
			while (walker.nextNode() && !walker.currentNode.data.includes(word));
			const range = new Range(), start = walker.currentNode.data.indexOf(word);
			range.setStart(walker.currentNode, start);
			range.setEnd(walker.currentNode, start + word.length);
			return range.getBoundingClientRect().left;
		};
		%s.sort((a, b) => getLeft(a) - getLeft(b));
	}`, selector, words)
}

func TestInboxDrawsEachLineInItsOwnDirection(t *testing.T) {
	const arabic, english = "قالت Reuters اليوم", "first عربي last"
	rightToLeft, leftToRight := []string{"اليوم", "Reuters", "قالت"}, []string{"first", "عربي", "last"}
	orderByPayload := map[string][]string{
		arabic:                        rightToLeft,
		"Source:\n" + arabic:          rightToLeft,
		"Source:\r\n\u200f" + arabic:  rightToLeft,
		"\u200f" + arabic:             rightToLeft,
		"\u200fBBC " + arabic:         append(rightToLeft, "BBC"),
		"\ufeff" + arabic:             rightToLeft,
		"\u202b" + arabic + "\u202c":  rightToLeft,
		"مصدر\n" + english:            leftToRight,
		"\u200eمصدر " + english:       append([]string{"مصدر"}, leftToRight...),
		"\u202e" + english + "\u202c": leftToRight,
	}
	ctx := startParallelTest(t)
	tab, cluster, tagByPayload := startBrowser(ctx, t), createCluster(t, 4), map[string]message.Tag{}
	fillLog(t, cluster.Network, 0, func(log inbox.Log, now clock.Network) {
		for payload := range seedtest.IterateMap(orderByPayload) {
			signed := messagetest.NewChannel(cluster.Roster.NetworkID(), payload).Sign(message.GetHour(now), payload)
			log.AppendMessage(signed, now)
			tagByPayload[payload] = signed.Tag()
		}
	})
	tab.openInbox(startWithoutPeers(ctx, t, cluster, 0))
	tab.disableGrouping() // Two tips differ only in invisible characters.
	tab.waitForTexts(".tip-text", "all tips", func(texts []string) bool { return len(texts) == len(orderByPayload) })
	checkOrder := func(selector, text string, expected []string) {
		order := tab.readVisualOrder(selector, slices.Sorted(slices.Values(expected))...)
		if !slices.Equal(order, expected) {
			t.Errorf("%s draws the words of %+q in the order %+q; expected %+q", selector, text, order, expected)
		}
	}
	for payload, expected := range orderByPayload {
		checkOrder(fmt.Sprintf(`[data-tag="%s"] .tip-text`, tagByPayload[payload]), payload, expected)
	}

	tab.pressKeys("n")
	tab.pasteDraft("Source:\n" + arabic)
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Busy.")
	checkOrder("#outcomes .hint", arabic, rightToLeft)
	evaluateScript[chromedp.Void](tab, `document.getElementById('search-text').value = %s`, arabic)
	tab.activateControl("#search-form button")
	checkOrder("#feed-title", arabic, rightToLeft)
}

func TestInboxLinksNoTipByAccident(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 6).Nodes[0]
	proxy := startAPIProxy(t, desk)
	tab.openInboxThrough(proxy, desk)
	tab.pressKeys("n")
	tab.pasteDraft("per\u200dmit con\u200ctract می\u200cخواهم 👩\u200d⚖\ufe0f")
	tab.waitForText("#invisible-notice", "3 invisible characters")

	// The page does not learn that another client opens the channel, so only the node can refuse it.
	// At the first blocked request, no earlier one is under way.
	var isBlocked atomic.Bool
	proxy.setInterceptor("GET /v1/channels", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		isBlocked.Store(true)
		dropRequest(writer, request, node)
	})
	waitUntil(ctx, t, "a request is blocked", isBlocked.Load)
	payloadSet{}.storeTips(ctx, t, desk, newTip("harbor", "from another source"))
	tab.pressKeys(kb.Tab + kb.End + kb.Tab + "harbor")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", `Not sent. The channel’s name is in use.`)

	// Once it knows, it says so, and does not select the old channel.
	proxy.removeInterceptor()
	tab.waitForText("#channel-hint", "This name is in use")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Not sent. The new channel needs another name.")
	if channels, err := desk.Client.ListChannels(ctx); err != nil || len(channels) != 1 || channels[0].Sequence != 1 {
		t.Errorf("the node has the channels %+v, with error %v; expected one with one tip", channels, err)
	}
}
