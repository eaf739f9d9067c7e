package checker

import (
	"math"
	"slices"
	"time"
)

// Service describes how the network served the submissions of a run, or of one phase.
type Service struct {
	// RefusedShare is the sum of Outcomes.Busy, ChannelExhausted and RefusedOther, divided by Submitted.
	RefusedShare *float64 `json:"refused_share"`
	// AnswerP99S is the time from submission to the final answer (accepted, failed or refused), over the submissions
	// whose sender ran until then. One without an answer enters with the end of the run.
	AnswerP99S *float64 `json:"answer_p99_s"`
	// These are the times from submission to delivery at 99% of the peers that count. They cover every stored
	// submission, accepted or not, whose sender ran until then or until its final answer. One that never got there
	// enters with the end of the run.
	SubmitTo99P50S *float64 `json:"submit_to_99_p50_s"`
	SubmitTo99P99S *float64 `json:"submit_to_99_p99_s"`
	SubmitTo99MaxS *float64 `json:"submit_to_99_max_s"`
	// SenderStopped counts the other stored submissions, whose sender crashed or paused. The next two are their times,
	// and AllTo99P99S covers both kinds.
	SenderStopped         int      `json:"sender_stopped"`
	SenderStoppedTo99P50S *float64 `json:"sender_stopped_to_99_p50_s"`
	SenderStoppedTo99MaxS *float64 `json:"sender_stopped_to_99_max_s"`
	AllTo99P99S           *float64 `json:"all_to_99_p99_s"`
	// These are the part of that time which gossip and the log take. It starts at the first honest leaf's release in
	// the simulator, and at the first delivery in the runner.
	ReleaseTo99P50S *float64 `json:"release_to_99_p50_s"`
	ReleaseTo99P99S *float64 `json:"release_to_99_p99_s"`
	// AcceptTo99MaxS counts from acceptance instead. It is 0 if delivery always came first.
	AcceptTo99MaxS *float64 `json:"accept_to_99_max_s"`
	// These are the times from submission to acceptance.
	SubmitToAcceptP50S *float64 `json:"submit_to_accept_p50_s"`
	SubmitToAcceptP99S *float64 `json:"submit_to_accept_p99_s"`
	SubmitToAcceptMaxS *float64 `json:"submit_to_accept_max_s"`
}

// PhaseReport covers the submissions that were planned within one phase. The last
// phase also has those of the channels that outlast it.
type PhaseReport struct {
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"`
	Outcomes
	Service
}

// addService adds the outcomes and the latencies of the whole run and of each phase.
func (checker *Checker) addService(report *Report, reaches []reach, end time.Duration) {
	report.Outcomes, report.Service = checker.measureService(0, len(reaches), reaches, end)
	report.LatencyGroups = checker.listLatencyGroups(reaches, end)
	report.milestones = checker.listMilestones(reaches, end)
	plan := checker.plan
	var from time.Duration
	first := 0
	for index, phase := range plan.Phases {
		until, limit := from+phase.Duration.Duration(), first
		for limit < len(reaches) && (plan.Submissions[limit].At < until || index == len(plan.Phases)-1) {
			limit++
		}
		outcomes, service := checker.measureService(first, limit, reaches, end)
		report.ByPhase = append(report.ByPhase, PhaseReport{from.Seconds(), until.Seconds(), outcomes, service})
		from, first = until, limit
	}
}

