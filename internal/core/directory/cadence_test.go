package directory_test

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// pushTips gives all hosts count tips of the round that was released at releasedAt.
func (c *cluster) pushTips(count int, releasedAt clock.Local) []*message.Message {
	tips := c.broadcastTips(count)
	for _, h := range c.hosts {
		for _, tip := range tips {
			h.Inbox.FindPooled(h.Inbox.GetKey(tip.Fingerprint()).Short).ReleasedAt = releasedAt
		}
	}
	return tips
}

func TestRoundOfPushesTakesTwoCheckpoints(t *testing.T) {
	t.Parallel()
	const roundCount = 12
	for _, uploadMbitPerSecond := range []float64{20, thinUplink} {
		for _, interval := range []time.Duration{time.Second, 2 * time.Second} {
			c := newCluster(t, options{directoryCount: 4, relayCount: 1000, uploadMbitPerSecond: uploadMbitPerSecond})
			firstHeight := c.head.Height
			var tips []*message.Message
			for range roundCount {
				releasedAt, previous := c.now, tips
				tips = nil
				for range 6 {
					c.runFor(100 * time.Millisecond)
					tips = append(tips, c.pushTips(4, releasedAt)...)
				}
				c.runFor(releasedAt.Add(interval).Sub(c.now))
				c.broadcastTips(1) // It has missed its round.
				isReplicated := func() bool { return len(previous) == 0 || c.isReplicated(previous[len(previous)-1]) }
				c.scheduleEvent(500*time.Millisecond, func() {
					if !isReplicated() {
						t.Errorf("at %v Mbit/s, a round was not replicated %v after its release", uploadMbitPerSecond, c.now.Sub(releasedAt)+interval)
					}
				})
			}
			// A late tip waits for only one round, so it has a checkpoint of its own if the next round has no trees.
			if count := int(c.head.Height - firstHeight); count > roundCount*(1+int(interval/time.Second)) {
				t.Errorf("at %v Mbit/s, %d rounds of %v took %d checkpoints", uploadMbitPerSecond, roundCount, interval, count)
			}
			c.awaitReplicated(2*time.Second, tips...)
		}
	}
}
