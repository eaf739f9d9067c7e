package inboxlog

import (
	"errors"
	"time"

	"treecast/internal/host/readcache"
)

// badPageCacheLifetime is the time after which a bad page is read again.
const badPageCacheLifetime = 5 * time.Second

// readCache runs one kind of read of the log on its own goroutine.
type readCache[Key comparable, Value any] struct{ readcache.Cache[Key, Value] }

// start takes the capacity and queueLength of readcache.Cache.Init.
func (cache *readCache[Key, Value]) start(log *diskLog, capacity, queueLength int, read func(Key) (Value, error)) {
	cache.Init(&log.waitBudget, capacity, queueLength)
	log.goroutines.Go(func() {
		var failure error
		cache.ServeReads(log.stopped, func(key Key) (result readcache.Result[Value]) {
			previousFailureCount := log.files.CountFailures()
			if result.Value, result.Err = read(key); !errors.Is(result.Err, errRemoved) {
				log.setFailure(&failure, result.Err)
			}
			if log.files.CountFailures() != previousFailureCount {
				result.ExpiryTime = time.Now().Add(badPageCacheLifetime)
			}
			return result
		})
	})
}
