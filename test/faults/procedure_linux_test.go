package faults

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/testutil/networktest"
)

// pendingDelay exceeds the time that the commands of each procedure take. Those with several appointments need longPendingDelay.
const pendingDelay, longPendingDelay = 45 * second, 75 * second

// Each procedure of docs/operator.md works under load, while a roster is pending.
func TestDocumentedProceduresRestoreTheNetwork(t *testing.T) {
	spec := Spec{Relays: 7, Desks: 1, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "NoTipIsAccepted", Spec: Spec{Relays: 9, Desks: 1, HasOperator: true}, IsLong: true, Run: replaceLostDirectories},
		{Name: "NoTipIsAcceptedAndTheHostIsLost", Spec: spec, IsLong: true, Run: replaceLostHostAndDirectory},
		{Name: "HistoryIsDiscarded", Spec: spec, IsLong: true, Run: discardHistory},
		{Name: "DirectoriesAreErasedUnreachableAndUnlisted", Spec: Spec{Relays: 8, Desks: 1, HasOperator: true}, IsLong: true, Run: repairDirectories},
		{Name: "KeyOfADeskIsStolen", Spec: spec, IsLong: true, Run: replaceStolenDeskKey},
		{Name: "BackupOfTheSingleDirectory", Spec: spec, IsLong: true, Run: restoreBackup(1, false)},
		{Name: "BackupWithFourDirectories", Spec: spec, IsLong: true, Run: restoreBackup(4, false)},
		{Name: "BackupWithAnotherDataDirectory", Spec: spec, IsLong: true, Run: restoreBackup(4, true)},
		{Name: "BackupLacksKeysAndNames", Spec: spec, IsLong: true, Run: restoreOutdatedBackup},
		{Name: "ReturnFromAStandby", Spec: spec, IsLong: true, Run: returnFromStandby},
		{Name: "DeskRefusesTheRoster", Spec: Spec{Relays: 7, Desks: 2, HasOperator: true}, IsLong: true, Run: mergeRefusingDesk},
		{Name: "BreakInAtTheSingleDirectory", Spec: spec, Run: undoPendingRosterOfAThief(1)},
		{Name: "BreakInWithFourDirectories", Spec: spec, IsLong: true, Run: undoPendingRosterOfAThief(4)},
		{Name: "BreakInAfterANewSigningKey", Spec: spec, IsLong: true, Run: undoRosterOfALaterKey},
		{Name: "BreakInThatHasRevokedOneDirectory", Spec: Spec{Relays: 6, HasOperator: true}, IsLong: true, Run: readmitOneDirectory},
		{Name: "BreakInThatHasReplacedAllRelays", Spec: Spec{Relays: 4, HasOperator: true}, Run: readmitAllRelays},
		{Name: "BreakInThatHasRevokedStoppedRelays", Spec: Spec{Relays: 3, HasOperator: true}, Run: readmitRefusedRelays,
			KnownBug: "refused-relays-block-break-in-steps", KnownFailure: "must be running and ready to replace its key"},
		{Name: "Snapshot", Spec: spec, IsLong: true, Run: restoreSnapshot},
		{Name: "HalfOfTheRelaysAreGone", Spec: Spec{Relays: 9, Desks: 1, HasOperator: true}, IsLong: true, Run: revokeLostHalf},
		{Name: "HalfOfTheRelaysAndTheHostAreGone", Spec: Spec{Relays: 5, Desks: 1, HasOperator: true}, IsLong: true, Run: replaceLostHalfAfterBackup},
		{Name: "RollingRestart", Spec: spec, IsLong: true, Run: restartEveryNode},
	})
}

// startProcedure appoints the operator's node and the first relays as directories. The last two nodes then send tips.
func startProcedure(nodes Group, directoryCount int) {
	startProcedureWithDelay(nodes, directoryCount, pendingDelay)
}

func startProcedureWithDelay(nodes Group, directoryCount int, activationDelay time.Duration) {
	network := nodes[0].Network
	if directoryCount > 1 {
		network.AppointDirectories(append(Group{network.Operator}, nodes[:directoryCount-1]...))
	}
	network.WaitForNewestRoster(nodes...)
	network.SetActivationDelay(activationDelay)
	network.Operator.Restart()
	senders := nodes[len(nodes)-2:]
	senders.Broadcast(single)
	senders.StartLoad(1, single)
	senders.StartLoad(2, feed)
}

