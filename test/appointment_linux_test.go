package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"treecast/internal/admin/operator"
	"treecast/internal/format/roster"
)

// waitForDirectories waits until the set has the expected names and states, as in "A live, B erased".
func (network *managedNetwork) waitForDirectories(expected string) (set operator.DirectorySet) {
	network.t.Helper()
	waitUntil(network.ctx, network.t, "the directories are "+expected, func() bool {
		set = operator.DirectorySet{}
		checkNoError(network.t, json.Unmarshal([]byte(network.operator.run("operator", "directories", "--json")), &set))
		var states []string
		for _, directory := range set.Directories {
			states = append(states, fmt.Sprintf("%s %s", directory.Name, directory.State))
		}
		return strings.Join(states, ", ") == expected
	})
	return set
}

func (network *managedNetwork) waitForWarning(code string, isExpected bool) {
	network.t.Helper()
	network.waitForHealth(fmt.Sprintf("the presence of %s is %t", code, isExpected), func(health operator.Health) bool {
		return health.Directories.IsKnown && hasWarning(health.Warnings, code) == isExpected
	})
}

func (network *managedNetwork) waitForTokenGrants(expectedCount int) (key roster.TokenKey) {
	network.t.Helper()
	waitUntil(network.ctx, network.t, fmt.Sprintf("the token key has %d grants", expectedCount), func() bool {
		encoded, err := os.ReadFile(network.operator.Config.RosterFile)
		checkNoError(network.t, err)
		published, err := roster.Parse(encoded, network.operator.Config.OperatorKey)
		checkNoError(network.t, err)
		key = published.TokenKey
		return len(key.ListGrants()) == expectedCount
	})
	return key
}

func startNetworkOfDesks(t *testing.T, names ...string) (network *managedNetwork, desks []*user) {
	t.Parallel()
	network = startManagedNetwork(t, "--canary-interval", "0")
	home := network.operator.home
	checkNoError(t, os.Rename(filepath.Join(home, ".treecast-operator", "operator.key"), filepath.Join(home, "offline.key")))
	network.operator.checkRefusal("has not started", "operator", "directories")
	for _, name := range names {
		desks = append(desks, network.admitDesk(name, "--relay", "yes"))
	}
	network.waitUntilReady(len(names)+1, desks...)
	return network, desks
}

func listChangeArguments(arguments ...string) []string {
	return append(append([]string{"operator", "directories"}, arguments...), "--operator-key", "offline.key", "--wait", "1m")
}

func TestOperatorAppointsAndReplacesDirectories(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D", "E", "F")
	admin := network.operator
	network.waitForDirectories("directory live")
	network.waitForWarning("too_few_directories", true)
	finishLoad := network.startLoad(time.Second, desks[4:]...)

	admin.checkRefusal("operator.key", "operator", "directories", "appoint", "directory", "A", "B", "C")
	admin.checkRefusal("expected 4 or 6", listChangeArguments("appoint", "A", "B", "C")...)
	admin.checkRefusal("twice", listChangeArguments("appoint", "A", "B", "C", "a")...)
	admin.checkRefusal("is not a directory", listChangeArguments("replace", "A", "B")...)
	admin.run(listChangeArguments("appoint", "directory", "A", "B", "C")...)
	if set := network.waitForDirectories("directory live, A live, B live, C live"); set.Epoch != 2 {
		t.Errorf("the epoch is %d; expected 2, because a refusal signs nothing", set.Epoch)
	}
	network.waitForWarning("too_few_directories", false)
	sharedKey := network.waitForTokenGrants(3)

	desks[0].stop()
	network.waitForWarning("directory_quorum_at_risk", true)
	checkNoError(t, os.RemoveAll(desks[0].Config.DataDir))
	desks[0].start()
	network.waitForDirectories("directory live, A erased, B live, C live")
	admin.checkRefusal("tips stay pending", "operator", "revoke", "B")
	network.waitForWarning("no_checkpoints", true)
	if network.waitForTokenGrants(2).Modulus == sharedKey.Modulus {
		t.Error("the revoked directory has kept the token key")
	}
	admin.checkRefusal("is revoked", listChangeArguments("appoint")...)

	// Neither the chain nor the service runs.
	admin.stop()
	admin.run(listChangeArguments("replace", "B", "D")...)
	network.waitForDirectories("directory unreachable, A live, D live, C live")
	finishLoad().checkDeliveries(network.ctx, t, listNodes(append(desks[2:], desks[0])))
}

func TestRestoredBackupOfTheSingleDirectoryContinuesTheChain(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D")
	admin := network.operator
	admin.run("operator", "backup", "backup")
	// The backup lacks this epoch, whose number must not be signed again.
	admin.run(listChangeArguments("appoint")...)
	expected := payloadSet{}
	expected.broadcastTips(network.ctx, t, desks[0].Node, newTip("story", "before the loss"))

	admin.stop()
	stateDirectory := filepath.Join(admin.home, ".treecast-operator")
	checkNoError(t, errors.Join(os.RemoveAll(stateDirectory), os.Rename(filepath.Join(admin.home, "backup"), stateDirectory)))
	pending := expected.storeTips(network.ctx, t, desks[0].Node, newTip("story", "during the loss"))
	admin.start()
	if output := admin.run("operator", "recover"); !strings.Contains(output, "directories appoint") {
		t.Errorf("recover does not mention the directories:\n%s", output)
	}
	network.waitForDirectories("directory erased")
	if output := admin.run(listChangeArguments("appoint")...); !strings.Contains(output, "rebuild") || !strings.Contains(output, "epoch 3") {
		t.Errorf("appoint printed %q; expected epoch 3 with a rebuilt index", output)
	}
	waitUntilAccepted(network.ctx, t, desks[0].Node, pending[0])
	expected.checkDeliveries(network.ctx, t, listNodes(append(desks, admin)))
}

func TestNetworkContinuesAfterMostRelaysHaveLostTheirData(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D")
	admin, survivor, expected := network.operator, desks[3], payloadSet{}
	expected.broadcastTips(network.ctx, t, survivor.Node, newTip("", "before the loss"))
	erased := []*user{admin, desks[0], desks[1], desks[2]}
	for _, member := range erased {
		member.stop()
		checkNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	for _, member := range erased {
		member.start()
	}
	network.waitUntilReady(5, erased...)
	admin.run(listChangeArguments("appoint", "A", "B", "C", "D")...)
	expected.broadcastTips(network.ctx, t, desks[0].Node, newTip("", "after the loss"))
	expected.checkDeliveries(network.ctx, t, listNodes(append(erased, survivor)))
	for _, desk := range desks {
		desk.waitForOutput("gap:", "tail")
	}
}
