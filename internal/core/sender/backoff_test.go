package sender

import (
	"math"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func TestRetryDelayDoublesOnlyOnceChanceNoLongerExplainsTheFailures(t *testing.T) {
	plain := roster.Parameters{Fanout: shape.Fanout{1, 1, 1, 1, 2}, Scalars: roster.Scalars{FaultBound: 0.25, RetryDelayMs: 3000}}
	merging := roster.Parameters{Fanout: shape.Fanout{3, 1, 1, 1, 1}, MergeLayer: 4, MinCopyCount: 2, MaxCopyCount: 2, Scalars: plain.Scalars}
	const pairSuccess = 1 - 0.25*0.25
	pathFailure, stemFailure := 1-math.Pow(0.75, 4)*pairSuccess, 1-0.75*0.75*0.75
	for _, test := range []struct {
		name         string
		attemptCount int
		parameters   roster.Parameters
		burstFailure float64
	}{
		{"one plain tree", 1, plain, pathFailure},
		{"three plain trees", 3, plain, pathFailure * pathFailure * pathFailure},
		{"one tree with a merge", 1, merging, 1 - (1-stemFailure*stemFailure)*pairSuccess*pairSuccess},
	} {
		share := computeSeriesShare(test.parameters, test.attemptCount)
		for burstCount := 1.0; burstCount < 30; burstCount++ {
			expected := 3 * time.Second
			for failure := math.Pow(test.burstFailure, burstCount); failure < roster.TargetBurstFailure; failure /= roster.TargetBurstFailure {
				expected *= 2
			}
			if actual := computeRetryDelay(plain, burstCount*share); actual != expected {
				t.Errorf("%s: the delay after %v bursts is %v; expected %v", test.name, burstCount, actual, expected)
			}
		}
	}
	if actual := computeRetryDelay(plain, 1000); actual != 5*time.Minute {
		t.Errorf("the delay after 1000 series is %v; expected 5m0s", actual)
	}
}
