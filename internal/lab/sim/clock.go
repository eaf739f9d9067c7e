package sim

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/lab/scenario"
)

// GetScenarioTime converts the clock of a peer to simulated time. It holds for
// peers whose clock no fault steps, which includes all colluders.
func GetScenarioTime(planned scenario.Peer, now clock.Local) time.Duration {
	return now.Sub(clock.Local(epoch)) - planned.ClockOffset
}
