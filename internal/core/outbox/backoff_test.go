package outbox

import (
	"math"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func TestRetryDelayDoublesOnlyOnceChanceNoLongerExplainsTheFailures(t *testing.T) {
	parameters := roster.Parameters{Fanout: shape.Fanout{1, 1, 1, 1, 2}, MergeLayer: 4, MinCopyCount: 2}
	parameters.FaultBound, parameters.RetryDelayMs = 0.25, 3000
	const leafSuccess = 1 - 0.25*0.25
	pathFailure, stemFailure := 1-math.Pow(0.75, 4)*leafSuccess, 1-0.75*0.75*0.75
	for _, test := range []struct {
		name         string
		attemptCount int
		isMerged     bool
		burstFailure float64
	}{
		{"one tree", 1, false, pathFailure},
		{"three trees", 3, false, pathFailure * pathFailure * pathFailure},
		{"one window", 1, true, 1 - (1-stemFailure*stemFailure)*0.75*leafSuccess},
	} {
		share := computeSeriesShare(parameters, test.attemptCount, test.isMerged)
		for burstCount := 1.0; burstCount < 30; burstCount++ {
			expected := 3 * time.Second
			for failure := math.Pow(test.burstFailure, burstCount); failure < TargetBurstFailure; failure /= TargetBurstFailure {
				expected *= 2
			}
			if actual := computeRetryDelay(parameters, burstCount*share); actual != expected {
				t.Errorf("%s: the delay after %v bursts is %v; expected %v", test.name, burstCount, actual, expected)
			}
		}
	}
	if actual := computeRetryDelay(parameters, 1000); actual != 5*time.Minute {
		t.Errorf("the delay after 1000 series is %v; expected 5m0s", actual)
	}
}
