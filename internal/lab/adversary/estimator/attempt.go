package estimator

import (
	"math"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

const (
	// unseenAttemptProbability is the prior for an attempt in a round after the first
	// release when no colluding leaf saw one.
	unseenAttemptProbability = 0.2
	// copySurvival is about the probability that a copy is seen at a leaf once it has
	// passed the first layer.
	copySurvival = 0.5
	// minPassRate keeps an estimate of zero from excluding a sender for certain.
	minPassRate = 0.005
	// probeProbability is about the probability that one of a peer's copies was a path
	// probe, so that its tree has a copy that no colluder saw.
	probeProbability = 0.1
)

// attempt is the trace of one message in one round.
type attempt struct {
	round uint64
	// isCertain: a colluding leaf saw the message, or gossip began with this release.
	isCertain bool
	// The senders found along chains of colluders, through layers that each have a
	// colluder, and across honest layers too.
	byPath, bySharedLayer, byCrossing []suspect
	// dropScores is shared by the attempts of a round. See graph.scoreDrops.
	dropScores []float32
	split      splitEvidence
	arrival    arrival
	// isMarked: only one twin of an honest pair of leaves released the message.
	isMarked bool
	// joint is the only evidence of a tree with a merge. It is nil if the release has no link to the merge.
	joint packedScores
}

// roundSummary is what remains of a round's graph.
type roundSummary struct {
	// A round of plain trees has only drops, and one with a merge only outcomes.
	drops    dropCounts
	outcomes outcomes
}

// spread is the interval in which a message's announcements can reveal a leaf.
type spread struct{ firstMs, meanMs int64 }

func measureSpread(seen *observation.Message) spread {
	firstMs, sum, count := int64(math.MaxUint32), int64(0), int64(0)
	for _, announcedMs := range seen.AnnouncedMs {
		if announcedMs != 0 {
			firstMs, sum, count = min(firstMs, int64(announcedMs)), sum+int64(announcedMs), count+1
		}
	}
	return spread{firstMs, sum / max(count, 1)}
}

// isFirstRelease reports whether gossip began with the release at releaseMs.
func (view *network) isFirstRelease(announced spread, releaseMs int64) bool {
	return announced.firstMs >= releaseMs-earlyAnnouncementMs && announced.firstMs < releaseMs+min(leafWindowMs, view.RoundDuration().Milliseconds())
}

func (view *network) newPeerSet(peers []roster.Index) observation.PeerSet {
	set := observation.NewPeerSet(view.peerCount)
	for _, peer := range peers {
		set.Add(peer)
	}
	return set
}

// traceMergedRound is traceRound for trees with a merge.
func (view *network) traceMergedRound(roundIndex int, spreads []spread) (map[int]attempt, roundSummary) {
	round, attempts := view.Rounds[roundIndex], map[int]attempt{}
	if _, hasTrees := slices.BinarySearch(view.treeRounds, round.Number); !hasTrees && len(round.Cells) == 0 {
		return attempts, roundSummary{}
	}
	model := newJointModel(view.newFlowGraph(round))
	leafCells, leaves := model.indexLeafCells(), view.newPeerSet(model.getLeafLayer().pool)
	for index, seen := range view.Messages {
		cells := leafCells[seen.Digest]
		if len(cells) == 0 && !view.isFirstRelease(spreads[index], view.getReleaseMs(seen, round.Number)) {
			continue
		}
		// A colluding leaf can stage the start of gossip, but not the first announcement of an honest leaf.
		evidence := view.findLeaves(seen, round.Number, leaves, 1)
		isFirst := func(leaf roster.Index) bool { return int64(seen.AnnouncedMs[leaf]) == spreads[index].firstMs }
		if len(cells) > 0 || slices.ContainsFunc(evidence.announcers, isFirst) {
			traced := attempt{round: round.Number, isCertain: true, split: view.newSplitEvidence(roundIndex)}
			if len(cells) > 0 && view.mergeLayer == view.fanout.LayerCount() {
				traced.split.addMergeParents(cells[0])
			}
			traced.isMarked = len(cells) == 0 && model.isReleaseMarked(&evidence)
			traced.joint = model.scoreRelease(model.seedLeaves(cells, &evidence), traced.isMarked)
			attempts[index] = traced
		}
	}
	return attempts, roundSummary{outcomes: model.listOutcomes()}
}

// traceRound returns the attempts of one round, by index into Log.Messages.
func (view *network) traceRound(roundIndex int, spreads []spread) (map[int]attempt, roundSummary) {
	if view.hasMerge() {
		return view.traceMergedRound(roundIndex, spreads)
	}
	round := view.Rounds[roundIndex]
	attempts, duties := map[int]attempt{}, view.listPools(round.Number)
	g := newGraph(view, round, duties)
	dropScores, leafPool := g.scoreDrops(), view.newPeerSet(duties.leaves)
	for index, seen := range view.Messages {
		leaves, releaseMs := g.leaves[seen.Digest], view.getReleaseMs(seen, round.Number)
		isFirstRelease := view.isFirstRelease(spreads[index], releaseMs)
		isSpreading := isFirstRelease || spreads[index].firstMs < releaseMs && releaseMs < spreads[index].meanMs
		if len(leaves) == 0 && !isSpreading {
			continue
		}
		traced := attempt{round: round.Number, isCertain: len(leaves) > 0, dropScores: dropScores, split: view.newSplitEvidence(roundIndex)}
		traced.arrival = countArrival(leaves)
		var seeds frontier
		for _, leaf := range leaves {
			seeds.add(leaf, 1)
			traced.split.addColludingLeaves(leaf)
			traced.byPath = append(traced.byPath, tracePaths(leaf, leaf.receptions)...)
		}
		traced.bySharedLayer = g.traceBack(seeds, false)
		if isSpreading {
			attemptProbability := unseenAttemptProbability
			if traced.isCertain || isFirstRelease {
				attemptProbability = 1
			}
			evidence := view.findLeaves(seen, round.Number, leafPool, attemptProbability)
			traced.isCertain = traced.isCertain || isFirstRelease && len(evidence.announcers) > 0
			g.addHonestLeaves(&seeds, &evidence)
			traced.split.addHonestLeaves(&evidence)
			if leafCount := view.fanout.Width(view.fanout.LayerCount()); isFirstRelease && leafCount <= maxCountedLeafCount {
				traced.arrival.honestWeights = evidence.weighHonestCounts(leafCount)
			}
		}
		traced.byCrossing = g.traceBack(seeds, true)
		attempts[index] = traced
	}
	return attempts, roundSummary{drops: g.countDrops()}
}

// scoreDrops returns, by peer, the log probability that a tree of this round came
// through, given which of the peer's copies colluders forwarded or dropped.
func (g *graph) scoreDrops() []float32 {
	// passRate is the share of copies that honest first-layer relays pass on. It is
	// low when their batches are flooded, and when peers emit no cover.
	honestShare := float64(len(g.suspects)) / float64(g.peerCount)
	passRate := 1.0
	if g.fanout.LayerCount() > 1 {
		passRate = min(max(g.hiddenCounts[2]/(g.meanBatchSizes[2]*honestShare*honestShare), minPassRate), 1)
	}
	copyCount := float64(g.fanout[0]) * float64(g.Roster.Parameters.TreesPerRound)
	seenCounts, forwardedCounts := map[roster.Index]float64{}, map[roster.Index]float64{}
	for _, root := range g.roots {
		sender := root.receptions[0].Parent
		seenCounts[sender]++
		if !root.isDropped {
			forwardedCounts[sender]++
		}
	}
	computeScore := func(seenCount, forwardedCount float64) float32 {
		passedCount := forwardedCount + passRate*max(copyCount-seenCount, 0)
		if _, hasDirectory := g.Roster.Directory(); hasDirectory && seenCount == copyCount {
			passedCount += passRate * probeProbability
		}
		return float32(math.Log(1 - math.Pow(1-copySurvival, passedCount) + minPassRate*minPassRate))
	}
	scores, unseenScore := make([]float32, g.peerCount), computeScore(0, 0)
	for peer := range scores {
		scores[peer] = unseenScore
	}
	for sender, seenCount := range seenCounts {
		scores[sender] = computeScore(seenCount, forwardedCounts[sender])
	}
	return scores
}
