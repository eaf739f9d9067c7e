package monitor

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// The score is a cumulative-sum test of "8 in 10 probes fail here" against "3 in 10
// do". It rises only while over 56% fail. A failure may be the fault of the parent,
// the child or the member that emitted the probe, so colluders can make up to half
// of an honest relay's probes fail, and a stricter test would let them remove it.
const (
	failureScore   = 4
	passScore      = -5
	exclusionScore = 5 * failureScore
)

// A relay that drops only one class of hops passes most probes. So exclusionRunLength failures
// in a row within one class exclude it too, and it returns only after a pass in that class.
const exclusionRunLength = 6

// Colluders that frame many relays fail often themselves. So a failure counts in full
// only if the relay's failure rate is fullBlameRatio times that of each other party.
const (
	fullBlameRatio = 2.5
	// failureRateGain is the weight of the latest probe in the failure rate.
	failureRateGain = 0.1
)

// An excluded relay receives nothing but probes, and could pass them all and drop
// again. So it stays out for a term that doubles with each exclusion, and halves for
// each termHalfLife in the pools.
const (
	firstTerm    = 10 * time.Second
	maxTerm      = 64 * firstTerm
	termHalfLife = 5 * time.Minute
)

// standing is what the monitor knows of one member.
type standing struct {
	liveness
	nextOrderAt clock.Local
	// changedAt is the time of the last exclusion or readmission.
	changedAt          clock.Local
	term               time.Duration
	score, failureRate float32
	// failureRuns holds the blame since the last pass in each class of hops.
	failureRuns [classCount]float32
	isExcluded  bool
	// isListed: the last bitmap had room for this exclusion.
	isListed bool
}

// isOutOfPools reports whether the relay gets only probes. The others emit and carry
// probes even if they are excluded, or no path would remain on which any could return.
func (record *standing) isOutOfPools() bool { return record.isExcluded && record.isListed }

func (record *standing) recordPass(class int) {
	record.failureRuns[class] = 0
	record.failureRate -= failureRateGain * record.failureRate
	record.score = max(record.score+passScore, 0)
}

// recordFailure takes the highest failure rate among the others that may have caused it.
func (record *standing) recordFailure(now clock.Local, class int, otherFailureRate float32) {
	record.failureRate += failureRateGain * (1 - record.failureRate)
	blame := min(record.failureRate/(fullBlameRatio*otherFailureRate), 1)
	if record.score = min(record.score+blame*failureScore, exclusionScore); record.isExcluded {
		return
	}
	record.failureRuns[class] += blame
	if record.score == exclusionScore || record.failureRuns[class] >= exclusionRunLength {
		record.exclude(now, class)
	}
}

// exclude keeps the failures of class if they were the main cause, and clears the others.
func (record *standing) exclude(now clock.Local, class int) {
	isMainCause := record.failureRuns[class] > exclusionRunLength/2
	record.failureRuns = [classCount]float32{}
	if isMainCause {
		record.failureRuns[class] = exclusionRunLength
	}
	term := min(max(2*record.term>>(now.Sub(record.changedAt)/termHalfLife), firstTerm), maxTerm)
	record.isExcluded, record.changedAt, record.term = true, now, term
}

// isFailing reports whether the relay has passed no probe that would count against its exclusion.
func (record *standing) isFailing() bool {
	return record.score == exclusionScore || slices.Max(record.failureRuns[:]) >= exclusionRunLength
}

// excuseOutage keeps the term short if the relay, which is offline, was excluded after
// its last heartbeat. It must still pass probes to return.
func (record *standing) excuseOutage() {
	if record.isExcluded && record.changedAt > record.heardAt {
		record.term, record.failureRuns = 0, [classCount]float32{}
	}
}

func (record *standing) hasServedTerm(now clock.Local) bool {
	return now.Sub(record.changedAt) >= record.term
}

func (record *standing) readmitIfDue(now clock.Local) {
	if record.isExcluded && record.score == 0 && !record.isFailing() && record.hasServedTerm(now) {
		record.isExcluded, record.isListed, record.changedAt = false, false, now
	}
}
