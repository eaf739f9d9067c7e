package node_test

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
)

func TestClockWarningFollowsTheWallClock(t *testing.T) {
	networkTime := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		errorAtStart, presentError time.Duration
		expectedWarningCount       int
	}{{time.Hour, 0, 0}, {0, time.Hour, 1}, {0, -2 * time.Hour, 1}, {0, time.Second, 0}} {
		var status node.Status
		status.Time.Network, status.Time.Local = clock.Network(networkTime.UnixNano()), clock.Local(networkTime.Add(test.errorAtStart).UnixNano())
		status.SetWallTime(clock.Local(networkTime.Add(test.presentError).UnixNano()))
		clockError := clock.Network(status.Time.Local).Sub(status.Time.Network)
		if clockError != test.presentError || len(status.Warnings) != test.expectedWarningCount {
			t.Errorf("%+v: the clock error is %v, and the warnings are %v", test, clockError, status.Warnings)
		}
	}
}
