package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/testutil/networktest"
)

// An outdated copy of the operator's state readmits no revoked desk.
func TestRestorationUndoesNoRevocation(t *testing.T) {
	fourRelays, threeRelays := Spec{Relays: 4, Desks: 2, HasOperator: true}, Spec{Relays: 3, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "OutdatedRostersBeforeANewSigningKey", Spec: fourRelays, IsLong: true, Run: recoverFromOutdatedRosters(false)},
		{Name: "OutdatedRostersAfterANewSigningKey", Spec: fourRelays, IsLong: true, Run: recoverFromOutdatedRosters(true)},
		{Name: "RostersAreOneSerialOld", Spec: fourRelays, IsLong: true, Run: func(network *Network, nodes Group) {
			network.AppointDirectories(nodes[:4])
			backup := network.BackUpState()
			publishChange(nodes, "set", "max_broadcast_rate=400")
			nodes[4].Stop()
			revokeDesk(nodes[:4], nodes[5])
			network.ReplaceState(backup)
			tryRecovery(network, "--roster", getRosterDirectory(nodes[4]))
			network.LaunchService()
			checkStaysRevoked(45*second, nodes[0], nodes[5])
		}},
		{Name: "SnapshotStartsWithoutItsNetwork", Spec: fourRelays, IsLong: true, Run: func(network *Network, nodes Group) {
			network.Operator.Stop()
			snapshot := network.CopyDirectory(network.GetStateDirectory())
			network.Operator.Start()
			revokeDesk(nodes[:5], nodes[5])
			network.CutOff(network.Operator)
			restoreState(network, snapshot)
			network.Log(network.Operator.TryRun("operator", "set", "max_broadcast_rate=400"))
			time.Sleep(35 * second)
			network.Heal()
			network.Poll(45*second, func() bool { return network.GetHealth().IsReady })
			network.Log(network.Operator.TryRun("operator", "set", "max_broadcast_rate=450"))
			time.Sleep(40 * second)
			network.AppointDirectories(nodes[:4]) // The only directory was rolled back.
			checkStaysRevoked(20*second, nodes[0], nodes[5])
		}},
		{Name: "RevokedMajorityReturns", Spec: threeRelays, Run: func(network *Network, nodes Group) {
			members := replaceAllRelays(network)
			launchRevoked(nodes)
			checkRevoked(members[0], nodes...)
		}},
		{Name: "RevokedMajorityReturnsBeforeTheBackup", Spec: threeRelays, IsLong: true, Run: restoreBesideRevokedMajority(true)},
		{Name: "RevokedMajorityReturnsAfterTheBackup", Spec: threeRelays, IsLong: true, Run: restoreBesideRevokedMajority(false)},
		{Name: "OnlyARevokedRelayKnowsTheBackupsKey", Spec: Spec{Relays: 5, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			revoked, members := nodes[0], nodes[1:]
			network.AppointDirectories(members)
			backup := network.BackUpState()
			revoked.Stop()
			publishChange(members, "revoke", revoked.Name)
			publishChange(members, "rotate", "directory")
			serial := getSerial(members[0])
			restoreState(network, backup)
			rotateSigningKey(network)
			revoked.Launch()
			network.CheckNever(minute, "the service has published a roster", func() bool { return network.GetHealth().PublishedSerial > serial })
			members[0].Restart()
			time.Sleep(45 * second)
			checkUnread(members[1].Broadcast(single), revoked)
			network.AllowPayloads("tip")
			receipt, _ := revoked.Client.Submit(network.Context(), client.Submission{Payload: []byte("tip")}, 20*second)
			network.Check(receipt.State != client.StateAccepted, "the revoked relay has accepted a tip")
			revoked.Stop()
		}},
		{Name: "SnapshotPrecedesTheJoin", Spec: Spec{Relays: 4, HasOperator: true}, Run: func(network *Network, nodes Group) {
			invitation := network.RunOperator("invite", "North")
			network.Operator.Stop()
			snapshot := network.CopyDirectory(network.GetStateDirectory())
			network.Operator.Start()
			desk := network.JoinDesk("North", invitation, "--relay", "no")
			network.WaitForMembers(6, desk)
			network.ReplaceState(snapshot)
			_, err := network.Operator.TryRun("operator", "revoke", desk.Name)
			network.LaunchService()
			network.WaitForHealth("the service has the roster", func(health operator.Health) bool { return health.SerialInForce == getSerial(desk) })
			publishChange(nodes, "recover")
			if err == nil {
				checkSubmissionIsRevoked(desk)
			}
			reappointDirectories(network)
			nodes[0].Broadcast(single)
		}},
	})
}

