package test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

func TestInboxFollowsANodeThatHasWaitedForItsKey(t *testing.T) {
	for code, statusCode := range map[string]int{"busy": http.StatusTooManyRequests, "revoked": http.StatusForbidden} {
		t.Run(code, func(t *testing.T) {
			f := startReadingTest(t)
			var hasRefusedTips, hasRefusedGaps atomic.Bool
			f.openPage()
			f.waitForText("#feed-progress", "No tips yet")
			f.proxy.setInterceptor("GET /v1/messages", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
				hasRefusedGaps.CompareAndSwap(false, request.URL.Query().Has("gaps_only"))
				hasRefusedTips.CompareAndSwap(false, !request.URL.Query().Has("gaps_only"))
				http.Error(writer, fmt.Sprintf(`{"error":%q}`, code), statusCode)
			})
			f.waitForTexts("#health", "two refused requests", func([]string) bool { return hasRefusedTips.Load() && hasRefusedGaps.Load() })
			f.proxy.removeInterceptor()
			now := clock.Network(time.Now().UnixNano())
			f.log.AppendGap(inbox.Gap{Until: now}, now)
			f.appendTips("arrival")
			f.waitForText("#tips", "arrival")
			f.waitForText("#gap-notice", "may not have reached this computer")
		})
	}
}

func TestInboxContinuesAThreadThatWasHidden(t *testing.T) {
	f := startReadingTest(t)
	story, now := messagetest.NewChannel(keys.NetworkID{}, "story"), clock.Network(time.Now().UnixNano())
	f.log.AppendMessage(story.Sign(message.GetHour(now), "first part"), now)
	f.openPage()
	f.activateControl("[data-action=thread]")
	f.waitForText("#tips .part", "Part 1")
	time.Sleep(time.Second) // The previous list reads the time once more.
	// The script returns once the list has read the time at which it was hidden.
	evaluateScript[chromedp.Void](f.browser, `window.realNow = Date.now; new Promise((resolve) => {
		Object.defineProperty(document, 'hidden', {value: true, configurable: true});
		Date.now = () => (resolve(), realNow());
	})`)
	f.log.AppendMessage(story.Sign(message.GetHour(now), "second part"), now)
	evaluateScript[bool](f.browser, `Date.now = () => realNow() + 61000; delete document.hidden`)
	f.waitForText("#tips", "second part")
	f.waitForText("#feed-title", "Thread")
}

func TestInboxDeniesNoMutedTips(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("muted tip")
	f.openPage()
	f.activateControl("[data-action=mute]")
	runAction(f.browser, chromedp.Reload())
	f.waitForTexts("#feed-progress", "a finished list", func(texts []string) bool { return len(texts) == 1 && !strings.Contains(texts[0], "…") })
	if text := f.readTexts("#feed-progress")[0]; !strings.Contains(text, "muted") {
		t.Errorf("the page says %q; expected it to name the muted channels", text)
	}
}

func TestInboxDeniesNoDeletedTips(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("deleted tip")
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End()}, true)
	f.log.SetRetention(clock.Network(time.Now().Add(100*time.Hour).UnixNano()), f.log.End())
	f.waitForTexts("body", "the tip's removal", func([]string) bool { return f.log.Start() == f.log.End() })
	f.openPage()
	f.waitForText(".gap", "no longer stores 1 older tip")
	f.waitForText("#feed-progress", "There are no older tips.")
}

func TestInboxAtAWaitingNodeAnnouncesTheGapsOfItsStart(t *testing.T) {
	f := startReadingTest(t)
	var statusCount atomic.Int32
	f.proxy.setInterceptor("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		statusCount.Add(1)
		_, _ = fmt.Fprint(writer, `{"warnings":[{"code":"joining","message":"no roster lists this desk yet"}],"counters":{}}`)
	})
	f.openPage()
	f.waitForTexts("#health", "a status for each part of the page", func([]string) bool { return statusCount.Load() > 4 })
	now := clock.Network(time.Now().UnixNano())
	f.log.AppendGap(inbox.Gap{Until: now}, now)
	f.proxy.removeInterceptor()
	f.waitForText("#gap-notice", "may not have reached this computer")
}

func TestInboxMarksAListedTipThatTheLogHasDropped(t *testing.T) {
	f, secret := startSendingTest(t), client.NewSecret()
	tip, err := f.desk.Client.Broadcast(f.testCtx, client.Submission{Secret: secret, Payload: []byte("a tip")})
	checkNoError(t, err)
	f.waitForText("#tips", "a tip")
	f.activateControl("#pause")
	f.proxy.setInterceptor("GET /v1/messages/"+tip.ID, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, `{"error":"not_found"}`, http.StatusNotFound)
	})
	for _, kind := range []client.Kind{client.KindCorrection, client.KindRetraction} {
		_, err = f.desk.Client.Broadcast(f.testCtx, client.Submission{Kind: kind, Secret: secret, Payload: []byte("the " + kind)})
		checkNoError(t, err)
		f.waitForText(".tip[data-id='"+tip.ID+"'] .amendment", "by its sender:the "+string(kind))
	}
}

func TestInboxReloadsAListWhoseOrderTheNodeHasLost(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("a tip")
	status, err := f.desk.Client.GetStatus(f.ctx)
	checkNoError(t, err)
	// Until the first search, the status has a history that the log lacks.
	var searchCount atomic.Int32
	f.proxy.setInterceptor("GET /v1/", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.URL.Path == "/v1/messages/search" {
			searchCount.Add(1)
		} else if request.URL.Path == "/v1/status" && searchCount.Load() == 0 {
			fmt.Fprintf(writer, `{"end_cursor":%q,"history_cursor":%[1]q,"catching_up":true,"warnings":[]}`, status.EndCursor)
			return
		}
		node.ServeHTTP(writer, request)
	})
	f.openPage()
	if f.waitForTips("a tip"); searchCount.Load() < 2 {
		t.Error("the page shows the result of a search in the lost order")
	}
}