// publishPendingRoster returns once the relays have that roster.
func publishPendingRoster(network *Network, arguments ...string) (serial uint64) {
	network.Helper()
	earlierSerial := network.GetHealth().PublishedSerial
	network.RunOperator(arguments...)
	return network.WaitForHealth("the roster has spread", func(health operator.Health) bool {
		return health.PublishedSerial > earlierSerial && health.HasSpread
	}).PublishedSerial
}

func checkIsPending(desk *Node, serial uint64) {
	desk.Network.Helper()
	desk.Network.Check(getSerial(desk) < serial, "roster %d took effect before the last step", serial)
}

// finishProcedure waits for all rosters, and for a tip that each of members sends under the last one.
func finishProcedure(members Group) {
	network := members[0].Network
	network.Helper()
	network.WaitForHealth("all changes are in force", func(health operator.Health) bool {
		return !health.HasUnpublishedChanges && health.SerialInForce == health.PublishedSerial
	})
	network.WaitForNewestRoster(members...)
	members.Broadcast(single)
	network.StopLoads()
}

func replaceLostDirectories(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
	nodes[:2].Kill()
	stalled := nodes[3].Store(single)
	network.CheckPending(5*second, stalled)
	network.AppointDirectories(append(Group{network.Operator}, nodes[2:5]...))
	network.WaitUntilAccepted(30*second, stalled)
	checkIsPending(nodes[3], serial)
	finishProcedure(nodes[2:])
}

// The erased directory of the restored host and a lost one leave no quorum.
func replaceLostHostAndDirectory(network *Network, nodes Group) {
	startProcedureWithDelay(nodes, 4, longPendingDelay)
	backup, serial := network.BackUpState(), publishPendingRoster(network, "set", "max_broadcast_rate=400")
	Group{network.Operator, nodes[0]}.Kill()
	stalled := nodes[3].Store(single)
	restoreState(network, backup)
	network.RunOperator("recover")
	network.CheckPending(2*second, stalled)
	network.AppointDirectories(append(Group{network.Operator}, nodes[1:4]...))
	network.WaitUntilAccepted(30*second, stalled)
	checkIsPending(nodes[3], serial)
	finishProcedure(nodes[1:])
}

func discardHistory(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
	nodes.AllowNeedlessGaps() // The flag gives every desk a gap.
	network.RunOperator("directories", "appoint", "--discard-history", network.GetOperatorKeyFlag())
	checkIsPending(nodes[0], serial)
	nodes.ForEach((*Node).WaitForGap)
	finishProcedure(nodes)
}

// The pending roster revokes the first directory.
func repairDirectories(network *Network, nodes Group) {
	startProcedureWithDelay(nodes, 4, longPendingDelay)
	revoked, erased, unreachable := nodes[0], nodes[1], nodes[2]
	serial := publishPendingRoster(network, "revoke", revoked.Name)
	network.RunOperator("directories", "replace", revoked.Name, nodes[3].Name, network.GetOperatorKeyFlag())
	erased.Stop()
	network.RunProgram("rm", filepath.Join(erased.Config.DataDir, "directory.db"))
	erased.Start()
	reappointDirectories(network)
	unreachable.Kill()
	network.RunOperator("directories", "replace", unreachable.Name, nodes[4].Name, network.GetOperatorKeyFlag())
	checkIsPending(erased, serial)
	revoked.WaitForWarning(2*longPendingDelay, client.WarningRevoked)
	revoked.Stop()
	finishProcedure(nodes.Exclude(revoked, unreachable))
}

// The thief runs the node with the old key, and the desk joins on another host.
func replaceStolenDeskKey(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	stolen, serial := nodes[4], publishPendingRoster(network, "set", "max_broadcast_rate=400")
	network.RunOperator("revoke", stolen.Name)
	desk := network.JoinDesk(stolen.Name, network.RunOperator("rotate", stolen.Name))
	checkIsPending(nodes[0], serial)
	stolen.ExemptFromDeadline()
	network.WaitUntil(3*pendingDelay, "the old key is refused", func() bool { return !stolen.GetStatus().IsReady })
	finishProcedure(nodes.Exclude(stolen))
	network.WaitForMembers(len(nodes)+1, desk)
	checkUnread(nodes[0].Broadcast(single), stolen)
	stolen.Stop()
}

