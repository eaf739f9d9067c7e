package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
)

var previousRelease = flag.String(
	"previous-release",
	"",
	"absolute path of an earlier release's treecast, for TestUpgrade",
)

// TestUpgrade follows the steps of CHANGELOG.md for an upgrade from a release without checkpoints, one host at a time.
func TestUpgrade(t *testing.T) {
	if *previousRelease == "" {
		t.Skip("-previous-release is not set")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	subtests := map[string]func(*testing.T){"Devnet": func(t *testing.T) { checkDevnetUpgrade(t, newSegment(ctx, t, ipv4Prefix, 1500)) }}
	for _, operatorOrder := range []string{"First", "Between", "Last"} {
		subtests["Operator"+operatorOrder] = func(t *testing.T) { checkUpgrade(t, newSegment(ctx, t, ipv4Prefix, 1500), operatorOrder) }
	}
	runConcurrently(t, subtests)
}

func checkDevnetUpgrade(t *testing.T, segment *segment) {
	segment.executable = *previousRelease
	host, arguments := segment.addHost(t), []string{"devnet", "--data-dir", "devnet", "--nodes", "6"}
	const configFlag = "--config=devnet/nodes/5/node.toml"
	host.start(arguments...)
	host.sendUntilAccepted("channel tip 1", "--channel", "story", configFlag)
	host.upgradeService(arguments...)
	host.sendUntilAccepted("channel tip 2", "--channel", "story", configFlag)
	checkUpgradedLog(t, host.run("treecast", "tail", "--json", configFlag), []string{"channel tip 1", "channel tip 2"})
	host.terminate()
}

func checkUpgrade(t *testing.T, segment *segment, operatorOrder string) {
	segment.executable = *previousRelease
	operator := segment.addHost(t)
	operator.startOperator(operator.primaryIP)
	relays, sender := addDesks(t, operator, 7, "yes"), addDesks(t, operator, 1, "no")[0]
	desks := append(slices.Clone(relays), sender)
	for _, desk := range desks {
		desk.waitUntilWorking(9)
	}
	var tips []string
	sendTip := func(desk *host, text string, flags ...string) {
		tips = append(tips, text)
		desk.sendUntilAccepted(text, desk.appendConsentFlag(flags)...)
	}
	upgrade := (*host).upgradeService
	joiningHost := segment.addHost(t)
	invitation := operator.inviteDesk(joiningHost)
	upgradeOperator := func(order string) {
		if order != operatorOrder {
			return
		}
		joiningHost.executable = "treecast"
		joiningHost.waitForOutput("ask the operator to upgrade", "join", invitation)
		upgrade(operator, operatorArguments...)
		joiningHost.executable = *previousRelease
		joiningHost.waitForOutput("upgrade Treecast on the desk", "join", invitation)
	}

	tips = sendLargeTips(relays)

	// The sender has an open channel, and a tip in it that stays pending because its cells are dropped.
	sendTip(sender, "channel tip 1", "--channel", "story")
	sender.storePendingTip("story", "channel tip 2")
	earlierLogs := map[*host]string{}
	for _, desk := range desks {
		desk.waitForOutput("channel tip 1", "tail")
		earlierLogs[desk] = desk.run("treecast", "tail", "--json")
	}

	operator.run("treecast", "operator", "backup", "backup")

	// An upgraded minority says what it waits for, and the others go on.
	upgradeOperator("First")
	for _, desk := range []*host{sender, relays[0]} {
		upgrade(desk, "node")
	}
	sender.setFirewall("output", "")
	for _, desk := range []*host{sender, relays[0]} {
		desk.waitForOutput(client.WarningPeersOutdated, "status")
	}
	sendTip(relays[6], "tip of the old majority")

	upgradeOperator("Between")
	for _, desk := range relays[1:6] {
		time.Sleep(2 * time.Second)
		upgrade(desk, "node")
	}
	upgradeOperator("Last")

	// The operator's links stall during the import, and then its node is killed.
	operator.stallImport(relays[:3])
	operator.waitForOutput("Published epoch", "operator", "directories", "appoint", relays[0].port, relays[1].port, "directory", relays[2].port)
	status := relays[3].waitForStatus("follows the chain", func(status client.Status) bool { return status.Chain.Height > 1 })
	if t.Logf("%d tips are listed at the crash", status.Chain.ListedCount); status.Chain.ListedCount >= largeTipCount {
		t.Fatal("the import has ended before the crash")
	}
	operator.stop()
	operator.setFirewall("output", "")
	// The rounds of the large tree below need a delay of over 3 s.
	operator.start(append(slices.Clone(operatorArguments), "--activation-delay", "4s")...)
	sendTip(sender, "channel tip 2", "--channel", "story")
	sendTip(relays[0], "tip of the new majority")
	relays[6].waitForStatus("is not ready", func(status client.Status) bool { return !status.IsReady })
	upgrade(relays[6], "node")

	operator.run("treecast", "operator", "status", "--wait", "10m")
	for _, desk := range desks {
		desk.run("treecast", "status", "--wait", "10m")
	}

	// The old invitation and the channel still work, and the operator publishes a roster.
	joiningHost.executable = "treecast"
	joiningHost.run("treecast", "join", invitation)
	joiningHost.start("node")
	desks = append(desks, joiningHost)
	for _, desk := range desks {
		desk.waitUntilWorking(10)
	}
	waitForParameters(operator, desks, roster.NewDefaultParameters(1+len(desks)))
	sendTip(sender, "channel tip 3", "--channel", "story")

	// A large network gets this tree by default.
	large := roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	large.MaxChannelLength = roster.NewDefaultParameters(1 + len(desks)).MaxChannelLength
	document, err := toml.Marshal(large)
	checkNoError(t, err)
	assignments := strings.Fields(strings.ReplaceAll(string(document), " ", ""))
	operator.run("treecast", append([]string{"operator", "set"}, assignments...)...)
	waitForParameters(operator, desks, large)
	sendTip(sender, "tip of the new tree")
	for _, desk := range desks {
		desk.waitForOutput("tip of the new tree", "tail")
		log := earlierLogs[desk]
		if entries := parseEntries(t, log); len(entries) > 0 {
			checkUpgradedLog(t, log+desk.run("treecast", "tail", "--json", "--after", entries[len(entries)-1].Cursor), tips)
		}
		checkUpgradedLog(t, desk.run("treecast", "tail", "--json"), tips)
	}
}

// largeTipCount tips fill three batches of the import.
const largeTipCount = 49

// stallImport lets at most one import batch of 64 KiB reach each of directories, however often the host redials.
// The quota excludes a connection's first 20,000 bytes, so that the operator's calls succeed.
func (host *host) stallImport(directories []*host) {
	var rules strings.Builder
	for _, directory := range directories {
		fmt.Fprintf(&rules, "ip daddr %s meta l4proto tcp ct bytes > 20000 quota over 80000 bytes drop; ", directory.primaryIP)
	}
	host.setFirewall("output", rules.String()+"meta l4proto tcp ct bytes > 100000 drop;")
}

func sendLargeTips(desks []*host) (tips []string) {
	var senders sync.WaitGroup
	for index := range largeTipCount {
		text := fmt.Sprint(index, strings.Repeat(" large", 670))
		tips = append(tips, text)
		senders.Go(func() {
			desks[index%len(desks)].waitForOutput("accepted", "send", "--idempotency-key", fmt.Sprint("large tip ", index), text)
		})
	}
	senders.Wait()
	return tips
}

func parseEntries(t *testing.T, log string) (entries []client.Entry) {
	for line := range strings.Lines(log) {
		entries = append(entries, client.Entry{})
		checkNoError(t, json.Unmarshal([]byte(line), &entries[len(entries)-1]))
	}
	return entries
}

func (host *host) upgradeService(arguments ...string) {
	host.terminate()
	host.executable = "treecast"
	host.start(arguments...)
}

func (host *host) sendUntilAccepted(text string, flags ...string) {
	host.waitForOutput("accepted", append([]string{"send", "--idempotency-key", text, text}, flags...)...)
}

// appendConsentFlag is for a small network of an earlier release, whose roster lacks not_anonymous.
func (host *host) appendConsentFlag(flags []string) []string {
	if host.executable != "treecast" {
		return flags
	}
	return append(flags, "--accept-exposure")
}

// storePendingTip leaves a firewall rule that drops the host's cells.
func (host *host) storePendingTip(channel, text string) {
	host.setFirewall("output", "udp length > 500 drop;")
	host.storeTip(text, "--channel", channel)
}

// storeTip returns once the host has one pending tip.
func (host *host) storeTip(text string, flags ...string) {
	sendTip := func() {
		_, _ = host.tryRun("treecast", append([]string{"send", "--timeout", "1s", "--idempotency-key", text, text}, host.appendConsentFlag(flags)...)...)
	}
	sendTip()
	host.waitForStatus("has a pending tip", func(status client.Status) bool {
		if status.PendingCount == 0 {
			sendTip() // the node may have been busy for the whole timeout
		}
		return status.PendingCount == 1
	})
}

// waitForParameters waits until the operator has published expected, and every desk has that roster in force.
func waitForParameters(operator *host, desks []*host, expected roster.Parameters) {
	waitForRoster(operator, desks, fmt.Sprintf("%+v", expected), func(parameters roster.Parameters) bool { return reflect.DeepEqual(parameters, expected) })
}

// waitForRoster waits until desks use a roster whose parameters are expected.
func waitForRoster(operator *host, desks []*host, description string, isExpected func(roster.Parameters) bool) {
	t := operator.t
	settings, err := config.Load(filepath.Join(operator.home, ".treecast-operator", "directory", "node.toml"))
	checkNoError(t, err)
	var published *roster.Roster
	waitUntil(operator.ctx, t, "the roster has "+description, func() bool {
		published, err = rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey)
		return err == nil && isExpected(published.Parameters)
	})
	for _, desk := range desks {
		desk.waitForStatus("has the new roster", func(status client.Status) bool {
			return status.IsReady && status.RosterSerial >= published.Serial
		})
	}
}

// checkUpgradedLog expects each of tips once and no other entry, and those of the channel in order under one tag.
func checkUpgradedLog(t *testing.T, log string, tips []string) {
	var delivered []string
	var channel []client.Entry
	for _, entry := range parseEntries(t, log) {
		if delivered = append(delivered, string(entry.Payload)); strings.HasPrefix(string(entry.Payload), "channel") {
			channel = append(channel, entry)
		}
	}
	if slices.Sort(delivered); !slices.Equal(delivered, slices.Sorted(slices.Values(tips))) {
		t.Errorf("the log has %.30q; expected %.30q", delivered, tips)
	}
	for index, entry := range channel {
		if entry.Tag != channel[0].Tag || int(entry.Sequence) != index+1 ||
			string(entry.Payload) != fmt.Sprint("channel tip ", index+1) {
			t.Errorf(
				"entry %d of the channel is %q, with sequence %d under tag %s",
				index+1,
				entry.Payload,
				entry.Sequence,
				entry.Tag,
			)
		}
	}
}
