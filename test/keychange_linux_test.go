package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"treecast/client"
	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
)

func startNetworkOfRelays(t *testing.T, relayCount int) (*managedNetwork, []*user) {
	network := startManagedNetwork(t, "--canary-interval", "0")
	var relays []*user
	for index := range relayCount {
		relays = append(relays, network.AdmitDesk(fmt.Sprint("relay ", index), "--relay", "yes"))
	}
	network.WaitForMembers(relayCount+1, append(slices.Clone(relays), network.Operator)...)
	return network, relays
}

// replaceKey rotates a running member's key, and waits until the new one is in force.
func replaceKey(user *user) {
	previous, admin := readKeys(user).LongTermSeed, user.Network.Operator
	if user == admin {
		admin.Run("operator", "status", "--wait", "2m")
		admin.Run("operator", "rotate", "directory")
	} else {
		user.Run("join", admin.Run("operator", "rotate", user.Name))
	}
	waitUntil(user.Network.Context(), user.Network.T, user.Name+" has a new key", func() bool { return readKeys(user).LongTermSeed != previous })
	user.WaitForStatus("it is ready", func(status client.Status) bool { return status.IsReady })
}

// These networks mostly wait, so they share one of the parallel test slots.
func TestKeyChanges(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	for name, check := range map[string]func(*testing.T){
		"DirectoryPassesOnARosterThatIsInForce": checkDirectoryPassesOnARosterThatIsInForce,
		"AbsentDeskGetsTheRosterFromTheService": checkAbsentDeskGetsTheRosterFromTheService,
		"SecondJoinKeepsTheListedKey":           checkSecondJoinKeepsTheListedKey,
		"RelayWithoutItsDataKeepsItsRoster":     checkRelayWithoutItsDataKeepsItsRoster,
		"CancelledKeyHidesNoError":              checkCancelledKeyHidesNoError,
	} {
		subtests.Go(func() { t.Run(name, check) })
	}
	subtests.Wait()
}

func checkDirectoryPassesOnARosterThatIsInForce(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 4)
	admin, previous := network.Operator, readKeys(network.Operator).LongTermSeed
	// With two earlier rosters, a starting node has the second one pending at first.
	admin.Run("operator", "set", "max_broadcast_rate=400")
	network.WaitForHealth("a second roster is in force", func(health operator.Health) bool {
		return health.SerialInForce > 1 && health.SerialInForce == health.PublishedSerial
	})
	// Without the service's address, these relays get rosters only by gossip.
	for _, relay := range relays {
		relay.Stop()
		relay.Config.JoinAddress = ""
		checkNoError(t, config.Save(filepath.Join(relay.Home, ".treecast/node.toml"), relay.Config))
	}
	checkNoError(t, operator.New(filepath.Join(admin.Home, ".treecast-operator")).RotateDirectoryKey())
	waitUntil(network.Context(), t, "the directory has a new key", func() bool { return readKeys(admin).LongTermSeed != previous })
	admin.Stop()
	// A node that looks for its outbox's nonce there cannot start with the previous key.
	checkNoError(t, os.Mkdir(admin.Config.KeyFile+".previous/node.key.nonce", 0o700))
	for _, member := range append(slices.Clone(relays), admin) {
		member.Launch()
	}
	network.WaitForMembers(5, admin)
	admin.Run("operator", "revoke", relays[3].Name)
	network.WaitForMembers(4, relays[:3]...)
	waitUntil(network.Context(), t, "the previous key is removed", func() bool {
		_, err := os.Stat(admin.Config.KeyFile + ".previous")
		return errors.Is(err, os.ErrNotExist)
	})
	admin.Stop()
	admin.CheckRefusal("no effect until", "operator", "revoke", relays[3].Name)
}

func checkAbsentDeskGetsTheRosterFromTheService(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	absent := network.AdmitDesk("absent", "--relay", "no")
	network.WaitForMembers(5, absent)
	absent.Stop()
	for _, member := range append(relays, network.Operator) {
		replaceKey(member)
	}
	absent.Launch()
	network.WaitForMembers(5, absent)
}

func checkSecondJoinKeepsTheListedKey(t *testing.T) {
	network, _ := startNetworkOfRelays(t, 3)
	admin, north := network.Operator, network.AdmitDesk("north", "--relay", "no")
	network.WaitForMembers(5, north)
	north.Stop()
	north.Run("join", admin.Run("operator", "rotate", "north"))
	// The test checks in for the node, so that the second join certainly precedes the change of keys.
	listed, err := config.ReadMemberKey(north.Config.KeyFile + ".pending")
	checkNoError(t, err)
	service, err := enrollment.NewClient(enrollment.Service{Address: north.Config.JoinAddress, Operator: north.Config.OperatorKey}, listed)
	checkNoError(t, err)
	waitUntil(network.Context(), t, "a roster lists the first new key", func() bool {
		next, err := service.FetchRoster(network.Context())
		return err == nil && os.WriteFile(north.Config.RosterFile, next.Bytes(), 0o600) == nil
	})
	north.Run("join", admin.Run("operator", "rotate", "north"))
	admin.Run("operator", "rotate", "north") // This cancels the second join, so only the first key can work.
	north.Launch()
	north.WaitForStatus("it is ready with the listed key", func(status client.Status) bool {
		return status.IsReady && readKeys(north).GetPrivate().Public().IsSameMember(listed.Public())
	})
}

func checkCancelledKeyHidesNoError(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	admin, relay := network.Operator, relays[0]
	relay.Stop()
	relay.Run("join", admin.Run("operator", "rotate", relay.Name))
	admin.Run("operator", "rotate", relay.Name)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", relay.Config.APIAddress.Port()-1))
	checkNoError(t, err)
	defer listener.Close()
	relay.Launch()
	if exitCode := relay.WaitForExit(); exitCode != 1 {
		t.Errorf("the node ended with %v; expected exit code 1", exitCode)
	}
}

func checkRelayWithoutItsDataKeepsItsRoster(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	members := append(slices.Clone(relays), network.AdmitDesk("later", "--relay", "no"), network.Operator)
	network.WaitForMembers(5, members...)
	for _, member := range members {
		member.Stop()
	}
	checkNoError(t, os.RemoveAll(relays[0].Config.DataDir))
	relays[0].Launch()
	var memberCount int
	relays[0].WaitForStatus("it runs", func(status client.Status) bool {
		memberCount = status.MemberCount
		return true
	})
	if memberCount != 5 {
		t.Errorf("the relay has a roster of %d members; expected 5", memberCount)
	}
}
