package test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/inboxlog"
)

// TestUpgradeWithCheckpoints follows the steps of CHANGELOG.md for an upgrade from a release that has checkpoints, one host at a time.
func TestUpgradeWithCheckpoints(t *testing.T) {
	if *previousRelease == "" {
		t.Skip("-previous-release is not set")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	runConcurrently(t, map[string]func(*testing.T){
		"Devnet":        func(t *testing.T) { checkDevnetUpgrade(t, newSegment(ctx, t, ipv4Prefix, 1500)) },
		"OperatorFirst": func(t *testing.T) { checkChainUpgrade(t, newSegment(ctx, t, ipv4Prefix, 1500), true) },
		"OperatorLast":  func(t *testing.T) { checkChainUpgrade(t, newSegment(ctx, t, ipv4Prefix, 1500), false) },
		"CursorFile":    func(t *testing.T) { checkCursorFileUpgrade(ctx, t) },
	})
}

// checkCursorFileUpgrade continues a feed with the files that the earlier release's forward has written.
func checkCursorFileUpgrade(ctx context.Context, t *testing.T) {
	desk, secret, cursorPath, keys := startCluster(ctx, t, 4).Nodes[3], client.NewSecret(), filepath.Join(t.TempDir(), "cursor"), make(chan string, 8)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { keys <- request.Header.Get("Idempotency-Key") }))
	defer webhook.Close()
	// Only the file of author keys selects the retraction, which the second query does not match.
	for _, step := range []struct {
		executable, query string
		kind              client.Kind
	}{{*previousRelease, "port", client.KindTip}, {"treecast", "other", client.KindRetraction}} {
		receipt, err := desk.Client.Broadcast(ctx, client.Submission{Kind: step.kind, Secret: secret, Payload: []byte("port")})
		checkNoError(t, err)
		command := exec.CommandContext(ctx, step.executable, "forward", "--config", desk.ConfigFile, "--url", webhook.URL, "--cursor-file", cursorPath, "--match", step.query)
		checkNoError(t, command.Start())
		waitUntil(ctx, t, "the cursor file has passed the "+string(step.kind), func() bool {
			entry, err := desk.Client.GetMessage(ctx, receipt.ID)
			content, _ := os.ReadFile(cursorPath)
			return err == nil && inboxlog.CompareCursors(strings.TrimSpace(string(content)), entry.Cursor) >= 0
		})
		checkNoError(t, command.Process.Kill())
		if _ = command.Wait(); len(keys) != 1 || <-keys != receipt.ID {
			t.Fatalf("the webhook did not get exactly the %s", step.kind)
		}
	}
}

