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

func (network *managedNetwork) getStateDirectory() string {
	return filepath.Join(network.operator.home, ".treecast-operator")
}

// appointDirectories appoints the operator's node and relays.
func (network *managedNetwork) appointDirectories(relays ...*user) {
	network.t.Helper()
	_ = os.Rename(filepath.Join(network.getStateDirectory(), "operator.key"), filepath.Join(network.operator.home, "offline.key")) // An earlier call may have moved it.
	network.operator.run(listChangeArguments(append([]string{"appoint", "directory"}, listUserNames(relays)...)...)...)
}

func listUserNames(users []*user) (names []string) {
	for _, user := range users {
		names = append(names, user.name)
	}
	return names
}

func checkImageRevivesNoInvitation(t *testing.T, hasFourDirectories, isServiceRunning bool) {
	network, relays := startNetworkOfRelays(t, 3)
	admin, stateDirectory := network.operator, network.getStateDirectory()
	if hasFourDirectories {
		network.appointDirectories(relays...)
		network.waitForTokenGrants(3)
	}
	// A roster stays pending, so none follows the cancellation.
	admin.stop()
	admin.service = []string{"operator", "serve", "--activation-delay", "1h", "--canary-interval", "0"}
	admin.start()
	serial := network.waitForHealth("the service is ready", func(health operator.Health) bool { return health.IsReady }).PublishedSerial
	admin.run("operator", "set", "max_broadcast_rate=400")
	network.waitForHealth("a roster is pending", func(health operator.Health) bool { return health.PublishedSerial > serial && health.HasSpread })
	invitation, image := admin.run("operator", "invite", "Leaked"), filepath.Join(admin.home, "image")
	admin.stop()
	checkNoError(t, exec.Command("cp", "-a", stateDirectory, image).Run())
	if isServiceRunning {
		admin.start()
		admin.run("operator", "status", "--wait", "2m")
		admin.run("operator", "revoke", "Leaked")
		checkNoError(t, admin.process.Process.Kill())
		_ = admin.process.Wait()
	} else {
		admin.checkRefusal("is not running", "operator", "revoke", "Leaked")
	}

	// A disk image keeps the birth time of the stamp.
	checkNoError(t, errors.Join(os.Rename(filepath.Join(stateDirectory, "registry.stamp"), filepath.Join(image, "registry.stamp")),
		os.RemoveAll(stateDirectory), os.Rename(image, stateDirectory)))
	admin.start()
	network.waitUntilReady(4, admin)
	stranger := network.newUser("stranger")
	stranger.checkRefusal("503", "join", invitation, "--relay", "no")
	network.waitForWarning("roster_unknown", true)
	admin.run("operator", "recover")
	network.waitForWarning("roster_unknown", false)
	stranger.checkRefusal("cancelled or replaced", "join", invitation, "--relay", "no")
	stranger.run("join", admin.run("operator", "invite", "Later"), "--relay", "no")
}

func checkPartitionedHostUndoesNoRevocation(t *testing.T, hasFourDirectories bool) {
	network, relays := startNetworkOfRelays(t, 5)
	admin, revoked, siteRelay, others := network.operator, network.admitDesk("North", "--relay", "no"), relays[4], relays[:4]
	if hasFourDirectories {
		network.appointDirectories(others[:3]...)
		network.waitForTokenGrants(3)
	} else {
		checkNoError(t, os.Rename(filepath.Join(network.getStateDirectory(), "operator.key"), filepath.Join(admin.home, "offline.key")))
	}
	network.waitUntilReady(7, append(relays, revoked)...)
	serial := network.waitForHealth("no roster is pending", func(health operator.Health) bool {
		return health.SerialInForce == health.PublishedSerial && health.HasSpread
	}).PublishedSerial
	admin.run("operator", "backup", "backup")

	// The two sides of the partition run one after the other.
	for _, relay := range others {
		relay.stop()
	}
	network.waitForHealth("the service is cut off", func(health operator.Health) bool { return health.IsCutOff })
	admin.run("operator", "recover", "--no-network")
	admin.run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	siteSerial := network.waitForHealth("the service has tried to publish", func(health operator.Health) bool {
		return health.PublishedSerial > serial || strings.Contains(admin.run("operator", "status", "--json"), "no quorum of the directories")
	}).PublishedSerial
	siteRelay.waitForStatus("it has the site's roster", func(status client.Status) bool { return status.RosterSerial == siteSerial })
	admin.stop()
	siteRelay.stop()
	revoked.stop()

	checkNoError(t, errors.Join(os.RemoveAll(network.getStateDirectory()), os.Rename(filepath.Join(admin.home, "backup"), network.getStateDirectory())))
	for _, member := range append([]*user{admin}, others...) {
		member.start()
	}
	admin.run("operator", "recover")
	admin.run("operator", "revoke", revoked.name)
	network.waitUntilReady(6, others...)
	siteRelay.start()
	if siteSerial > serial {
		network.waitForWarning("roster_unknown", true)
		time.Sleep(2 * time.Second) // A roster would spread meanwhile.
		if status := getStatus(network.ctx, t, others[0].Node); status.MemberCount != 6 {
			t.Fatalf("roster %d has undone the revocation", status.RosterSerial)
		}
		admin.run("operator", "recover", "--roster", filepath.Join(siteRelay.Config.DataDir, "rosters"))
		admin.run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	}
	siteRelay.waitForStatus("it has the others' roster", func(status client.Status) bool {
		other, err := others[0].Client.GetStatus(network.ctx)
		hasSameRoster := err == nil && other.RosterSerial == status.RosterSerial
		if hasSameRoster && other.MemberCount != 6 {
			t.Errorf("roster %d has %d members; expected 6", other.RosterSerial, other.MemberCount)
		}
		return hasSameRoster
	})
}

func checkRosterRepairsTheLossOfRelaysAndDirectories(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 7)
	admin, lost, survivors := network.operator, relays[:4], relays[4:]
	network.appointDirectories(lost[:3]...)
	expected := payloadSet{}
	expected.broadcastTips(network.ctx, t, survivors[0].Node, newTip("", "before the loss"))
	// After a restart without a majority, no node can prove its time.
	for _, member := range append([]*user{admin}, relays...) {
		member.stop()
	}
	for _, member := range append([]*user{admin}, survivors...) {
		member.start()
	}
	network.waitForHealth("the service answers", func(operator.Health) bool { return true })
	admin.run("operator", "recover", "--no-network")
	checkNoError(t, operator.New(network.getStateDirectory()).Revoke(listUserNames(lost)))
	network.appointDirectories(survivors...)
	network.waitUntilReady(4, survivors...)
	expected.broadcastTips(network.ctx, t, survivors[0].Node, newTip("", "after the loss"))
	expected.checkDeliveries(network.ctx, t, listNodes(survivors))
}
