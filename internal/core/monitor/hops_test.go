package monitor

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/format/clock"
)

// The directory of 1,000 members judges about 175 hops a second while few fail.
func TestHopSuccessIgnoresNoiseAndFollowsAFall(t *testing.T) {
	var estimator hopEstimator
	var now clock.Local
	random := rand.New(rand.NewPCG(1, 1))
	runSeconds := func(secondCount int, lossShare float64) (hopSuccess float64) {
		for range secondCount * 175 {
			now = now.Add(time.Second / 175)
			estimator.record(now, random.Float64() >= lossShare)
		}
		return estimator.getSuccess()
	}
	const minCalmSuccess = 0.9885
	runSeconds(10, 0.004)
	for second := range 600 {
		if hopSuccess := runSeconds(1, 0.004); hopSuccess < minCalmSuccess {
			t.Fatalf("second %d: hop success %.3f at a loss of 0.4%%; expected at least %v", second, hopSuccess, minCalmSuccess)
		}
	}
	if hopSuccess := runSeconds(1, 0.22); hopSuccess >= alertHopSuccess {
		t.Errorf("hop success %.3f after 1 s with a loss of 22%%; expected an alert", hopSuccess)
	}
	if hopSuccess := runSeconds(15, 0.004); hopSuccess < minCalmSuccess {
		t.Errorf("hop success %.3f 15 s after the loss has ended; expected at least %v", hopSuccess, minCalmSuccess)
	}
	if hopSuccess := runSeconds(15, 0.02); hopSuccess < 0.973 || hopSuccess >= minCalmSuccess {
		t.Errorf("hop success %.3f after 15 s with a loss of 2%%; expected about 0.98", hopSuccess)
	}
}
