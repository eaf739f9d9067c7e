package test

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/seedtest"
)

var screenshotPath = flag.String("screenshot", "", "the PNG file that TestInboxScreenshot writes")

var shownTextByHostilePayload = map[string]string{
	`<img src=x onerror="document.title='run'"><script>document.title='run'</script>`: `<img src=x onerror="document.title='run'"><script>document.title='run'</script>`,
	"invoice\u202efdp.exe \u2066\u200b\U000e0041":                                     "invoice[U+202E]fdp.exe [U+2066][U+200B][U+E0041]",
	"\x1b[2J\x00\r\nnext\rline\u2028":                                                 "[U+001B][2J[U+0000]\nnext[U+000D]line[U+2028]",
	"\xff\xc3(\xed\xa0\x80":                                                           "\ufffd\ufffd(\ufffd\ufffd\ufffd",
	"Z" + strings.Repeat("\u0301", 2000):                                              "Z" + strings.Repeat("\u0301", 8) + "[1992 more marks]",
	"top" + strings.Repeat("\n", 4000) + "end":                                        "top\n\n\n\n\n…",
	strings.Repeat("W", client.MaxPayloadSize):                                        strings.Repeat("W", 600) + "…",
	"می\u200cخواهم":                                                                   "می\u200cخواهم",
}

func TestInboxSendsAndReceives(t *testing.T) {
	const tipText, channelName = "The dredging permit was backdated: ünïcode.", "dredging-permit"
	ctx := startParallelTest(t)
	tab, cluster, expected := startBrowser(ctx, t), startCluster(ctx, t, 6), payloadSet{}
	desk := cluster.Nodes[0]
	tab.openInbox(desk)
	tab.waitForText("#warnings", "too few members to hide")
	tab.waitForText("#publicity", "Every member of the network can read this text.")

	// The composer counts bytes, and refuses what the node would.
	tab.pressKeys("n")
	tab.pasteDraft(strings.Repeat("ü", client.MaxPayloadSize/2) + "\u200b")
	tab.waitForText("#byte-count", "4,099 of 4,096 bytes: 3 bytes too long")
	tab.waitForText("#invisible-notice", "1 invisible character")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Not sent. The text is too long.")

	// A tip in a new channel is sent by keyboard alone, and survives a restart of the node.
	tab.pressKeys("n")
	tab.pasteDraft(tipText)
	tab.pressKeys(kb.Tab + kb.End + kb.Tab + channelName + kb.Enter + kb.Tab + kb.Enter)
	tab.waitForText("#outcomes", "Pending. Treecast keeps sending it")
	index := 1
	for payload := range seedtest.IterateMap(shownTextByHostilePayload) {
		expected.storeTips(ctx, t, cluster.Nodes[index], newTip("", payload))
		index = index%5 + 1
	}
	cluster.KillNode(0)
	tab.waitForText("#health", "Not connected")
	restartNode(ctx, t, cluster, 0)
	tab.waitForText("#outcomes", "Accepted.")
	channels, err := desk.Client.ListChannels(ctx)
	if err != nil || len(channels) != 1 || channels[0].Name != channelName || channels[0].Sequence != 1 {
		t.Fatalf("the node has the channels %+v, with error %v", channels, err)
	}
	tab.waitForText("#channel-hint", fmt.Sprintf("At most %d tip", *channels[0].Remaining))
	var sent client.Entry
	for sent, err = range desk.Client.Search(ctx, client.Filter{Tag: channels[0].Tag}) {
		checkNoError(t, err)
		if sent.Gap == nil {
			break
		}
	}
	expected[sent.ID] = tipText
	expected.checkDeliveries(ctx, t, cluster.Nodes)

	// Each tip appears once and as text, without a reload.
	expectedTexts := []string{tipText}
	for _, text := range shownTextByHostilePayload {
		expectedTexts = append(expectedTexts, text)
	}
	slices.Sort(expectedTexts)
	tab.waitForTexts(".tip-text", fmt.Sprintf("%q", expectedTexts), func(texts []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(texts)), expectedTexts)
	})
	if !evaluateScript[bool](tab, `document.title === 'Treecast' && !document.querySelector('.tip-text :not(bdi)') && document.documentElement.scrollWidth <= innerWidth`) {
		t.Error("a tip changed the title, created an element or widened the page")
	}
	mutedTag := evaluateScript[string](tab, `document.querySelector('.tip:not([data-tag="' + %s + '"])').dataset.tag`, sent.Tag)
	tab.activateControl(`[data-tag="` + mutedTag + `"] [data-action=mute]`)

	tab.activateControl("#close-channel")
	tab.activateControl("#confirm-close")
	tab.waitForText("#outcomes", "Channel closed.")
	if channels, err := desk.Client.ListChannels(ctx); err != nil || len(channels) > 0 {
		t.Errorf("the node has the channels %+v, with error %v; expected none", channels, err)
	}
	tab.checkRecordedEvents(desk.Config.APIURL())

	tab.quit()
	if findInProfile(t, tab, mutedTag) == "" {
		t.Error("the search of the profile misses the muted tag, which the page does store")
	}
	for _, secret := range []string{"permit was backdated", channelName, sent.ID, sent.Tag, desk.Config.APIToken, tab.readSessionToken()} {
		if path := findInProfile(t, tab, secret); path != "" {
			t.Errorf("%s contains %q", path, secret)
		}
	}
}

