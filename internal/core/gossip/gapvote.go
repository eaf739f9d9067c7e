package gossip

import (
	"slices"

	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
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
	// After a mass join, the vote continues until the old relays have had minOldSampleCount probes.
	minOldSampleCount = 256
	// unclaimedReplyCount replies without any claim are a denial, even if all are abstentions.
	unclaimedReplyCount = 128
)

// gapVote is the verdict of the probed relays on one interval.
type gapVote struct {
	// An unanswered probe or an abstention lowers both scores.
	claimScore, denialScore float64
	isClaimProven, isDenied bool
	// isInconclusive: the counts have allowed no verdict, and the vote has continued.
	isInconclusive bool
	// claimedUntil is the median claim of the latest batch that had one.
	claimedUntil clock.Network
	counts       voteCounts
}

// voteCounts covers the probes since the vote was last decided, or without a majority.
type voteCounts struct {
	sampleCount int
	replyCounts
	// byRank divides the replies by their relay's position in the roster, which is the order of joining.
	byRank [32]replyCounts
}

type replyCounts struct {
	claimCount, denialCount, abstentionCount int
	// pastClaimCount leaves out the claims that end in the future, and removalClaimCount also those of lost logs.
	pastClaimCount, removalClaimCount int
}

func (counts *replyCounts) add(added replyCounts) {
	counts.claimCount += added.claimCount
	counts.denialCount += added.denialCount
	counts.abstentionCount += added.abstentionCount
	counts.pastClaimCount += added.pastClaimCount
	counts.removalClaimCount += added.removalClaimCount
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

// classifyReply returns the counts of one reply.
func (batch *claimBatch) classifyReply(missedUntil clock.Network) replyCounts {
	switch {
	case missedUntil <= wire.UnknownMissedUntil:
		return replyCounts{abstentionCount: 1}
	case missedUntil <= batch.from:
		return replyCounts{denialCount: 1}
	case missedUntil > batch.now:
		return replyCounts{claimCount: 1}
	case missedUntil&wire.LostLogBits == wire.LostLogBits:
		return replyCounts{claimCount: 1, pastClaimCount: 1}
	}
	return replyCounts{claimCount: 1, pastClaimCount: 1, removalClaimCount: 1}
}

// listClaims returns the values of missedUntil that exceed from, in ascending order.
func listClaims(missedUntil []clock.Network, from clock.Network) []clock.Network {
	return slices.DeleteFunc(slices.Sorted(slices.Values(missedUntil)), func(until clock.Network) bool { return until <= from })
}

// clearLostLogBits returns claim without the mark of a lost log, which no neighbor's claim would reach.
func clearLostLogBits(claim clock.Network) clock.Network {
	if claim&wire.LostLogBits == wire.LostLogBits {
		return claim &^ wire.LostLogBits
	}
	return claim
}

// selectMedianClaim takes the sorted claims of a batch of sampleCount probes. It leaves out those of lost logs
// while they are too few to prove a loss, because they would extend the gap of a removal up to the present.
func (vote *gapVote) selectMedianClaim(faultBound float64, claims []clock.Network, sampleCount int) clock.Network {
	removals := slices.DeleteFunc(slices.Clone(claims), func(claim clock.Network) bool { return clearLostLogBits(claim) != claim })
	lostCount := vote.counts.pastClaimCount - vote.counts.removalClaimCount + len(claims) - len(removals)
	if len(removals) > 0 && float64(lostCount) < getDecisiveShare(faultBound)*float64(vote.counts.sampleCount+sampleCount) {
		claims = removals
	}
	return clearLostLogBits(claims[(len(claims)-1)/2])
}

func (vote *gapVote) recordBatch(faultBound float64, batch claimBatch) {
	claims := listClaims(batch.missedUntil, batch.from)
	abstentionCount := len(batch.missedUntil) - len(listClaims(batch.missedUntil, wire.UnknownMissedUntil))
	denialCount := len(batch.missedUntil) - abstentionCount - len(claims)
	if len(claims) > 0 {
		vote.claimedUntil = vote.selectMedianClaim(faultBound, claims, batch.sampleCount)
	}
	vote.claimScore = max(vote.claimScore-probe.ComputeScore(faultBound, batch.sampleCount-len(claims), len(claims)), 0)
	vote.isClaimProven = vote.isClaimProven || vote.claimScore >= claimProofScore
	if !batch.hasMajority { // the relays of a minority have missed the same messages
		vote.denialScore, vote.isDenied, vote.counts = 0, false, voteCounts{}
		return
	}
	opposingCount := batch.sampleCount - denialCount // liars do not abstain, and would otherwise outvote the old relays
	if vote.isDenied {
		opposingCount -= abstentionCount
	}
	vote.denialScore += probe.ComputeScore(faultBound, denialCount, opposingCount)
	counts := &vote.counts
	counts.sampleCount += batch.sampleCount
	for index, missedUntil := range batch.missedUntil {
		reply := batch.classifyReply(missedUntil)
		counts.add(reply)
		counts.byRank[min(batch.ranks[index]*len(counts.byRank)/batch.relayCount, len(counts.byRank)-1)].add(reply)
	}
	_, oldSampleCount := counts.selectOldRelays(faultBound, batch.relayCount)
	switch isExhausted := counts.sampleCount >= maxVoteSampleCount && oldSampleCount >= minOldSampleCount; {
	case isExhausted && counts.isClaimUnrefuted(faultBound, &batch):
		vote.isClaimProven = true
	case isExhausted && float64(counts.denialCount+counts.abstentionCount) < getDecisiveShare(faultBound)*float64(counts.sampleCount),
		// Other voters may have proven so many claims by chance. They join them in a second count.
		isExhausted && !vote.isInconclusive && float64(counts.pastClaimCount) > getMinClaimShare(faultBound)*float64(counts.sampleCount):
		*counts, vote.isInconclusive = voteCounts{}, true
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

// getMinClaimShare returns the least share of the probes that bring a true claim within the fault bound.
func getMinClaimShare(faultBound float64) float64 { return 1 - 2*faultBound - shareTolerance }

// selectOldRelays returns the replies of the relays that preceded a mass join, and the expected number of their
// probes. They are the start of the roster up to where abstentions exceed what faulty relays explain. If there is no such
// start, as in a new network, no earlier roster can have accepted anything without the abstainers, and all relays count.
func (counts *voteCounts) selectOldRelays(faultBound float64, relayCount int) (replies replyCounts, sampleCount float64) {
	replies, sampleCount = counts.replyCounts, float64(counts.sampleCount)
	var prefix replyCounts
	bestScore := 0.0
	for index, bucket := range counts.byRank {
		prefix.add(bucket)
		rankCount := ((index+1)*relayCount + len(counts.byRank) - 1) / len(counts.byRank)
		replyCount := prefix.claimCount + prefix.denialCount + prefix.abstentionCount
		score := getDecisiveShare(faultBound)*float64(replyCount) - float64(prefix.abstentionCount)
		if rankCount >= roster.MinRelayCount && score > 0 && score >= bestScore {
			replies, sampleCount, bestScore = prefix, float64(counts.sampleCount*rankCount)/float64(relayCount), score
		}
	}
	return replies, sampleCount
}

// isClaimUnrefuted reports whether more relays claim than can lie. After an absence, it also suffices that
// a removal explains the counts within the fault bound: those that deny may be faulty or have been
// absent too, and the silent ones may have removed the same.
func (counts *voteCounts) isClaimUnrefuted(faultBound float64, batch *claimBatch) bool {
	share := getDecisiveShare(faultBound)
	old, sampleCount := counts.selectOldRelays(faultBound, batch.relayCount)
	if batch.from == 0 && !batch.hasLostLog {
		old.denialCount += old.abstentionCount // other voters know that the network has run, so that these relays were faulty
	}
	if float64(counts.claimCount) > share*float64(counts.sampleCount) || float64(old.pastClaimCount) > share*sampleCount {
		return true
	}
	return batch.wasAbsent && float64(old.denialCount) < share*sampleCount &&
		float64(old.removalClaimCount) > getMinClaimShare(faultBound)*sampleCount
}
