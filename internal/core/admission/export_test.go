package admission

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

func (meter *Meter) RecordBroadcast(id message.ID) {
	meter.broadcastCount++
	meter.signature.recordFingerprint(message.NewFingerprint(0, id))
}

func (meter *Meter) Update(now clock.Local, lag time.Duration) { meter.update(now, lag) }

func (meter *Meter) RecordArrivals(now clock.Local, count int, lag time.Duration) {
	meter.broadcastCount += uint64(count)
	meter.uplink.recordArrivals(now, count, lag)
	meter.update(now, lag)
}
