package faults

import (
	"testing"

	"treecast/internal/admin/operator"
	"treecast/internal/testutil/networktest"
)

// The operator's node, which is the only directory, accepts a tip with relays that are then lost. The others get a gap.
func TestAppointmentRecordsALossUnderAnotherRoster(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "LostHostHasRevokedSurvivors", Spec: Spec{Relays: 6, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			lost, survivors := nodes[:2], nodes[2:]
			nodes.Broadcast(single)
			backup, serial := network.BackUpState(), getSerial(lost[0])
			network.CutOff(survivors...)
			network.BlockJoinService(survivors)
			// The command succeeds if it outlasts the activation, from which on this side is a majority.
			network.Log(network.Operator.TryRun("operator", "revoke", survivors[0].Name, survivors[1].Name))
			waitForLaterSerial(lost[0], serial)
			acceptAndLoseTip(lost)
			recoverWithGap(survivors, backup)
		}},
		{Name: "RelaysOfASkippedRosterBecomeReaders", Spec: Spec{Relays: 4, HasOperator: true}, IsLong: true, Run: func(network *Network, survivors Group) {
			backup, lost := network.BackUpState(), network.AdmitDesks(4, 0)
			network.WaitForNewestRoster(network.Nodes...)
			network.SetActivationDelay(pendingDelay)
			network.Operator.Restart()
			network.Nodes.Broadcast(single)
			serial := publishPendingRoster(network, "set", "max_broadcast_rate=400")
			for _, relay := range lost {
				relay.Run("join", network.RunOperator("rotate", relay.Name), "--relay", "no")
			}
			waitForLaterSerial(survivors[0], serial-1)
			serial = waitForSpreadRoster(network, serial)
			network.CutOff(survivors...)
			acceptAndLoseTip(lost)
			checkIsPending(survivors[0], serial)
			waitForLaterSerial(survivors[0], serial-1)
			recoverWithGap(survivors, backup)
		}},
	})
}

// waitForSpreadRoster returns the first serial above serial that the relays have.
func waitForSpreadRoster(network *Network, serial uint64) uint64 {
	network.Helper()
	return network.WaitForHealth("a roster has spread", func(health operator.Health) bool {
		return health.PublishedSerial > serial && health.HasSpread
	}).PublishedSerial
}

// acceptAndLoseTip kills relays and the operator's service after the acceptance, and ends the partition.
func acceptAndLoseTip(relays Group) {
	network := relays[0].Network
	network.Helper()
	relays[0].Broadcast(feed)
	append(Group{network.Operator}, relays...).Kill()
	network.Heal()
}

func recoverWithGap(survivors Group, backup string) {
	network := survivors[0].Network
	network.Helper()
	restoreState(network, backup)
	network.RunOperator("recover")
	reappointDirectories(network)
	survivors.ForEach((*Node).WaitForGap)
	survivors[0].Broadcast(single)
}
