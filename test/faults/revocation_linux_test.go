package faults

import (
	"fmt"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

// Whichever copy of the operator's state signs the higher serial, no member takes a roster that lacks one of its revocations.
func TestForkedRostersUndoNoRevocation(t *testing.T) {
	spec := Spec{Relays: 6, Desks: 1, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "RecoveryAmongRevokedRelays", Spec: Spec{Relays: 4, HasOperator: true}, IsLong: true, Run: recoverAmongRevokedRelays},
		{Name: "SiteRelayHasARosterOfAThirdSigningKey", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			siteRelay, members, revoked := nodes[0], nodes[1:6], nodes[6]
			loseSite(siteRelay, func(*Network) {
				network.RunOperator("recover", "--no-network")
				for range 2 {
					serial := network.GetHealth().PublishedSerial
					rotateSigningKey(network)
					waitForPublication(network, serial)
				}
			})
			revoked.Stop()
			network.AppointDirectories(members[:4])
			publishChange(members, "revoke", revoked.Name)
			siteRelay.Launch()
			revoked.Launch()
			waitForLaterSerial(revoked, getSerial(members[0]))
			tip := members[0].Broadcast(single)
			checkUnread(tip, revoked)
			siteRelay.Stop() // It must remember the conflict.
			siteRelay.Launch()
			network.RunOperator("recover", "--roster", getRosterDirectory(siteRelay))
			rotateSigningKey(network)
			network.WaitForNewestRoster(nodes[:6]...)
			network.Check(revoked.CountMissing(tip) == 1, "the revoked desk has read the tip while the merged roster was pending")
			checkStaysRevoked(10*second, members[0], revoked)
		}},
		{Name: "OnlyTheSiteRelayHasARevocation", Spec: spec, Run: func(network *Network, nodes Group) {
			loseSite(nodes[0], func(*Network) { revokeInMinority(nodes[6]) })
			network.AppointDirectories(nodes[1:5])
			nodes[0].Launch()
			nodes[0].WaitForWarning(minute, "roster_refused")
			publishChange(nodes[:6], "recover", "--roster", getRosterDirectory(nodes[0]))
			nodes[6].WaitForWarning(minute, client.WarningRevoked)
			nodes[6].Stop()
			nodes[0].Broadcast(single)
		}},
		{Name: "PrimaryAndStandbyRevokeDifferentDesks", Spec: Spec{Relays: 5, Desks: 2, HasOperator: true}, Run: func(network *Network, nodes Group) {
			nodes[0].Broadcast(single) // All relays then follow the chain, so that a new epoch needs no gap.
			backup := network.BackUpState()
			network.CutOff(network.Operator)
			network.BlockJoinService(nodes)
			revokeInMinority(nodes[5])
			primary := failOver(network, backup)
			network.AppointDirectories(nodes[:4])
			revokeDesk(nodes[:5], nodes[6])
			network.Operator.Stop()
			restoreState(network, primary)
			network.Operator.WaitForOutput("roster_unknown", "operator", "status", "--json")
			publishChange(nodes[:5], "recover", "--roster", getRosterDirectory(nodes[0]))
			nodes[5].WaitForWarning(minute, client.WarningRevoked)
			checkRevoked(nodes[0], nodes[5:]...)
		}},
	})
}

// The service restarts so often that its roster no longer shows that it includes the revocations of a stopped relay and desk.
func TestMembersReturnAfterTheirRevocationsWereEvicted(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "EightBranches", Spec: Spec{Relays: 5, Desks: 1, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			running, stopped := nodes[:4], nodes[4:]
			revokeInvitation := func(members Group, index int) {
				network.RunOperator("invite", fmt.Sprint("invited ", index))
				publishChange(members, "revoke", fmt.Sprint("invited ", index))
			}
			revokeInvitation(nodes, 0)
			stopped.Stop()
			for index := range roster.MaxRevocationBranchCount {
				network.Operator.Restart()
				revokeInvitation(running, 1+index)
			}
			stopped.Launch()
			network.WaitForNewestRoster(nodes...)
			nodes.Broadcast(single)
		}},
	})
}

// revokeInMinority returns once the service, which is cut off, has signed the revocation of desk.
func revokeInMinority(desk *Node) {
	network := desk.Network
	serial := network.GetHealth().PublishedSerial
	network.Operator.CheckRefusal("exit status 1", "operator", "revoke", desk.Name)
	waitForPublication(network, serial)
}

// Three of the backup's five relays were revoked since, and only they answer during the recovery.
func recoverAmongRevokedRelays(network *Network, nodes Group) {
	backup, revoked := network.BackUpState(), nodes[:3]
	members := append(replaceAllRelays(network), nodes[3])
	nodes[3].Start()
	network.AppointDirectories(members)
	network.WaitForNewestRoster(members...)
	serial := getSerial(members[0])
	network.CutOff(members...)
	restoreState(network, backup)
	revoked.Launch()
	network.RunOperator("recover")
	waitForLaterSerial(revoked[0], serial)
	network.Heal()
	members[0].Restart()
	time.Sleep(20 * second)
	members.ForEach(func(member *Node) {
		network.Check(getSerial(member) == serial, "%s has roster %d; expected %d", member.Name, getSerial(member), serial)
	})
	checkUnread(members[0].Broadcast(single), revoked...)
	publishChange(members, "recover", "--roster", getRosterDirectory(members[0]))
	revoked.ForEach(func(desk *Node) { desk.WaitForWarning(minute, client.WarningRevoked) })
	checkRevoked(members[0], revoked...)
}