func checkChainUpgrade(t *testing.T, segment *segment, isOperatorFirst bool) {
	segment.executable = *previousRelease
	operator := segment.addHost(t)
	operator.startOperator(operator.primaryIP)
	relays, sender := addDesks(t, operator, 6, "yes"), addDesks(t, operator, 1, "no")[0]
	desks, reader := append(slices.Clone(relays), sender), relays[0]
	for _, desk := range desks {
		desk.waitUntilWorking(1 + len(desks))
	}
	operator.waitForOutput("Published epoch", "operator", "directories", "appoint", relays[0].port, relays[1].port, "directory", relays[2].port)
	if !isOperatorFirst {
		// The upgraded desks then start from a roster with the windows of a large network, and the operator from such overrides.
		operator.run("treecast", "operator", "set", "fanout=1,1,1,1,1,1,1,1,1,3,1", "merge_layer=8", "merge_window=8", "min_copy_count=2", "window_skip_percent=5",
			"thinning_layer=4", "batch_size=20", "round_ms=550", "first_slot_ms=500", "slot_ms=200", "branch_slot_ms=60", "guard_ms=110")
		waitForRoster(operator, desks, "rounds of 550 ms", func(parameters roster.Parameters) bool { return parameters.RoundMs == 550 })
	}
	var tips []string
	sendTip := func(desk *host, text string, flags ...string) {
		tips = append(tips, text)
		desk.sendUntilAccepted(text, desk.appendConsentFlag(flags)...)
	}

	// The desks have secrets, a pin, a watch, a token, an open channel and a pending tip.
	sendTip(sender, "port tip with a secret", "--secret-file", "secret")
	tipID := reader.waitForEntry("port tip with a secret", "tail", "--json").ID
	reader.waitForOutput("accepted", "reply", "--idempotency-key", "question", "--secret-file", "secret", tipID, "old question")
	reader.run("treecast", "pin", "add", tipID)
	reader.run("treecast", "watch", "add", "channels", "channel")
	token := regexp.MustCompile(`treecast_\S+`).FindString(reader.run("treecast", "token", "create", "--scope", "read", "newsroom"))
	sendTip(sender, "channel tip 1", "--channel", "story")
	sender.waitForStatus("has no pending tip", func(status client.Status) bool { return status.PendingCount == 0 })
	sender.storePendingTip("story", "channel tip 2")
	earlierLogs := map[*host]string{}
	for _, desk := range desks {
		desk.waitForOutput("channel tip 1", "tail")
		earlierLogs[desk] = desk.run("treecast", "tail", "--json")
	}
	joiningHost := segment.addHost(t)
	invitation, epoch := operator.inviteDesk(joiningHost), reader.waitForStatus("is ready", func(status client.Status) bool { return status.IsReady }).Chain.Epoch

	// An upgraded minority says what it waits for, and the others go on. One directory is killed instead of stopped.
	sender.upgradeService("node")
	sender.setFirewall("output", "")
	reader.stop()
	reader.executable = "treecast"
	reader.start("node")
	for _, desk := range []*host{sender, reader} {
		desk.waitForOutput(client.WarningPeersOutdated, "status")
	}
	sendTip(relays[5], "tip of the old majority")

	// Without a quorum of old directories, a tip is delivered but not listed. Another does not leave its desk.
	if isOperatorFirst {
		operator.upgradeService(operatorArguments...)
	} else {
		relays[1].upgradeService("node")
	}
	relays[4].storeTip("delivered tip")
	relays[5].storePendingTip("late", "tip of the last old desk")
	tips = append(tips, "channel tip 2", "delivered tip", "tip of the last old desk")

	// The last old desk says what is wrong.
	for _, desk := range relays[:5] {
		if desk.executable != "treecast" {
			desk.upgradeService("node")
		}
	}
	relays[5].setFirewall("output", "")
	relays[5].waitForOutput("upgrade Treecast on this host", "status")
	relays[5].upgradeService("node")
	if !isOperatorFirst {
		operator.upgradeService(operatorArguments...)
	}

	// The chain continues, and a new desk gets its history with an old invitation.
	operator.waitForOutput("{", "operator", "status", "--json")
	joiningHost.executable = "treecast"
	joiningHost.run("treecast", "join", invitation)
	joiningHost.start("node")
	desks = append(desks, joiningHost)
	for _, desk := range []*host{sender, relays[4], relays[5]} {
		desk.waitForStatus("has sent its pending tip", func(status client.Status) bool { return status.IsReady && status.PendingCount == 0 })
	}
	sendTip(sender, "channel tip 3", "--channel", "story")
	for _, desk := range desks {
		desk.waitUntilWorking(1 + len(desks))
		desk.waitForStatus("has the same epoch and a complete log", func(status client.Status) bool { return status.Chain.Epoch == epoch && !status.IsCatchingUp })
		for _, text := range tips {
			desk.waitForOutput(text, "tail")
		}
		log := earlierLogs[desk]
		if entries := parseEntries(t, log); len(entries) > 0 {
			checkUpgradedLog(t, log+desk.run("treecast", "tail", "--json", "--after", entries[len(entries)-1].Cursor), tips)
		}
		checkUpgradedLog(t, desk.run("treecast", "tail", "--json"), tips)
	}
	checkUpgradedNewsroom(sender, reader, tipID, token)
}

// checkUpgradedNewsroom uses what the earlier release has stored at the sender and the reader of the tip with tipID.
func checkUpgradedNewsroom(sender, reader *host, tipID, token string) {
	t := reader.t
	reader.waitForOutput("port tip with a secret", "pin", "list")
	reader.waitForOutput("newsroom", "token", "list")
	if output := reader.run("env", "TREECAST_TOKEN="+token, "treecast", "status"); !strings.Contains(output, "Scopes:   read") {
		t.Errorf("with the earlier release's token, status prints %q; expected its scope", output)
	}
	var watches client.WatchList
	checkNoError(t, json.Unmarshal([]byte(reader.run("treecast", "watch", "list", "--json")), &watches))
	if len(watches.Watches) != 1 || watches.Watches[0].NewCount != 3 || watches.Watches[0].HasGap {
		t.Errorf("the watches are %+v; expected one with 3 new matches and no gap", watches.Watches)
	}
	questionID := sender.waitForEntry("old question", "replies", "--json", "--secret-file", "secret").ID
	sender.waitForOutput("accepted", "answer", "--accept-exposure", "--idempotency-key", "answer", "--secret-file", "secret", questionID, "new answer")
	reader.waitForOutput("new answer", "replies", "--secret-file", "secret")
	sender.waitForOutput("accepted", "correct", "--accept-exposure", "--idempotency-key", "correction", "--secret-file", "secret", "new correction")
	reader.waitForOutput("corrected", "show", "--json", tipID)
}

// waitForEntry repeats a command that prints entries as JSON, until one has payload.
func (host *host) waitForEntry(payload string, arguments ...string) (found client.Entry) {
	waitUntil(host.ctx, host.t, strings.Join(arguments, " ")+" prints "+payload, func() bool {
		output, _ := host.tryRun("treecast", arguments...)
		for line := range strings.Lines(output) {
			if json.Unmarshal([]byte(line), &found) == nil && string(found.Payload) == payload {
				return true
			}
		}
		return false
	})
	return found
}
