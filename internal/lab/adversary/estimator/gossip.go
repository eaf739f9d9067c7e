package estimator

import (
	"math"

	"treecast/internal/format/roster"
)

const (
	// announceDelayMs is the usual delay from a message's arrival at a peer to that
	// peer's first announcement, and maxAnnounceDelayMs the longest.
	announceDelayMs    = 40
	maxAnnounceDelayMs = 250
	// deadlineToleranceMs is how much earlier than its deadline a node may decide.
	deadlineToleranceMs = 100

	// contradictionScore is the score for an observation that the hypothesis rules out.
	// It is finite, because observations are noisy.
	contradictionScore = -3
	// unseenBurstScore and unseenAttemptScore are about the log probabilities that no
	// colluding leaf sees a burst or an attempt.
	unseenBurstScore   = -1.5
	unseenAttemptScore = -1.3
	// unseenPairScore is the same for a pair of leaves.
	unseenPairScore = -0.5
	// timelyReturnScore is the log likelihood ratio of no retry, if a third of the peers miss the deadline.
	timelyReturnScore = 0.4
)

// addFirstAnnouncer votes for the peer that announced first.
func (a *analysis) addFirstAnnouncer(total scores, sent *broadcast) {
	firstMs := measureSpread(sent.Message).firstMs
	for peer, announcedMs := range sent.AnnouncedMs {
		if int64(announcedMs) == firstMs {
			total[peer]++
		}
	}
}

// addRequests assumes that a sender never requests its own message. Not requesting
// says the more, the more often a peer requests from colluders otherwise.
func (a *analysis) addRequests(total scores, sent *broadcast) {
	for _, peer := range a.suspects {
		if sent.Requesters.Contains(peer) {
			total[peer] += contradictionScore
		} else {
			total[peer] += a.abstentionScores[peer]
		}
	}
}

func (view *network) scoreAbstentions() scores {
	abstentionScores := make(scores, view.peerCount)
	for _, peer := range view.suspects {
		requestCount := 0
		for _, seen := range view.Messages {
			if seen.Requesters.Contains(peer) {
				requestCount++
			}
		}
		abstentionScores[peer] = float32(-math.Log1p(-float64(requestCount) / float64(len(view.Messages)+1)))
	}
	return abstentionScores
}

// addRetryDeadline uses the protocol's own rule: a sender starts another burst if
// and only if the message has not come back by a fixed deadline.
func (a *analysis) addRetryDeadline(total scores, sent *broadcast) {
	if len(sent.rounds) == 0 {
		return
	}
	if a.hasMerge() {
		a.addMergedDeadlines(total, sent)
		return
	}
	// The unseen attempts of the last burst may lie before or after the seen ones.
	lastRound := sent.rounds[len(sent.rounds)-1]
	firstRound := a.findBurstStart(sent.rounds)
	waitMs := a.TreeDuration().Milliseconds() + int64(a.Roster.Parameters.RetryDelayMs) - deadlineToleranceMs
	roundMs := a.RoundDuration().Milliseconds()
	previousDeadlineMs := sent.ToMs(a.GetRoundStart(lastRound-a.burstSpan)) - (roundMs - waitMs%roundMs)
	nextDeadlineMs := sent.ToMs(a.GetRoundStart(firstRound+a.burstSpan)) + waitMs
	a.addByAnnouncement(total, sent, func(announcedMs int64) float32 {
		if announcedMs < previousDeadlineMs {
			return contradictionScore
		}
		return unseenBurstScore * min(max(float32(announcedMs-nextDeadlineMs)/maxAnnounceDelayMs, 0), 1)
	})
}

// addMergedDeadlines is addRetryDeadline for trees with a merge, each of which it takes for a whole burst. A retry may
// wait for the sender's other trees, so both deadlines count from a release.
func (a *analysis) addMergedDeadlines(total scores, sent *broadcast) {
	getDeadlineMs := func(index int) int64 {
		return sent.ToMs(a.getRetryDeadline(sent.rounds[index]))
	}
	last := len(sent.rounds) - 1
	isRetry := last > 0 && a.GetRoundStart(sent.rounds[last]) >= a.getRetryDeadline(sent.rounds[last-1])
	a.addByAnnouncement(total, sent, func(announcedMs int64) float32 {
		if isRetry && announcedMs < getDeadlineMs(last-1) {
			return contradictionScore
		}
		return unseenPairScore * min(max(float32(announcedMs-getDeadlineMs(last))/maxAnnounceDelayMs, 0), 1)
	})
}

