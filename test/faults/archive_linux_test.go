package faults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskformat"
	"treecast/internal/testutil/networktest"
)

const (
	shortHistory = 5 * second
	// watchedText follows the harness's unique text in a tip.
	watchedText = " The harbor fees are \x00\xff doubled."
	replyText   = "Who has signed it?"
)

// A desk that was off for longer than the history gets what it needs from the archive, whatever a minority of the holders does.
func TestBackfillRestoresWhatADeskHasMissed(t *testing.T) {
	shortenHistory := func(parameters *roster.Parameters) { parameters.HistoryS = uint32(shortHistory / second) }
	networktest.RunScenarios(t, []Scenario{
		{Name: "TenTimesTheHistoryWithFaultyHolders", Spec: Spec{Relays: 10, Desks: 1, EditParameters: shortenHistory}, Run: backfillFromFaultyHolders},
		{Name: "WithoutUDP", Spec: Spec{Relays: 6, Desks: 1, EditParameters: shortenHistory}, Run: backfillWithoutUDP},
	})
}

func backfillWithoutUDP(network *Network, nodes Group) {
	desk := nodes[6]
	nodes.AllowNeedlessGaps()
	network.CheckNoError(desk.Client.PutWatch(network.Context(), "harbor", "harbor"))
	desk.Stop()
	missed := listTip(nodes[5], withText(single, watchedText, 0))
	time.Sleep(4 * shortHistory)
	network.Partition(Group{desk}, udp, "drop")
	desk.Launch()
	network.WaitUntil(setupTimeout, "the desk has backfilled the tip", func() bool {
		return desk.HasWarning(client.WarningUDPBlocked) && strings.Contains(desk.Run("backfill", "tail", "--json", "--config", desk.ConfigFile), missed.GetReceipt().ID)
	})
	network.Heal()
}

func withText(submission client.Submission, text string, size int) client.Submission {
	const uniqueTextSize = 26
	submission.Payload = fmt.Appendf(nil, "%*s%-*s", uniqueTextSize, "", size, text)
	return submission
}

// listTip returns a tip that the directories have listed. A history this short can pass it before its acceptance.
func listTip(sender *Node, submission client.Submission) *Tip {
	tip := sender.Store(submission)
	tip.AllowFailure()
	sender.Network.WaitUntilSettled(minute, tip)
	sender.Network.Check(len(Tips{tip}.Select(client.StateAccepted, client.StateListed)) == 1, "a tip is %s", tip.GetReceipt().State)
	return tip
}

// sendReply bypasses the harness's record, which expects every tip in the readers' logs.
func sendReply(sender *Node, kind client.Kind, to string, secret client.Secret) (id string) {
	receipt, err := sender.Client.Broadcast(sender.Network.Context(), client.Submission{Kind: kind, To: to, Secret: secret, Payload: []byte(replyText), AcceptsExposure: true})
	sender.Network.CheckNoError(err)
	return receipt.ID
}

// startWebhook forwards the matches of the watches of desk. getPost returns the last post with a tip's ID.
func startWebhook(desk *Node) (getPost func(*Tip) client.Entry) {
	var posts sync.Map
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var entry client.Entry
		if json.NewDecoder(request.Body).Decode(&entry) == nil {
			posts.Store(entry.ID, entry)
		}
	}))
	forwarder := desk.NewCommand("forward", "--config", desk.ConfigFile, "--url", webhook.URL, "--cursor-file", desk.Network.NewPath(), "--watch", "*")
	desk.Network.CheckNoError(forwarder.Start())
	desk.Network.Cleanup(func() {
		_, _ = forwarder.Process.Kill(), forwarder.Wait() // It only ends by the signal.
		webhook.Close()
	})
	return func(tip *Tip) client.Entry {
		post, _ := posts.LoadOrStore(tip.GetReceipt().ID, client.Entry{})
		return post.(client.Entry)
	}
}

// forgePieces changes the watched tips in the files of holder, and repairs their checksums, so that it serves them.
func forgePieces(holder *Node, members *roster.Roster) {
	format := diskformat.Format{Magic: "TCpiece\n", Version: 1}
	for _, path := range holder.FindFiles("pieces/*") {
		content, err := os.ReadFile(path)
		holder.Network.CheckNoError(err)
		body, err := diskformat.DecodeDocument(format, members.NetworkID(), content)
		holder.Network.CheckNoError(err)
		forged := bytes.ReplaceAll(bytes.ReplaceAll(body, []byte("doubled"), []byte("dropped")), []byte("weather"), []byte("harbor "))
		holder.Network.CheckNoError(os.WriteFile(path, diskformat.EncodeDocument(format, members.NetworkID(), forged), 0o600))
	}
}

