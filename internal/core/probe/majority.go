package probe

import "math"

// Thresholds on the log-likelihood ratio, in nats, of "1 - fault_bound of the
// relays are reachable" against "half are". By Wald's bound, a node that reaches
// at most half gains n nats from a given start with probability at most e^-n.
const (
	// majorityGainScore is ln(1000). majorityLossScore is ln(200,000) below maxScore, which a gain
	// sets, because a false loss defers the node's pending broadcasts by up to hours.
	majorityGainScore = 6.9
	majorityLossScore = 4.6
	maxScore          = 16.8
	// Below doubtScore more probes are scored, so that a real loss shows within seconds.
	doubtScore = maxScore - 1.4
	// From dangerScore until the doubt ends, all probes are new draws, so that no unlucky panel causes a loss.
	dangerScore = maxScore - 5
)

// majorityTest is a sequential probability ratio test on probe outcomes. It decides
// readiness, so it changes its verdict slowly. Acceptance also needs a majorityProof.
type majorityTest struct {
	score                   float64
	hasMajority, isInDanger bool
}

// ComputeScore returns the log-likelihood ratio, in nats, of "faultBound of the relays
// fail a probe" against "half do".
func ComputeScore(faultBound float64, passedCount, failedCount int) float64 {
	return float64(passedCount)*math.Log((1-faultBound)/0.5) + float64(failedCount)*math.Log(faultBound/0.5)
}

func (test *majorityTest) record(score float64) {
	test.score = min(max(test.score+score, 0), maxScore)
	if !test.hasMajority && test.score >= majorityGainScore {
		test.score, test.hasMajority = maxScore, true
	} else if test.hasMajority && test.score <= majorityLossScore {
		test.hasMajority = false
	}
	test.isInDanger = test.isInDoubt() && (test.isInDanger || test.score < dangerScore)
}

func (test *majorityTest) isInDoubt() bool { return test.hasMajority && test.score < doubtScore }
