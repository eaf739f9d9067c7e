package admission

import (
	"time"

	"treecast/internal/format/clock"
)

const (
	// minSheddingLoad is the least average share of the capacity that arrives while leaves shed.
	minSheddingLoad = 0.9
	// sheddingLoadDuration after a signature, the load still tests it, because the shed broadcasts are retried.
	// A later idle period refutes nothing, and must not make the node ignore the next overload.
	sheddingLoadDuration = 10 * time.Second
	// sheddingResetDuration without a signature makes the next one count at once again.
	sheddingResetDuration = 10 * time.Minute
)

// sheddingCheck tests a signature against the load, because senders can choose their IDs.
// A first signature counts at once, and further ones only while the load agrees with them.
type sheddingCheck struct {
	// averageLoad is a moving average, which starts at 1 with a first signature.
	averageLoad            float64
	measuredUntil, resetAt clock.Local
}

// verifyLoad reports whether a signature in this update counts. load is the rate divided by the capacity.
func (check *sheddingCheck) verifyLoad(now clock.Local, hasSignature bool, load float64) bool {
	if hasSignature || now < check.measuredUntil {
		check.averageLoad += (load - check.averageLoad) / demandMemoryCount
	}
	if hasSignature {
		if now >= check.resetAt {
			check.averageLoad = 1
		}
		check.measuredUntil, check.resetAt = now.Add(sheddingLoadDuration), now.Add(sheddingResetDuration)
	}
	return check.averageLoad >= minSheddingLoad
}
