package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// measureTransit returns the mean estimate over a minute in which honest relays are 20 ms plus up to jitter
// away in each direction. A fifth of the relays add colluderError to the time that they report.
func measureTransit(t *testing.T, jitter, colluderError time.Duration) time.Duration {
	const batchCount = 120
	f, random := newFixture(t), rand.New(rand.NewPCG(3, 3))
	sampleDelay := func() time.Duration { return 20*time.Millisecond + time.Duration(random.Int64N(int64(jitter))) }
	reply := func(from roster.Index, nonce uint64) {
		receivedAt := f.now.Add(sampleDelay())
		reportedAt := receivedAt
		if from >= 80 {
			reportedAt = receivedAt.Add(colluderError)
		}
		f.HandleReply(receivedAt.Add(sampleDelay()), from, &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: reportedAt, Network: clock.Network(reportedAt)}})
	}
	f.run(30*time.Second, reply)
	var sum time.Duration
	for range batchCount {
		f.run(batchInterval, reply)
		sum += f.GetTransitDelay().Duration()
	}
	return sum / batchCount
}

func TestTransitDelayFollowsTheHonestRelays(t *testing.T) {
	for _, jitter := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond} {
		longest := 20*time.Millisecond + jitter
		for _, colluderError := range []time.Duration{0, time.Hour, -time.Hour} {
			if estimate := measureTransit(t, jitter, colluderError); estimate < longest*9/10 || estimate > longest*3/2 {
				t.Errorf("colluder error %v: the estimate is %v; expected 0.9 to 1.5 times the longest honest delay, %v", colluderError, estimate, longest)
			}
		}
	}
}
