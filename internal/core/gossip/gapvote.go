package gossip

import (
	"math"
	"slices"

	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// Each probed relay claims that it lacks a part of the interval that this node missed, denies that,
// abstains or is silent. Two sequential probability ratio tests decide between "at most fault_bound of
// them" and "at least half": one for the relays that claim, and one for those that do not deny. If
// neither concludes, the counts decide.

const (
	// claimProofScore is ln(10^6), in nats. By Wald's bound, liars within the fault bound reach it
	// with probability at most 10^-6 per excursion, however many others are absent. isClaimUnrefuted demands less.
	claimProofScore = 13.8
	// A denial holds from denialProofScore until the score has fallen to half of that.
	denialProofScore = 13.8
	// After maxVoteSampleCount probes, a share is known to within 1.6% (one standard deviation).
	maxVoteSampleCount = 1024
	shareTolerance     = 0.05
	// unclaimedReplyCount replies without any claim are a denial, even if all are abstentions.
	unclaimedReplyCount = 128
)

// gapVote is the verdict of the probed relays on one interval.
type gapVote struct {
	// An unanswered probe lowers both scores, and an abstention lowers claimScore.
	claimScore, denialScore float64
	isClaimProven, isDenied bool
	// claimedUntil is the median claim of the latest batch that had one.
	claimedUntil clock.Network
	counts       voteCounts
}

// voteCounts covers the probes since the vote was last decided, or without a majority.
type voteCounts struct {
	sampleCount, claimCount, denialCount, abstentionCount int
	// pastClaims leaves out the claims that end in the future, and removalClaims also those of lost logs.
	pastClaims, removalClaims rankHistogram
}

// rankHistogram counts replies by their relay's position in the roster, which is the order of joining.
type rankHistogram [32]int

func (histogram *rankHistogram) add(rank, relayCount int) {
	histogram[min((2*rank+1)*len(histogram)/(2*relayCount), len(histogram)-1)]++
}

// countOldest returns the replies of the given share of the relays that joined first.
func (histogram *rankHistogram) countOldest(share float64) (count float64) {
	for _, bucket := range histogram[:int(math.Round(share*float64(len(histogram))))] {
		count += float64(bucket)
	}
	return count
}

// claimBatch is the outcome of sampleCount probes, for an interval that starts at from.
type claimBatch struct {
	ranks                  []int
	relayCount             int
	missedUntil            []clock.Network
	sampleCount            int
	from, now              clock.Network
	hasMajority, wasAbsent bool
	// hasLostLog: the voter itself claims the loss of its log.
	hasLostLog bool
}

// listClaims returns the values of missedUntil that exceed from, in ascending order.
func listClaims(missedUntil []clock.Network, from clock.Network) []clock.Network {
	return slices.DeleteFunc(slices.Sorted(slices.Values(missedUntil)), func(until clock.Network) bool { return until <= from })
}

func (vote *gapVote) recordBatch(faultBound float64, batch claimBatch) {
	claims := listClaims(batch.missedUntil, batch.from)
	abstentionCount := len(batch.missedUntil) - len(listClaims(batch.missedUntil, wire.UnknownMissedUntil))
	denialCount := len(batch.missedUntil) - abstentionCount - len(claims)
	if len(claims) > 0 {
		vote.claimedUntil = claims[(len(claims)-1)/2]
	}
	vote.claimScore = max(vote.claimScore-probe.ComputeScore(faultBound, batch.sampleCount-len(claims), len(claims)), 0)
	vote.isClaimProven = vote.isClaimProven || vote.claimScore >= claimProofScore
	if !batch.hasMajority { // the relays of a minority have missed the same messages
		vote.denialScore, vote.isDenied, vote.counts = 0, false, voteCounts{}
		return
	}
	vote.denialScore += probe.ComputeScore(faultBound, denialCount, batch.sampleCount-abstentionCount-denialCount)
	counts := &vote.counts
	counts.sampleCount += batch.sampleCount
	counts.claimCount += len(claims)
	for index, claim := range batch.missedUntil {
		if claim <= batch.from || claim > batch.now {
			continue
		}
		if counts.pastClaims.add(batch.ranks[index], batch.relayCount); claim&wire.LostLogBits != wire.LostLogBits {
			counts.removalClaims.add(batch.ranks[index], batch.relayCount)
		}
	}
	counts.denialCount += denialCount
	counts.abstentionCount += abstentionCount
	switch isExhausted := counts.sampleCount >= maxVoteSampleCount; {
	case isExhausted && counts.isClaimUnrefuted(faultBound, batch.wasAbsent):
		vote.isClaimProven = true
	case isExhausted && float64(counts.denialCount+counts.abstentionCount) < getDecisiveShare(faultBound)*float64(counts.sampleCount):
		// Too many relays are faulty for either verdict. A voter that has lost its log is one of them
		// until its vote ends, so it takes the gap instead of waiting.
		*counts, vote.isClaimProven = voteCounts{}, vote.isClaimProven || batch.hasLostLog
	case isExhausted, counts.claimCount == 0 && counts.denialCount+counts.abstentionCount >= unclaimedReplyCount:
		vote.denialScore = denialProofScore
	}
	vote.denialScore = min(max(vote.denialScore, 0), denialProofScore)
	vote.isDenied = vote.denialScore >= denialProofScore || vote.isDenied && vote.denialScore > denialProofScore/2
	if vote.isDenied {
		vote.counts = voteCounts{}
	}
}

// getDecisiveShare returns the share of the probes that faulty relays do not reach by chance.
func getDecisiveShare(faultBound float64) float64 { return (faultBound + 0.5) / 2 }

// isClaimUnrefuted reports whether more relays claim than can lie. After an absence, it also suffices that
// a removal explains the counts within the fault bound: those that deny may be faulty or have been
// absent too, and the silent ones may have removed the same.
func (counts *voteCounts) isClaimUnrefuted(faultBound float64, wasAbsent bool) bool {
	share, votingCount := getDecisiveShare(faultBound), float64(counts.sampleCount-counts.abstentionCount)
	// New liars do not abstain, so only as many relays count as vote, and those that joined first.
	oldShare := votingCount / float64(counts.sampleCount)
	if float64(counts.claimCount) > share*float64(counts.sampleCount) || counts.pastClaims.countOldest(oldShare) > share*votingCount {
		return true
	}
	return wasAbsent && float64(counts.denialCount) < share*votingCount &&
		counts.removalClaims.countOldest(oldShare) > (1-2*faultBound-shareTolerance)*votingCount
}