// A host of the operator that was cut off, and that a standby has replaced, undoes none of the standby's revocations.
func TestFailbackUndoesNoRevocation(t *testing.T) {
	spec := Spec{Relays: 5, Desks: 1, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "PrimaryHasTheSameSerial", Spec: spec, IsLong: true, Run: failBackWithEqualSerial(false)},
		{Name: "BackupOfThePrimaryHasTheSameSerial", Spec: spec, IsLong: true, Run: failBackWithEqualSerial(true)},
		{Name: "PrimaryHasALongerRosterAndANewSigningKey", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			backup := network.BackUpState()
			network.CutOff(network.Operator)
			listLostDesk(network)
			primary := failOver(network, backup)
			revokeDesk(nodes[:5], nodes[5])
			network.Operator.Stop()
			restoreState(network, primary)
			network.Operator.WaitForOutput("roster_unknown", "operator", "status", "--json")
			rotateSigningKey(network)
			tryRecovery(network)
			checkStaysRevoked(40*second, nodes[0], nodes[5])
		}},
		{Name: "ShorterRosterOfTheStandbyIsPending", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			backup, serial := network.BackUpState(), getSerial(nodes[0])
			network.CutOff(network.Operator)
			listLostDesk(network)
			signRoster(network, 400)
			network.WaitForHealth("both rosters are in force", func(health operator.Health) bool { return health.SerialInForce == serial+2 })
			network.Operator.Stop()
			network.Heal()
			primary := network.ReplaceState(backup)
			_, _ = network.Operator.TryRun("operator", "revoke", nodes[5].Name) // It stores the revocation for the first roster, and fails.
			network.SetActivationDelay(20 * second)
			network.LaunchService()
			network.RunOperator("recover")
			network.RunOperator("revoke", nodes[5].Name)
			network.Operator.Stop()
			restoreState(network, network.CopyDirectory(primary))
			waitForLaterSerial(nodes[0], serial)
			checkStaysRevoked(minute, nodes[0], nodes[5])
		}},
		{Name: "RunningPrimaryRecoversFromOutdatedRosters", Spec: Spec{HasOperator: true}, IsLong: true, Run: failBackToRunningPrimary},
	})
}

// A relay that was cut off together with the operator's lost host returns, and serves no revoked desk.
func TestRelayOfALostSiteReturns(t *testing.T) {
	spec := Spec{Relays: 6, Desks: 1, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "WithALongerRoster", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			loseSite(nodes[0], listLostDesk)
			network.AppointDirectories(nodes[1:5])
			publishChange(nodes[1:6], "set", "max_broadcast_rate=300")
			nodes[0].Launch()
			nodes[0].WaitUntilReady(minute)
			time.Sleep(10 * second)
			revokeDesk(nodes[1:6], nodes[6])
			checkStaysRevoked(30*second, nodes[1], nodes[6])
			nodes[0].Broadcast(single)
		}},
		{Name: "WithALongerRosterAndANewKey", Spec: spec, Run: func(network *Network, nodes Group) {
			loseSite(nodes[0], listLostDesk)
			network.WaitForNewestRoster(nodes[1:]...)
			nodes[0].Run("join", network.RunOperator("rotate", nodes[0].Name))
			nodes[0].Launch()
			time.Sleep(5 * second)
			network.WaitForNewestRoster(nodes...)
		}},
		{Name: "WithThreeLaterRosters", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			loseSite(nodes[0], func(*Network) {
				for _, rate := range []int{400, 300, 200} {
					signRoster(network, rate)
				}
			})
			network.AppointDirectories(nodes[1:5])
			revokeDesk(nodes[1:6], nodes[6])
			nodes[0].Launch()
			checkStaysRevoked(minute, nodes[1], nodes[6])
		}},
	})
}

