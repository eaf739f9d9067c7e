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
	admin := network.Operator
	stateDirectory := filepath.Join(admin.Home, ".treecast-operator")
	checkNoError(t, os.Rename(filepath.Join(stateDirectory, "operator.key"), filepath.Join(admin.Home, "offline.key")))
	var desks []*user
	for _, name := range []string{"A", "B", "C", "D"} {
		desks = append(desks, network.AdmitDesk(name))
	}
	network.WaitForMembers(5, desks...)
	lateInvitation := admin.Run("operator", "invite", "Late")
	admin.Run("operator", "backup", "backup")

	directoryKeys := readKeys(admin)
	admin.Run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	admin.Run("operator", "status", "--wait", "2m")
	admin.Run("operator", "rotate", "directory")
	waitUntil(network.Context(), t, "the directory's new key is in force", func() bool {
		return readKeys(admin).LongTermSeed != directoryKeys.LongTermSeed
	})
	late := network.JoinDesk("Late", lateInvitation)
	network.WaitForMembers(6, append(desks, late)...)

	admin.Stop()
	checkNoError(t, os.RemoveAll(stateDirectory))
	checkNoError(t, os.Rename(filepath.Join(admin.Home, "backup"), stateDirectory))
	admin.Launch()
	admin.CheckRefusal("its roster may be obsolete", "operator", "recover")
	admin.Run("operator", "recover", "--roster", filepath.Join(desks[0].Config.DataDir, "rosters"))
	admin.CheckRefusal("may still be a member", "operator", "revoke", "Late")
	admin.Run("operator", "identify", "5", "Late")
	admin.Run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	network.WaitForHealth("a roster has the new keys", func(health operator.Health) bool {
		return health.PublishedSerial >= 2_000_000
	})
	published, err := os.ReadFile(filepath.Join(stateDirectory, "roster.bin"))
	checkNoError(t, errors.Join(err, os.WriteFile(desks[0].Config.RosterFile, published, 0o600)))

	network.WaitForMembers(5, append(desks, admin)...)
	late.WaitForStatus("it is revoked", func(status client.Status) bool { return hasWarning(status.Warnings, "revoked") })
	admin.Run("operator", "revoke", "D")
	network.WaitForMembers(4, desks[:3]...)
}

func TestUndoKeepsARevokedDeskOutUntilItIsReadmitted(t *testing.T) {
	t.Parallel()
	network, relays := startNetworkOfRelays(t, 4)
	admin := network.Operator
	stateDirectory := filepath.Join(admin.Home, ".treecast-operator")
	checkNoError(t, os.Rename(filepath.Join(stateDirectory, "operator.key"), filepath.Join(admin.Home, "offline.key")))
	admin.Run("operator", "backup", "backup")
	admin.Run("operator", "revoke", relays[3].Name)
	network.WaitForMembers(4, relays[:3]...)

	admin.Stop()
	checkNoError(t, errors.Join(os.RemoveAll(stateDirectory), os.Rename(filepath.Join(admin.Home, "backup"), stateDirectory)))
	admin.Launch()
	admin.Run("operator", "rotate-signing-key", "--operator-key", "offline.key")
	admin.Run("operator", "recover")
	health := network.WaitForHealth("a roster has the new key", func(health operator.Health) bool { return health.SerialInForce >= 1_000_000 })
	if health.MemberCount != 4 {
		t.Errorf("the roster has %d members; expected 4", health.MemberCount)
	}
	admin.CheckRefusal("not an unconfirmed desk", "operator", "readmit", relays[0].Name)
	admin.Run("operator", "readmit", "--all")
	network.WaitForMembers(5, relays...)
}
