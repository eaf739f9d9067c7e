package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
)

const probeReplyInterval = time.Second / 8

// runUntilStrict gives a saturated node probe replies of which saturatedShare report saturation.
// It returns the time at which the node is strict, or false after timeout.
func runUntilStrict(limiter *admission.Limiter, saturatedShare float64, timeout time.Duration) (clock.Local, bool) {
	random := rand.New(rand.NewPCG(1, 2))
	for now := clock.Local(time.Hour); now < clock.Local(time.Hour+timeout); now = now.Add(probeReplyInterval) {
		var report wire.FloodReport
		if random.Float64() < saturatedShare {
			report = wire.ReportSaturated
		}
		limiter.RecordReport(report)
		limiter.UpdateSaturation(now, true)
		if limiter.IsStrict(now) {
			return now, true
		}
	}
	return 0, false
}

func TestSaturationOfMostRelaysStartsStrictMode(t *testing.T) {
	limiter := newLimiter(t, fasttoken.NewKey(0), 90)
	now, isStrict := runUntilStrict(limiter, 0.75, 15*time.Second)
	if !isStrict {
		t.Fatal("the node is not strict after 15 s in which 75% of the relays report saturation")
	}
	for range time.Minute / probeReplyInterval {
		now = now.Add(probeReplyInterval)
		limiter.RecordReport(wire.ReportSaturated)
		limiter.UpdateSaturation(now, false)
	}
	if !limiter.IsStrict(now.Add(19*time.Second)) || limiter.IsStrict(now.Add(21*time.Second)) {
		t.Error("strict mode does not end 20 s after the last proof of saturation")
	}
}

func TestOwnSaturationAndLiarsDoNotStartStrictMode(t *testing.T) {
	limiter := newLimiter(t, fasttoken.NewKey(0), 90)
	if now, isStrict := runUntilStrict(limiter, 0.25, 24*time.Hour); isStrict {
		t.Errorf("reports from 25%% of the relays made the node strict after %v", now.Sub(clock.Local(time.Hour)))
	}
	if report := limiter.GetReport(clock.Local(25 * time.Hour)); report != wire.ReportSaturated {
		t.Errorf("the report is %d; expected only ReportSaturated", report)
	}
}
