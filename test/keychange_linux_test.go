package test

import (
	"context"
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
		relays = append(relays, network.admitDesk(fmt.Sprint("relay ", index), "--relay", "yes"))
	}
	network.waitUntilReady(relayCount+1, append(slices.Clone(relays), network.operator)...)
	return network, relays
}

// replaceKey rotates a running member's key, and waits until the new one is in force.
func (user *user) replaceKey() {
	previous, admin := user.readKeys().LongTermSeed, user.network.operator
	if user == admin {
		admin.run("operator", "status", "--wait", "2m")
		admin.run("operator", "rotate", "directory")
	} else {
		user.run("join", admin.run("operator", "rotate", user.name))
	}
	waitUntil(user.network.ctx, user.network.t, user.name+" has a new key", func() bool { return user.readKeys().LongTermSeed != previous })
	user.waitForStatus("it is ready", func(status client.Status) bool { return status.IsReady })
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
	admin, previous := network.operator, network.operator.readKeys().LongTermSeed
	// With two earlier rosters, a starting node has the second one pending at first.
	admin.run("operator", "set", "max_broadcast_rate=400")
	network.waitForHealth("a second roster is in force", func(health operator.Health) bool {
		return health.SerialInForce > 1 && health.SerialInForce == health.PublishedSerial
	})
	// Without the service's address, these relays get rosters only by gossip.
	for _, relay := range relays {
		relay.stop()
		relay.Config.JoinAddress = ""
		checkNoError(t, config.Save(filepath.Join(relay.home, ".treecast/node.toml"), relay.Config))
	}
	checkNoError(t, operator.New(filepath.Join(admin.home, ".treecast-operator")).RotateDirectoryKey())
	waitUntil(network.ctx, t, "the directory has a new key", func() bool { return admin.readKeys().LongTermSeed != previous })
	admin.stop()
	for _, member := range append(slices.Clone(relays), admin) {
		member.start()
	}
	network.waitUntilReady(5, admin)
	admin.run("operator", "revoke", relays[3].name)
	network.waitUntilReady(4, relays[:3]...)
	waitUntil(network.ctx, t, "the previous key is removed", func() bool {
		_, err := os.Stat(admin.Config.KeyFile + ".previous")
		return errors.Is(err, os.ErrNotExist)
	})
	admin.stop()
	admin.checkRefusal("no effect until", "operator", "revoke", relays[3].name)
}

func checkAbsentDeskGetsTheRosterFromTheService(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	absent := network.admitDesk("absent", "--relay", "no")
	network.waitUntilReady(5, absent)
	absent.stop()
	for _, member := range append(relays, network.operator) {
		member.replaceKey()
	}
	absent.start()
	network.waitUntilReady(5, absent)
}

func checkSecondJoinKeepsTheListedKey(t *testing.T) {
	network, _ := startNetworkOfRelays(t, 3)
	admin, north := network.operator, network.admitDesk("north", "--relay", "no")
	network.waitUntilReady(5, north)
	north.stop()
	north.run("join", admin.run("operator", "rotate", "north"))
	// The test checks in for the node, so that the second join certainly precedes the change of keys.
	listed, err := config.ReadMemberKey(north.Config.KeyFile + ".pending")
	checkNoError(t, err)
	service, err := enrollment.NewClient(enrollment.Service{Address: north.Config.JoinAddress, Operator: north.Config.OperatorKey}, listed)
	checkNoError(t, err)
	waitUntil(network.ctx, t, "a roster lists the first new key", func() bool {
		next, err := service.FetchRoster(network.ctx)
		return err == nil && os.WriteFile(north.Config.RosterFile, next.Bytes(), 0o600) == nil
	})
	north.run("join", admin.run("operator", "rotate", "north"))
	admin.run("operator", "rotate", "north") // This cancels the second join, so only the first key can work.
	north.start()
	north.waitForStatus("it is ready with the listed key", func(status client.Status) bool {
		return status.IsReady && north.readKeys().GetPrivate().Public().IsSameMember(listed.Public())
	})
}

func checkCancelledKeyHidesNoError(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	admin, relay := network.operator, relays[0]
	relay.stop()
	relay.run("join", admin.run("operator", "rotate", relay.name))
	admin.run("operator", "rotate", relay.name)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", relay.Config.APIAddress.Port()-1))
	checkNoError(t, err)
	defer listener.Close()
	relay.start()
	defer context.AfterFunc(network.ctx, func() { _ = relay.process.Process.Kill() })()
	if _ = relay.process.Wait(); relay.process.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ended with %v; expected exit code 1", relay.process.ProcessState)
	}
}

func checkRelayWithoutItsDataKeepsItsRoster(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 3)
	members := append(slices.Clone(relays), network.admitDesk("later", "--relay", "no"), network.operator)
	network.waitUntilReady(5, members...)
	for _, member := range members {
		member.stop()
	}
	checkNoError(t, os.RemoveAll(relays[0].Config.DataDir))
	relays[0].start()
	var memberCount int
	relays[0].waitForStatus("it runs", func(status client.Status) bool {
		memberCount = status.MemberCount
		return true
	})
	if memberCount != 5 {
		t.Errorf("the relay has a roster of %d members; expected 5", memberCount)
	}
}
