package scenario_test

import (
	"fmt"
	"testing"

	"treecast/internal/testutil/scenariotest"
)

func TestAllRelaysKeepsColludersOutOfSlowAndNATShares(t *testing.T) {
	for _, areAllRelays := range []bool{false, true} {
		plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
			peers = 200
			adversary = {share = 0.2, all_relays = %t}
			network = {nat_share = 0.3, slow_share = 0.1}
			phase = [{duration_s = 1}]`, areAllRelays))
		relayCount, colludingRelayCount := 0, 0
		for _, peer := range plan.Peers {
			if peer.IsPublicRelay() {
				relayCount++
			}
			if peer.IsPublicRelay() && peer.IsAdversary {
				colludingRelayCount++
			}
		}
		if relayCount != 120 || (colludingRelayCount == 40) != areAllRelays {
			t.Errorf("with all_relays = %t, %d of %d relays collude; expected 120 relays, and 40 colluders only if it is set",
				areAllRelays, colludingRelayCount, relayCount)
		}
	}
}