// addLateReturn takes every broadcast to have been retried although it had spread. That is wrong for most, but the promise
// holds for retried ones alone. A peer that a colluder has served may announce the message to no colluder.
func (a *analysis) addLateReturn(total scores, sent *broadcast) {
	if sent.announcedRound == 0 {
		return
	}
	deadlineMs := sent.ToMs(a.getRetryDeadline(sent.announcedRound)) + deadlineToleranceMs
	for _, peer := range a.suspects {
		announcedMs := int64(sent.AnnouncedMs[peer])
		if sent.Requesters.Contains(peer) && (announcedMs == 0 || announcedMs >= deadlineMs) {
			total[peer] -= contradictionScore
		}
		if announcedMs >= deadlineMs {
			total[peer] -= contradictionScore
		}
	}
}

// addPushDeadline scores the peers that had a message by the retry deadline after its release. Colluders hear only the first few
// push it, and the later offers do not show when the others got it. So unlike addRetryDeadline, it assumes nothing about those.
func (a *analysis) addPushDeadline(total scores, sent *broadcast) {
	if sent.announcedRound == 0 || len(sent.rounds) == 0 {
		return
	}
	deadline, score := a.getRetryDeadline(sent.announcedRound), float32(timelyReturnScore)
	if a.GetRoundStart(sent.rounds[len(sent.rounds)-1]) >= deadline {
		score = contradictionScore
	}
	for peer, announcedMs := range sent.AnnouncedMs {
		if announcedMs != 0 && int64(announcedMs) < sent.ToMs(deadline) {
			total[peer] += score
		}
	}
}

// addByAnnouncement scores each peer by when it announced a message. A peer that
// no colluder heard gets the mean likelihood; with no score it would always win.
func (a *analysis) addByAnnouncement(total scores, announced *broadcast, computeScore func(announcedMs int64) float32) {
	var unheard []roster.Index
	likelihoodSum := math.Exp(contradictionScore) // keeps the mean above zero
	for _, peer := range a.suspects {
		if announcedMs := announced.AnnouncedMs[peer]; announcedMs == 0 {
			unheard = append(unheard, peer)
		} else {
			score := computeScore(int64(announcedMs))
			total[peer] += score
			likelihoodSum += math.Exp(float64(score))
		}
	}
	meanScore := float32(math.Log(likelihoodSum / float64(len(a.suspects)-len(unheard)+1)))
	for _, peer := range unheard {
		total[peer] += meanScore
	}
}

// findBurstStart returns the first of rounds that belongs to the last burst.
func (view *network) findBurstStart(rounds []uint64) uint64 {
	index := len(rounds) - 1
	for index > 0 && rounds[len(rounds)-1]-rounds[index-1] < uint64(view.Roster.Parameters.MaxBurstSize) {
		index--
	}
	return rounds[index]
}

// addLastAttempt assumes that a sender stops as soon as its message comes back.
func (a *analysis) addLastAttempt(total scores, sent *broadcast) {
	if len(sent.rounds) > 0 {
		a.addArrivalRound(total, sent, sent.rounds[len(sent.rounds)-1], unseenAttemptScore, contradictionScore)
	}
}

// addContinuation assumes that a channel continues as soon as its previous message
// comes back.
func (a *analysis) addContinuation(total scores, sent *broadcast) {
	if sent.predecessor != nil && len(sent.rounds) > 0 {
		a.addArrivalRound(total, sent.predecessor, sent.rounds[0]-1, contradictionScore, unseenAttemptScore)
	}
}

// addArrivalRound favors the peers that received the message arrived during round. Each round
// that a peer is later or earlier costs lateScore or earlyScore.
func (a *analysis) addArrivalRound(total scores, arrived *broadcast, round uint64, lateScore, earlyScore float32) {
	startMs, roundMs := arrived.ToMs(a.GetRoundStart(round)), float32(a.RoundDuration().Milliseconds())
	// The uncertain delay of the announcement blurs each edge of the round.
	countRounds := func(excessMs float32) float32 {
		return min(max(excessMs/(2*announceDelayMs), 0), 1) + max(excessMs/roundMs-1, 0)
	}
	a.addByAnnouncement(total, arrived, func(announcedMs int64) float32 {
		offsetMs := float32(announcedMs - announceDelayMs - startMs)
		return lateScore*countRounds(offsetMs-roundMs) + earlyScore*countRounds(-offsetMs)
	})
}
