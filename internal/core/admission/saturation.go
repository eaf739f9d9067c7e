package admission

import "treecast/internal/format/clock"

// Uplinks that carry less than the threshold rate hide a flood from the count of messages. Strict mode
// therefore also starts when most relays report saturation. A node's own saturation is only its report,
// because a slow downlink or colluding neighbors can cause it at one node.

// saturationProofScore is ln(10^6). By Wald's bound, liars within the fault bound reach it
// with probability at most 10^-6 per excursion.
const saturationProofScore = 13.8

// saturationTest is a sequential probability ratio test on probe replies, of "half of the
// relays report saturation" against "faultBound of them do".
type saturationTest struct {
	faultBound float64
	score      float64
	// isProven: score has reached saturationProofScore since the last UpdateSaturation.
	isProven           bool
	isLocallySaturated bool
}

func (test *saturationTest) recordReport(isSaturated bool) {
	test.score += computeReportScore(test.faultBound, isSaturated)
	test.isProven = test.isProven || test.score >= saturationProofScore
	test.score = min(max(test.score, 0), saturationProofScore)
}

// UpdateSaturation sets this node's own report, and triggers strict mode if the reports of
// the probed relays have proven saturation. Call it several times a second.
func (limiter *Limiter) UpdateSaturation(now clock.Local, isLocallySaturated bool) {
	test := &limiter.saturation
	if test.isProven {
		// The backlog keeps the uplinks busy, so a grace period would only lengthen it.
		limiter.triggerStrictMode(now, 0)
		// The timeout starts when the backlog has drained.
		limiter.strictUntil = max(limiter.strictUntil, now.Add(limiter.strictDuration))
	}
	test.isProven = false
	test.isLocallySaturated = isLocallySaturated
}
