package monitor

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// The directory of 1,000 members judges about 175 hops a second while few fail.
func TestHopSuccessIgnoresNoiseAndFollowsAFall(t *testing.T) {
	var estimator hopEstimator
	var now clock.Local
	random, parameters := rand.New(rand.NewPCG(1, 1)), roster.NewDefaultParameters(1000)
	parameters.Fanout, parameters.MaxBurstSize = shape.Fanout{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}, 3
	runSeconds := func(secondCount int, lossShare float64) (burstSize int) {
		for range secondCount * 175 {
			now = now.Add(time.Second / 175)
			estimator.record(now, random.Float64() >= lossShare)
		}
		return outbox.ComputeBurstSize(parameters, estimator.getSuccess())
	}
	runSeconds(10, 0.004)
	for second := range 600 {
		if burstSize := runSeconds(1, 0.004); burstSize != 1 {
			t.Fatalf("second %d: burst size %d at a loss of 0.4%%; expected 1", second, burstSize)
		}
	}
	if burstSize := runSeconds(1, 0.22); burstSize != 3 || estimator.getSuccess() >= alertHopSuccess {
		t.Errorf("burst size %d and hop success %.3f after 1 s with a loss of 22%%; expected 3 and an alert", burstSize, estimator.getSuccess())
	}
	if burstSize := runSeconds(15, 0.004); burstSize != 1 {
		t.Errorf("burst size %d 15 s after the loss has ended; expected 1", burstSize)
	}
	if burstSize := runSeconds(15, 0.02); burstSize != 2 {
		t.Errorf("burst size %d after 15 s with a loss of 2%%; expected 2", burstSize)
	}
}
