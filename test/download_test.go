package test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

// countOutcomes returns how often the log of node has each ID as a delivery or a skip, and checks the order of each channel.
func countOutcomes(ctx context.Context, t *testing.T, node devnet.Node) (delivered, skipped map[string]int) {
	delivered, skipped, sequences := map[string]int{}, map[string]int{}, map[string]uint32{}
	_, err := node.Client.ReadToEnd(ctx, "", func(entry client.Entry) error {
		if entry.Gap != nil {
			for _, id := range entry.Gap.IDs {
				skipped[id]++
			}
		} else if delivered[entry.ID]++; entry.Sequence != sequences[entry.Tag]+1 {
			return fmt.Errorf("sequence %d follows %d", entry.Sequence, sequences[entry.Tag])
		}
		sequences[entry.Tag] = max(sequences[entry.Tag], entry.Sequence)
		return nil
	})
	checkNoError(t, err)
	return delivered, skipped
}

func TestDeskKeepsItsDownloadBudgetAndReportsWhatItSkips(t *testing.T) {
	const deskIndex, budgetMbit = 6, 0.4
	ctx := startParallelTest(t)
	cluster := createClusterWithMembers(t, deskIndex+1, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.MaxBroadcastRate, members[deskIndex].IsRelay = 60, false
	})
	desk := cluster.Nodes[deskIndex]
	checkOutput := func(expected string, arguments ...string) {
		t.Helper()
		output, _ := exec.CommandContext(ctx, "treecast", append(arguments, "--config", desk.ConfigFile)...).CombinedOutput()
		if !strings.Contains(string(output), expected) {
			t.Errorf("%s printed %.500q; expected %q", arguments[0], output, expected)
		}
	}
	setBudget := func(mbitsPerSecond float64) {
		desk.Config.DownloadMbitsPerSecond = mbitsPerSecond
		checkNoError(t, config.Save(desk.ConfigFile, desk.Config))
	}
	readReceivedSize := func() uint64 {
		status, err := desk.Client.GetStatus(ctx)
		checkNoError(t, err)
		return status.Counters["transport_link_bytes_received"] + status.Counters["transport_datagram_bytes_received"]
	}
	setBudget(0.25)
	checkNoError(t, cluster.StartAll(ctx))
	checkOutput("download_mbit_s is 0.25; expected at least 0.31", "status")
	status, err := desk.Client.GetStatus(ctx)
	checkNoError(t, err)
	if _, isWarned := status.FindWarning("download_budget_exceeded"); !isWarned || status.Download.MbitPerSecond <= 0.3 || status.Download.MbitPerSecond > 0.31 {
		t.Errorf("the warnings are %v, and the budget is %+v; expected download_budget_exceeded and the minimum", status.Warnings, status.Download)
	}
	cluster.StopAll()
	setBudget(budgetMbit)
	checkNoError(t, cluster.StartAll(ctx))

	long, short := payloadSet{}, payloadSet{}
	startedAt, startSize := time.Now(), readReceivedSize()
	// No submission waits for another, or a slow disk would keep the load within the budget.
	var mutex sync.Mutex
	var requests sync.WaitGroup
	startSubmission := func(stored payloadSet, sender devnet.Node, submission client.Submission) {
		requests.Go(func() {
			receipt, err := submitUntilAdmitted(ctx, sender, submission, 0)
			if err != nil {
				t.Errorf("node %d: %v", sender.Index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			stored[receipt.ID] = string(submission.Payload)
		})
	}
	for step := range 200 {
		for _, sender := range cluster.Nodes[:3] {
			startSubmission(long, sender, client.Submission{Payload: generatePayload(4096), Channel: "feed", IsPublic: true})
		}
		if step%20 == 10 {
			startSubmission(short, cluster.Nodes[0], client.Submission{Payload: generatePayload(100), Channel: "feed", IsPublic: true})
			startSubmission(short, cluster.Nodes[0], newTip("", "short"))
		}
		time.Sleep(80 * time.Millisecond)
	}
	if requests.Wait(); t.Failed() {
		return
	}
	long.broadcastTips(ctx, t, desk, client.Submission{Payload: generatePayload(4096)})
	receivedMbit := 8e-6 * float64(readReceivedSize()-startSize)
	elapsed := time.Since(startedAt)
	t.Logf("the desk received %.2f Mbit in %v", receivedMbit, elapsed)
	if limit := budgetMbit * (elapsed + 2*time.Second).Seconds(); receivedMbit > limit {
		t.Errorf("the desk received %.2f Mbit; expected at most %.2f", receivedMbit, limit)
	}

	var delivered, skipped map[string]int
	waitUntil(ctx, t, "the desk has skipped a tip", func() bool {
		_, skipped = countOutcomes(ctx, t, desk)
		return len(skipped) > 0
	})
	checkOutput("Download: a budget of 0.4 Mbit/s", "status")
	checkOutput("skipped to keep the download budget", "tail")
	cluster.KillNode(deskIndex)
	setBudget(0)
	restartNode(ctx, t, cluster, deskIndex)
	waitUntil(ctx, t, "each tip is delivered or skipped", func() bool {
		delivered, skipped = countOutcomes(ctx, t, desk)
		return len(delivered)+len(skipped) >= len(long)+len(short)
	})
	for _, submitted := range []payloadSet{long, short} {
		for id := range submitted {
			if delivered[id]+skipped[id] != 1 || short[id] != "" && skipped[id] > 0 {
				t.Fatalf("a tip of %d bytes has %d deliveries and %d skips", len(submitted[id]), delivered[id], skipped[id])
			}
		}
	}
}

func TestInboxCountsSkipsAndKeepsThemOutOfTheList(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("first word")
	f.openPage()
	f.waitForText("#tips", "first word")
	now := clock.Network(time.Now().UnixNano())
	f.waitForTexts("#gap-notice", "a notice of any gap", func(texts []string) bool {
		f.log.AppendGap(inbox.Gap{Until: now}, now)
		return strings.Contains(strings.Join(texts, ""), "Missing")
	})
	for index := range byte(200) {
		f.log.AppendGap(inbox.NewSkip(message.GetHour(now), message.ID{index}), now)
	}
	f.appendTips("second word")
	f.waitForText("#gap-notice", "Skipped: 200 tips")
	f.waitForText("#tips", "second word")
	if text := strings.Join(f.readTexts("#tips"), ""); strings.Contains(text, "Skipped") {
		t.Errorf("the list has skips: %q", text)
	}
	f.pressKeys("/word" + kb.Enter)
	f.waitForText("#tips", "Skipped: 200 tips")
	f.waitForText("#tips", "first word")
}
