package test

import (
	"flag"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/performance"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/procfs"

	"treecast/client"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
)

var (
	tipRate      = flag.Int("tip-rate", 200, "the tips per second of TestInboxUnderLoad")
	loadDuration = flag.Duration("load-duration", 2*time.Second, "how long TestInboxUnderLoad appends tips")
)

// TestInboxUnderLoad appends full-size tips to a real log behind the real handler,
// while a user types. With -v it prints the page's cost for each quarter of the run.
func TestInboxUnderLoad(t *testing.T) {
	const token, maxRowCount = "0123456789abcdef", 200
	ctx := startParallelTest(t)
	opened, err := store.Open(t.TempDir(), inboxlog.Options{RetentionSize: 256 << 20})
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, opened.Close()) })
	server := apitest.StartServer(t, token, api.NewHandler(token, t.TempDir(), idleBackend{}, opened))
	tab := startBrowser(ctx, t)
	_, err = chromedp.Call(tab.ctx, performance.Enable, performance.EnableParams{})
	checkNoError(t, err)
	tab.openInbox(devnet.Node{Config: config.Node{APIAddress: netip.MustParseAddrPort(server.Listener.Addr().String()), APIToken: token}})
	tab.disableGrouping() // The tips have few distinct words, and so resemble each other.
	tab.waitForText("#feed-progress", "No tips yet")

	generateMessage, tipCount := newMessageGenerator(t, keys.NetworkID{}, client.MaxPayloadSize), 0
	appendTipsUntil := func(endCount int) {
		for ; tipCount < endCount; tipCount++ {
			opened.Log().AppendMessage(generateMessage(tipCount), clock.Network(time.Now().UnixNano()))
		}
	}
	// checkRows waits for the last tip, and checks that the list is an unbroken run.
	checkRows := func() {
		t.Helper()
		tab.waitForText(`#tips > :first-child[data-tag="`+generateMessage(tipCount-1).Tag().String()+`"]`, "Thread")
		tags := evaluateScript[[]string](tab, `[...document.querySelectorAll('.tip')].map((element) => element.dataset.tag)`)
		for index, tagText := range tags {
			if index >= maxRowCount || tagText != generateMessage(tipCount-1-index).Tag().String() {
				t.Fatalf("row %d of %d is not tip %d", index, len(tags), tipCount-1-index)
			}
		}
	}

	tab.pressKeys("n")
	startTime, busySeconds := time.Now(), 0.0
	for quarter := range time.Duration(4) {
		var keyLatencies []time.Duration
		for len(keyLatencies) == 0 || time.Since(startTime) < *loadDuration*(quarter+1)/4 {
			appendTipsUntil(1 + int(time.Since(startTime).Seconds()*float64(*tipRate)))
			keyTime := time.Now()
			tab.pressKeys([]string{"x", kb.Backspace}[len(keyLatencies)%2])
			evaluateScript[chromedp.Void](tab, `new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))`)
			keyLatencies = append(keyLatencies, time.Since(keyTime))
			time.Sleep(100 * time.Millisecond)
		}
		slices.Sort(keyLatencies)
		count, metrics := len(keyLatencies), readPageMetrics(tab)
		t.Logf("%d tips: key to frame p50 %v, p99 %v, max %v; main thread %.0f%% busy; %.0f DOM nodes; heap %.1f MiB; renderer %d MiB",
			tipCount, keyLatencies[count/2], keyLatencies[count*99/100], keyLatencies[count-1],
			100*(metrics["TaskDuration"]-busySeconds)/(loadDuration.Seconds()/4), metrics["Nodes"], metrics["JSHeapUsedSize"]/(1<<20), readRendererSize(tab)>>20)
		busySeconds = metrics["TaskDuration"]
	}
	checkRows()

	// Arrivals in small groups fill the list, and then push its oldest rows out. A
	// slight scroll, which leaves the newest tip in view, does not hold them back.
	evaluateScript[chromedp.Void](tab, `scrollTo(0, 10), feed.scrollTo(0, 10)`)
	for range 4 {
		appendTipsUntil(tipCount + 45)
		checkRows()
	}

	// A paused list stands still and counts, and paging then continues without a hole.
	tab.pasteDraft("")
	tab.pressKeys(kb.Escape + "p")
	shownTexts := tab.readTexts(".tag")
	appendTipsUntil(tipCount + 1234)
	tab.waitForText("#show-newest", "Show 1,234 new tips")
	if !slices.Equal(tab.readTexts(".tag"), shownTexts) {
		t.Error("the list changed while it was paused")
	}
	tab.activateControl("#show-newest")
	tab.activateControl("#show-older")
	tab.waitForTexts(".tag", "two pages", func(texts []string) bool { return len(texts) == 100 })
	checkRows()

	// So does a list that is scrolled.
	evaluateScript[chromedp.Void](tab, `document.activeElement.blur(), pause.click(), tips.lastElementChild.scrollIntoView()`)
	appendTipsUntil(tipCount + 1)
	tab.waitForText("#show-newest", "Show 1 new tip")
	tab.activateControl("#show-newest")
	appendTipsUntil(tipCount + 1)
	checkRows()
	tab.checkRecordedEvents(server.URL)
}

func readPageMetrics(tab *browser) map[string]float64 {
	result, err := chromedp.Call(tab.ctx, performance.GetMetrics, cdp.Empty{})
	checkNoError(tab.t, err)
	metrics := map[string]float64{}
	for _, metric := range result.Metrics {
		metrics[metric.Name] = metric.Value
	}
	return metrics
}

// readRendererSize returns the largest PSS of a renderer process.
func readRendererSize(tab *browser) (size uint64) {
	result, err := chromedp.CallBrowser(tab.ctx, systeminfo.GetProcessInfo, cdp.Empty{})
	checkNoError(tab.t, err)
	for _, info := range result.ProcessInfo {
		if process, err := procfs.NewProc(int(info.ID)); err == nil && strings.EqualFold(info.Type, "renderer") {
			memory, _ := process.ProcSMapsRollup()
			size = max(size, memory.Pss)
		}
	}
	return size
}
