package test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/require"
)

// startDeviceCluster returns a network whose last node has the HTTPS listener at https.Address, which it sets.
func startDeviceCluster(ctx context.Context, t *testing.T, https *config.HTTPS) (*devnet.Cluster, devnet.Node) {
	return startDeviceClusterOfSize(ctx, t, https, 5)
}

func startDeviceClusterOfSize(ctx context.Context, t *testing.T, https *config.HTTPS, nodeCount int, edits ...func(*roster.Parameters)) (*devnet.Cluster, devnet.Node) {
	port, release, err := devnet.ReservePorts(1)
	checkNoError(t, err)
	t.Cleanup(release)
	https.Address = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port))
	cluster := createCluster(t, nodeCount, edits...)
	desk := cluster.Nodes[nodeCount-1]
	settings, err := config.Read(desk.ConfigFile)
	checkNoError(t, err)
	settings.HTTPS = *https
	checkNoError(t, config.Save(desk.ConfigFile, settings))
	checkNoError(t, cluster.StartAll(ctx))
	return cluster, desk
}

// startPhone returns a browser of a phone's width that trusts the desk's generated certificate, and has no Notification constructor.
func startPhone(ctx context.Context, t *testing.T, desk devnet.Node) *browser {
	path := filepath.Join(desk.Config.KeyFile+api.SessionDirectorySuffix, "https.pem")
	certificate, err := tls.LoadX509KeyPair(path, path)
	checkNoError(t, err)
	digest := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	phone := startBrowser(ctx, t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(digest[:])))
	runAction(phone, chromedp.EmulateViewport(390, 844))
	_, err = chromedp.Call(phone.ctx, cdpbrowser.SetPermission, cdpbrowser.SetPermissionParams{
		Permission: &cdpbrowser.PermissionDescriptor{Name: "notifications"}, Setting: cdpbrowser.PermissionSettingGranted,
	})
	checkNoError(t, err)
	return phone
}

func (tab *browser) pairWithLink(link string) {
	runAction(tab, chromedp.Navigate(link))
	tab.activateControl("#pair")
	tab.waitForText("#feed-title", "All tips")
}

func (tab *browser) waitForWatches(expected string) {
	tab.t.Helper()
	tab.waitForTexts("#watches button", expected, func(texts []string) bool { return strings.Join(texts, "|") == expected })
}

func (tab *browser) openWatch(name string) {
	evaluateScript[chromedp.Void](tab, `[...document.querySelectorAll('#watches button')].find((button) => button.firstChild.textContent === %s).click()`, name)
	tab.waitForText("#feed-title", name)
}

func TestTwoPhonesFollowDifferentBeats(t *testing.T) {
	ctx := startParallelTest(t)
	var https config.HTTPS
	cluster, desk := startDeviceCluster(ctx, t, &https)
	origin := "https://" + https.GetHost()
	runAsHolder(t, desk, "watch", "add", "ports", "port")
	runAsHolder(t, desk, "watch", "add", "schools", "school")
	ana, ben := startPhone(ctx, t, desk), startPhone(ctx, t, desk)
	ana.pairWithLink(runAsHolder(t, desk, "device", "pair", "ana-phone", "--person", "ana"))
	ben.pairWithLink(runAsHolder(t, desk, "device", "pair", "ben-phone", "--scope", "send"))
	ana.waitForText("#switch-pane", "Settings")
	require.Equal(t, "address after the pairing", evaluateScript[string](ana, `location.href`), origin+"/")
	require.Equal(t, "devices", strings.Count(runAsHolder(t, desk, "device", "list"), "-phone  "), 3)

	ana.waitForWatches("ports|schools")
	ana.openWatch("schools")
	ana.activateControl("#follow-watch")
	ana.waitForWatches("ports|schoolsnot followed")
	ana.activateControl("#show-all")
	evaluateScript[chromedp.Void](ana, `navigator.serviceWorker.ready.then((registration) => {
		window.registration = registration;
		window.Notification = Object.assign(() => { throw new TypeError('Illegal constructor'); }, {permission: Notification.permission, requestPermission() {}});
		window.shownTexts = [];
		const show = registration.showNotification.bind(registration);
		registration.showNotification = (title, options) => show(title, options).then(() => shownTexts.push(title + ': ' + options.body));
		document.getElementById('notifies').click();
		Object.defineProperty(document, 'hidden', {value: true, configurable: true});
	})`)
	payloadSet{}.broadcastTips(ctx, t, cluster.Nodes[0], newTip("", "The school board meets in secret."))
	ben.activateControl("#switch-pane")
	ben.pasteDraft("The port has backdated a permit.")
	ben.activateControl("#send")
	waitUntil(ctx, t, "the service worker shows a notification", func() bool { return evaluateScript[bool](ana, `shownTexts.length > 0`) })
	require.Equal(t, "notifications", evaluateScript[string](ana, `shownTexts.join('|')`), "Treecast: 1 new item")
	evaluateScript[chromedp.Void](ana, `delete document.hidden, navigator.serviceWorker.dispatchEvent(new MessageEvent('message')), undefined`)
	ana.waitForText("#feed-title", "ports")
	ana.waitForText("#tips", "backdated a permit")
	ana.waitForWatches("ports|schoolsnot followed")
	require.Equal(t, "the page is wider than the phone", evaluateScript[bool](ana, `document.documentElement.scrollWidth > 390`), false)
	require.Equal(t, "controls that the reader lacks the scopes for", len(ana.readTexts("#remove-watch, [data-action=pin]")), 0)

	cluster.KillNode(desk.Index)
	restartNode(ctx, t, cluster, desk.Index)
	for phone, expected := range map[*browser]string{ana: "ports|schoolsnot followed", ben: "ports1 new|schools1 new"} {
		runAction(phone, chromedp.Navigate(origin))
		phone.waitForWatches(expected)
	}
	runAsHolder(t, desk, "device", "revoke", "ana-phone")
	ana.waitForText("#signed-out", "device pair")
	require.Equal(t, "stored items after the revocation", evaluateScript[int](ana, `localStorage.length`), 0)
	evaluateScript[chromedp.Void](ana, `location.href = %s, undefined`, runAsHolder(t, desk, "device", "pair", "ana-phone"))
	waitUntil(ctx, t, "the open tab offers the new pairing", func() bool {
		isShown, _ := chromedp.Run(ana.ctx, chromedp.Evaluate[bool](`Boolean(document.getElementById('pair'))`)) // It fails during the reload.
		return isShown
	})
	evaluateScript[chromedp.Void](ben, `document.getElementById('unpair').click()`)
	waitUntil(ctx, t, "no device is left", func() bool { return runAsHolder(t, desk, "device", "list", "--json") == `{"tokens":[]}` })
	for _, phone := range []*browser{ana, ben} {
		phone.mutex.Lock()
		for _, requested := range phone.requestedURLs {
			if !strings.HasPrefix(requested, origin+"/") || strings.Contains(requested, "treecast_") {
				t.Errorf("the page requested %s", requested)
			}
		}
		require.Equal(t, "problems", fmt.Sprint(phone.problems), "[]")
		phone.mutex.Unlock()
	}
}

