package faults

import (
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

// All relays are rolled back to before an accepted tip, and sign another branch. Its only holder returns after the floor has passed the fork.
func TestTipOfAnAbandonedBranchIsListedAgainAndReported(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "HolderReturnsBelowTheFloor", Spec: Spec{Relays: 9, Desks: 1, History: 15 * second}, Run: func(network *Network, nodes Group) {
			relays, holder := nodes[:9], nodes[9]
			Group{holder}.AllowNeedlessGaps()
			holder.Broadcast(single)
			nodes.Stop()
			restoreRelays := snapshotMachines(relays)
			nodes.Start()
			lost := holder.Broadcast(single)
			nodes.Stop()
			restoreRelays()
			relays.Start()
			relays.AllowNeedlessGaps() // The relays cannot know that the holder had every lost tip.
			relays.ForEach((*Node).ExemptFromDeadline)
			later := relays[8].BroadcastMany(3, single)
			relays.WaitForRemoval(later[2])
			time.Sleep(5 * second)
			for _, relay := range relays {
				network.Check(relay.CountGaps(client.GapTime) == 0, "%s has a gap before the holder's return", relay.Name)
			}
			holder.Start()
			nodes.ForEach((*Node).WaitForGap)
			relays.WaitForTips(setupTimeout, lost)
		}},
	})
}
