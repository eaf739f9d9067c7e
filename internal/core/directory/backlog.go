package directory

import (
	"time"

	"treecast/internal/format/chain"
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
	// A directory is saturated while its pool grows between checkpoints that are backlogInterval apart, and has older messages than that.
	backlogInterval = 3 * time.Second
	minBacklogCount = 64
)

// backlogMeter compares the raft log's throughput with the arrivals.
type backlogMeter struct {
	// recentSize is about the bytes applied in the last windowHorizon.
	recentSize float64
	updatedAt  clock.Local
	// The pool had pooledCount messages at sampledAt, when the head had height. It had grown in growthCount samples in a row.
	pooledCount, growthCount int
	sampledAt                clock.Local
	height                   chain.Height
}

// isSaturated ignores a single growth, which is that of an outage.
func (meter *backlogMeter) isSaturated() bool { return meter.growthCount > 1 }

func (g *group) measureBacklog() {
	meter, now := &g.backlog, g.now.Local
	meter.recentSize, meter.updatedAt = meter.recentSize*max(1-now.Sub(meter.updatedAt).Seconds()/windowHorizon.Seconds(), 0), now
	head, count := g.Inbox.Chain.Head(), g.Inbox.CountPooled()
	if count < minBacklogCount || count < meter.pooledCount || head.Import.IsOpen || g.Inbox.GetOldestPooledAge(now) < backlogInterval {
		meter.growthCount = 0
	}
	if head.Height != meter.height && now.Sub(meter.sampledAt) >= backlogInterval {
		if count > meter.pooledCount {
			meter.growthCount++
		}
		meter.pooledCount, meter.sampledAt = count, now
	}
	meter.height = head.Height
}

func (g *group) getWindowSize() int {
	configuredSize := g.UploadMbitPerSecond * 1e6 / 8 * minWindowDuration.Seconds() / float64(len(g.directories))
	return minWindowSize + int(configuredSize+g.backlog.recentSize)
}

// getBatchSize returns the size at which an entry or a proposal ends, so that it holds up no heartbeat for long.
func (g *group) getBatchSize() int { return min(g.getWindowSize()/16, maxBatchSize) }

// getAppendableSize returns how many more bytes of messages the leader can append now.
func (g *group) getAppendableSize() int {
	return g.getWindowSize() - sumEntrySizes(g.log.listEntries(g.committedIndex+1, g.log.lastIndex))
}
