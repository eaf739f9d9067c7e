package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/internal/host/devnet"
	"treecast/internal/host/envelope"
)

// requireBrowserVariable turns a missing browser from a skip into a failure.
const requireBrowserVariable = "TREECAST_REQUIRE_BROWSER"

// pageTimeout only ends a wait that has hung.
const pageTimeout = 90 * time.Second

func findBrowser(t testing.TB) string {
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv(requireBrowserVariable) != "" {
		t.Fatalf("%s is set, but none of %q is on the PATH", requireBrowserVariable, names)
	}
	t.Skipf("the web inbox is not tested, because none of %q is on the PATH", names)
	return ""
}

// browser is one tab of a headless browser with its own profile.
type browser struct {
	t                testing.TB
	ctx              context.Context
	profileDirectory string
	// pageURL is that of the last openInbox.
	pageURL string
	// quit lets the browser write its profile, and waits until it has exited.
	quit func()

	mutex sync.Mutex
	// problems are uncaught exceptions and violations of the content security policy.
	problems      []string
	requestedURLs []string
}

// startBrowser returns a browser that resolves no host name except rebound.test,
// which leads to 127.0.0.1.
func startBrowser(ctx context.Context, t testing.TB, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	tab := &browser{t: t, profileDirectory: t.TempDir()}
	t.Cleanup(func() { // The browser's child processes can outlive it, and write while the profile is removed.
		for deadline := time.Now().Add(pageTimeout); os.RemoveAll(tab.profileDirectory) != nil && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
	})
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(findBrowser(t)), chromedp.UserDataDir(tab.profileDirectory), chromedp.WindowSize(1200, 860), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(pageTimeout))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.WithoutCancel(ctx), append(options, extraOptions...)...)
	t.Cleanup(stopAllocator)
	tab.ctx, _ = chromedp.NewContext(ctx)
	tab.quit = sync.OnceFunc(func() { _ = chromedp.Cancel(tab.ctx) })
	t.Cleanup(tab.quit)
	checkNoError(t, chromedp.Listen(tab.ctx, tab.recordEvent))
	return tab
}

func (tab *browser) recordEvent(event any) {
	tab.mutex.Lock()
	defer tab.mutex.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		tab.problems = append(tab.problems, event.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		if event.Entry.Source == "security" {
			tab.problems = append(tab.problems, event.Entry.Text)
		}
	case *network.EventRequestWillBeSent:
		tab.requestedURLs = append(tab.requestedURLs, event.Request.URL)
	}
}

// checkRecordedEvents checks that there was no problem and no request outside origin and the page's file.
func (tab *browser) checkRecordedEvents(origin string) {
	tab.mutex.Lock()
	defer tab.mutex.Unlock()
	if len(tab.problems) > 0 || len(tab.requestedURLs) == 0 {
		tab.t.Errorf("the page made %d requests and reported %q", len(tab.requestedURLs), tab.problems)
	}
	for _, url := range tab.requestedURLs {
		if !strings.HasPrefix(url, origin+envelope.Path+"?") && !strings.HasPrefix(url, "data:") && url != tab.pageURL {
			tab.t.Errorf("the page requested %s", url)
		}
	}
}

func runAction[Result any](tab *browser, action chromedp.Action[Result]) Result {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, testTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	checkNoError(tab.t, err)
	return result
}

// evaluateScript passes arguments to format as JSON.
func evaluateScript[Result any](tab *browser, format string, arguments ...any) Result {
	tab.t.Helper()
	for index, argument := range arguments {
		encoded, err := json.Marshal(argument)
		checkNoError(tab.t, err)
		arguments[index] = encoded
	}
	return runAction(tab, chromedp.Evaluate[Result](fmt.Sprintf(format, arguments...), chromedp.EvalAwaitPromise))
}

// openInbox opens the file whose URL "treecast inbox --no-browser" prints.
func (tab *browser) openInbox(node devnet.Node) {
	tab.pageURL = runAsHolder(tab.t, node, "inbox", "--no-browser")
	runAction(tab, chromedp.Navigate(tab.pageURL))
	tab.waitForText("#feed-title", "All tips")
}

// readSessionToken returns the one in the file of the last openInbox.
func (tab *browser) readSessionToken() string {
	pageURL, err := url.Parse(tab.pageURL)
	checkNoError(tab.t, err)
	page, err := os.ReadFile(pageURL.Path)
	checkNoError(tab.t, err)
	return string(regexp.MustCompile(`data-session="([^"]+)"`).FindSubmatch(page)[1])
}

// readTexts returns the text of each visible element that matches selector.
func (tab *browser) readTexts(selector string) []string {
	tab.t.Helper()
	return evaluateScript[[]string](tab, `[...document.querySelectorAll(%s)].filter((e) => e.checkVisibility()).map((e) => e.textContent)`, selector)
}

// waitForTexts waits until isExpected holds for the result of readTexts.
func (tab *browser) waitForTexts(selector, description string, isExpected func([]string) bool) {
	tab.t.Helper()
	for deadline := time.Now().Add(pageTimeout); !isExpected(tab.readTexts(selector)); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			tab.t.Fatalf("%s shows %.200q, and the toolbar %q; expected %s", selector, tab.readTexts(selector), tab.readTexts(".toolbar > *"), description)
		}
	}
}

func (tab *browser) waitForText(selector, expected string) {
	tab.t.Helper()
	tab.waitForTexts(selector, expected, func(texts []string) bool { return strings.Contains(strings.Join(texts, "\n"), expected) })
}

// pressKeys sends each character with its key-down event, so that the page can cancel
// it as with a real keyboard. chromedp.KeyEvent sends it separately.
func (tab *browser) pressKeys(keys string) {
	tab.t.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		if len(events) == 3 {
			events[0].Text = events[1].Text
			events = slices.Delete(events, 1, 2)
		}
		for _, event := range events {
			_, err := chromedp.Call(tab.ctx, input.DispatchKeyEvent, *event)
			checkNoError(tab.t, err)
		}
	}
}

// activateControl focuses an element and presses Enter, so that it needs no pointer.
func (tab *browser) activateControl(selector string) {
	tab.t.Helper()
	tab.waitForTexts(selector, "a visible control", func(texts []string) bool { return len(texts) > 0 })
	evaluateScript[chromedp.Void](tab, `document.querySelector(%s).focus()`, selector)
	tab.pressKeys("\r")
}

func (tab *browser) pasteDraft(text string) {
	evaluateScript[chromedp.Void](tab, `draft.select(), document.execCommand('insertText', false, %s)`, text)
}
