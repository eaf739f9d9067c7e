package wait

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"
)

func TestPolledTimerRunsOnceAtItsLatestDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var polled PolledTimers
		runCount := 0
		timer, other := polled.NewTimer(func() { runCount++ }), polled.NewTimer(func() { t.Error("a stopped timer ran") })
		requireState := func(expectedWait time.Duration, expectedRunCount int) {
			t.Helper()
			require.Equal(t, "wait", polled.RunDue(), expectedWait)
			require.Equal(t, "run count", runCount, expectedRunCount)
		}
		requireState(math.MaxInt64, 0)
		timer.Reset(0)
		requireState(math.MaxInt64, 1)
		timer.Reset(time.Second)
		other.Reset(2 * time.Second)
		requireState(time.Second, 1)
		require.Equal(t, "was active", timer.Reset(3*time.Second), true)
		requireState(2*time.Second, 1)
		other.Stop()
		time.Sleep(3*time.Second - 1)
		requireState(1, 1)
		time.Sleep(time.Nanosecond)
		requireState(math.MaxInt64, 2)
		requireState(math.MaxInt64, 2)
		timer.Reset(-time.Hour)
		requireState(math.MaxInt64, 3)
	})
}
