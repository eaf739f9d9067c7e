package admission_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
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
	if actual := listStrictDurations(newLimiter(t, key, 80), 90, time.Hour); !slices.Equal(actual[:7], []int{21, 40, 80, 160, 320, 640, 960}) {
		t.Errorf("a flood caused strict mode for %v s", actual)
	}
	if actual := listStrictDurations(newLimiter(t, roster.TokenKey{}, 80), 1000, time.Minute); actual != nil {
		t.Errorf("a network without tokens was strict for %v s", actual)
	}
	if limiter := newLimiter(t, key, 0); !limiter.IsStrict(0) || !limiter.AreTokensRequired() {
		t.Error("a threshold of 0 does not require tokens")
	}
}

func TestStrictModeEndsSoonAfterALastingOverload(t *testing.T) {
	limiter, now := newLimiter(t, fasttoken.NewKey(0), 90), clock.Local(time.Hour)
	for second := range 300 {
		for range 11 * capacity / 10 {
			limiter.RecordMessage(now)
		}
		if now = now.Add(time.Second); second > 60 && !limiter.IsStrict(now) {
			t.Fatalf("strict mode ended in second %d of the overload", second)
		}
	}
	if limiter.IsStrict(now.Add(10*time.Second)) || limiter.GetReport(now.Add(20*time.Second)) != 0 {
		t.Error("strict mode lasts 10 s after the overload, or is reported for 20 s")
	}
}

func TestOnlyAnOverloadIsFollowedByAnotherGracePeriod(t *testing.T) {
	for deliveryRate, isEnforced := range map[float64]bool{capacity: false, capacity / 2: true} {
		limiter, now := newLimiter(t, fasttoken.NewKey(0), 90), clock.Local(time.Hour)
		for second := range 131 {
			if now = now.Add(time.Second); second < 100 || second == 130 {
				for range 4 * capacity {
					limiter.RecordMessage(now)
				}
				limiter.RecordDeliveryRate(now, deliveryRate)
			}
		}
		if !limiter.WasStrict(now) || limiter.IsStrict(now) != isEnforced {
			t.Errorf("delivery rate %v: the report is %v, and IsStrict is %t", deliveryRate, limiter.GetReport(now), limiter.IsStrict(now))
		}
	}
}

func TestDefaultsSustain400BroadcastsPerSecondWithoutTokens(t *testing.T) {
	members := rostertest.NewRosterWithTokens(t, 4, fasttoken.NewKey(0), func(parameters *roster.Parameters) {
		parameters.Scalars = roster.NewDefaultParameters(50_000).Scalars
	})
	limiter, random := admission.NewLimiter(members), rand.New(rand.NewPCG(1, 2))
	for now := clock.Local(time.Hour); now < clock.Local(7*time.Hour); now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 400)) {
		if limiter.RecordMessage(now); limiter.WasStrict(now) {
			t.Fatalf("strict mode began after %v", now.Sub(clock.Local(time.Hour)))
		}
	}
}

func TestSendersFollowOnlyAMajorityOfReports(t *testing.T) {
	for reportingCount := range 5 {
		limiter := newLimiter(t, fasttoken.NewKey(0), 80)
		for index := range 100 {
			if index%4 < reportingCount {
				limiter.RecordReport(wire.ReportStrict | wire.ReportEnforced)
			} else {
				limiter.RecordReport(wire.ReportIssued)
			}
		}
		if limiter.AreTokensRequired() != (reportingCount > 2) || limiter.AreTokensEnforced() != (reportingCount > 2) ||
			limiter.AreTokensCommon() != (reportingCount < 2) {
			t.Errorf("with %d of 4 relays strict and the others served, tokens are required: %t, common: %t",
				reportingCount, limiter.AreTokensRequired(), limiter.AreTokensCommon())
		}
	}
}

func TestFirstFloodIsReportedBeforeItIsRefused(t *testing.T) {
	for rate, expectedSeconds := range map[int]int{1.5 * capacity: 15, 6 * capacity: 4} {
		limiter, graceSeconds := newLimiter(t, fasttoken.NewKey(0), 80), 0
		for now := clock.Local(time.Hour); !limiter.IsStrict(now); now = now.Add(time.Second) {
			if limiter.GetReport(now) == wire.ReportStrict {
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

func TestLoadBelowTheThresholdIsNoFloodAfterABurst(t *testing.T) {
	limiter, now := newLimiter(t, fasttoken.NewKey(0), 90), clock.Local(time.Hour)
	for range 6 * capacity {
		limiter.RecordMessage(now)
	}
	now = now.Add(time.Minute)
	for second := range 300 {
		for range [2]int{130, 74}[min(second%10, 1)] {
			limiter.RecordMessage(now)
		}
		if limiter.WasStrict(now) {
			t.Fatalf("80%% of the capacity caused strict mode after %d s", second)
		}
		now = now.Add(time.Second)
	}
}

func TestThresholdOfZeroLeavesNoStrictMode(t *testing.T) {
	key := fasttoken.NewKey(0)
	limiter, now := newLimiter(t, key, 0), clock.Local(time.Hour)
	for range 200 {
		now = now.Add(time.Second)
		limiter.RecordMessage(now)
	}
	limiter.SetRoster(rostertest.NewRosterWithTokens(t, 4, key, func(*roster.Parameters) {}))
	if limiter.WasStrict(now) {
		t.Error("strict mode outlasts token_threshold_percent=0")
	}
}

func TestLiarsAtTheFaultBoundRarelyMakeASenderSpendTokens(t *testing.T) {
	const replyCount = 100_000
	limiter, random, requiredCount := newLimiter(t, fasttoken.NewKey(0), 80), rand.New(rand.NewPCG(1, 1)), 0
	for range replyCount {
		var report wire.FloodReport
		if random.Float64() < 0.35 {
			report = wire.ReportStrict
		}
		limiter.RecordReport(report)
		if limiter.AreTokensRequired() {
			requiredCount++
		}
	}
	if requiredCount > replyCount/500 {
		t.Errorf("tokens were required after %d of %d replies; expected at most 0.2%%", requiredCount, replyCount)
	}
}