// findInProfile returns a file that contains the ASCII text in UTF-8 or UTF-16, or "".
func findInProfile(t *testing.T, tab *browser, text string) (foundPath string) {
	wideText := strings.Join(strings.Split(text, ""), "\x00")
	checkNoError(t, filepath.WalkDir(tab.profileDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) || bytes.Contains(content, []byte(wideText)) {
			foundPath = path
		}
		return err
	}))
	return foundPath
}

func TestInboxReadsTheLog(t *testing.T) {
	const fillerCount = 500
	ctx := startParallelTest(t)
	tab, cluster := startBrowser(ctx, t), createCluster(t, 4)
	fillLog(t, cluster.Network, 0, func(log inbox.Log, now clock.Network) {
		network, hour := cluster.Roster.NetworkID(), message.GetHour(now)
		story := messagetest.NewChannel(network, "story")
		log.AppendMessage(story.Sign(hour, "The Harbor ledger has two versions."), now)
		for index := range fillerCount {
			log.AppendMessage(messagetest.NewChannel(network, fmt.Sprint(index)).Sign(hour, fmt.Sprint("filler ", index)), now)
		}
		missing := story.Sign(hour, "never delivered")
		log.AppendGap(inbox.Gap{Tag: missing.Tag(), Sequence: 2, Hour: hour}, now)
		log.AppendGap(inbox.Gap{From: now.Add(-2 * time.Hour), Until: now.Add(-time.Hour)}, now)
		log.AppendMessage(story.Sign(hour, "The second version is dated in May."), now)
	})
	desk := startWithoutPeers(ctx, t, cluster, 0)
	tab.openInbox(desk)
	tab.waitForText(".gap", "may not have reached this computer")

	// Paging reaches the start of the log in a bounded list, and skips and repeats nothing.
	for isComplete := false; !isComplete; {
		tab.activateControl("#show-older")
		tab.waitForTexts("#show-older, #feed-progress", "a finished page", func(texts []string) bool {
			isComplete = slices.Contains(texts, "There are no older tips.")
			return isComplete || slices.Contains(texts, "Show older tips")
		})
	}
	var oldestTexts []string
	for index := 198; index >= 0; index-- {
		oldestTexts = append(oldestTexts, fmt.Sprint("filler ", index))
	}
	tab.waitForTips(append(oldestTexts, "The Harbor ledger has two versions.")...)

	// Search and threads reach what is not in the list.
	tab.pressKeys(kb.Escape + "/ledger harbor" + kb.Enter)
	tab.waitForTips("The Harbor ledger has two versions.")
	tab.pressKeys("jjjt")
	tab.waitForTips("The Harbor ledger has two versions.", "The second version is dated in May.")
	tab.waitForText(".gap", "part 2 of channel")

	tab.pressKeys(kb.Escape)
	tab.waitForTips("The Harbor ledger has two versions.")

	// A mute lasts across a reload, and can be undone.
	tab.pressKeys(kb.Escape)
	tab.waitForText("#tips > :first-child", "The second version")
	tab.pressKeys("jm")
	runAction(tab, chromedp.Reload())
	tab.waitForTexts(".tip-text", "no muted tip", func(texts []string) bool { return len(texts) > 0 && texts[0] == "filler 499" })
	tab.activateControl("summary")
	tab.activateControl("#mutes button")
	tab.waitForText("#tips > :first-child", "The second version")

	// A node without peers is busy, and the draft stays.
	tab.pressKeys("nkept draft")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Busy. Nothing was sent. Try again in")
	tab.waitForText("#byte-count", "10 of 4,096")
	// A node takes hours to give up on a tip, so the next answers are replaced, and wait for releaseAnswers.
	evaluateScript[chromedp.Void](tab, `const released = new Promise((resolve) => { window.releaseAnswers = resolve; });
		const realDecrypt = crypto.subtle.decrypt.bind(crypto.subtle);
		crypto.subtle.decrypt = async (...parameters) => {
			const plaintext = await realDecrypt(...parameters);
			const state = {busy: 'pending', invalid_request: 'failed'}[new TextDecoder().decode(plaintext).match(/"error":"(\w+)"/)?.[1]];
			return state ? released.then(() => new TextEncoder().encode('{"status":200}\n' + JSON.stringify({state}))) : plaintext;
		}`)
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Saving. Treecast has not confirmed the tip yet")
	evaluateScript[chromedp.Void](tab, `releaseAnswers()`)
	tab.waitForText("#outcomes", "Failed.")
	tab.activateControl("#outcomes button")
	tab.waitForText("#byte-count", "10 of 4,096")
	tab.pasteDraft("")
	tab.checkRecordedEvents(desk.Config.APIURL())

	checkOtherOrigins(t, tab, desk.Config.APIURL())
}

