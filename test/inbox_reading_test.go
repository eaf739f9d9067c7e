package test

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/messagetest"
)

// idleBackend is a node that is only read from.
type idleBackend struct{ api.Backend }

func (idleBackend) GetStatus(context.Context) (api.Status, error) { return api.Status{}, nil }

func (idleBackend) ListChannels(context.Context) ([]outbox.ChannelSummary, error) { return nil, nil }

func (idleBackend) ListProgress(context.Context) ([]outbox.Progress, error) { return nil, nil }

// readingFixture is a browser, and a real log that a test appends to behind the real handler and a proxy.
type readingFixture struct {
	*browser
	log   inbox.Log
	store *store.Store
	desk  devnet.Node
	proxy *apiProxy
}

func startReadingTest(t *testing.T) readingFixture {
	ctx := startParallelTest(t)
	f := startLogServer(t)
	f.browser = startBrowser(ctx, t)
	return f
}

// startLogServer returns a readingFixture without a browser.
func startLogServer(t *testing.T) readingFixture { return startLogServerWith(t, idleBackend{}) }

func startLogServerWith(t *testing.T, backend api.Backend) readingFixture {
	const token = "0123456789abcdef"
	opened, err := store.Open(t.TempDir(), inboxlog.Options{RetentionAge: 24 * time.Hour})
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, opened.Close()) })
	server := apitest.StartServer(t, token, api.NewHandler(token, t.TempDir(), backend, opened))
	address := netip.MustParseAddrPort(server.Listener.Addr().String())
	desk := devnet.Node{Config: config.Node{APIAddress: address, APIToken: token}, Client: client.New(server.URL, token)}
	return readingFixture{log: opened.Log(), store: opened, desk: desk, proxy: startAPIProxy(t, desk)}
}

// appendTips gives each text its own channel, and returns the last tag once readers can see it.
func (f readingFixture) appendTips(texts ...string) (tag string) {
	for _, text := range texts {
		now := clock.Network(time.Now().UnixNano())
		signed := messagetest.NewChannel(keys.NetworkID{}, text).Sign(message.GetHour(now), text)
		f.log.AppendMessage(signed, now)
		tag = signed.Tag().String()
	}
	for f.log.SyncedEnd() < f.log.End() {
		time.Sleep(10 * time.Millisecond)
	}
	return tag
}

func listFillers(count int) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprint("filler ", index))
	}
	return texts
}

func (f readingFixture) openPage() { f.openInboxThrough(f.proxy, f.desk) }

// openWindow opens the page in a further window of the browser.
func (f readingFixture) openWindow() readingFixture {
	ctx, cancel := chromedp.NewContext(f.ctx, chromedp.WithNewWindow(true))
	f.t.Cleanup(cancel)
	f.browser = &browser{t: f.t, ctx: ctx}
	checkNoError(f.t, chromedp.Listen(ctx, f.recordEvent))
	f.openPage()
	return f
}

// pointAt moves the pointer to the right end of an element, and returns a function that clicks at that point.
func (tab *browser) pointAt(selector string) (click func(clickCount int)) {
	tab.waitForTexts(selector, "a visible control", func(texts []string) bool { return len(texts) > 0 })
	point := evaluateScript[[]float64](tab, `{
		const element = document.querySelector(%s);
		element.scrollIntoView({block: 'nearest'});
		const box = element.getBoundingClientRect();
		[box.right - 25, box.top + box.height / 2];
	}`, selector)
	runAction(tab, chromedp.MouseEvent("mouseMoved", point[0], point[1]))
	return func(clickCount int) {
		runAction(tab, chromedp.MouseClickXY(point[0], point[1], chromedp.ClickCount(clickCount)))
	}
}

func (tab *browser) checkMutedTags(description string, expected ...string) {
	tab.t.Helper()
	if actual := strings.Fields(evaluateScript[string](tab, `localStorage['muted-tags'] ?? ''`)); !slices.Equal(actual, expected) {
		tab.t.Errorf("after %s, the muted tags are %.8q; expected %.8q", description, actual, expected)
	}
}

func TestInboxMutesOnlyTheChosenChannel(t *testing.T) {
	const muteButton = "[data-action=mute]"
	for name, mute := range map[string]func(f readingFixture){
		"double click": func(f readingFixture) {
			click := f.pointAt(muteButton)
			click(1)
			click(2)
		},
		"repeated key": func(f readingFixture) { f.pressKeys("jmm") },
		"resting pointer": func(f readingFixture) {
			click := f.pointAt(muteButton)
			time.Sleep(3500 * time.Millisecond)
			f.appendTips("arrival")
			f.waitForTexts("#show-newest, .tip", "the arrival or its count", func(texts []string) bool { return len(texts) == 4 })
			click(1)
		},
		"double click on Unmute": func(f readingFixture) {
			f.activateControl(muteButton)
			f.activateControl(muteButton)
			f.activateControl("summary")
			click := f.pointAt("#mutes button")
			click(1)
			click(2)
		},
		"second window": func(f readingFixture) {
			other := f.openWindow()
			other.activateControl(muteButton)
			f.activateControl(muteButton)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startReadingTest(t)
			tag := f.appendTips("first", "second", "third")
			f.openPage()
			f.waitForText("#feed-progress", "There are no older tips.")
			mute(f)
			f.checkMutedTags(name, tag)
		})
	}
}

