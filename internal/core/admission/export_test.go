package admission

import (
	"time"

	"treecast/internal/format/clock"
)

func (meter *Meter) RecordArrivals(now clock.Local, count, payloadSize int, lag time.Duration) {
	for range count {
		meter.recordSize(payloadSize)
	}
	meter.newCount += float64(count)
	meter.update(now, lag)
}
