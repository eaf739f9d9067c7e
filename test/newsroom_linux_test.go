package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/networktest"
	"treecast/internal/testutil/require"
	"treecast/internal/testutil/seedtest"
	"treecast/internal/testutil/texttest"
)

const (
	// A node's public channels carry 20 tips a second together. Each waits for the disk at every tip.
	feedChannelCount, channelTipRate = 2, 9

	newsroomSpam  = "Win at the casino by the port, with free wine after school"
	portRumor     = "A crane at the container port has been standing idle since the storm, and nobody will say who pays for the repair."
	schoolRumor   = "The school on the hill will close after the summer, and its pupils are to be sent across the river by bus."
	newsroomDecoy = "An important report on preschools: "
)

// newsroomLoad is a stream of public tips. Of each 20, two are spam, two are copies of rumors, and the rest match no beat.
type newsroomLoad struct {
	stop    func()
	mutex   sync.Mutex
	stored  payloadSet
	endTime time.Time
}

func startNewsroomLoad(ctx context.Context, t *testing.T, feeds []devnet.Node) *newsroomLoad {
	load, corpus := &newsroomLoad{stored: payloadSet{}}, texttest.NewCorpus(1000)
	loadCtx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	load.stop = sync.OnceFunc(func() {
		cancel()
		workers.Wait()
		load.endTime = time.Now()
	})
	t.Cleanup(load.stop)
	for index, feed := range slices.Repeat(feeds, feedChannelCount) {
		// A notification has the text of a match only among the last 50, so only one channel repeats the port's rumor.
		special := []string{newsroomSpam, []string{portRumor, schoolRumor}[min(index, 1)], newsroomSpam + "!", schoolRumor}
		random, startTime := seedtest.NewRandom(fmt.Sprint("channel ", index)), time.Now()
		workers.Go(func() {
			for serial := 0; loadCtx.Err() == nil; serial++ {
				// The invented languages from the third on have no Latin letters.
				text := newsroomDecoy + string(corpus[2+random.IntN(len(corpus)-2)].GenerateText(random, 100+random.IntN(2000)))
				if serial%5 == 0 {
					text = []string{"", "FWD: "}[random.IntN(2)] + special[serial/5%len(special)]
				}
				time.Sleep(time.Until(startTime.Add(time.Duration(serial) * time.Second / channelTipRate)))
				receipt, err := submitUntilAdmitted(ctx, feed, client.Submission{Channel: fmt.Sprint(index), IsPublic: true, Payload: []byte(text)}, 0)
				if err != nil {
					t.Errorf("feed %d: %v", feed.Index, err)
					return
				}
				load.mutex.Lock()
				load.stored[receipt.ID] = text
				load.mutex.Unlock()
			}
		})
	}
	return load
}

// listIDs returns those of the stored tips that contain text.
func (load *newsroomLoad) listIDs(text string) (ids []string) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	for id, stored := range load.stored {
		if strings.Contains(stored, text) {
			ids = append(ids, id)
		}
	}
	return ids
}

// followOnly unfollows the watch with the name other, in the page.
func (tab *browser) followOnly(name, other string) {
	tab.waitForTexts("#watches button", "two watches", func(texts []string) bool { return len(texts) == 2 })
	tab.openWatch(other)
	tab.activateControl("#follow-watch")
	tab.waitForWatches(name + "|" + other + "not followed")
	tab.activateControl("#show-all")
}

