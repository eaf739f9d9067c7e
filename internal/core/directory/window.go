package directory

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// The uncommitted entries have at most minWindowSize bytes, what the configured uplink sends to all followers in
	// minWindowDuration, and the bytes applied in the last windowHorizon.
	// More would queue in a thin uplink, ahead of the seals, heartbeats and signatures that end a flood.
	minWindowSize     = 4 * message.MaxEncodedSize
	minWindowDuration = 250 * time.Millisecond
	windowHorizon     = 750 * time.Millisecond
)

// throughputMeter measures the raft log's throughput.
type throughputMeter struct {
	// recentSize is about the bytes applied in the last windowHorizon.
	recentSize float64
	updatedAt  clock.Local
}

func (meter *throughputMeter) decaySize(now clock.Local) {
	meter.recentSize, meter.updatedAt = meter.recentSize*max(1-now.Sub(meter.updatedAt).Seconds()/windowHorizon.Seconds(), 0), now
}

func (g *group) getWindowSize() int {
	configuredSize := g.UploadMbitPerSecond * 1e6 / 8 * minWindowDuration.Seconds() / float64(len(g.directories))
	return minWindowSize + int(configuredSize+g.throughput.recentSize)
}

// getBatchSize returns the size at which an entry or a proposal ends, so that it holds up no heartbeat for long.
func (g *group) getBatchSize() int { return min(g.getWindowSize()/16, maxBatchSize) }

// getAppendableSize returns how many more bytes of messages the leader can append now.
func (g *group) getAppendableSize() int {
	return g.getWindowSize() - g.getUncommittedSize()
}

func (g *group) getUncommittedSize() int {
	return sumEntrySizes(g.log.listEntries(g.committedIndex+1, g.log.lastIndex))
}
