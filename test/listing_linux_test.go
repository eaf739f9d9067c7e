package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
)

// These networks mostly wait, so they share one of the parallel test slots.
func TestChainOrdersTheOperator(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	for name, check := range map[string]func(*testing.T){
		"ImageRevivesNoInvitation":                           func(t *testing.T) { checkImageRevivesNoInvitation(t, true, true) },
		"ImageRevivesNoInvitationCancelledWithoutTheService": func(t *testing.T) { checkImageRevivesNoInvitation(t, true, false) },
		"ImageOfTheSingleDirectoryRevivesNoInvitation":       func(t *testing.T) { checkImageRevivesNoInvitation(t, false, true) },
		"PartitionedHostUndoesNoRevocation":                  func(t *testing.T) { checkPartitionedHostUndoesNoRevocation(t, true) },
		"PartitionedSingleDirectoryUndoesNoRevocation":       func(t *testing.T) { checkPartitionedHostUndoesNoRevocation(t, false) },
		"RosterRepairsTheLossOfRelaysAndDirectories":         checkRosterRepairsTheLossOfRelaysAndDirectories,
	} {
		subtests.Go(func() { t.Run(name, check) })
	}
	subtests.Wait()
}

// appointDirectories appoints the operator's node and relays.
func appointDirectories(network *managedNetwork, relays ...*user) {
	network.Helper()
	_ = os.Rename(filepath.Join(network.GetStateDirectory(), "operator.key"), filepath.Join(network.Operator.Home, "offline.key")) // An earlier call may have moved it.
	network.Operator.Run(listChangeArguments(append([]string{"appoint", "directory"}, listUserNames(relays)...)...)...)
}

func listUserNames(users []*user) (names []string) {
	for _, user := range users {
		names = append(names, user.Name)
	}
	return names
}

func checkImageRevivesNoInvitation(t *testing.T, hasFourDirectories, isServiceRunning bool) {
	network, relays := startNetworkOfRelays(t, 3)
	admin, stateDirectory := network.Operator, network.GetStateDirectory()
	if hasFourDirectories {
		appointDirectories(network, relays...)
		waitForTokenGrants(network, 3)
	}
	// A roster stays pending, so none follows the cancellation.
	admin.Stop()
	admin.Service = []string{"operator", "serve", "--activation-delay", "1h", "--canary-interval", "0"}
	admin.Launch()
	serial := network.WaitForHealth("the service is ready", func(health operator.Health) bool { return health.IsReady }).PublishedSerial
	admin.Run("operator", "set", "max_broadcast_rate=400")
	network.WaitForHealth("a roster is pending", func(health operator.Health) bool { return health.PublishedSerial > serial && health.HasSpread })
	invitation, image := admin.Run("operator", "invite", "Leaked"), filepath.Join(admin.Home, "image")
	admin.Stop()
	checkNoError(t, exec.Command("cp", "-a", stateDirectory, image).Run())
	if isServiceRunning {
		admin.Launch()
		admin.Run("operator", "status", "--wait", "2m")
		admin.Run("operator", "revoke", "Leaked")
		admin.Kill()
	} else {
		admin.CheckRefusal("is not running", "operator", "revoke", "Leaked")
	}

	// A disk image keeps the birth time of the stamp.
	checkNoError(t, errors.Join(os.Rename(filepath.Join(stateDirectory, "registry.stamp"), filepath.Join(image, "registry.stamp")),
		os.RemoveAll(stateDirectory), os.Rename(image, stateDirectory)))
	admin.Launch()
	network.WaitForMembers(4, admin)
	stranger := network.NewUser("stranger")
	stranger.CheckRefusal("503", "join", invitation, "--relay", "no")
	waitForOperatorWarning(network, "roster_unknown", true)
	admin.Run("operator", "recover")
	waitForOperatorWarning(network, "roster_unknown", false)
	stranger.CheckRefusal("cancelled or replaced", "join", invitation, "--relay", "no")
	stranger.Run("join", admin.Run("operator", "invite", "Later"), "--relay", "no")
}

