package estimator

import (
	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/adversary/observation"
)

// network is a Log with the public facts that follow from its roster.
type network struct {
	*observation.Log
	schedule.Timetable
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
	return view
}

// getCopyWidth returns the number of relays in layer under one root copy.
func (view *network) getCopyWidth(layer int) int { return view.fanout.Width(layer) / view.fanout[0] }

// getReleaseMs returns when the leaves of round release, in the time scale of seen.
func (view *network) getReleaseMs(seen *observation.Message, round uint64) int64 {
	return seen.ToMs(view.GetRoundStart(round).Add(view.TreeDuration()))
}

// pools is the duty of one round.
type pools struct {
	colluderCounts [shape.MaxLayerCount + 1]int
	leaves         observation.PeerSet
	parentGroups   parentGroups
}

func (view *network) listPools(round uint64) pools {
	listed := pools{leaves: observation.NewPeerSet(view.peerCount)}
	layers := view.ListPools(round)
	listed.parentGroups = view.listParentGroups(round, layers)
	for index, members := range layers {
		listed.colluderCounts[index+1] = countMatches(members, view.Colluders.Contains)
	}
	for _, leaf := range layers[len(layers)-1] {
		listed.leaves.Add(leaf)
	}
	return listed
}
