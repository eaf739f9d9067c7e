package sim

import "time"

// The router's buffer holds bufferDelay of traffic, and at least minBufferSize bytes.
const (
	bufferDelay   = 200 * time.Millisecond
	minBufferSize = 64 << 10
)

// uplink is the first-in, first-out queue in front of a peer's access link. The
// zero value has no rate limit.
type uplink struct {
	nanosecondsPerByte float64
	// idleTime is when the last queued byte leaves.
	idleTime time.Duration
}

func newUplink(bitsPerSecond int64, now time.Duration) uplink {
	if bitsPerSecond == 0 {
		return uplink{idleTime: now}
	}
	return uplink{nanosecondsPerByte: 8e9 / float64(bitsPerSecond), idleTime: now}
}

func (queue *uplink) getTransmissionTime(size int) time.Duration {
	return time.Duration(float64(size) * queue.nanosecondsPerByte)
}

// getDelay returns how long size more bytes would take to leave.
func (queue *uplink) getDelay(now time.Duration, size int) time.Duration {
	return max(queue.idleTime-now, 0) + queue.getTransmissionTime(size)
}

// hasCapacity reports whether size more bytes fit the buffer.
func (queue *uplink) hasCapacity(now time.Duration, size int) bool {
	return queue.getDelay(now, size) <= max(bufferDelay, queue.getTransmissionTime(minBufferSize))
}

// enqueue adds size bytes and returns when the last of them leaves.
func (queue *uplink) enqueue(now time.Duration, size int) time.Duration {
	queue.idleTime = now + queue.getDelay(now, size)
	return queue.idleTime
}
