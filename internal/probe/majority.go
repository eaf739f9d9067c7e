package probe

import (
	"math"
	"slices"

	"treecast/internal/clock"
)

// Thresholds on the log-likelihood ratio, in nats, of "1 - fault_bound of the
// relays are reachable" against "half are". By Wald's bound, a node that reaches
// at most half gains n nats from a given start with probability at most e^-n.
const (
	// majorityGainScore is ln(1000), and majorityLossScore is ln(1000) below the
	// cap: each wrong verdict has a probability of at most 1/1000 per excursion.
	majorityGainScore = 6.9
	majorityLossScore = 4.6
	maxScore          = 11.5
	// freshScore is the evidence needed from probes sent after a given moment. It
	// covers a partition that began too recently to have drained the score.
	freshScore = 2.0
	// maxFreshBatchCount bounds how far back fresh evidence is summed.
	maxFreshBatchCount = 128
)

// majorityTest is a sequential probability ratio test on probe outcomes.
type majorityTest struct {
	answeredScore, unansweredScore float64

	score             float64
	hasMajority       bool
	confirmed, proven freshEvidence
}

// freshEvidence finds the latest time since which the probes reach a threshold.
type freshEvidence struct {
	reachedAt clock.Local
	recent    []scoredBatch // sent after reachedAt
}

type scoredBatch struct {
	sentAt clock.Local
	score  float64
}

func newMajorityTest(faultBound float64) majorityTest {
	return majorityTest{answeredScore: math.Log((1 - faultBound) / 0.5), unansweredScore: math.Log(faultBound / 0.5)}
}

// record adds the outcome of the probes sent at sentAt. Batches arrive in order.
func (test *majorityTest) record(sentAt clock.Local, answeredCount, unansweredCount int) {
	score := float64(answeredCount)*test.answeredScore + float64(unansweredCount)*test.unansweredScore
	test.score = min(max(test.score+score, 0), maxScore)
	test.hasMajority = test.score >= majorityGainScore || test.hasMajority && test.score > majorityLossScore
	test.confirmed.record(scoredBatch{sentAt, score}, freshScore)
	test.proven.record(scoredBatch{sentAt, score}, majorityGainScore)
}

func (evidence *freshEvidence) record(newest scoredBatch, threshold float64) {
	if len(evidence.recent) == maxFreshBatchCount {
		evidence.recent = slices.Delete(evidence.recent, 0, 1)
	}
	evidence.recent = append(evidence.recent, newest)
	sum := 0.0
	for index, batch := range slices.Backward(evidence.recent) {
		if sum += batch.score; sum >= threshold {
			evidence.reachedAt = batch.sentAt
			evidence.recent = slices.Delete(evidence.recent, 0, index+1)
			return
		}
	}
}
