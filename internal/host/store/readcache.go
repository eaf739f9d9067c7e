package store

import (
	"errors"
	"sync/atomic"
	"time"

	"treecast/internal/core/recent"
)

// errReadPending: the read continues in the background, and a later call gets its result.
var errReadPending = errors.New("the read is in progress")

// The core waits for one read for at most maxReadWait, which covers the page cache and
// an SSD. In all it waits for maxWaitBurst at once and for one part in waitShareDivisor
// of the time, so no disk delays a relay slot by more than a fraction of its guard.
const (
	maxReadWait      = 2 * time.Millisecond
	maxWaitBurst     = 15 * time.Millisecond
	waitShareDivisor = 3
)

// badPageCacheLifetime is the time after which a bad page is read again.
const badPageCacheLifetime = 5 * time.Second

// waitBudget is a token bucket of the time for which the core may wait.
type waitBudget struct {
	remaining time.Duration
	updatedAt time.Time
}

func (budget *waitBudget) waitFor(done <-chan struct{}) {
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

// readCache runs one kind of read on its own goroutine and keeps the recent results.
// Only the core calls get and forget.
type readCache[Key comparable, Value any] struct {
	budget *waitBudget
	reads  recent.Map[Key, *cachedRead[Key, Value]]
	queue  chan *cachedRead[Key, Value]
	// unfinishedCount is the reads that are queued or in progress.
	unfinishedCount atomic.Int32
}

// cachedRead has its value and err once done is closed.
type cachedRead[Key comparable, Value any] struct {
	key   Key
	value Value
	err   error
	// expiryTime is zero unless value may lack the entries of a bad page.
	expiryTime time.Time
	done       chan struct{}
}

// start runs read on a goroutine of log. The cache holds between capacity and twice
// as many results. capacity must exceed queueLength times the results that a caller needs at
// once, or concurrent callers evict each other's results and none finishes.
func (cache *readCache[Key, Value]) start(log *diskLog, capacity, queueLength int, read func(Key) (Value, error)) {
	cache.budget, cache.reads.Capacity = &log.waitBudget, capacity
	cache.queue = make(chan *cachedRead[Key, Value], queueLength)
	log.goroutines.Go(func() {
		var failure error
		for {
			select {
			case <-log.stopped:
				return
			case next := <-cache.queue:
				previousFailureCount := log.files.CountFailures()
				if next.value, next.err = read(next.key); !errors.Is(next.err, errRemoved) {
					log.setFailure(&failure, next.err)
				}
				if log.files.CountFailures() != previousFailureCount {
					next.expiryTime = time.Now().Add(badPageCacheLifetime)
				}
				cache.unfinishedCount.Add(-1)
				close(next.done)
			}
		}
	})
}

// get returns the result for key, or errReadPending. It returns a failure once, and
// then repeats the read.
func (cache *readCache[Key, Value]) get(key Key) (value Value, err error) {
	cached, _ := cache.reads.Get(key)
	if cached == nil {
		if len(cache.queue) == cap(cache.queue) {
			return value, errReadPending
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
		return value, errReadPending
	}
	if cached.err != nil {
		cache.forget(key)
	} else if !cached.expiryTime.IsZero() && time.Now().After(cached.expiryTime) {
		cache.forget(key)
		return cache.get(key)
	}
	return cached.value, cached.err
}

// forget discards the result for key, even that of a read in progress.
func (cache *readCache[Key, Value]) forget(key Key) {
	if cached, _ := cache.reads.Get(key); cached != nil {
		cache.reads.Set(key, nil)
	}
}
