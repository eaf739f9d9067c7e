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
func waitForDirectories(network *managedNetwork, expected string) (set operator.DirectorySet) {
	network.Helper()
	waitUntil(network.Context(), network.T, "the directories are "+expected, func() bool {
		set = operator.DirectorySet{}
		checkNoError(network.T, json.Unmarshal([]byte(network.Operator.Run("operator", "directories", "--json")), &set))
		var states []string
		for _, directory := range set.Directories {
			states = append(states, fmt.Sprintf("%s %s", directory.Name, directory.State))
		}
		return strings.Join(states, ", ") == expected
	})
	return set
}

func waitForOperatorWarning(network *managedNetwork, code string, isExpected bool) {
	network.Helper()
	network.WaitForHealth(fmt.Sprintf("the presence of %s is %t", code, isExpected), func(health operator.Health) bool {
		return health.Directories.IsKnown && hasWarning(health.Warnings, code) == isExpected
	})
}

func waitForTokenGrants(network *managedNetwork, expectedCount int) (key roster.TokenKey) {
	network.Helper()
	waitUntil(network.Context(), network.T, fmt.Sprintf("the token key has %d grants", expectedCount), func() bool {
		encoded, err := os.ReadFile(network.Operator.Config.RosterFile)
		checkNoError(network.T, err)
		published, err := roster.Parse(encoded, network.Operator.Config.OperatorKey)
		checkNoError(network.T, err)
		key = published.TokenKey
		return len(key.ListGrants()) == expectedCount
	})
	return key
}

func startNetworkOfDesks(t *testing.T, names ...string) (network *managedNetwork, desks []*user) {
	t.Parallel()
	network = startManagedNetwork(t, "--canary-interval", "0")
	home := network.Operator.Home
	checkNoError(t, os.Rename(filepath.Join(home, ".treecast-operator", "operator.key"), filepath.Join(home, "offline.key")))
	network.Operator.CheckRefusal("has not started", "operator", "directories")
	for _, name := range names {
		desks = append(desks, network.AdmitDesk(name, "--relay", "yes"))
	}
	network.WaitForMembers(len(names)+1, desks...)
	return network, desks
}

func listChangeArguments(arguments ...string) []string {
	return append(append([]string{"operator", "directories"}, arguments...), "--operator-key", "offline.key", "--wait", "1m")
}

func TestOperatorAppointsAndReplacesDirectories(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D", "E", "F")
	admin := network.Operator
	waitForDirectories(network, "directory live")
	waitForOperatorWarning(network, "too_few_directories", true)
	finishLoad := startLoad(network, time.Second, desks[4:]...)

	admin.CheckRefusal("operator.key", "operator", "directories", "appoint", "directory", "A", "B", "C")
	admin.CheckRefusal("expected 4 or 6", listChangeArguments("appoint", "A", "B", "C")...)
	admin.CheckRefusal("twice", listChangeArguments("appoint", "A", "B", "C", "a")...)
	admin.CheckRefusal("is not a directory", listChangeArguments("replace", "A", "B")...)
	previousSerial := network.GetHealth().PublishedSerial
	admin.Run(listChangeArguments("appoint", "directory", "A", "B", "C")...)
	if health := network.GetHealth(); health.PublishedSerial == previousSerial || !health.HasSpread {
		t.Errorf("appoint returned before the relays had the roster with the grants: %+v", health)
	}
	if set := waitForDirectories(network, "directory live, A live, B live, C live"); set.Epoch != 2 {
		t.Errorf("the epoch is %d; expected 2, because a refusal signs nothing", set.Epoch)
	}
	waitForOperatorWarning(network, "too_few_directories", false)
	sharedKey := waitForTokenGrants(network, 3)

	desks[0].Stop()
	waitForOperatorWarning(network, "directory_quorum_at_risk", true)
	checkNoError(t, os.RemoveAll(desks[0].Config.DataDir))
	desks[0].Launch()
	waitForDirectories(network, "directory live, A erased, B live, C live")
	admin.CheckRefusal("tips stay pending", "operator", "revoke", "B")
	waitForOperatorWarning(network, "no_checkpoints", true)
	if waitForTokenGrants(network, 2).Modulus == sharedKey.Modulus {
		t.Error("the revoked directory has kept the token key")
	}
	admin.CheckRefusal("is revoked", listChangeArguments("appoint")...)

	// Neither the chain nor the service runs.
	admin.Stop()
	admin.Run(listChangeArguments("replace", "B", "D")...)
	waitForDirectories(network, "directory unreachable, A live, D live, C live")
	finishLoad().checkDeliveries(network.Context(), t, listNodes(append(desks[2:], desks[0])))
}

func TestRestoredBackupOfTheSingleDirectoryContinuesTheChain(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D")
	admin := network.Operator
	admin.Run("operator", "backup", "backup")
	// The backup lacks this epoch, whose number must not be signed again.
	admin.Run(listChangeArguments("appoint")...)
	expected := payloadSet{}
	expected.broadcastTips(network.Context(), t, desks[0].Node, newTip("story", "before the loss"))

	admin.Stop()
	stateDirectory := filepath.Join(admin.Home, ".treecast-operator")
	checkNoError(t, errors.Join(os.RemoveAll(stateDirectory), os.Rename(filepath.Join(admin.Home, "backup"), stateDirectory)))
	pending := expected.storeTips(network.Context(), t, desks[0].Node, newTip("story", "during the loss"))
	admin.Launch()
	if output := admin.Run("operator", "recover"); !strings.Contains(output, "directories appoint") {
		t.Errorf("recover does not mention the directories:\n%s", output)
	}
	waitForDirectories(network, "directory erased")
	if output := admin.Run(listChangeArguments("appoint")...); !strings.Contains(output, "rebuild") || !strings.Contains(output, "epoch 3") {
		t.Errorf("appoint printed %q; expected epoch 3 with a rebuilt index", output)
	}
	waitUntilAccepted(network.Context(), t, desks[0].Node, pending[0])
	expected.checkDeliveries(network.Context(), t, listNodes(append(desks, admin)))
}

func TestNetworkContinuesAfterMostRelaysHaveLostTheirData(t *testing.T) {
	network, desks := startNetworkOfDesks(t, "A", "B", "C", "D")
	admin, survivor, expected := network.Operator, desks[3], payloadSet{}
	expected.broadcastTips(network.Context(), t, survivor.Node, newTip("", "before the loss"))
	erased := []*user{admin, desks[0], desks[1], desks[2]}
	for _, member := range erased {
		member.Stop()
		checkNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	for _, member := range erased {
		member.Launch()
	}
	network.WaitForMembers(5, erased...)
	admin.Run(listChangeArguments("appoint", "A", "B", "C", "D")...)
	expected.broadcastTips(network.Context(), t, desks[0].Node, newTip("", "after the loss"))
	expected.checkDeliveries(network.Context(), t, listNodes(append(erased, survivor)))
	for _, desk := range desks {
		desk.WaitForOutput("gap:", "tail")
	}
}
