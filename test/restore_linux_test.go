package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"treecast/client"
	"treecast/internal/admin/operator"
)

// The members refuse the restored directory node, so one of them supplies the roster.
func TestBackupFromBeforeKeyRotationsRegainsTheNetwork(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t, "--canary-interval", "0")
	admin := network.operator
	stateDirectory := filepath.Join(admin.home, ".treecast-operator")
	checkNoError(t, os.Rename(filepath.Join(stateDirectory, "operator.key"), filepath.Join(admin.home, "offline.key")))
	var desks []*user
	for _, name := range []string{"A", "B", "C", "D"} {
		desks = append(desks, network.admitDesk(name))
	}
	network.waitUntilReady(5, desks...)
	lateInvitation := admin.run("operator", "invite", "Late")
	admin.run("operator", "backup", "backup")

	directoryKeys := admin.readKeys()
	admin.run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	admin.run("operator", "status", "--wait", "2m")
	admin.run("operator", "rotate", "directory")
	waitUntil(network.ctx, t, "the directory's new key is in force", func() bool {
		return admin.readKeys().LongTermSeed != directoryKeys.LongTermSeed
	})
	late := network.joinDesk("Late", lateInvitation)
	network.waitUntilReady(6, append(desks, late)...)

	admin.stop()
	checkNoError(t, os.RemoveAll(stateDirectory))
	checkNoError(t, os.Rename(filepath.Join(admin.home, "backup"), stateDirectory))
	admin.start()
	admin.checkRefusal("its roster may be obsolete", "operator", "recover")
	admin.run("operator", "recover", "--roster", filepath.Join(desks[0].Config.DataDir, "rosters"))
	admin.checkRefusal("may still be a member", "operator", "revoke", "Late")
	admin.run("operator", "identify", "5", "Late")
	admin.run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	network.waitForHealth("a roster has the new keys", func(health operator.Health) bool {
		return health.PublishedSerial >= 2_000_000
	})
	published, err := os.ReadFile(filepath.Join(stateDirectory, "roster.bin"))
	checkNoError(t, errors.Join(err, os.WriteFile(desks[0].Config.RosterFile, published, 0o600)))

	network.waitUntilReady(5, append(desks, admin)...)
	late.waitForStatus("it is revoked", func(status client.Status) bool { return hasWarning(status.Warnings, "revoked") })
	admin.run("operator", "revoke", "D")
	network.waitUntilReady(4, desks[:3]...)
}

func TestUndoKeepsARevokedDeskOutUntilItIsReadmitted(t *testing.T) {
	t.Parallel()
	network, relays := startNetworkOfRelays(t, 4)
	admin := network.operator
	stateDirectory := filepath.Join(admin.home, ".treecast-operator")
	checkNoError(t, os.Rename(filepath.Join(stateDirectory, "operator.key"), filepath.Join(admin.home, "offline.key")))
	admin.run("operator", "backup", "backup")
	admin.run("operator", "revoke", relays[3].name)
	network.waitUntilReady(4, relays[:3]...)

	admin.stop()
	checkNoError(t, errors.Join(os.RemoveAll(stateDirectory), os.Rename(filepath.Join(admin.home, "backup"), stateDirectory)))
	admin.start()
	admin.run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	admin.run("operator", "recover")
	health := network.waitForHealth("a roster has the new key", func(health operator.Health) bool { return health.SerialInForce >= 1_000_000 })
	if health.MemberCount != 4 {
		t.Errorf("the roster has %d members; expected 4", health.MemberCount)
	}
	admin.checkRefusal("not an unconfirmed desk", "operator", "readmit", relays[0].name)
	admin.run("operator", "readmit", "--all")
	network.waitUntilReady(5, relays...)
}
