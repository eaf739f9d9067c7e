package monitor

import (
	"time"

	"treecast/internal/format/clock"
)

// The network is quiet once it has stayed below busyRate broadcasts per second for quietDelay.
// That rate is more than one desk's trees can carry, so no single sender sets the pace.
const (
	busyRate   = 4
	quietDelay = time.Minute
)

// RecordRate takes the network's recent broadcasts per second. Call it at least once a second.
func (monitor *Monitor) RecordRate(now clock.Local, rate float64) {
	if rate >= busyRate {
		monitor.busyAt = now
	}
}

func (monitor *Monitor) isQuiet(now clock.Local) bool { return now.Sub(monitor.busyAt) >= quietDelay }