// TestNewsroomWorksFromTheStream offers 36 tips/s, and with -long 234. A slow machine sends fewer, and no check depends on their number.
func TestNewsroomWorksFromTheStream(t *testing.T) {
	const tipText = "The port authority has backdated the dredging permit."
	findBrowser(t)
	ctx, feedCount := startParallelTest(t), 2
	if networktest.RunsLong() {
		feedCount = 13
	}
	var https config.HTTPS
	cluster, desk := startDeviceClusterOfSize(ctx, t, &https, feedCount+3, func(parameters *roster.Parameters) { parameters.TreesPerRound = 1 })
	source := cluster.Nodes[feedCount+1]
	runAsHolder(t, desk, "watch", "add", "ports", "(port OR dredg*) lang:en")
	runAsHolder(t, desk, "watch", "add", "schools", "school")
	runAsHolder(t, desk, "exclude", "add", "spam", "casino")
	webhook := startChatWebhook(t)
	startCommand(t, "forward", "--config", desk.ConfigFile, "--url", webhook.url, "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--format", "slack", "--watch", "ports")
	waitForChat := func(expected string) {
		t.Helper()
		waitUntil(ctx, t, "the chat has "+expected, func() bool { return strings.Contains(webhook.readText(), expected) })
	}

	// Ana has a phone and may send. Ben has a laptop and only reads.
	ana, ben := startPhone(ctx, t, desk), startPhone(ctx, t, desk)
	runAction(ben, chromedp.EmulateViewport(1280, 800))
	ana.pairWithLink(runAsHolder(t, desk, "device", "pair", "ana-phone", "--person", "ana", "--scope", "send"))
	ben.pairWithLink(runAsHolder(t, desk, "device", "pair", "ben-laptop", "--person", "ben"))
	ana.followOnly("ports", "schools")
	ben.followOnly("schools", "ports")
	evaluateScript[chromedp.Void](ana, `navigator.serviceWorker.ready.then((registration) => {
		window.registration = registration;
		window.shownTexts = [];
		const show = registration.showNotification.bind(registration);
		registration.showNotification = (title, options) => show(title, options).then(() => shownTexts.push(title + ': ' + options.body));
		document.getElementById('notifies').click();
	})`)
	waitUntil(ctx, t, "Ana can ask for the text", func() bool {
		return !evaluateScript[bool](ana, `document.getElementById('notifies-with-content').disabled`)
	})
	evaluateScript[chromedp.Void](ana, `document.getElementById('notifies-with-content').click(), void Object.defineProperty(document, 'hidden', {value: true, configurable: true})`)
	waitForNotification := func(expected string) {
		t.Helper()
		waitUntil(ctx, t, "Ana is notified of "+expected, func() bool {
			return evaluateScript[bool](ana, `shownTexts.some((text) => text.startsWith('ports: ') && text.includes(%s))`, expected)
		})
	}

	startTime, load := time.Now(), startNewsroomLoad(ctx, t, cluster.Nodes[1:][:feedCount])
	waitForNotification(portRumor)
	sourcePassphrase, err := source.Client.CreateKeyring(ctx)
	checkNoError(t, err)
	sendFromSource := func(submission client.Submission) client.Receipt {
		receipt, err := submitUntilAdmitted(ctx, source, submission, 0)
		checkNoError(t, err)
		waitUntilAccepted(ctx, t, source, receipt)
		return receipt
	}
	tip := sendFromSource(client.Submission{Payload: []byte(tipText), Passphrase: sourcePassphrase})
	waitForNotification(tipText)
	waitForChat(`Unverified tip ` + tip.ID + `\n│ ` + tipText)

	// The notification opens her beat, where the copies take one row, and she asks the sender.
	evaluateScript[chromedp.Void](ana, `delete document.hidden, navigator.serviceWorker.dispatchEvent(new MessageEvent('message')), undefined`)
	ana.waitForText("#feed-title", "ports")
	ana.activateControl(`.tip[data-id="` + tip.ID + `"] .reply`)
	ana.waitForText("#question-tip", tipText)
	ana.fillField("#question", conversationQuestion)
	ana.activateControl("#send-question")
	anaPassphrase := ana.createKeyring()
	ana.waitForText("#question-dialog [role=status]", "Accepted")
	ana.checkOnScreen("#question-dialog [role=status]")

	// The source answers while her desk is down, and her phone loads the page again afterwards.
	cluster.KillNode(desk.Index)
	var sent []client.KeyringEntry
	var questions client.ReplyList
	waitUntil(ctx, t, "the source has the question", func() bool {
		sent, err = source.Client.ListKeyring(ctx, sourcePassphrase)
		checkNoError(t, err)
		questions, err = source.Client.ListReplies(ctx, sent[0].Secret, "")
		checkNoError(t, err)
		return len(questions.Replies) > 0
	})
	require.Equal(t, "question", string(questions.Replies[0].Payload), conversationQuestion)
	answer := sent[0].NewSubmission(client.KindAnswer, []byte(conversationAnswer))
	answer.To = questions.Replies[0].ID
	sendFromSource(answer)
	restartNode(ctx, t, cluster, desk.Index)
	runAction(ana, chromedp.Navigate("https://"+https.GetHost()))
	ana.activateControl("#show-replies")
	ana.enterPassphrase(anaPassphrase)
	ana.waitForText("#keyring-entries blockquote", conversationAnswer)
	ana.checkOnScreen("#keyring-entries li")
	ana.activateControl("#close-keyring")

	sendFromSource(sent[0].NewSubmission(client.KindRetraction, []byte(conversationRetraction)))
	waitForChat(`Retraction of tip ` + tip.ID + `\n│ ` + conversationRetraction)
	load.stop()
	t.Logf("%d tips at %.0f a second", len(load.stored), float64(len(load.stored))/load.endTime.Sub(startTime).Seconds())

	// The desk has every tip once, the chat has exactly Ana's beat, and her reading has left Ben's count alone.
	entries, err := desk.WaitForMessages(ctx, len(load.stored)+2)
	checkNoError(t, err)
	checkNoError(t, devnet.CheckDeliveries(slices.DeleteFunc(entries, func(entry client.Entry) bool { return entry.AuthorKey != "" }), load.stored))
	for _, id := range load.listIDs(portRumor) {
		waitForChat("Unverified tip " + id)
	}
	for _, unexpected := range []string{"casino", "report", "school", conversationQuestion, conversationAnswer} {
		require.Equal(t, "the chat has "+unexpected, strings.Contains(webhook.readText(), unexpected), false)
	}
	ana.openWatch("ports")
	ana.waitForText(".tip[data-kind=retraction], .tip[data-status=retracted]", conversationRetraction)
	ana.waitForText("[data-action=similar]", "similar")
	require.Equal(t, "the page is wider than the phone", evaluateScript[bool](ana, `document.documentElement.scrollWidth > 390`), false)
	ben.waitForTexts("#watches button", "all copies as new", func(texts []string) bool {
		return strings.ReplaceAll(strings.Join(texts, "|"), ",", "") == fmt.Sprintf("schools%d new|portsnot followed", len(load.listIDs(schoolRumor)))
	})
	ben.openWatch("schools")
	ben.waitForTexts(".tip > .tip-text", "one row for all copies", func(texts []string) bool { return len(texts) == 1 && strings.HasSuffix(texts[0], schoolRumor) })
	for _, device := range []*browser{ana, ben} {
		device.mutex.Lock()
		require.Equal(t, "problems", fmt.Sprint(device.problems), "[]")
		device.mutex.Unlock()
	}
}
