package estimator

import (
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/adversary/observation"
)

// network is a Log with the public facts that follow from its roster.
type network struct {
	*observation.Log
	schedule.Timetable
	downtime
	fanout    shape.Fanout
	peerCount int
	// mergeLayer is 0 if copies do not merge.
	mergeLayer int
	// treeRounds lists the rounds that have trees, which a quiet network skips.
	treeRounds []uint64
	// treeCount is the number of trees in one round, and suspects lists the honest peers.
	treeCount float64
	suspects  []roster.Index
	poolSizes [shape.MaxLayerCount + 1]float64
	// meanBatchSizes holds, by layer, the cells per relay when nothing is lost.
	meanBatchSizes [shape.MaxLayerCount + 2]float64
}

func newNetwork(log *observation.Log) *network {
	parameters, duties := log.Roster.Parameters, schedule.New(log.Roster)
	view := &network{Log: log, Timetable: duties.Timetable, fanout: parameters.Fanout, peerCount: log.Roster.MemberCount()}
	extensions := map[uint64]time.Duration{}
	for _, round := range log.Rounds {
		extensions[round.Number] = time.Duration(round.SlotExtensionMs) * time.Millisecond
	}
	view.SetExtensionSource(func(roundStart clock.Network) time.Duration { return extensions[view.GetRound(roundStart)] })
	view.mergeLayer = int(parameters.MergeLayer)
	view.treeRounds = listTreeRounds(log)
	view.treeCount = float64(view.peerCount) * float64(parameters.TreesPerRound)
	for peer := range roster.Index(view.peerCount) {
		if !log.Colluders.Contains(peer) {
			view.suspects = append(view.suspects, peer)
		}
	}
	for layer := 1; layer <= view.fanout.LayerCount(); layer++ {
		view.poolSizes[layer], view.meanBatchSizes[layer] = float64(duties.GetPoolSize(layer)), duties.GetMeanBatchSize(layer)
	}
	view.downtime = view.measureDowntime()
	return view
}

func (view *network) hasMerge() bool { return view.mergeLayer != 0 }

// newSchedule returns a schedule for round alone, because rounds are traced concurrently and a schedule is not safe for that.
func (view *network) newSchedule(round uint64) *schedule.Schedule {
	return schedule.New(view.GetRoster(round))
}

// getRetryDeadline returns the earliest time at which a sender commits to a retry of its attempt in round, which is just before that retry's round.
func (view *network) getRetryDeadline(round uint64) clock.Network {
	const tolerance = deadlineToleranceMs * time.Millisecond
	dueAt := view.GetRetryStart(round).Add(roster.ToDuration(view.Roster.Parameters.RetryDelayMs) - tolerance)
	return view.GetRoundStart(view.GetRound(dueAt-1) + 1).Add(-tolerance)
}

// getCopyWidth returns the number of relays in layer under one root copy.
func (view *network) getCopyWidth(layer int) int { return view.fanout.Width(layer) / view.fanout[0] }

// getReleaseMs returns when the leaves of round release, in the time scale of seen.
func (view *network) getReleaseMs(seen *observation.Message, round uint64) int64 {
	return seen.ToMs(view.GetSlot(round, view.fanout.LayerCount()).End)
}

// pools is the duty of one round of plain trees.
type pools struct {
	colluderCounts [shape.MaxLayerCount + 1]int
	leaves         []roster.Index
	parentGroups   parentGroups
}

func (view *network) listPools(round uint64) pools {
	listed, layers := pools{}, view.ListPools(round)
	listed.leaves, listed.parentGroups = layers[len(layers)-1], view.listParentGroups(round, layers)
	for index, members := range layers {
		listed.colluderCounts[index+1] = countMatches(members, view.Colluders.Contains)
	}
	return listed
}