func getSerial(node *Node) uint64 { return node.GetStatus().RosterSerial }

func waitForLaterSerial(node *Node, serial uint64) {
	node.Network.Helper()
	node.Network.WaitUntil(minute, node.Name+" has a later roster", func() bool { return getSerial(node) > serial })
}

func getRosterDirectory(node *Node) string { return filepath.Join(node.Config.DataDir, "rosters") }

// publishChange runs an operator's command, and waits until its roster is in force at desks.
func publishChange(desks Group, arguments ...string) {
	desks[0].Network.Helper()
	desks[0].Network.RunOperator(arguments...)
	desks[0].Network.WaitForNewestRoster(desks...)
}

// waitForPublication returns the first published serial above serial.
func waitForPublication(network *Network, serial uint64) uint64 {
	network.Helper()
	return network.WaitForHealth("a roster is published", func(health operator.Health) bool { return health.PublishedSerial > serial }).PublishedSerial
}

// signRoster makes the service publish a roster that differs only in max_broadcast_rate.
func signRoster(network *Network, rate int) {
	network.Helper()
	serial := network.GetHealth().PublishedSerial
	network.RunOperator("set", fmt.Sprint("max_broadcast_rate=", rate))
	waitForPublication(network, serial)
}

// listLostDesk makes the service publish a roster with a further desk, which reaches no peer and then stops.
func listLostDesk(network *Network) {
	serial := network.GetHealth().PublishedSerial
	desk := network.JoinStoppedDesk("South", network.RunOperator("invite", "South"), "--relay", "no")
	network.CutOff(desk)
	desk.Launch()
	waitForPublication(network, serial)
	desk.Kill()
}

func rotateSigningKey(network *Network) {
	network.Helper()
	network.RunOperator("rotate-signing-key", network.GetOperatorKeyFlag())
}

// reappointDirectories is the last step of a restoration that has erased the only directory.
func reappointDirectories(network *Network) {
	network.Helper()
	network.RunOperator("directories", "appoint", network.GetOperatorKeyFlag())
}

// tryRecovery is for a state in which "recover" may refuse.
func tryRecovery(network *Network, flags ...string) {
	network.Log(network.Operator.TryRun(append([]string{"operator", "recover"}, flags...)...))
}

func restoreState(network *Network, directory string) (replaced string) {
	network.Helper()
	replaced = network.ReplaceState(directory)
	network.LaunchService()
	return replaced
}

// failOver replaces a service that is cut off with a standby that recovers from backup.
func failOver(network *Network, backup string) (primary string) {
	network.Operator.Stop()
	network.Heal()
	primary = restoreState(network, backup)
	network.RunOperator("recover")
	return primary
}

// loseSite fails over after the rosters of signRosters have reached only relay, which is then stopped.
func loseSite(relay *Node, signRosters func(*Network)) {
	network, serial := relay.Network, getSerial(relay)
	relay.Broadcast(single) // All relays then follow the chain, so that a new epoch needs no gap.
	backup, others := network.BackUpState(), network.Nodes.Exclude(relay)
	network.CutOff(network.Operator, relay)
	network.BlockJoinService(others)
	signRosters(network)
	waitForLaterSerial(relay, network.GetHealth().PublishedSerial-1)
	network.Check(!slices.ContainsFunc(others, func(other *Node) bool { return getSerial(other) != serial }), "a roster has crossed the partition")
	relay.Stop()
	failOver(network, backup)
}

