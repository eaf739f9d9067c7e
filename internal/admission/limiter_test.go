package admission_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/admission"
	"treecast/internal/clock"
	"treecast/internal/roster"
	"treecast/internal/roster/rostertest"
	"treecast/internal/token/fasttoken"
	"treecast/internal/wire"
)

func newLimiter(t *testing.T, key roster.TokenKey, thresholdPercent uint32) *admission.Limiter {
	return admission.NewLimiter(rostertest.NewRosterWithTokens(t, 4, key, func(parameters *roster.Parameters) {
		parameters.MaxBroadcastRate, parameters.TokenThresholdPercent = capacity, thresholdPercent
	}))
}

// listStrictDurations offers rate messages a second whenever the limiter is not strict.
func listStrictDurations(limiter *admission.Limiter, rate int, duration time.Duration) (seconds []int) {
	for now, wasStrict := clock.Local(time.Hour), false; now < clock.Local(time.Hour+duration); now = now.Add(time.Second) {
		isStrict := limiter.IsStrict(now)
		switch {
		case !isStrict:
			for index := 0; index < rate && !limiter.IsStrict(now); index++ {
				limiter.RecordMessage(now)
			}
		case !wasStrict:
			seconds = append(seconds, 2)
		default:
			seconds[len(seconds)-1]++
		}
		wasStrict = isStrict
	}
	return seconds
}

func TestStrictModeBeginsBeyondTheThresholdAndDoubles(t *testing.T) {
	key := fasttoken.NewKey(0)
	if actual := listStrictDurations(newLimiter(t, key, 80), 80, time.Hour); actual != nil {
		t.Errorf("the threshold rate caused strict mode for %v s", actual)
	}
	// The first duration includes the last second of the grace period.
	if actual := listStrictDurations(newLimiter(t, key, 80), 90, time.Hour); !slices.Equal(actual[:7], []int{31, 60, 120, 240, 480, 960, 960}) {
		t.Errorf("a flood caused strict mode for %v s", actual)
	}
	if actual := listStrictDurations(newLimiter(t, roster.TokenKey{}, 80), 1000, time.Minute); actual != nil {
		t.Errorf("a network without tokens was strict for %v s", actual)
	}
	if limiter := newLimiter(t, key, 0); !limiter.IsStrict(0) || !limiter.AreTokensRequired() {
		t.Error("a threshold of 0 does not require tokens")
	}
}

func TestSendersFollowOnlyAMajorityOfReports(t *testing.T) {
	for reportingCount := range 5 {
		limiter := newLimiter(t, fasttoken.NewKey(0), 80)
		for index := range 100 {
			if index%4 < reportingCount {
				limiter.RecordReport(wire.ReportStrict)
			} else {
				limiter.RecordReport(wire.ReportIssued)
			}
		}
		if limiter.AreTokensRequired() != (reportingCount > 2) || limiter.AreTokensCommon() != (reportingCount < 2) {
			t.Errorf("with %d of 4 relays strict and the others served, tokens are required: %t, common: %t",
				reportingCount, limiter.AreTokensRequired(), limiter.AreTokensCommon())
		}
	}
}

func TestFirstFloodIsReportedBeforeItIsRefused(t *testing.T) {
	for rate, expectedSeconds := range map[int]int{2 * capacity: 10, 6 * capacity: 4} {
		limiter, graceSeconds := newLimiter(t, fasttoken.NewKey(0), 80), 0
		for now := clock.Local(time.Hour); !limiter.IsStrict(now); now = now.Add(time.Second) {
			if limiter.WasStrict(now) {
				graceSeconds++
			}
			for range rate {
				limiter.RecordMessage(now)
			}
		}
		if graceSeconds < expectedSeconds-1 || graceSeconds > expectedSeconds {
			t.Errorf("%d messages/s were reported but taken for %d s; expected %d", rate, graceSeconds, expectedSeconds)
		}
	}
}
