package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAlignedDelayEndsAtASharedTimeAndIsNeverLonger(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct{ phase, delay, expected time.Duration }{
		{300 * millisecond, 0, 0},
		{300 * millisecond, 499 * millisecond, 499 * millisecond},
		{300 * millisecond, 500 * millisecond, 200 * millisecond},
		{300 * millisecond, 900 * millisecond, 700 * millisecond},
		{300 * millisecond, time.Second, 700 * millisecond},
		{700 * millisecond, time.Hour, time.Hour - 700*millisecond},
		{0, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(test.phase) // The fake clock starts at a whole second.
			if delay := AlignDelay(test.delay); delay != test.expected {
				t.Errorf("%+v: the delay is %v", test, delay)
			}
		})
	}
}
