package admission

import (
	"time"

	"treecast/internal/format/clock"
)

const (
	// minSheddingLoad is the least average share of the capacity that arrives while leaves shed.
	minSheddingLoad = 0.9
	// sheddingResetDuration without a signature makes the next one count at once again.
	sheddingResetDuration = 10 * time.Minute
)

// sheddingCheck tests a signature against the load, because senders can choose their IDs.
// A first signature counts at once, and further ones only while the load agrees with them.
type sheddingCheck struct {
	// averageLoad is a moving average, which starts at 1 with a first signature.
	averageLoad float64
	resetAt     clock.Local
}

// verifyLevel reports whether the level of this update counts. load is the rate divided by the capacity.
func (check *sheddingCheck) verifyLevel(now clock.Local, level int, load float64) bool {
	check.averageLoad += (load - check.averageLoad) / demandMemoryCount
	if level > 0 {
		if now >= check.resetAt {
			check.averageLoad = 1
		}
		check.resetAt = now.Add(sheddingResetDuration)
	}
	return check.averageLoad >= minSheddingLoad
}