// The signing key and the key of the operator's node are newer than the backup, and so is a desk.
func restoreOutdatedBackup(network *Network, nodes Group) {
	backup := network.BackUpState()
	publishChange(nodes, "rotate-signing-key", network.GetOperatorKeyFlag())
	publishChange(nodes, "rotate", "directory")
	nodes = append(nodes, network.AdmitDesks(0, 1)...)
	startProcedure(nodes, 4)
	serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
	restoreState(network, backup)
	network.RunOperator("recover", "--roster", getRosterDirectory(nodes[0]))
	rotateSigningKey(network)
	network.RunOperator("identify", fmt.Sprint(len(nodes)), nodes[len(nodes)-1].Name)
	checkIsPending(nodes[0], serial)
	waitForPublication(network, serial)
	network.RunProgram("cp", filepath.Join(network.GetStateDirectory(), "roster.bin"), nodes[0].Config.RosterFile)
	network.WaitForHealth("the operator's node is back", func(health operator.Health) bool { return health.IsReady && health.SerialInForce > serial })
	reappointDirectories(network)
	finishProcedure(nodes)
}

func returnFromStandby(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	revoked := nodes[4]
	restoreState(network, network.BackUpState())
	network.RunOperator("recover")
	reappointDirectories(network)
	network.WaitForNewestRoster(nodes...)
	serial := publishPendingRoster(network, "revoke", revoked.Name)
	restoreState(network, network.BackUpState())
	network.RunOperator("recover")
	reappointDirectories(network)
	checkIsPending(nodes[0], serial)
	revoked.WaitForWarning(minute, client.WarningRevoked)
	revoked.Stop()
	finishProcedure(nodes.Exclude(revoked))
}

func restoreBackup(directoryCount int, hasOtherDataDirectory bool) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		dataDirectory := network.NewPath()
		if hasOtherDataDirectory {
			network.Operator.Stop()
			network.RunProgram("mv", network.Operator.Config.DataDir, dataDirectory)
			network.Operator.EditConfig(func(settings *config.Node) { settings.DataDir = dataDirectory })
			network.Operator.Start()
		}
		startProcedure(nodes, directoryCount)
		revoked := nodes[4]
		backup := network.BackUpState()
		serial := publishPendingRoster(network, "revoke", revoked.Name)
		if hasOtherDataDirectory {
			backup = network.BackUpState()
		}
		network.Operator.Kill()
		network.RunProgram("rm", "-rf", dataDirectory)
		restoreState(network, backup)
		network.RunOperator("recover")
		reappointDirectories(network)
		checkIsPending(nodes[0], serial)
		revoked.WaitForWarning(minute, client.WarningRevoked)
		revoked.Stop()
		finishProcedure(nodes.Exclude(revoked))
		network.Check(nodes[0].GetStatus().MemberCount == len(nodes), "the revoked relay is a member")
	}
}

// Only the first relay has the lost host's revocation of the last desk.
func mergeRefusingDesk(network *Network, nodes Group) {
	holder, members, revoked := nodes[0], nodes[1:8], nodes[8]
	loseSite(holder, func(*Network) { revokeInMinority(revoked) })
	startProcedure(members, 4)
	holder.ExemptFromDeadline() // It gets no tips until the merged roster is in force.
	holder.Launch()
	holder.WaitForWarning(minute, "roster_refused")
	serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
	network.RunOperator("recover", "--roster", getRosterDirectory(holder))
	checkIsPending(members[0], serial)
	revoked.WaitForWarning(3*pendingDelay, client.WarningRevoked)
	revoked.Stop()
	finishProcedure(nodes.Exclude(revoked))
}

// runBreakInSteps restores backup, and readmits every desk.
func runBreakInSteps(network *Network, backup string) (rotationOutput string) {
	restoreState(network, backup)
	network.RunOperator("rotate-signing-key", "--stolen", network.GetOperatorKeyFlag())
	tryRecovery(network) // It fails after its work if too few relays are left.
	rotationOutput = network.RunOperator("rotate", "directory")
	network.RunOperator("readmit", "--all")
	return rotationOutput
}