func checkPartitionedHostUndoesNoRevocation(t *testing.T, hasFourDirectories bool) {
	network, relays := startNetworkOfRelays(t, 5)
	admin, revoked, siteRelay, others := network.Operator, network.AdmitDesk("North", "--relay", "no"), relays[4], relays[:4]
	if hasFourDirectories {
		appointDirectories(network, others[:3]...)
		waitForTokenGrants(network, 3)
	} else {
		checkNoError(t, os.Rename(filepath.Join(network.GetStateDirectory(), "operator.key"), filepath.Join(admin.Home, "offline.key")))
	}
	network.WaitForMembers(7, append(relays, revoked)...)
	serial := network.WaitForHealth("no roster is pending", func(health operator.Health) bool {
		return health.SerialInForce == health.PublishedSerial && health.HasSpread
	}).PublishedSerial
	admin.Run("operator", "backup", "backup")

	// The two sides of the partition run one after the other.
	for _, relay := range others {
		relay.Stop()
	}
	network.WaitForHealth("the service is cut off", func(health operator.Health) bool { return health.IsCutOff })
	admin.Run("operator", "recover", "--no-network")
	admin.Run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	siteSerial := network.WaitForHealth("the service has tried to publish", func(health operator.Health) bool {
		return health.PublishedSerial > serial || strings.Contains(admin.Run("operator", "status", "--json"), "no quorum of the directories")
	}).PublishedSerial
	siteRelay.WaitForStatus("it has the site's roster", func(status client.Status) bool { return status.RosterSerial == siteSerial })
	admin.Stop()
	siteRelay.Stop()
	revoked.Stop()

	checkNoError(t, errors.Join(os.RemoveAll(network.GetStateDirectory()), os.Rename(filepath.Join(admin.Home, "backup"), network.GetStateDirectory())))
	for _, member := range append([]*user{admin}, others...) {
		member.Launch()
	}
	admin.Run("operator", "recover")
	admin.Run("operator", "revoke", revoked.Name)
	network.WaitForMembers(6, others...)
	siteRelay.Launch()
	if siteSerial > serial {
		waitForOperatorWarning(network, "roster_unknown", true)
		time.Sleep(2 * time.Second) // A roster would spread meanwhile.
		if status := getStatus(network.Context(), t, others[0].Node); status.MemberCount != 6 {
			t.Fatalf("roster %d has undone the revocation", status.RosterSerial)
		}
		admin.Run("operator", "recover", "--roster", filepath.Join(siteRelay.Config.DataDir, "rosters"))
		admin.Run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	}
	siteRelay.WaitForStatus("it has the others' roster", func(status client.Status) bool {
		other, err := others[0].Client.GetStatus(network.Context())
		hasSameRoster := err == nil && other.RosterSerial == status.RosterSerial
		if hasSameRoster && other.MemberCount != 6 {
			t.Errorf("roster %d has %d members; expected 6", other.RosterSerial, other.MemberCount)
		}
		return hasSameRoster
	})
}

func checkRosterRepairsTheLossOfRelaysAndDirectories(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 7)
	admin, lost, survivors := network.Operator, relays[:4], relays[4:]
	appointDirectories(network, lost[:3]...)
	expected := payloadSet{}
	expected.broadcastTips(network.Context(), t, survivors[0].Node, newTip("", "before the loss"))
	// After a restart without a majority, no node can prove its time.
	for _, member := range append([]*user{admin}, relays...) {
		member.Stop()
	}
	for _, member := range append([]*user{admin}, survivors...) {
		member.Launch()
	}
	network.WaitForHealth("the service answers", func(operator.Health) bool { return true })
	admin.Run("operator", "recover", "--no-network")
	checkNoError(t, operator.New(network.GetStateDirectory()).Revoke(listUserNames(lost)))
	appointDirectories(network, survivors...)
	network.WaitForMembers(4, survivors...)
	expected.broadcastTips(network.Context(), t, survivors[0].Node, newTip("", "after the loss"))
	expected.checkDeliveries(network.Context(), t, listNodes(survivors))
}
