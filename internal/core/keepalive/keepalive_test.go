package keepalive_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/keepalive"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestEveryPeerGetsKeepalivesInTimeAndInSmallBursts(t *testing.T) {
	const peerCount, start, resetAt, end = 200, clock.Local(time.Hour), clock.Local(time.Hour + time.Minute), clock.Local(time.Hour + 5*time.Minute)
	var peers []roster.Index
	for peer := range roster.Index(2 * peerCount) {
		peers = append(peers, peer%peerCount)
	}
	output, counters, sentAt := &wire.Output{}, &counter.Set{}, map[roster.Index]clock.Local{}
	sender := keepalive.New(keepalive.Config{ListPeers: func() []roster.Index { return peers }, Random: rand.New(rand.NewPCG(1, 1)), Output: output, Counters: counters})
	// The node's ticks are up to 500 ms apart.
	for now, openedAt := start, start; now < end; now = now.Add(499 * time.Millisecond) {
		if now >= resetAt && openedAt == start {
			sender.Reset()
			clear(sentAt)
			openedAt = now
		}
		sender.Tick(now)
		packets := output.Take().Packets
		for _, sent := range packets {
			sentAt[sent.To] = now
		}
		for peer := range roster.Index(peerCount) {
			if len(packets) > 48 || now.Sub(openedAt) > 7*time.Second && now.Sub(sentAt[peer]) > keepalive.MaxInterval {
				t.Fatalf("after %v, a step has %d keepalives, and the last for peer %d is %v old", now.Sub(start), len(packets), peer, now.Sub(sentAt[peer]))
			}
		}
	}
	if rate := float64(counters[counter.KeepaliveSent]) / peerCount / end.Sub(start).Seconds(); rate > 1.0/12 {
		t.Errorf("a peer gets %.3f keepalives per second; expected one in about 13 s", rate)
	}
}
