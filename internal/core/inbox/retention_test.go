package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

func TestRetentionFollowsOnlyProvenOrElapsedTime(t *testing.T) {
	const maxAge = time.Hour
	for name, test := range map[string]struct {
		elapsed, networkTime time.Duration
		isProven, isRemoved  bool
	}{
		"unproven step":        {elapsed: time.Minute, networkTime: 48 * time.Hour},
		"proven step":          {elapsed: time.Minute, networkTime: 48 * time.Hour, isProven: true, isRemoved: true},
		"elapsed time":         {elapsed: 2 * time.Hour, networkTime: 48 * time.Hour, isRemoved: true},
		"earlier network time": {elapsed: 2 * time.Hour, networkTime: time.Minute},
	} {
		f := newFixture()
		start := f.now
		f.assertAdd(t, inbox.ResultDelivered, newChannel("a").SignMany(hour, 1)...)
		f.log.SetProgress(inbox.Progress{CompleteUntil: start.Network})
		f.restart()
		for _, elapsed := range []time.Duration{0, test.elapsed} {
			f.AdvanceRetention(clock.Instant{Local: start.Local.Add(elapsed), Network: start.Network.Add(test.networkTime)}, test.isProven)
			f.log.RetainAge(maxAge)
		}
		if isRemoved := f.log.Start() > 0; isRemoved != test.isRemoved {
			t.Errorf("%s: isRemoved is %t; expected %t", name, isRemoved, test.isRemoved)
		}
	}
}
