package directory_test

import (
	"strings"
	"testing"
	"time"

	"treecast/internal/format/message"
)

// Whole copies would hold up the heartbeats, and so cause the next election.
func TestRepeatedAppendsFitIntoAThinUplinkAfterAStall(t *testing.T) {
	t.Parallel()
	const uploadMbitPerSecond, maxHeartbeatSize = 3, 100
	const maxSentSize = uploadMbitPerSecond * 1e6 / 8 / 4
	c := newCluster(t, options{directoryCount: 6, uploadMbitPerSecond: uploadMbitPerSecond})
	leader, _ := c.findLeader()
	var tips []*message.Message
	for range 1000 {
		tips = append(tips, c.signChannel(1, strings.Repeat("x", 4000))...)
	}
	c.poolAt(c.hosts, tips...)
	c.runUntil(10*time.Second, "200 listings", func() bool { return c.head.Listed.End > 200 })
	sentSize := 0
	c.filter = func(from, _ *host, payload []byte) []byte {
		if from != leader || len(payload) < maxHeartbeatSize {
			return payload
		}
		sentSize += len(payload)
		return nil
	}
	c.runFor(3700 * time.Millisecond)
	sentSize = 0
	if c.runFor(time.Second); sentSize == 0 || sentSize > maxSentSize {
		t.Errorf("the leader has repeated %d bytes in a second; expected 1 to %d", sentSize, int(maxSentSize))
	}
	c.filter = nil
	c.awaitReplicated(time.Minute, tips...)
}
