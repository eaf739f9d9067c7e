package admission

import (
	"math/bits"

	"treecast/internal/core/probe"
)

// reportCount is the probe replies that vote.
const reportCount = 32

// reportTest decides whether most relays set a flag. Liars at the fault bound win 3% of the votes
// of reportCount replies, so it also needs half the score of a saturationTest's proof.
type reportTest struct {
	// votes has one bit per probe reply, the newest lowest.
	votes uint32
	score float64
}

// computeReportScore returns one reply's log-likelihood ratio of "half of the relays set the flag" against "faultBound do".
func computeReportScore(faultBound float64, isSet bool) float64 {
	if isSet {
		return -probe.ComputeScore(faultBound, 0, 1)
	}
	return -probe.ComputeScore(faultBound, 1, 0)
}

func (test *reportTest) recordReport(faultBound float64, isSet bool) {
	if test.votes <<= 1; isSet {
		test.votes |= 1
	}
	test.score = min(max(test.score+computeReportScore(faultBound, isSet), 0), saturationProofScore)
}

func (test reportTest) isMajority() bool {
	return 2*bits.OnesCount32(test.votes) > reportCount && test.score >= saturationProofScore/2
}