func TestInboxWorksInSevenWindows(t *testing.T) {
	f := startReadingTest(t)
	f.openPage()
	windows := []readingFixture{f}
	for len(windows) < 7 {
		windows[len(windows)-1].waitForText("#feed-progress", "No tips yet")
		windows = append(windows, f.openWindow())
	}
	f.appendTips("arrival")
	for _, window := range windows {
		window.waitForText("#tips", "arrival")
	}
}

func TestInboxShowsAndFindsTextInAnyForm(t *testing.T) {
	const text = "İstanbul café 🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"
	f := startReadingTest(t)
	f.appendTips(text, "😀\u200d😀\ufffc")
	f.openPage()
	f.waitForText("#tips", "😀[U+200D]😀[U+FFFC]")
	evaluateScript[chromedp.Void](f.browser, `document.getElementById('search-text').value = %s`, "istanbul CAFE\u0301")
	f.activateControl("#search-form button")
	f.waitForTexts(".tip-text", text, func(texts []string) bool { return slices.Equal(texts, []string{text}) })
	f.pasteDraft(text + " 😀\u200d😀")
	f.waitForText("#invisible-notice", "has 1 invisible character,")
}

func TestInboxOfARevokedLoginGetsNoFurtherTip(t *testing.T) {
	f := startReadingTest(t)
	logins := make(chan http.Header, 1)
	f.proxy.setInterceptor("POST /v1/sessions", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		logins <- request.Header.Clone()
		node.ServeHTTP(writer, request)
	})
	f.openPage()
	f.waitForText("#feed-progress", "No tips yet")
	f.appendTips("before")
	f.waitForText("#tips", "before")
	if status := fetchStatusCode(t, http.MethodPost, f.desk.Config.APIURL()+"/v1/sessions", <-logins); status != http.StatusUnauthorized {
		t.Fatalf("status for a second use of the login code is %d; expected 401", status)
	}
	f.waitForText("#health", "Signed out")
	f.appendTips("after")
	f.waitForText("#feed-progress", "This tab is signed out.")
	if texts := f.readTexts(".tip-text"); len(texts) != 1 {
		t.Errorf("the page shows %q; expected only the tip from before the revocation", texts)
	}
}

func TestInboxAnnouncesEveryGapInEveryView(t *testing.T) {
	f := startReadingTest(t)
	var isWatching atomic.Bool
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		isWatching.CompareAndSwap(false, request.URL.Query().Has("gaps_only"))
		node.ServeHTTP(writer, request)
	})
	f.openPage()
	ctx, cancel := context.WithTimeout(t.Context(), pageTimeout)
	defer cancel()
	waitUntil(ctx, t, "the page watches for gaps", isWatching.Load)
	f.pressKeys("/word" + kb.Enter)
	f.waitForText("#feed-progress", "No stored tip")
	evaluateScript[bool](f.browser, `Object.defineProperty(document, 'hidden', {value: true}).hidden`)
	now := clock.Network(time.Now().UnixNano())
	f.log.AppendGap(inbox.Gap{Until: now}, now)
	f.appendTips("between the gaps")
	for index := range byte(5) {
		f.log.AppendGap(inbox.Gap{Tag: message.Tag{1, index}, Sequence: 2, Hour: message.GetHour(now)}, now.Add(time.Hour))
	}
	f.waitForText("#gap-notice", "And 2 similar gaps.")
	f.waitForText("#gap-notice", "may not have reached this computer")
}

func TestInboxShowsNewTipsWhileItLoadsOlderOnes(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("old")
	isLoading := make(chan struct{})
	signalLoading := sync.OnceFunc(func() { close(isLoading) })
	f.proxy.setInterceptor("GET /v1/messages/search", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		signalLoading()
		stallRequest(writer, request, node)
	})
	f.openPage()
	select {
	case <-isLoading:
	case <-time.After(pageTimeout):
		t.Fatal("the page requested no older tips")
	}
	f.appendTips("arrival")
	f.waitForText("#tips", "arrival")
}

// The log has the order in which a long catch-up delivers: recent tips first, and then the history.
func TestInboxListsTheNewestTipFirstAfterACatchUp(t *testing.T) {
	f := startReadingTest(t)
	appendHistory := func(text string) {
		now := clock.Network(time.Now().UnixNano())
		fetched := messagetest.NewChannel(keys.NetworkID{}, text).Sign(message.GetHour(now)-5, text)
		f.log.(inbox.HistoryLog).MarkHistory(fetched.Fingerprint(), 1)
		f.log.AppendMessage(fetched, now)
	}
	f.appendTips("before the outage", "newest")
	appendHistory("five hours old")
	f.openPage()
	f.waitForTips("newest", "five hours old", "before the outage")
	appendHistory("fetched later")
	f.waitForTips("newest", "fetched later", "five hours old", "before the outage")
}

func TestInboxSearchWaitsForANodeWithoutALog(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("stored tip")
	f.openPage()
	f.waitForText("#tips", "stored tip")
	f.proxy.setInterceptor("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(writer, `{"warnings":[{"code":"joining","message":"waiting"}],"end_cursor":""}`)
	})
	f.pressKeys("/stored" + kb.Enter)
	f.waitForText("#warnings", "waiting")
	f.proxy.removeInterceptor()
	f.waitForText("#feed-progress", "No more stored tips match.")
}
