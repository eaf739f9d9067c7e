package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/format/clock"
)

// newFakeClock follows package time, which synctest controls.
func newFakeClock() localClock {
	start := time.Now()
	return newLocalClock(func() time.Duration { return time.Since(start) })
}

func TestLocalTimeStartsAtTheWallTimeAndFollowsTheUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uptime := time.Minute
		local := newLocalClock(func() time.Duration { return uptime })
		uptime += 60 * time.Hour
		if elapsed := local.readTime().Sub(clock.Local(time.Now().UnixNano())); elapsed != 60*time.Hour {
			t.Errorf("local time is %v after the start; expected 60h", elapsed)
		}
	})
}