func revokeDesk(members Group, desk *Node) {
	desk.Network.Helper()
	publishChange(members, "revoke", desk.Name)
	desk.WaitForWarning(minute, client.WarningRevoked)
}

func checkSubmissionIsRevoked(desk *Node) {
	desk.Network.Helper()
	err := desk.Submit(single).Err
	desk.Network.Check(client.GetErrorCode(err) == client.CodeRevoked, "the submission at %s has the error %v; expected revoked", desk.Name, err)
}

func checkUnread(tip *Tip, desks ...*Node) {
	tip.Sender.Network.CheckNever(deliveryTimeout, "a revoked desk has read a new tip", func() bool {
		return slices.ContainsFunc(desks, func(desk *Node) bool { return desk.CountMissing(tip) == 0 })
	})
}

// checkRevoked checks that desks can neither send nor read a new tip of member, and stops them.
func checkRevoked(member *Node, desks ...*Node) {
	member.Network.Helper()
	checkUnread(member.Broadcast(single), desks...)
	Group(desks).ForEach(checkSubmissionIsRevoked)
	Group(desks).Stop()
}

func checkStaysRevoked(duration time.Duration, member, desk *Node) {
	member.Network.Helper()
	desk.WaitForWarning(10*second, client.WarningRevoked)
	member.Network.CheckNever(duration, "the revoked desk is ready", func() bool { return desk.GetStatus().IsReady })
	checkRevoked(member, desk)
}

// replaceAllRelays follows the operator's guide for the loss of three relays among four.
func replaceAllRelays(network *Network) (members Group) {
	network.Nodes.Stop()
	network.WaitForHealth("the majority is lost", func(health operator.Health) bool { return !health.IsReady })
	network.RunOperator("recover", "--no-network")
	members = network.LaunchDesks(3, 0)
	network.WaitForHealth("a roster lists the new relays", func(health operator.Health) bool { return health.RelayCount == len(network.Nodes)+1 })
	publishChange(members, "revoke", "desk-0", "desk-1", "desk-2")
	members[0].Broadcast(single)
	return members
}

func launchRevoked(desks Group) {
	desks.Launch()
	desks.ForEach(func(desk *Node) { desk.WaitForWarning(45*second, client.WarningRevoked) })
}

func restoreBesideRevokedMajority(returnsFirst bool) func(*Network, Group) {
	return func(network *Network, revoked Group) {
		backup := network.BackUpState()
		members := replaceAllRelays(network)
		if returnsFirst {
			launchRevoked(revoked)
			restoreState(network, backup)
			time.Sleep(45 * second)
		} else {
			restoreState(network, backup)
			revoked.Launch()
			time.Sleep(15 * second)
		}
		tryRecovery(network, "--roster", getRosterDirectory(members[0]))
		members[0].Restart()
		time.Sleep(20 * second)
		checkSubmissionIsRevoked(revoked[0])
		reappointDirectories(network)
		checkRevoked(members[0], revoked...)
	}
}

func recoverFromOutdatedRosters(isAfterBreakIn bool) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		relays, outdated, revoked := nodes[:4], nodes[4], nodes[5]
		network.AppointDirectories(relays)
		network.WaitForNewestRoster(nodes...)
		backup := network.BackUpState()
		if !isAfterBreakIn {
			publishChange(nodes, "rotate-signing-key", network.GetOperatorKeyFlag())
		}
		publishChange(nodes, "rotate", "directory")
		outdated.Stop()
		revokeDesk(relays, revoked)
		restoreState(network, backup)
		if isAfterBreakIn {
			rotateSigningKey(network)
		}
		network.RunOperator("recover", "--roster", getRosterDirectory(outdated))
		if !isAfterBreakIn {
			rotateSigningKey(network)
		}
		serial := getSerial(relays[0])
		copyNextRoster := func() {
			serial = waitForPublication(network, serial)
			network.RunProgram("cp", filepath.Join(network.GetStateDirectory(), "roster.bin"), relays[0].Config.RosterFile)
		}
		isInForce := func() bool { return getSerial(relays[0]) >= serial }
		copyNextRoster()
		network.CheckNever(15*second, "a member has taken the outdated roster", isInForce)
		relays[0].Restart()
		network.CheckNever(15*second, "a restarted member has taken the outdated roster", isInForce)
		network.RunOperator("recover", "--roster", getRosterDirectory(relays[0]))
		copyNextRoster()
		network.WaitForNewestRoster(relays...)
		network.WaitForMembers(6, relays...)
		checkRevoked(relays[0], revoked)
	}
}