func TestStationUsesAnotherDesk(t *testing.T) {
	for _, isBehindProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("proxy=", isBehindProxy), func(t *testing.T) {
			ctx, home := startParallelTest(t), t.TempDir()
			https, authorityFile := config.HTTPS{IsBehindProxy: isBehindProxy}, filepath.Join(home, "authority.pem")
			proxy := httptest.NewUnstartedServer(nil)
			t.Cleanup(proxy.Close)
			if isBehindProxy {
				https.URL = "https://" + proxy.Listener.Addr().String()
			}
			cluster, desk := startDeviceCluster(ctx, t, &https)
			proxy.Config.Handler = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: https.Address.String()})
			proxy.StartTLS()
			runAtStation := func(arguments ...string) (string, error) {
				command := exec.CommandContext(ctx, "treecast", arguments...)
				command.Env = append(os.Environ(), "HOME="+home, "SSL_CERT_FILE="+authorityFile)
				output, err := command.CombinedOutput()
				return string(output), err
			}
			checkOutput := func(expected string, arguments ...string) {
				t.Helper()
				if output, err := runAtStation(arguments...); !strings.Contains(output, expected) {
					t.Fatalf("%q printed %q with error %v; expected %q", arguments, output, err, expected)
				}
			}
			var pairing client.Pairing
			checkNoError(t, json.Unmarshal([]byte(runAsHolder(t, desk, "device", "pair", "radio", "--scope", "send,curate", "--json")), &pairing))
			if isBehindProxy {
				checkOutput("unknown authority", "device", "connect", pairing.Link)
				checkNoError(t, os.WriteFile(authorityFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
			}
			checkOutput("paired with the scopes read,send,curate", "device", "connect", pairing.Link)
			checkOutput("exists", "device", "connect", pairing.Link)
			checkOutput("saved", "watch", "add", "floods", "dam")
			checkOutput("accepted", "send", "The dam has a crack.")
			payloadSet{}.broadcastTips(ctx, t, cluster.Nodes[0], newTip("", "The dam is safe."))
			waitUntil(ctx, t, "the station counts both tips", func() bool {
				output, _ := runAtStation("watch", "list", "--json")
				return strings.Contains(output, `"new_count":2`)
			})
			checkOutput("has a crack", "search", "--watch", "floods")
			checkOutput("a paired device cannot use", "token", "list")
			checkOutput("uses another desk", "inbox", "--no-browser")
			checkOutput("disconnected", "device", "disconnect")
			require.Equal(t, "devices", runAsHolder(t, desk, "device", "list", "--json"), `{"tokens":[]}`)
		})
	}
}