// The thief's roster would revoke two directories.
func undoPendingRosterOfAThief(directoryCount int) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		startProcedure(nodes, directoryCount)
		backup, serial := network.BackUpState(), network.GetHealth().PublishedSerial
		network.Log(network.Operator.TryRun("operator", "revoke", nodes[0].Name, nodes[1].Name))
		serial = waitForPublication(network, serial)
		runBreakInSteps(network, backup)
		network.WaitForHealth("the readmission is published", func(health operator.Health) bool { return health.MemberCount == len(nodes)+1 })
		reappointDirectories(network)
		checkIsPending(nodes[2], serial)
		finishProcedure(nodes)
	}
}

// The thief has a signing key that the backup lacks.
func undoRosterOfALaterKey(network *Network, nodes Group) {
	backup := network.BackUpState()
	publishChange(nodes, "rotate-signing-key", network.GetOperatorKeyFlag())
	startProcedure(nodes, 4)
	serial := publishPendingRoster(network, "revoke", nodes[4].Name)
	restoreState(network, backup)
	network.RunOperator("rotate-signing-key", "--stolen", network.GetOperatorKeyFlag())
	network.RunOperator("recover", "--undo")
	network.RunOperator("rotate", "directory")
	network.RunOperator("readmit", "--all")
	network.WaitForHealth("the readmission is published", func(health operator.Health) bool { return health.MemberCount == len(nodes)+1 })
	reappointDirectories(network)
	checkIsPending(nodes[0], serial)
	finishProcedure(nodes)
}

// The readmission follows the undo's roster, under which only two of the four directories are live.
func readmitOneDirectory(network *Network, nodes Group) {
	network.AppointDirectories(append(Group{network.Operator}, nodes[:3]...))
	network.WaitForNewestRoster(nodes...)
	nodes.Broadcast(single)
	backup := network.BackUpState()
	revokeDesk(nodes[1:], nodes[0])
	serial := network.GetHealth().PublishedSerial
	restoreState(network, backup)
	network.RunOperator("rotate-signing-key", "--stolen", network.GetOperatorKeyFlag())
	network.RunOperator("recover")
	waitForPublication(network, serial)
	network.RunOperator("rotate", "directory")
	network.RunOperator("readmit", "--all")
	nodes.WaitUntilReady(2 * minute)
	reappointDirectories(network)
	finishProcedure(nodes)
}

func readmitAllRelays(network *Network, nodes Group) {
	network.AppointDirectories(append(Group{network.Operator}, nodes[:3]...))
	network.WaitForNewestRoster(nodes...)
	nodes.Broadcast(single)
	backup, intruders := network.BackUpState(), network.AdmitDesks(3, 0)
	// The thief's roster must reach the relays while it is pending, also on a loaded machine. Later ones have the harness's delay again.
	service := network.Operator.Service
	network.SetActivationDelay(20 * second)
	network.Operator.Restart()
	network.Operator.Service = service
	network.Log(network.Operator.TryRun("operator", "revoke", "desk-0", "desk-1", "desk-2", "desk-3"))
	nodes.ForEach(func(desk *Node) { desk.WaitForWarning(minute, client.WarningRevoked) })
	stolenKey := network.RunProgram("head", "-c", "200", network.Operator.Config.KeyFile)
	output := runBreakInSteps(network, backup)
	network.Check(strings.Contains(output, "once readmitted relays are back"), "rotate printed %q; expected a postponed key", output)
	nodes.WaitUntilReady(2 * minute)
	intruders.Stop()
	network.WaitUntil(minute, "the operator's node has a new key", func() bool {
		return network.RunProgram("head", "-c", "200", network.Operator.Config.KeyFile) != stolenKey
	})
	reappointDirectories(network)
	finishProcedure(nodes)
}

// The relays never get the thief's roster, and learn of their revocation from the service's refusal.
func readmitRefusedRelays(network *Network, nodes Group) {
	backup, intruders := network.BackUpState(), network.AdmitDesks(3, 0)
	nodes.Stop()
	network.RunOperator("revoke", "desk-0", "desk-1", "desk-2")
	network.WaitForMembers(4, intruders...)
	nodes.Launch()
	nodes.ForEach(func(desk *Node) { desk.WaitForWarning(2*minute, client.WarningRevoked) })
	restoreState(network, backup)
	network.RunOperator("rotate-signing-key", "--stolen", network.GetOperatorKeyFlag())
	_, _ = network.Operator.TryRun("operator", "recover") // It fails after its work if too few relays are left.
	network.RunOperator("rotate", "directory")
	network.RunOperator("readmit", "--all")
	nodes.WaitUntilReady(2 * minute)
	intruders.Stop()
	reappointDirectories(network)
	finishProcedure(nodes)
}

