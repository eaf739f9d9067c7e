package faults

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/wait"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/networktest"
)

// One "send" whose answer is lost in a tunnel reports its tip as accepted, and broadcasts it once.
func TestSendOutlastsALostAnswer(t *testing.T) {
	const outage = 140 * second // The node has then erased the accepted tip.
	networktest.RunScenarios(t, []Scenario{
		{Name: "ConnectionStallsFor140Seconds", Spec: Spec{Relays: 6}, IsLong: true, Run: func(network *Network, nodes Group) {
			sendThroughTunnel(nodes[5], `"id"`, true, func() { _ = wait.Sleep(network.Context(), outage) })
		}},
		{Name: "TunnelIsDownFor140Seconds", Spec: Spec{Relays: 6}, IsLong: true, Run: func(network *Network, nodes Group) {
			sendThroughTunnel(nodes[5], `"id"`, false, func() { _ = wait.Sleep(network.Context(), outage) })
		}},
		{Name: "NodeRestartsAfterTheAcceptance", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
			isAccepted := sendThroughTunnel(nodes[5], `"accepted"`, false, nodes[5].Restart, "--idempotency-key", "key")
			network.Check(isAccepted, "send has failed")
		}},
	})
}

// sendThroughTunnel loses the first answer about a broadcast that contains trigger, and then calls runOutage.
// Meanwhile that connection hangs if stalls is set, and otherwise every request fails.
func sendThroughTunnel(sender *Node, trigger string, stalls bool, runOutage func(), flags ...string) (isAccepted bool) {
	var hasBegun, hasEnded atomic.Bool
	network, settings, configFile := sender.Network, sender.Config, sender.Network.NewPath()
	forwarder := sender.NewAPIProxy()
	tunnel := apitest.StartServer(network.T, settings.APIToken, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !stalls && hasBegun.Load() && !hasEnded.Load() {
			panic(http.ErrAbortHandler)
		}
		answer := httptest.NewRecorder()
		forwarder.ServeHTTP(answer, request)
		if strings.HasPrefix(request.URL.Path, "/v1/broadcasts") && strings.Contains(answer.Body.String(), trigger) && !hasBegun.Swap(true) {
			network.Poll(hour, func() bool { return !stalls || hasEnded.Load() })
			panic(http.ErrAbortHandler)
		}
		for name, values := range answer.Header() {
			writer.Header()[name] = values
		}
		writer.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(writer) // The client may have given up.
	}))
	settings.APIAddress = netip.MustParseAddrPort(strings.TrimPrefix(tunnel.URL, "http://"))
	network.CheckNoError(config.Save(configFile, settings))
	var output strings.Builder
	command := sender.NewCommand(append([]string{"send", "--config", configFile, "--timeout", "190s", "tip"}, flags...)...)
	command.Stderr = &output
	network.CheckNoError(command.Start())
	network.WaitUntil(minute, "an answer is lost", hasBegun.Load)
	runOutage()
	hasEnded.Store(true)
	err := command.Wait()
	network.Logf("send has ended with the error %v: %s", err, &output)
	time.Sleep(8 * second)
	deliveryCount := len(network.Nodes[2].ReadMessages())
	network.Check(deliveryCount == 1, "the tip was delivered %d times; expected once", deliveryCount)
	return err == nil
}

// After a suspension, the web inbox's request lists the newest tips first.
func TestNewestTipIsListedFirst(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "SuspensionDuringACatchUp", Spec: Spec{Relays: 8}, IsLong: true, Run: func(network *Network, nodes Group) {
			const liveAge = 35 * second // This exceeds the 30 s for which a tip counts as live.
			senders, desk := nodes[:7], nodes[7]
			desk.Stop()
			senders.ForEach(func(sender *Node) { sender.BroadcastMany(620, largeFeed) })
			time.Sleep(liveAge)
			senders.ForEach(func(sender *Node) { sender.BroadcastMany(12, selectChannel(feed, 1)) })
			desk.LimitBandwidth(1000, unlimitedKbits, 30_000) // The catch-up then outlasts the next steps.
			desk.Launch()
			desk.WaitForAPI()
			network.WaitUntil(minute, "the catch-up has begun", func() bool { return len(desk.ReadMessages()) >= 50 })
			desk.WaitForTips(deliveryTimeout, senders[2].Store(selectChannel(feed, 2))) // This tip arrives live.
			network.Check(desk.GetStatus().IsCatchingUp, "the catch-up has ended before the suspension")
			desk.Pause()
			network.RemoveBandwidthLimits()
			time.Sleep(20 * second)
			newest := senders[1].Broadcast(single)
			time.Sleep(liveAge)
			desk.Resume()
			rows, messages := listInboxRows(desk), desk.ReadMessages()
			isNewest := func(entry client.Entry) bool { return entry.ID == newest.GetReceipt().ID }
			network.Check(isNewest(rows[0]), "the first row is not the newest tip, which has the index %d among %d in the log", slices.IndexFunc(messages, isNewest), len(messages))
		}},
		{Name: "SuspensionsUnderTraffic", Spec: Spec{Relays: 12}, IsLong: true, Run: func(network *Network, nodes Group) {
			for range 4 {
				load := nodes[1:4].StartLoad(30, feed)
				time.Sleep(3 * second)
				nodes[9:].ForEach(func(desk *Node) {
					for cursor := desk.GetStatus().EndCursor; desk.GetStatus().EndCursor == cursor; {
						time.Sleep(2 * time.Millisecond) // The suspension begins among the arrivals of a round.
					}
					desk.Pause()
				})
				time.Sleep(20 * second)
				load.Stop()
				recent := network.ListTips(time.Now().Add(-10 * second))
				time.Sleep(4 * second)
				nodes[9:].Resume()
				nodes[9:].ForEach(func(desk *Node) {
					firstID := listInboxRows(desk)[0].ID
					isRecent := slices.ContainsFunc(recent, func(tip *Tip) bool { return tip.GetReceipt().ID == firstID })
					network.Check(isRecent, "the first row of %s is over 10 s older than the newest tip", desk.Name)
				})
			}
		}},
	})
}

// listInboxRows waits until desk has caught up, and makes the first request of the web inbox.
func listInboxRows(desk *Node) []client.Entry {
	network := desk.Network
	desk.WaitForTips(setupTimeout, network.ListTips(time.Time{}).SelectStored()...)
	desk.WaitUntilReady(setupTimeout)
	request, err := http.NewRequest(http.MethodGet, desk.Config.APIURL()+"/v1/messages/search?limit=50&reorder_until="+desk.GetStatus().EndCursor, nil)
	network.CheckNoError(err)
	request.Header.Set("Authorization", "Bearer "+desk.Config.APIToken)
	response, err := http.DefaultClient.Do(request)
	network.CheckNoError(err)
	defer response.Body.Close()
	var page client.Page
	network.CheckNoError(json.NewDecoder(response.Body).Decode(&page))
	network.Check(len(page.Entries) > 0, "the first page of %s is empty", desk.Name)
	return page.Entries
}
