package appointment

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/testutil/knownbug"
)

// The only directory is lost. All relays have just started, and claim fewer positions than their disks have.
func TestAppointmentJustAfterARestartOfAllRelaysVoidsNoHistory(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(3, "aaa", "aaa")
	network.mutex.Lock()
	network.relays[0].report, network.relays[1].report.Held[0].End = Report{}, 1
	for member := range network.relays {
		network.relays[member].report.FollowedSince = clock.Network(time.Now().UnixNano())
	}
	network.mutex.Unlock()
	var violation error
	if epoch, err := network.publishEpoch(1); err == nil && epoch.Base.Listed.End == 0 {
		violation = fmt.Errorf("the epoch voids all positions, with the gap %+v", epoch.Gap)
	}
	knownbug.ExpectFailure(t, "appointment-after-a-restart-voids-history", violation)
}