func fetchStatusCode(t *testing.T, method, url string, header http.Header) int {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	checkNoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	checkNoError(t, err)
	checkNoError(t, response.Body.Close())
	return response.StatusCode
}

// checkOtherOrigins gives the other pages the session token, so that only the checks
// of origin and host can stop them.
func checkOtherOrigins(t *testing.T, tab *browser, apiURL string) {
	const fetchStatus = `fetch(%s, {headers: {Authorization: 'Bearer ' + %s}}).then((response) => response.status, () => 0)`
	token := tab.readSessionToken()
	if status := fetchStatusCode(t, http.MethodGet, apiURL+"/v1/status", http.Header{"Authorization": {"Bearer " + token}}); status != http.StatusOK {
		t.Errorf("status for the session token without an origin is %d; expected 200", status)
	}
	otherSite := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><iframe src="%s"></iframe>`, tab.pageURL)
	}))
	defer otherSite.Close()
	tab.mutex.Lock()
	tab.requestedURLs = nil
	tab.mutex.Unlock()
	runAction(tab, chromedp.Navigate(otherSite.URL))
	if status := evaluateScript[int](tab, fetchStatus, apiURL+"/v1/status", token); status != 0 {
		t.Errorf("another page got the status %d; expected no response", status)
	}
	if tab.mutex.Lock(); slices.ContainsFunc(tab.requestedURLs, func(url string) bool { return strings.HasPrefix(url, "data:text/javascript") }) {
		t.Error("the inbox loaded in another page's frame")
	}
	tab.mutex.Unlock()
	runAction(tab, chromedp.Navigate(strings.Replace(apiURL, "127.0.0.1", "rebound.test", 1)))
	if status := evaluateScript[int](tab, `performance.getEntriesByType('navigation')[0].responseStatus`); status != http.StatusForbidden {
		t.Errorf("status for a rebound host name is %d; expected 403", status)
	}
}

func TestInboxScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("this test only writes the README's picture, and needs -screenshot FILE")
	}
	ctx := startParallelTest(t)
	tab, cluster, expected := startBrowser(ctx, t), startCluster(ctx, t, 12), payloadSet{}
	for name, query := range seedtest.IterateMap(map[string]string{"Tenders": "bidder OR tender", "Council": `"council" NOT football`, "São Paulo": `"sao paulo"`}) {
		checkNoError(t, cluster.Nodes[0].Client.PutWatch(ctx, name, query))
	}
	expected.broadcastTips(ctx, t, cluster.Nodes[1],
		newTip("water", "The water contract had a single bidder, which was registered nine days before the tender."),
		newTip("", "Le barrage nord n’a pas été inspecté depuis trois ans. Les rapports sont des copies."))
	expected.broadcastTips(ctx, t, cluster.Nodes[1],
		newTip("water", "The bidder’s address is a storage unit that the city’s own works department rents."))
	runAction(tab, chromedp.EmulateViewport(1200, 900))
	tab.openInbox(cluster.Nodes[0])
	tab.pressKeys("nThe harbor inspection reports were signed before the inspections took place." + kb.Tab + kb.End + kb.Tab + "harbor" + kb.Tab + kb.Enter)
	tab.waitForText("#outcomes", "Accepted")
	expected.broadcastTips(ctx, t, cluster.Nodes[2], newTip("", "The council votes on the land sale on Friday, in closed session. It is not on the published agenda."))
	tab.pressKeys("nThree of the ships were at sea on the dates in the reports.")
	tab.waitForText("#tips", "land sale")
	checkNoError(t, os.WriteFile(*screenshotPath, runAction(tab, chromedp.CaptureScreenshot()), 0o644))
}
