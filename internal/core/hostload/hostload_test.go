package hostload_test

import (
	"math"
	"testing"
	"time"

	"treecast/internal/core/hostload"
	"treecast/internal/format/clock"
)

type loop struct {
	hostload.Gauge
	now clock.Local
}

// run polls every interval, and ticks in the middle of each busy period.
func (l *loop) run(duration, interval time.Duration, busyShare float64) {
	busyDuration := time.Duration(busyShare * float64(interval))
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(interval) {
		l.Tick(l.now.Add(busyDuration / 2))
		l.RecordBusyPeriod(busyDuration)
	}
}

func TestBusyShareFollowsTheLoopWithinSeconds(t *testing.T) {
	for _, interval := range []time.Duration{25 * time.Millisecond, 400 * time.Millisecond} {
		l := &loop{now: clock.Local(time.Hour)}
		for _, step := range []struct{ actual, expected float64 }{{0.5, 0.5}, {1, 1}, {0.2, 0.2}, {0.08, 0}} {
			if l.run(10*time.Second, interval, step.actual); math.Abs(l.GetBusyShare().GetFraction()-step.expected) > 0.04 {
				t.Errorf("poll interval %v: the busy share is %.2f; expected %.2f", interval, l.GetBusyShare().GetFraction(), step.expected)
			}
		}
	}
}

// All nodes have the same rounds, so the survey would not average their bursts out.
func TestBusyShareHasNoRippleAtTheLongestStride(t *testing.T) {
	const round = 1100 * time.Millisecond
	l := &loop{now: clock.Local(time.Hour)}
	for index := range 30 {
		l.run(round, 25*time.Millisecond, []float64{0.9, 0.3, 0.3}[index%3])
		if share := l.GetBusyShare().GetFraction(); index > 3 && math.Abs(share-0.5) > 0.05 {
			t.Errorf("round %d: the busy share is %.2f; expected 0.5", index, share)
		}
	}
}

func TestOnePauseSaturatesNoHost(t *testing.T) {
	l := &loop{now: clock.Local(time.Hour)}
	l.run(10*time.Second, 25*time.Millisecond, 0.05)
	l.now = l.now.Add(time.Minute)
	l.Tick(l.now)
	l.RecordBusyPeriod(time.Minute)
	for range 100 {
		if l.run(25*time.Millisecond, 25*time.Millisecond, 0.05); l.GetBusyShare().GetFraction() >= hostload.SaturatedBusyShare {
			t.Fatalf("the busy share is %.2f after one pause; expected under %.2f", l.GetBusyShare().GetFraction(), hostload.SaturatedBusyShare)
		}
	}
}

func TestSchedulingDelayIsTheLongestOfTheLastSecond(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{9 * time.Millisecond: 0, 120 * time.Millisecond: 120 * time.Millisecond} {
		l := &loop{now: clock.Local(time.Hour)}
		l.Tick(l.now)
		l.RecordSchedulingDelay(delay)
		l.RecordSchedulingDelay(time.Millisecond)
		if l.run(1400*time.Millisecond, 25*time.Millisecond, 0); l.GetSchedulingDelay().Duration() != expected {
			t.Errorf("the scheduling delay is %v; expected %v", l.GetSchedulingDelay().Duration(), expected)
		}
		if l.run(300*time.Millisecond, 25*time.Millisecond, 0); l.GetSchedulingDelay() != 0 {
			t.Errorf("the scheduling delay is still %v; expected 0", l.GetSchedulingDelay().Duration())
		}
	}
}
