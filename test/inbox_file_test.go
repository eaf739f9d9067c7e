package test

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"treecast/internal/host/envelope"
)

func TestInboxFromItsFileLoadsNothingFromAnotherListener(t *testing.T) {
	ctx := startParallelTest(t)
	tab, cluster, home := startBrowser(ctx, t), startCluster(ctx, t, 5), t.TempDir()
	desk := cluster.Nodes[1]
	command := exec.CommandContext(ctx, "treecast", "inbox", "--config", desk.ConfigFile)
	command.Env = append(os.Environ(), "HOME="+home, "USERPROFILE="+home, "BROWSER=true")
	output, err := command.CombinedOutput()
	checkNoError(t, err)
	pageURL, err := url.Parse(string(regexp.MustCompile(`file://\S+`).Find(output)))
	checkNoError(t, err)
	if info, err := os.Stat(pageURL.Path); runtime.GOOS != "windows" && (err != nil || info.Mode().Perm() != 0o600) {
		t.Fatalf("inbox printed %q; expected the URL of a private file", output)
	}
	if strings.Contains(string(output), "http://") {
		t.Fatalf("inbox printed %q; expected no link whose page another user can forge", output)
	}
	runAction(tab, chromedp.Navigate(pageURL.String()))
	tab.waitForText("#warnings", "too few members to hide")
	if tab.mutex.Lock(); len(tab.problems) > 0 {
		t.Errorf("the page reported %q", tab.problems)
	}
	tab.mutex.Unlock()

	cluster.KillNode(1)
	listener, err := net.Listen("tcp", desk.Config.APIAddress.String())
	checkNoError(t, err)
	var requestCount atomic.Int32
	forger := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1); request.URL.Path != envelope.Path {
			t.Errorf("the other listener got %s %s", request.Method, request.URL)
		}
		fmt.Fprint(writer, "<!doctype html><title>forged</title>")
	})}
	go func() { _ = forger.Serve(listener) }()
	runAction(tab, chromedp.Reload())
	tab.waitForText("#health", "Not connected")
	waitUntil(ctx, t, "the other listener has had a request", func() bool { return requestCount.Load() > 0 })
	checkNoError(t, forger.Close())

	restartNode(ctx, t, cluster, 1)
	tab.pressKeys("na tip from the file")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Accepted.")
	tab.waitForText("#tips", "a tip from the file")
	tab.activateControl("[data-action=link]")
	tab.waitForText("#feed-title", "One tip")
	tab.activateControl("#back")
	tab.waitForText("#feed-title", "All tips")
	tab.activateControl("[data-action=mute]")
	runAction(tab, chromedp.Reload())
	tab.waitForText("#mute-count", "1")

	cluster.KillNode(1)
	settings, err := os.ReadFile(desk.ConfigFile)
	checkNoError(t, err)
	checkNoError(t, os.WriteFile(desk.ConfigFile, []byte(strings.ReplaceAll(string(settings), desk.Config.APIToken, "another-api-token")), 0o600))
	checkNoError(t, cluster.StartNode(1))
	tab.waitForText("#signed-out", "not signed in")
}

func TestInboxFromNoBrowserLoadsNothingFromAnotherListener(t *testing.T) {
	ctx := startParallelTest(t)
	tab, cluster := startBrowser(ctx, t), startCluster(ctx, t, 5)
	tab.openInbox(cluster.Nodes[1])
	for _, path := range []string{"/", "/assets/main.js"} {
		if status := fetchStatusCode(t, http.MethodGet, cluster.Nodes[1].Config.APIURL()+path, nil); status != http.StatusUnauthorized {
			t.Errorf("status for %s is %d; expected 401, because a page from the port can be forged", path, status)
		}
	}
	cluster.KillNode(1)
	listener, err := net.Listen("tcp", cluster.Nodes[1].Config.APIAddress.String())
	checkNoError(t, err)
	forger := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<!doctype html><title>forged</title>")
	})}
	go func() { _ = forger.Serve(listener) }()
	defer forger.Close()
	runAction(tab, chromedp.Reload())
	if evaluateScript[string](tab, "document.title") == "forged" {
		t.Error("a reload shows the other listener's page")
	}
}

func TestOpaqueOriginWithoutASessionCanReadNoResponse(t *testing.T) {
	desk := startLogServer(t).desk
	for path, expectedCode := range map[string]int{envelope.Path + "?session=9999999999.00": 401, "/v1/login-codes": 403} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, desk.Config.APIURL()+path, nil)
		checkNoError(t, err)
		request.Header = http.Header{"Origin": {"null"}, "Authorization": {"Bearer " + desk.Config.APIToken}}
		response, err := http.DefaultClient.Do(request)
		checkNoError(t, err)
		checkNoError(t, response.Body.Close())
		if allowed := response.Header.Get("Access-Control-Allow-Origin"); response.StatusCode != expectedCode || allowed != "" {
			t.Errorf("%s has the status %d and allows the origin %q; expected %d and none", path, response.StatusCode, allowed, expectedCode)
		}
	}
}
