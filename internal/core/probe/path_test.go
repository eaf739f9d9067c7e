package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// path describes the network between the fixture and its 100 relays.
type path struct {
	reachableCount roster.Index
	roundTrip      time.Duration
	loss           float64 // per datagram
}

// measureProof returns the share of the time without a recent proof, and the
// transmissions per second, both after a warm-up.
func (f *fixture) measureProof(network path, duration time.Duration) (expiredShare, probeRate float64) {
	const step = 50 * time.Millisecond
	type delayedReply struct {
		dueAt clock.Local
		from  roster.Index
		nonce uint64
	}
	var replies []delayedReply
	random, start, expiredCount, probeCount := rand.New(rand.NewPCG(2, 2)), f.now.Add(time.Minute), 0, 0
	for ; f.now < start.Add(duration); f.now = f.now.Add(step) {
		if f.now == start {
			expiredCount, probeCount = 0, 0
		}
		for ; len(replies) > 0 && replies[0].dueAt <= f.now; replies = replies[1:] {
			f.reply(replies[0].from, replies[0].nonce)
		}
		f.Tick(f.now)
		for _, sent := range f.Output.Take().Packets {
			if probeCount++; sent.To < network.reachableCount && min(random.Float64(), random.Float64()) >= network.loss {
				replies = append(replies, delayedReply{f.now.Add(network.roundTrip), sent.To, sent.Packet.Probe.Nonce})
			}
		}
		if !f.HasRecentProof(f.now) {
			expiredCount++
		}
	}
	return float64(expiredCount) / float64(duration/step), float64(probeCount) / duration.Seconds()
}

func TestProofStaysRecentOnSlowAndLossyPaths(t *testing.T) {
	for _, expected := range []struct {
		path
		maxExpiredShare, maxProbeRate float64
	}{
		{path{100, 900 * time.Millisecond, 0}, 0, 50},
		{path{90, 600 * time.Millisecond, 0}, 0, 110},
		{path{66, 600 * time.Millisecond, 0}, 0.15, 360},
		{path{70, 600 * time.Millisecond, 0.1}, 0.25, 400},
		{path{90, 100 * time.Millisecond, 0.2}, 0.01, 180},
		{path{70, 100 * time.Millisecond, 0.05}, 0.03, 190},
	} {
		expiredShare, probeRate := newFixture(t).measureProof(expected.path, 10*time.Minute)
		t.Logf("%d relays, round trip %v, loss %v: %.0f probes/s, no recent proof for %.3f of the time",
			expected.reachableCount, expected.roundTrip, expected.loss, probeRate, expiredShare)
		if expiredShare > expected.maxExpiredShare || probeRate > expected.maxProbeRate {
			t.Errorf("expected at most %v probes/s and a share of %v", expected.maxProbeRate, expected.maxExpiredShare)
		}
	}
}
