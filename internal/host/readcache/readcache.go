// Package readcache runs the core's disk reads on other goroutines, so that a slow disk never blocks the core.
package readcache

import (
	"errors"
	"sync/atomic"
	"time"

	"treecast/internal/core/recent"
)

// ErrPending says that the read continues in the background, and a later call gets its result.
var ErrPending = errors.New("the read is in progress")

// The core waits for one read for at most maxReadWait, which covers the page cache and
// an SSD. In all it waits for maxWaitBurst at once and for one part in waitShareDivisor
// of the time, so no disk delays a relay slot by more than a fraction of its guard.
const (
	maxReadWait      = 2 * time.Millisecond
	maxWaitBurst     = 15 * time.Millisecond
	waitShareDivisor = 3
)

// WaitBudget is a token bucket of the time for which the core may wait.
type WaitBudget struct {
	remaining time.Duration
	updatedAt time.Time
}

func (budget *WaitBudget) waitFor(done <-chan struct{}) {
	start := time.Now()
	budget.remaining = min(budget.remaining+start.Sub(budget.updatedAt)/waitShareDivisor, maxWaitBurst)
	if budget.updatedAt = start; budget.remaining <= 0 {
		return
	}
	timer := time.NewTimer(min(budget.remaining, maxReadWait))
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
	}
	budget.remaining -= time.Since(start)
}

// Cache keeps the recent results of one kind of read. Only the core calls Get, Forget and Clear.
type Cache[Key comparable, Value any] struct {
	budget *WaitBudget
	reads  recent.Map[Key, *cachedRead[Key, Value]]
	queue  chan *cachedRead[Key, Value]
	// unfinishedCount is the reads that are queued or in progress.
	unfinishedCount atomic.Int32
}

// Result is the outcome of a read.
type Result[Value any] struct {
	Value Value
	Err   error
	// ExpiryTime, unless it is zero, is when the read must be repeated.
	ExpiryTime time.Time
}

// cachedRead has its Result once done is closed.
type cachedRead[Key comparable, Value any] struct {
	Result[Value]
	key  Key
	done chan struct{}
}

// Init precedes all other calls. The cache holds between capacity and twice as many results. capacity must exceed
// queueLength times the results that a caller needs at once, or concurrent callers evict each other's results and none finishes.
func (cache *Cache[Key, Value]) Init(budget *WaitBudget, capacity, queueLength int) {
	cache.budget, cache.reads.Capacity, cache.queue = budget, capacity, make(chan *cachedRead[Key, Value], queueLength)
}

// ServeReads runs the queued reads until stopped is closed. Several goroutines may call it.
func (cache *Cache[Key, Value]) ServeReads(stopped <-chan struct{}, read func(Key) Result[Value]) {
	for {
		select {
		case <-stopped:
			return
		case next := <-cache.queue:
			next.Result = read(next.key)
			cache.unfinishedCount.Add(-1)
			close(next.done)
		}
	}
}

// Get returns the result for key, or ErrPending. It returns a failure once, and then repeats the read.
func (cache *Cache[Key, Value]) Get(key Key) (value Value, err error) {
	cached, _ := cache.reads.Get(key)
	if cached == nil {
		if len(cache.queue) == cap(cache.queue) {
			return value, ErrPending
		}
		cached = &cachedRead[Key, Value]{key: key, done: make(chan struct{})}
		isOnlyRead := cache.unfinishedCount.Add(1) == 1
		if cache.queue <- cached; isOnlyRead {
			cache.budget.waitFor(cached.done)
		}
	}
	cache.reads.Set(key, cached)
	select {
	case <-cached.done:
	default:
		return value, ErrPending
	}
	if cached.Err != nil {
		cache.Forget(key)
	} else if !cached.ExpiryTime.IsZero() && time.Now().After(cached.ExpiryTime) {
		cache.Forget(key)
		return cache.Get(key)
	}
	return cached.Value, cached.Err
}

// Forget discards the result for key, even that of a read in progress.
func (cache *Cache[Key, Value]) Forget(key Key) {
	if cached, _ := cache.reads.Get(key); cached != nil {
		cache.reads.Set(key, nil)
	}
}

// Clear is Forget for all keys.
func (cache *Cache[Key, Value]) Clear() {
	cache.reads = recent.Map[Key, *cachedRead[Key, Value]]{Capacity: cache.reads.Capacity}
}
