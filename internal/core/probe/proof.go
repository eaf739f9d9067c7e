package probe

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
)

const (
	// proofScore is ln(10^6). By Ville's inequality, a node that reaches at most half of the
	// relays attains it from a given batch on with probability at most 10^-6, whatever the batch sizes.
	proofScore = 13.8
	// maxProofAge is how long the operator's service can still act after a partition has begun.
	maxProofAge = 4 * time.Second
	// maxUnprovenBatchCount bounds the batches that one proof can span.
	maxUnprovenBatchCount = 32
)

// proofBatchSizes is indexed by the number of batches sent since the first one of the latest
// proof. They grow so that the next proof is complete within maxProofAge even if colluders
// suddenly ignore this node. The last size applies once that has failed.
var proofBatchSizes = [maxProofAge / batchInterval]int{8, 8, 8, 16, 32, 128, 256, 64}

// majorityProof finds the latest time since which the probes alone prove a majority.
type majorityProof struct {
	provenAt clock.Local
	unproven []*tally // sent after provenAt
	// discardedCount is the number of earlier batches since provenAt.
	discardedCount int
}

// tally counts the replies to one batch. A probe that is still open counts as unanswered,
// and so does a reply with another time.
type tally struct {
	sentAt              clock.Local
	size, answeredCount int
}

func (proof *majorityProof) getNextBatchSize() int {
	return proofBatchSizes[min(len(proof.unproven), len(proofBatchSizes)-1)]
}

// getCyclicBatchSize starts again after the last size, because a router that limits bursts passes only small batches.
func (proof *majorityProof) getCyclicBatchSize() int {
	return proofBatchSizes[(len(proof.unproven)+proof.discardedCount)%len(proofBatchSizes)]
}

func (proof *majorityProof) addBatch(newest *tally) {
	if len(proof.unproven) == maxUnprovenBatchCount {
		proof.unproven, proof.discardedCount = slices.Delete(proof.unproven, 0, 1), proof.discardedCount+1
	}
	proof.unproven = append(proof.unproven, newest)
}

// updateProvenAt evaluates the replies that have arrived. A proof may end before the newest
// batch, which has no replies yet if the round trip exceeds batchInterval. The bound of
// proofScore covers all ends at once.
func (proof *majorityProof) updateProvenAt() {
	proof.findProof(len(proof.unproven))
	proof.findProof(max(len(proof.unproven)-1, 0))
}

// findProof advances provenAt to the shortest suffix of unproven[:end] that is a proof, if any.
func (proof *majorityProof) findProof(end int) {
	probeCount, answeredCount := 0, 0
	for index, batch := range slices.Backward(proof.unproven[:end]) {
		probeCount, answeredCount = probeCount+batch.size, answeredCount+batch.answeredCount
		if IsMajorityProven(probeCount, answeredCount) {
			*proof = majorityProof{provenAt: batch.sentAt, unproven: slices.Delete(proof.unproven, 0, index+1)}
			return
		}
	}
}

// IsMajorityProven tests the likelihood ratio of "the reachable share is uniform between
// 1/2 and 1" against "it is 1/2". The beta function also integrates over the shares below
// 1/2, which add less than 1 to a ratio of 10^6.
func IsMajorityProven(probeCount, answeredCount int) bool {
	if 2*answeredCount <= probeCount {
		return false
	}
	logBeta := computeLogFactorial(answeredCount) + computeLogFactorial(probeCount-answeredCount) - computeLogFactorial(probeCount+1)
	return float64(probeCount+1)*math.Ln2+logBeta >= proofScore
}

func computeLogFactorial(n int) float64 {
	value, _ := math.Lgamma(float64(n + 1))
	return value
}