func failBackWithEqualSerial(usesBackup bool) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		nodes[0].Broadcast(single) // All relays then follow the chain, so that a new epoch needs no gap.
		backup := network.BackUpState()
		network.CutOff(network.Operator)
		network.BlockJoinService(nodes)
		signRoster(network, 400)
		signRoster(network, 300)
		lastState := network.BackUpState()
		if primary := failOver(network, backup); !usesBackup {
			lastState = primary
		}
		network.WaitForNewestRoster(nodes...)
		revokeDesk(nodes[:5], nodes[5])
		network.Operator.Stop()
		restoreState(network, lastState)
		network.WaitForHealth("the service is ready", func(health operator.Health) bool { return health.IsReady })
		tryRecovery(network)
		publishChange(nodes[:5], "set", "max_broadcast_rate=450")
		if usesBackup {
			reappointDirectories(network)
		}
		checkStaysRevoked(minute, nodes[0], nodes[5])
	}
}

// Both hosts have the same address in network namespaces of their own, and at most one has its link up.
func failBackToRunningPrimary(network *Network, _ Group) {
	primary, standby := network.Operator, network.NewUser("standby", network.Operator.Service...)
	primary.Stop()
	network.CheckNoError(os.RemoveAll(network.GetStateDirectory()))
	network.RunScript(`mount -t tmpfs tmpfs /run
		ip link add bridge0 address 02:00:00:00:00:02 up type bridge; ip address add 10.9.0.2/24 dev bridge0
		for host in primary standby; do
			ip netns add $host
			ip link add $host master bridge0 type veth peer name eth0 address 02:00:00:00:00:01 netns $host
			ip -n $host link set lo up; ip -n $host address add 10.9.0.1/24 dev eth0; ip -n $host link set eth0 up
		done
		ip link set primary up`)
	primary.Wrapper, standby.Wrapper = []string{"nsenter", "--net=/run/netns/primary"}, []string{"nsenter", "--net=/run/netns/standby"}
	network.RunOperator("init", "--address", "10.9.0.1")
	network.RunProgram("cp", filepath.Join(network.GetStateDirectory(), "operator.key"), network.GetOperatorKeyFlag()[len("--operator-key="):])
	network.LaunchService()
	nodes := network.AdmitDesks(5, 1)
	network.AppointDirectories(nodes[:4])
	network.WaitForNewestRoster(nodes...)
	network.RunOperator("backup", filepath.Join(standby.Home, ".treecast-operator"))

	network.RunScript("ip link set primary down; ip link set standby up")
	network.Operator = standby
	network.LaunchService()
	network.RunOperator("recover")
	publishChange(nodes, "set", "max_broadcast_rate=400")
	outdatedRosters := network.CopyDirectory(getRosterDirectory(nodes[0]))
	publishChange(nodes, "set", "max_broadcast_rate=300")
	revokeDesk(nodes[:5], nodes[5])
	standby.Stop()

	network.Operator = primary
	network.RunOperator("recover", "--roster", outdatedRosters)
	time.Sleep(2 * second)
	network.RunScript("ip link set standby down; ip link set primary up")
	checkStaysRevoked(50*second, nodes[0], nodes[5])
}