// measureService covers the submissions from first up to limit. For what had not
// happened at end, that time is a lower bound.
func (checker *Checker) measureService(first, limit int, reaches []reach, end time.Duration) (Outcomes, Service) {
	var outcomes Outcomes
	var submitToAnswer, submitToReach, stoppedToReach, releaseToReach, acceptToReach, submitToAccept []time.Duration
	for number := first; number < limit; number++ {
		record, sender := &checker.broadcasts[number], checker.getSender(number)
		outcomes.add(record)
		answeredAt, reachedAt := min(record.getAnswerTime(), end), min(reaches[number].reachedAt, end)
		if record.outcome != outcomeSkipped && sender.isRunningThroughout(interval{record.submittedAt, answeredAt}) {
			submitToAnswer = append(submitToAnswer, answeredAt-record.submittedAt)
		}
		if checker.hasLatency(number, reachedAt) {
			submitToReach = append(submitToReach, reachedAt-record.submittedAt)
		} else if record.isStored() {
			stoppedToReach = append(stoppedToReach, reachedAt-record.submittedAt)
		}
		if releasedAt := reaches[number].releasedAt; record.isStored() && releasedAt <= reachedAt {
			releaseToReach = append(releaseToReach, reachedAt-releasedAt)
		}
		if record.outcome == outcomeAccepted {
			submitToAccept = append(submitToAccept, record.acceptedAt-record.submittedAt)
			acceptToReach = append(acceptToReach, max(0, reachedAt-record.acceptedAt))
		}
	}
	return outcomes, Service{
		RefusedShare:          outcomes.computeRefusedShare(),
		AnswerP99S:            computePercentile(submitToAnswer, 99),
		SubmitTo99P50S:        computePercentile(submitToReach, 50),
		SubmitTo99P99S:        computePercentile(submitToReach, 99),
		SubmitTo99MaxS:        computePercentile(submitToReach, 100),
		SenderStopped:         len(stoppedToReach),
		SenderStoppedTo99P50S: computePercentile(stoppedToReach, 50),
		SenderStoppedTo99MaxS: computePercentile(stoppedToReach, 100),
		AllTo99P99S:           computePercentile(slices.Concat(submitToReach, stoppedToReach), 99),
		ReleaseTo99P50S:       computePercentile(releaseToReach, 50),
		ReleaseTo99P99S:       computePercentile(releaseToReach, 99),
		AcceptTo99MaxS:        computePercentile(acceptToReach, 100),
		SubmitToAcceptP50S:    computePercentile(submitToAccept, 50),
		SubmitToAcceptP99S:    computePercentile(submitToAccept, 99),
		SubmitToAcceptMaxS:    computePercentile(submitToAccept, 100),
	}
}

// Outcomes counts submissions by their latest answer.
type Outcomes struct {
	// Submitted is the sum of the counts from Accepted to Unanswered.
	Submitted        int `json:"submitted"`
	Accepted         int `json:"accepted"`
	Busy             int `json:"busy"`
	ChannelExhausted int `json:"channel_exhausted"`
	RefusedOther     int `json:"refused_other"`
	Failed           int `json:"failed"`
	Pending          int `json:"pending"`
	Unanswered       int `json:"unanswered"`
	// Skipped counts the planned submissions that were not made, because the sender was down or a predecessor had no
	// final answer.
	Skipped int `json:"skipped"`
}

func (outcomes *Outcomes) add(record *broadcast) {
	if record.outcome != outcomeSkipped {
		outcomes.Submitted++
	}
	refusalCounts := [...]*int{
		RefusalBusy: &outcomes.Busy, RefusalSeriesLimit: &outcomes.Busy, RefusalChannelExhausted: &outcomes.ChannelExhausted,
		RefusalStorage: &outcomes.RefusedOther, RefusalInvalid: &outcomes.RefusedOther, RefusalExpired: &outcomes.RefusedOther,
	}
	counts := [...]*int{
		outcomeSkipped: &outcomes.Skipped, outcomeUnanswered: &outcomes.Unanswered, outcomePending: &outcomes.Pending,
		outcomeAccepted: &outcomes.Accepted, outcomeFailed: &outcomes.Failed, outcomeRefused: refusalCounts[record.refusal],
	}
	*counts[record.outcome]++
}

func (outcomes *Outcomes) countRefused() int {
	return outcomes.Busy + outcomes.ChannelExhausted + outcomes.RefusedOther
}

// computeRefusedShare rounds up, so that a share above a limit never shows as within it.
func (outcomes *Outcomes) computeRefusedShare() *float64 {
	if outcomes.Submitted == 0 {
		return nil
	}
	return new(math.Ceil(1e5*float64(outcomes.countRefused())/float64(outcomes.Submitted)) / 1e5)
}

// computePercentile sorts durations and returns the nearest-rank percentile in
// seconds, or nil if there are none.
func computePercentile(durations []time.Duration, percent int) *float64 {
	if len(durations) == 0 {
		return nil
	}
	slices.Sort(durations)
	return new(float64(durations[(len(durations)*percent+99)/100-1].Milliseconds()) / 1000)
}
