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

type stepCounter struct {
	scriptedCore
	stepCount int
}

func (core *stepCounter) HandleWallClockStep(clock.Local, time.Duration) { core.stepCount++ }

func TestCoreLearnsOfAWallClockStepBeforeTheNextEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var uptime time.Duration
		core := &stepCounter{scriptedCore: scriptedCore{nextTick: clock.Never}}
		driver := newDriver(core, &recordingNetwork{}, newLocalClock(func() time.Duration { return uptime }))
		for _, test := range []struct {
			wallDuration, uptimeDuration time.Duration
			expectedCount                int
		}{{time.Hour, time.Hour, 0}, {time.Hour, 0, 1}, {time.Second, time.Second, 1}, {0, time.Hour, 2}} {
			time.Sleep(test.wallDuration)
			uptime += test.uptimeDuration
			driver.runEvent(func(clock.Local) {
				if core.stepCount != test.expectedCount {
					t.Errorf("%+v: the core has seen %d steps", test, core.stepCount)
				}
			})
		}
		time.Sleep(time.Hour)
		if driver.poll(); core.stepCount != 3 {
			t.Errorf("the core has seen %d steps after a poll; expected 3", core.stepCount)
		}
	})
}
