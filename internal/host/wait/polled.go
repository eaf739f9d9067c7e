package wait

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Timer is what users of time.AfterFunc need of its result.
type Timer interface {
	Reset(delay time.Duration) (wasActive bool)
	Stop() (wasActive bool)
}

// PolledTimers run their functions in a loop that wakes up often anyway. A timer of the runtime wakes
// a thread when it is set, and two when it expires (journal/node-cost.md). The zero value is ready for use.
type PolledTimers struct {
	mutex  sync.Mutex
	timers []*polledTimer
}

type polledTimer struct {
	run func()
	// deadline is 1 ns more than the time since origin, or 0 if the timer is stopped.
	deadline atomic.Int64
	origin   time.Time
}

// NewTimer returns a stopped timer that calls run, which must not block. It is late until the
// next RunDue if another goroutine than the loop's sets it. It is never released.
func (polled *PolledTimers) NewTimer(run func()) Timer {
	polled.mutex.Lock()
	defer polled.mutex.Unlock()
	timer := &polledTimer{run: run, origin: time.Now()}
	polled.timers = append(polled.timers, timer)
	return timer
}

// RunDue runs the timers that have expired, and returns the time until the next one does.
func (polled *PolledTimers) RunDue() (maxWait time.Duration) {
	polled.mutex.Lock()
	defer polled.mutex.Unlock()
	maxWait = math.MaxInt64
	for _, timer := range polled.timers {
		deadline := timer.deadline.Load()
		if deadline == 0 {
			continue
		}
		if remaining := time.Duration(deadline-1) - time.Since(timer.origin); remaining > 0 {
			maxWait = min(maxWait, remaining)
		} else if timer.deadline.CompareAndSwap(deadline, 0) {
			timer.run()
		}
	}
	return maxWait
}

func (timer *polledTimer) Reset(delay time.Duration) bool {
	return timer.deadline.Swap(1+int64(time.Since(timer.origin)+max(delay, 0))) != 0
}

func (timer *polledTimer) Stop() bool { return timer.deadline.Swap(0) != 0 }

// NewRuntimeTimer is PolledTimers.NewTimer without a loop.
func NewRuntimeTimer(run func()) Timer {
	timer := time.AfterFunc(math.MaxInt64, run)
	timer.Stop()
	return timer
}
