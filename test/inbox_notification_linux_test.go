package test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"treecast/client"
)

func TestInboxNotifiesInTheBackgroundWithoutContentByDefault(t *testing.T) {
	const text = "The port authority has backdated the <b>dredging</b> permit, as the deputy mayor has known since March."
	f := startReadingTest(t)
	for _, name := range []string{"Ports", "Ports too"} {
		checkNoError(t, f.desk.Client.SaveWatch(f.ctx, client.Watch{Name: name, Query: "port", HasWholeWords: true}))
	}
	f.appendTips("an earlier port")
	_, err := chromedp.Call(f.ctx, cdpbrowser.SetPermission, cdpbrowser.SetPermissionParams{
		Permission: &cdpbrowser.PermissionDescriptor{Name: "notifications"}, Setting: cdpbrowser.PermissionSettingGranted,
	})
	checkNoError(t, err)
	var countSerial atomic.Int32
	f.proxy.setInterceptor("GET /v1/watches", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		countSerial.Add(1)
		node.ServeHTTP(writer, request)
	})
	f.openPage()
	f.waitForText("#watches .count", "1 new")
	evaluateScript[chromedp.Void](f.browser, `window.notifications = [];
		window.Notification = class extends Notification {
			constructor(...parameters) {
				super(...parameters);
				notifications.push(this);
			}
		};
		document.getElementById('notifies').click();
		Object.defineProperty(document, 'hidden', {value: true, configurable: true});
		undefined`)
	appendAndCheck := func(expected string, texts ...string) {
		t.Helper()
		f.appendTips(texts...)
		serial := countSerial.Load()
		waitUntil(t.Context(), t, "the page has handled a later count", func() bool { return countSerial.Load() >= serial+2 })
		if actual := evaluateScript[string](f.browser, `[document.title, ...notifications.map((n) => n.title + ': ' + n.body)].join('|')`); actual != expected {
			t.Errorf("the title and the notifications are %q; expected %q", actual, expected)
		}
	}
	appendAndCheck("(1) Treecast|Treecast: 1 new item", text, "a report")
	appendAndCheck("(1) Treecast|Treecast: 1 new item", "FWD: "+text)
	evaluateScript[chromedp.Void](f.browser, `document.getElementById('notifies-with-content').click()`)
	appendAndCheck("(2) Treecast|Treecast: 1 new item|Ports: 2 new items. ＜a>port", "<a>port")

	// A copy that arrives between the count and the search must not take the place of a distinct match.
	appendCopy := sync.OnceFunc(func() { f.appendTips("RE: " + text) })
	f.proxy.setInterceptor("GET /v1/", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		switch request.URL.Path {
		case "/v1/watches":
			countSerial.Add(1)
		case "/v1/messages/search":
			appendCopy()
		}
		node.ServeHTTP(writer, request)
	})
	appendAndCheck("(3) Treecast|Treecast: 1 new item|Ports: 2 new items. ＜a>port|Ports: 3 new items. a port strike", "a port strike")

	evaluateScript[chromedp.Void](f.browser, `delete document.hidden, dispatchEvent(new Event('focus')), notifications[1].dispatchEvent(new Event('click')), undefined`)
	f.waitForText("#feed-title", "Ports")
	if state := evaluateScript[[]string](f.browser, `[document.title, localStorage.notifications]`); fmt.Sprint(state) != "[Treecast content]" {
		t.Errorf("the title and the setting are %q", state)
	}

	// This is what Chromium's own prompt leaves for a file.
	f.pressKeys("j")
	evaluateScript[chromedp.Void](f.browser, `Object.defineProperty(Notification, 'permission', {value: 'default'});
		const start = OscillatorNode.prototype.start;
		OscillatorNode.prototype.start = function () {
			start.call(this);
			notifications = [{title: 'tone', body: this.frequency.value}];
		};
		Object.defineProperty(document, 'hidden', {value: true});
		undefined`)
	appendAndCheck("(1) Treecast|tone: 880", "port fees")
	f.checkRecordedEvents(f.proxy.url)
}
