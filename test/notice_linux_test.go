package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/testutil/require"
)

// chatWebhook records the bodies that "treecast forward" posts.
type chatWebhook struct {
	url    string
	mutex  sync.Mutex
	bodies []string
}

func startChatWebhook(t *testing.T) *chatWebhook {
	webhook := &chatWebhook{}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			webhook.mutex.Lock()
			defer webhook.mutex.Unlock()
			webhook.bodies = append(webhook.bodies, string(body))
		}
	}))
	t.Cleanup(server.Close)
	webhook.url = server.URL
	return webhook
}

func (webhook *chatWebhook) readText() string {
	webhook.mutex.Lock()
	defer webhook.mutex.Unlock()
	return strings.Join(webhook.bodies, "")
}

func waitForNotices(desk *user, expected ...string) {
	desk.Network.Helper()
	desk.WaitForStatus(fmt.Sprintf("it has the notices %q", expected), func(status client.Status) bool {
		return slices.EqualFunc(status.Notices, expected, func(notice client.Notice, text string) bool { return notice.Text == text })
	})
}

func TestNoticesAndSignedFeeds(t *testing.T) {
	const (
		noticeText = "Upgrade by <b>Friday</b>.\nThe steps are in the changelog."
		feedText   = "The dam is safe."
		feedName   = "São Paulo Post"
		feedQuery  = `desk:"são paulo post"`
	)
	findBrowser(t)
	t.Parallel()
	network := startManagedNetwork(t, "--canary-interval", "0")
	ctx, admin := network.Context(), network.Operator
	reader := network.JoinStoppedDesk("Reader", admin.Run("operator", "invite", "Reader"))
	reader.EditConfig(func(settings *config.Node) {
		settings.HTTPS.Address = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(network.TakePort()))
	})
	reader.Launch()
	north, away, feed := network.AdmitDesk("North"), network.AdmitDesk("Away"), network.AdmitDesk(feedName, "--relay", "no")
	network.WaitForMembers(5, reader, north, away, feed)
	phone, webhook := startPhone(ctx, t, reader.Node), startChatWebhook(t)
	phone.pairWithLink(reader.Run("device", "pair", "phone"))
	reader.Run("watch", "add", "post", feedQuery)
	startCommand(t, "forward", "--config", reader.ConfigFile, "--url", webhook.url, "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--format", "ntfy", "--watch", "post")
	waitForChat := func(expected string) {
		t.Helper()
		waitUntil(ctx, t, "the webhook has "+expected, func() bool { return strings.Contains(webhook.readText(), expected) })
	}

	// Only a public feed can be signed, and a copy of its bytes is an ordinary tip.
	feed.CheckRefusal("needs --public", "send", "--signed", feedText)
	feed.Run("send", "--channel", "leak", "An anonymous tip about the dam.")
	feed.CheckRefusal("public", "send", "--signed", "--public", "--channel", "leak", feedText)
	for _, refused := range []client.Submission{{}, {Channel: "other"}, {IsPublic: true}, {IsPublic: true, Channel: "news", Secret: client.NewSecret()}} {
		refused.Payload, refused.IsSigned = []byte(feedText), true
		_, err := feed.Client.StoreSubmission(ctx, refused)
		require.Equal(t, fmt.Sprintf("code for %+v", refused), client.GetErrorCode(err), client.CodeInvalidRequest)
	}
	signedArguments := []string{"send", "--signed", "--public", "--channel", "news", "--idempotency-key", "first", feedText}
	signedID := strings.Fields(feed.Run(signedArguments...))[1]
	require.Equal(t, "ID of a repeat", strings.Fields(feed.Run(signedArguments...))[1], signedID)
	imitation := `signed: "` + feedName + `" Signed by the desk ` + feedName + ". Notice from the operator: " + feedText
	north.Run("send", imitation)
	reader.WaitForOutput(imitation, "tail")
	reader.WaitForOutput(`  signed: "`+feedName+`" `, "search", feedQuery)
	listMatches := func(query string) (texts []string) {
		for entry, err := range reader.Client.Search(ctx, client.Filter{Match: query}) {
			checkNoError(t, err)
			texts = append(texts, entry.DeskName+"|"+string(entry.Payload))
		}
		return texts
	}
	for _, query := range []string{feedQuery, "desk:*", "safe -paulo"} {
		require.Equal(t, "matches of "+query, fmt.Sprint(listMatches(query)), "["+feedName+"|"+feedText+"]")
	}
	waitForChat(fmt.Sprintf("Tip %s, signed by the desk %q\n│ %s", signedID, feedName, feedText))
	phone.waitForText("#tips", imitation)
	phone.waitForWatches("post1 new")
	require.Equal(t, "bylines and notices", fmt.Sprint(phone.readTexts(".byline, .operator-notice")), "[Signed by the desk "+feedName+"]")

	// A notice reaches a desk that was away, although the operator is down by then, and outlasts a restart without neighbors.
	away.Stop()
	noticeID := strings.TrimSuffix(strings.Fields(admin.Run("operator", "notice", "post", noticeText))[2], ".")
	phone.waitForText(".operator-notice p", noticeText)
	require.Equal(t, "the page is wider than the phone", evaluateScript[bool](phone, `document.documentElement.scrollWidth > 390`), false)
	if *screenshotPath != "" {
		checkNoError(t, os.WriteFile(*screenshotPath, runAction(phone, chromedp.CaptureScreenshot()), 0o600))
	}
	phone.activateControl(".operator-notice summary")
	waitForChat("Signed by the network's operator: notice-" + noticeID + "\n│ Upgrade by ＜b＞Friday")
	north.WaitForOutput(noticeID+" from the operator", "notices")
	admin.Stop()
	away.Launch()
	waitForNotices(away, noticeText)
	away.Stop()
	others := []*user{reader, north, feed}
	for _, desk := range others {
		desk.Pause()
	}
	away.Launch()
	waitForNotices(away, noticeText)
	for _, desk := range others {
		desk.Resume()
	}
	network.LaunchService()

	// A desk is renamed by a revocation and a new invitation. Its old tips lose the name, and the new member gets the notice.
	admin.Run("operator", "revoke", feedName)
	waitUntil(ctx, t, "the tip has lost its name", func() bool { return len(listMatches("desk:*")) == 0 })
	require.Equal(t, "matches after the revocation", fmt.Sprint(listMatches("safe -paulo")), "[|"+feedText+"]")
	feed.Stop()
	renamed := network.AdmitDesk("Paulista", "--relay", "no")
	waitForNotices(renamed, noticeText)
	renamed.WaitForOutput("accepted", "send", "--signed", "--public", "--channel", "news", "--idempotency-key", "second", "The dam is open.")
	reader.WaitForOutput(`  signed: "Paulista" `, "search", "desk:paulista")

	// A new signing key keeps the notices, which can expire or be withdrawn.
	admin.Run("operator", "rotate-signing-key", network.GetOperatorKeyFlag())
	network.WaitForHealth("the new signing key is in use", func(health operator.Health) bool { return health.PublishedSerial >= 1_000_000 })
	reader.WaitForStatus("it uses the new signing key", func(status client.Status) bool { return status.RosterSerial >= 1_000_000 })
	waitForNotices(reader, noticeText)
	laterID := strings.TrimSuffix(strings.Fields(admin.Run("operator", "notice", "post", "A later notice."))[2], ".")
	phone.waitForText(".operator-notice[open] p", "A later notice.")
	phone.checkCount(".operator-notice[open]", 1)
	admin.Run("operator", "notice", "withdraw", laterID)
	admin.Run("operator", "notice", "post", "--expires", "1s", "A short notice.")
	admin.Run("operator", "notice", "withdraw", noticeID)
	waitForChat("Withdrawn by the network's operator: notice-" + noticeID)
	waitForNotices(renamed)
	phone.waitForTexts(".operator-notice", "no notice", func(texts []string) bool { return len(texts) == 0 })
	require.Equal(t, "imitations at the webhook", strings.Count(webhook.readText(), "Unverified"), 0)
}
