package test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
)

// The networks mostly wait, so they share one of the parallel test slots.
func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	subtests.Go(func() { t.Run("UpdatesLoseNoTip", checkUpdatesLoseNoTip) })
	subtests.Go(func() { t.Run("RollingRestartLosesNoTip", checkRollingRestartLosesNoTip) })
	subtests.Go(func() { t.Run("ServiceCertifiesNames", checkServiceCertifiesNames) })
	subtests.Go(func() { t.Run("ListShowsTheRelays", checkListShowsTheRelays) })
	subtests.Go(func() { t.Run("TreeRateMultipliesTheTrees", checkTreeRateMultipliesTheTrees) })
	subtests.Wait()
}

func checkUpdatesLoseNoTip(t *testing.T) {
	network := startManagedNetwork(t, "--canary-interval", "2s")
	admin := network.Operator
	offlineKey := filepath.Join(t.TempDir(), "operator.key")
	checkNoError(t, os.Rename(filepath.Join(admin.Home, ".treecast-operator", "operator.key"), offlineKey))

	// Desks join from a spreadsheet, and one of them does not relay.
	const sheet = "\ufeffDesks;\r\n\r\nName;Relay\r\nNorth;\r\nSouth;\r\nEast;\r\nWest;\r\nRadio;No\r\n"
	checkNoError(t, os.WriteFile(filepath.Join(admin.Home, "desks.csv"), []byte(sheet), 0o600))
	rows, err := csv.NewReader(strings.NewReader(admin.Run("operator", "invite", "--csv", "desks.csv"))).ReadAll()
	checkNoError(t, err)
	var desks []*user
	for _, row := range rows[1:] {
		if desks = append(desks, network.JoinDesk(row[0], row[2])); len(desks) == 1 {
			desks[0].WaitForOutput("the network starts once 3 desks", "status")
			desks[0].CheckRefusal("exit status 75", "send", "too early")
		}
	}
	north, south, east, west, radio := desks[0], desks[1], desks[2], desks[3], desks[4]
	north.CheckRefusal("already used", "join", rows[1][2])
	network.WaitForMembers(6, desks...)
	radio.WaitForOutput("a member that does not relay", "status")
	radio.Run("send", "The vote is on Friday.")
	north.WaitForOutput("The vote is on Friday.", "tail")
	first, err := north.WaitForMessages(network.Context(), 1)
	checkNoError(t, err)

	// Every kind of update happens while tips are in flight, and no process restarts.
	finishLoad := startLoad(network, 2*time.Second, north, east, radio)
	admin.CheckRefusal("would break the anonymity promise", "operator", "set", "fanout=3,3")
	admin.Run("operator", "set", "max_channel_length=2", "onion_key_lifetime_s=10", "token_threshold_percent=0")
	eastKeys, directoryKeys := readKeys(east), readKeys(admin)
	admin.Run("operator", "rotate-signing-key", "--operator-key", offlineKey)
	network.WaitForHealth("the new signing key is in use", func(health operator.Health) bool { return health.PublishedSerial >= 1_000_000 })
	network.WaitForMembers(6, admin)
	east.Run("join", admin.Run("operator", "rotate", "east"))
	admin.Run("operator", "rotate", "directory")
	admin.Run("operator", "revoke", "West")
	waitUntil(network.Context(), t, "the new keys are in force", func() bool {
		return readKeys(east).LongTermSeed != eastKeys.LongTermSeed && readKeys(admin).LongTermSeed != directoryKeys.LongTermSeed
	})
	members := []*user{north, south, east, radio}
	network.WaitForMembers(5, members...)
	east.WaitForStatus("it still relays", func(status client.Status) bool { return status.IsRelay })
	for _, relay := range []*user{north, admin} {
		listed := readKeys(relay).Keyring.Current
		waitUntil(network.Context(), t, relay.Name+" has erased its onion key", func() bool { return readKeys(relay).Keyring.Current != listed })
	}
	west.WaitForOutput("has revoked this desk", "status")
	west.CheckRefusal("exit status 1", "send", "from a revoked desk")
	admin.CheckRefusal("would leave 3 relays", "operator", "revoke", "South")
	canaryCount := network.WaitForHealth("the service answers", func(operator.Health) bool { return true }).Canaries.SucceededCount
	network.WaitForHealth("a canary succeeds", func(health operator.Health) bool { return health.Canaries.SucceededCount > canaryCount })
	expected := finishLoad()
	expected[first[0].ID] = string(first[0].Payload)

	// The changed parameters apply, so this tip needs a token of the directory's new key.
	// Desks deliver exactly the tips, and no canary.
	south.WaitForStatus("it requires tokens", func(status client.Status) bool { return hasWarning(status.Warnings, "tokens_required") })
	receipts := expected.storeTips(network.Context(), t, south.Node, newTip("short", "after the change"))
	if remaining := *receipts[0].Remaining; remaining != 1 {
		t.Errorf("the channel has %d broadcasts left; expected 1", remaining)
	}
	expected.checkDeliveries(network.Context(), t, listNodes(members))
	if log := west.Run("tail"); strings.Contains(log, "after the change") {
		t.Errorf("the revoked desk still receives:\n%s", log)
	}
	admin.WaitForOutput("Treecast canary", "tail", "--config", ".treecast-operator/directory/node.toml")
}

func checkRollingRestartLosesNoTip(t *testing.T) {
	network := startManagedNetwork(t, "--canary-interval", "0")
	var desks []*user
	for _, name := range []string{"A", "B", "C", "D", "E"} {
		desks = append(desks, network.AdmitDesk(name, "--relay", "yes"))
	}
	network.WaitForMembers(6, desks...)
	finishLoad := startLoad(network, time.Second, desks...)
	// The operator is down throughout the desks' restarts.
	network.Operator.Stop()
	for _, desk := range desks {
		time.Sleep(time.Second)
		desk.Stop()
		desk.Launch()
		desk.Run("status", "--wait", "5m")
	}
	network.Operator.Launch()
	network.Operator.Run("operator", "status", "--wait", "5m")
	expected := finishLoad()
	expected.checkDeliveries(network.Context(), t, listNodes(append(desks, network.Operator)))
	t.Logf("%d tips were accepted and delivered at every node", len(expected))
}

func checkTreeRateMultipliesTheTrees(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 4)
	admin, raised, other := network.Operator, relays[0], relays[1]
	admin.Run("operator", "tree-rate", raised.Name, "4")
	admin.WaitForOutput(`"tree_rate":4`, "operator", "list", "--json")
	raised.WaitForOutput("tree rate 4", "status")
	countTrees := func(desk *user) uint64 { return getStatus(network.Context(), t, desk.Node).Counters["trees_emitted"] }
	raisedStart, otherStart := countTrees(raised), countTrees(other)
	payloadSet{}.broadcastTips(network.Context(), t, raised.Node, newTip("", "at a raised rate"))
	waitUntil(network.Context(), t, "the other desk has emitted 60 trees", func() bool { return countTrees(other) >= otherStart+60 })
	if ratio := float64(countTrees(raised)-raisedStart) / float64(countTrees(other)-otherStart); ratio < 3 || ratio > 5 {
		t.Errorf("the desk emits %.1f times as many trees as another; expected about 4", ratio)
	}
}
