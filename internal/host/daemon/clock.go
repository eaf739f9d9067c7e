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