func restoreSnapshot(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	revoked, invitation := nodes[4], network.RunOperator("invite", "Leaked")
	network.Operator.Stop()
	snapshot := network.CopyDirectory(network.GetStateDirectory())
	network.RunProgram("rm", filepath.Join(snapshot, "directory/data/directory.db")) // The guide forbids restoring it.
	network.Operator.Start()
	serial := publishPendingRoster(network, "revoke", revoked.Name, "Leaked")
	restoreState(network, snapshot)
	network.Operator.WaitForOutput("roster_unknown", "operator", "status", "--json")
	network.RunOperator("recover")
	network.RunOperator("readmit", "--invitations")
	reappointDirectories(network)
	network.NewUser("stranger").CheckRefusal("cancelled or replaced", "join", invitation, "--relay", "no")
	checkIsPending(nodes[0], serial)
	revoked.WaitForWarning(minute, client.WarningRevoked)
	revoked.Stop()
	finishProcedure(nodes.Exclude(revoked))
}

// Five of ten relays are lost, among them two of the four directories.
func revokeLostHalf(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
	lost, arguments := nodes[1:6], []string{"operator", "revoke"}
	lost.Kill()
	network.WaitForHealth("the majority is lost", func(health operator.Health) bool { return health.IsCutOff })
	network.RunOperator("recover", "--no-network")
	for _, relay := range lost {
		arguments = append(arguments, relay.Name)
	}
	network.Operator.CheckRefusal("exit status 1", arguments...)
	checkIsPending(nodes[0], serial)
	network.Log(network.Operator.TryRun("operator", "directories", "appoint", network.GetOperatorKeyFlag(), "directory", nodes[0].Name, nodes[6].Name, nodes[7].Name))
	finishProcedure(nodes.Exclude(lost...))
}

// Three of six relays are lost with the operator's host, so a new one has to join.
func replaceLostHalfAfterBackup(network *Network, nodes Group) {
	startProcedureWithDelay(nodes, 4, longPendingDelay)
	backup, serial := network.BackUpState(), publishPendingRoster(network, "set", "max_broadcast_rate=400")
	lost, survivors := nodes[:3], nodes[3:]
	append(Group{network.Operator}, lost...).Kill()
	survivors.AllowNeedlessGaps() // The lost relays were a majority.
	restoreState(network, backup)
	network.RunOperator("recover", "--roster", getRosterDirectory(survivors[0]))
	network.RunOperator("recover", "--no-network")
	added := network.LaunchDesks(1, 0)
	added.AllowNeedlessGaps()
	added[0].ExemptFromDeadline() // It gets no tips until its roster is in force.
	network.Operator.WaitForOutput(added[0].Name, "operator", "list", "--csv", "--state", "member")
	network.Operator.CheckRefusal("exit status 1", "operator", "revoke", lost[0].Name, lost[1].Name, lost[2].Name)
	checkIsPending(survivors[0], serial)
	network.RunOperator("directories", "appoint", "directory", network.GetOperatorKeyFlag())
	survivors = append(survivors, added...)
	network.WaitForNewestRoster(survivors...)
	network.AppointDirectories(Group{network.Operator, survivors[0], survivors[1], added[0]})
	finishProcedure(survivors)
}

func restartEveryNode(network *Network, nodes Group) {
	startProcedure(nodes, 4)
	for index, desk := range nodes {
		if health := network.GetHealth(); health.SerialInForce == health.PublishedSerial {
			publishPendingRoster(network, "set", fmt.Sprint("max_broadcast_rate=", 400+index))
		}
		desk.Stop()
		desk.Launch()
		desk.Run("status", "--wait", "5m")
		time.Sleep(second)
	}
	network.Operator.Stop()
	network.LaunchService()
	network.RunOperator("status", "--wait", "5m")
	finishProcedure(nodes)
}