func backfillFromFaultyHolders(network *Network, nodes Group) {
	relays, desk, ctx := nodes[:10], nodes[10], network.Context()
	nodes.AllowNeedlessGaps()
	network.CheckNoError(desk.Client.PutWatch(ctx, "harbor", "harbor"))
	getPost := startWebhook(desk)
	ownSecret, publishedSecret, missedSecret := client.NewSecret(), client.NewSecret(), client.NewSecret()
	own := listTip(desk, client.Submission{Secret: ownSecret})
	published := listTip(relays[5], withText(client.Submission{Secret: publishedSecret}, watchedText, 0))
	network.WaitUntil(deliveryTimeout, "the webhook has the first tip", func() bool { return getPost(published).ID != "" })

	desk.Stop()
	stoppedAt := time.Now()
	load := relays[6:].StartVaryingLoad(24, func(index int) client.Submission {
		if index%5 == 0 {
			return withText(feed, watchedText, 100*(index%40))
		}
		return withText(feed, " The weather is fine.", 1000)
	})
	questionID := sendReply(relays[4], client.KindQuestion, own.GetReceipt().ID, client.NewSecret())
	retraction := listTip(relays[5], client.Submission{Kind: client.KindRetraction, Secret: publishedSecret})
	missed := listTip(relays[4], withText(client.Submission{Secret: missedSecret}, watchedText, 0))
	correction := listTip(relays[4], client.Submission{Kind: client.KindCorrection, Secret: missedSecret})
	searched := listTip(relays[5], withText(single, " The bridge is unsafe.", 0))
	time.Sleep(time.Until(stoppedAt.Add(10 * shortHistory)))
	load.Stop()
	tips := network.ListTips(stoppedAt)
	for _, tip := range tips {
		tip.AllowFailure()
	}
	network.WaitUntilSettled(minute, tips...)
	tips = tips.Select(client.StateAccepted, client.StateListed)
	network.Check(len(tips) > piece.Length && len(tips) < piece.RangeLength-100, "the test has sent %d tips; expected several pieces of one range", len(tips))
	time.Sleep(3 * shortHistory)

	// Of the five holders, one forges, one never answers, and one is down. At first the other two are out of reach too.
	encodedRoster, err := os.ReadFile(desk.Config.RosterFile)
	network.CheckNoError(err)
	members, err := roster.Parse(encodedRoster, desk.Config.OperatorKey)
	network.CheckNoError(err)
	indexes, _ := piece.NewAssignment(members).ListHolders(0)
	var holders Group
	for _, index := range indexes {
		holders = append(holders, relays[index])
	}
	network.Check(len(holders) == 5, "the range has %d holders", len(holders))
	forgePieces(holders[0], members)
	holders[2].Kill()
	network.FilterPackets(Group{desk}, holders[1:2], tcp, "drop")
	network.RefuseConnections(Group{desk}, holders[3:])
	desk.Launch()
	desk.WaitForStatus("no holder has supplied its gap", func(status client.Status) bool { return status.Backfill.State == client.BackfillUnavailable })
	backfill := desk.GetStatus().Backfill
	network.Check(backfill.FetchedCount == 0 && backfill.CountMissing() >= uint64(len(tips)),
		"after only forged pieces of %d tips, the status is %+v", len(tips), backfill)
	network.Heal()
	network.FilterPackets(Group{desk}, holders[1:2], tcp, "drop")
	runCommand := func(arguments ...string) string { return desk.Run(append(arguments, "--config", desk.ConfigFile)...) }
	network.Check(strings.Contains(runCommand("backfill", "--wait", "2m"), "Backfill: complete"), "the command does not report the end")

	archived := map[string]client.Entry{}
	for line := range strings.Lines(runCommand("backfill", "tail", "--json")) {
		var entry client.Entry
		network.CheckNoError(json.Unmarshal([]byte(line), &entry))
		network.Check(entry.IsArchived && archived[entry.ID].ID == "", "the entry %s is not marked as archived, or is repeated", line)
		archived[entry.ID] = entry
	}
	for _, tip := range tips {
		entry, isNeeded := archived[tip.GetReceipt().ID], bytes.Contains(tip.GetPayload(), []byte(watchedText)) || tip == retraction || tip == correction
		network.Check(isNeeded == (entry.ID != ""), "the tip %q is needed: %t, but backfill has %+v", tip.GetPayload(), isNeeded, entry)
		if delete(archived, entry.ID); isNeeded {
			network.WaitUntil(deliveryTimeout, "the webhook has "+entry.ID, func() bool { return getPost(tip).IsArchived })
			network.Check(bytes.Equal(entry.Payload, tip.GetPayload()) && bytes.Equal(getPost(tip).Payload, tip.GetPayload()), "the tip %s is altered", entry.ID)
		}
	}
	network.Check(len(archived) == 0, "backfill has %d tips that were not sent", len(archived))
	network.Check(getPost(retraction).TipID == published.GetReceipt().ID && getPost(missed).Status == client.StatusCorrected, "the webhook cannot link an amendment")
	stored, err := desk.Client.GetMessage(ctx, published.GetReceipt().ID)
	network.Check(err == nil && stored.Status == client.StatusRetracted, "the published tip has the status %q: %v", stored.Status, err)
	network.Check(desk.CountMissing(tips...) == len(tips), "the log has a backfilled tip")

	desk.Restart()
	replies, err := desk.Client.ListReplies(ctx, ownSecret, "")
	network.Check(err == nil && len(replies.Replies) == 1 && replies.Replies[0].IsArchived && string(replies.Replies[0].Payload) == replyText,
		"the replies are %+v: %v", replies, err)
	later, err := desk.Client.ListReplies(ctx, ownSecret, replies.NextCursor)
	network.Check(err == nil && len(later.Replies) == 0, "the replies after the cursor are %+v: %v", later, err)
	sendReply(desk, client.KindAnswer, questionID, ownSecret)
	sendReply(desk, client.KindQuestion, missed.GetReceipt().ID, client.NewSecret())

	var result client.Entry
	network.CheckNoError(json.Unmarshal([]byte(runCommand("backfill", "search", "bridge", "--since", "1h", "--json")), &result))
	network.Check(result.IsArchived && bytes.Equal(result.Payload, searched.GetPayload()), "the search has found %+v", result)
	network.Check(strings.Contains(runCommand("search", "bridge"), "[archived]"), "the command search lacks the result")
	runCommand("backfill", "end")
	network.Check(!strings.Contains(runCommand("search", "bridge"), "[archived]"), "the result has outlasted its search")
}
