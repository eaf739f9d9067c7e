package daemon

import (
	"time"

	"treecast/internal/format/clock"
)

// localClock reads clock.Local. It keeps running while the host is suspended, so the core sees
// a suspend as a pause: its network time is right at once, and its evidence has aged.
type localClock struct {
	// bootTime is the wall time at the start minus the uptime at the start.
	bootTime   clock.Local
	readUptime func() time.Duration
}

func newLocalClock(readUptime func() time.Duration) localClock {
	return localClock{clock.Local(time.Now().UnixNano()).Add(-readUptime()), readUptime}
}

func (local localClock) readTime() clock.Local { return local.bootTime.Add(local.readUptime()) }

// minWallClockStep is the range within which the core's clock follows the network without a step.
const minWallClockStep = time.Second

// reportWallClockStep tells the core if the wall clock has moved against local time, as when a
// virtual machine resumes. now has just been read.
func (driver *driver) reportWallClockStep(now clock.Local) {
	previousLead := driver.wallLead
	driver.wallLead = clock.Local(time.Now().UnixNano()).Sub(now)
	if step := driver.wallLead - previousLead; step.Abs() > minWallClockStep {
		driver.core.HandleWallClockStep(driver.now, step)
	}
}
