package estimator

import (
	"math"
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// stalledScore is the lowest score of addSignedHour, for a peer that ran for the whole time
// in which the message waited. Lasting failures of its attempts could explain that.
const stalledScore = -7

// addSignedHour uses the hour in a message. If that hour ended well before the first attempt,
// the message waited at a sender that could not send: one that was not running in between.
func (a *analysis) addSignedHour(total scores, sent *broadcast) {
	signedRound := a.GetRound((max(sent.Hour, sent.SignedHour) + 1).Start())
	if len(a.Rounds) == 0 || sent.firstRound == 0 {
		return
	}
	if sent.IsRenewed {
		a.addRenewal(total, sent)
		return
	}
	// A running node sends within this many rounds of its start or of a failed burst.
	delay := a.TreeDuration() + roster.ToDuration(a.Roster.Parameters.RetryDelayMs+readyDelayMs)
	usualRoundCount := float64(delay) / float64(a.RoundDuration())
	if float64(sent.firstRound) <= float64(signedRound)+usualRoundCount {
		return
	}
	runningCounts := make([]float64, a.peerCount)
	for round := max(signedRound, a.Rounds[0].Number); round < sent.firstRound; round++ {
		for _, peer := range a.suspects {
			if present := a.present[round]; present != nil && present.Contains(peer) {
				runningCounts[peer]++
			}
		}
	}
	// Each further delay needs another failed burst, and a peer that has only just started cannot have sent.
	for _, peer := range a.suspects {
		delayCount := runningCounts[peer] / usualRoundCount
		total[peer] += float32(max(contradictionScore*math.Abs(delayCount-1), stalledScore))
	}
}

const (
	// A sender signs the hour of a uniform moment within maxPostdating.
	maxPostdating = 55 * time.Minute
	// renewalDelay covers the start of a node, and the time from the end of a deferral to a release.
	renewalDelay = time.Minute
)

// addRenewal takes a renewed message to have waited, as if no cover had that form. Its sender has returned within
// the longest deferral, from an outage in which a signed hour has passed, and has run since for a uniform time.
func (a *analysis) addRenewal(total scores, sent *broadcast) {
	earliest := a.GetRound(a.GetRoundStart(sent.firstRound).Add(-a.Roster.ComputeDeferralSpread() - renewalDelay))
	for _, peer := range a.suspects {
		likelihood, lastSeen := 0.0, uint64(0)
		for _, round := range a.Rounds {
			if round.Number > sent.firstRound || !round.Present.Contains(peer) {
				continue
			}
			if lastSeen != 0 && round.Number >= earliest && time.Duration(round.Number-lastSeen)*a.RoundDuration() >= minOutage {
				stoppedAt, hourStart := a.GetRoundStart(lastSeen), message.GetHour(a.GetRoundStart(round.Number)).Start()
				likelihood += min(max(float64(hourStart.Sub(stoppedAt))/float64(maxPostdating), 0), 1)
			}
			lastSeen = round.Number
		}
		total[peer] += float32(max(math.Log(likelihood), stalledScore))
	}
}
