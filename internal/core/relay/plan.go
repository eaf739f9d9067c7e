package relay

import (
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// The relays of a tree with decoys do not depend on its content, and their key agreements are most of its cost. A node
// does both at a random time of the previous round. Otherwise all nodes of a host would need its cores at the same moment.

// emission is the state shared by the trees of one round.
type emission struct {
	*generation
	round uint64
	// bitmap was the active one of round at the time of planning, or is nil.
	bitmap        *availability.Bitmap
	absence       schedule.Absence
	sampler       *schedule.Sampler
	eligibleShare float64
	// routes has one for each tree with decoys.
	routes []route
}

// route is the relays of one tree, up to its merge.
type route struct {
	// mergePairs has the twins of the merge and, if trees can be split, those of a second body.
	mergePairs []roster.Index
	// paths has one for each root cell. The first max_copy_count are stems, and the others end in DecoyLayer.
	paths [][]roster.Index
}

// schedulePlanning draws the time in round at which the next one is planned.
func (relay *Relay) schedulePlanning(round uint64) {
	if relay.planAt = 0; relay.Roster.Parameters.HasDecoys() {
		relay.planAt = relay.Schedule.GetRoundStart(round).Add(time.Duration(relay.random.Int64N(int64(relay.Schedule.RoundDuration()))))
	}
}

func (relay *Relay) planIfDue(now clock.Instant) {
	if relay.planAt != 0 && now.Network >= relay.planAt {
		relay.probeChildren(now)
		relay.deleteIdleBuckets(relay.nextEmitRound)
		relay.planAt, relay.planned = 0, relay.planEmission(relay.nextEmitRound)
	}
}

// takeEmission returns the plan of round, or nil if round has no trees. It plans again if the roster or the bitmap of round has changed.
func (relay *Relay) takeEmission(round uint64) *emission {
	planned := relay.planned
	relay.planned = nil
	if planned != nil && planned.round == round && planned.generation == relay.findGeneration(round) &&
		planned.bitmap == relay.Availability.GetActive(relay.Schedule.GetRoundStart(round)) {
		return planned
	}
	return relay.planEmission(round)
}

// planEmission returns nil if round has no trees.
func (relay *Relay) planEmission(round uint64) *emission {
	generation, start := relay.findGeneration(round), relay.Schedule.GetRoundStart(round)
	if generation == nil || !relay.Availability.HasTrees(start, round) {
		return nil
	}
	planned := &emission{generation: generation, round: round, bitmap: relay.Availability.GetActive(start), absence: relay.Availability.DrawAbsence(start, relay.random)}
	if planned.sampler = generation.schedule.NewSampler(relay.random, round, relay.Self, planned.absence); planned.bitmap.AuditLevel() == availability.MaxAuditLevel {
		planned.sampler.RequireBothTwins()
	}
	if planned.eligibleShare = planned.sampler.GetMeanEligibleShare(); !generation.Parameters.HasDecoys() {
		return planned
	}
	relay.firstPoolCrowding = planned.eligibleShare / generation.schedule.GetEligibleShare(round, 1, schedule.Group{Size: generation.schedule.GetPoolSize(1)}, planned.absence)
	var firstHops, recipients []roster.Index
	for range int(generation.Parameters.TreesPerRound) * generation.GetTreeRate(relay.Self) {
		next := route{mergePairs: planned.sampler.SampleMergeRelays()}
		if generation.Parameters.CanSplitTrees() {
			next.mergePairs = append(next.mergePairs, planned.sampler.SampleSiblingPair(next.mergePairs)...)
		}
		recipients = append(recipients, next.mergePairs...)
		for index, firstHop := range planned.sampler.SampleChildren(1, relay.Self) {
			next.paths = append(next.paths, planned.samplePath(next, index, firstHop))
			firstHops, recipients = append(firstHops, firstHop), append(recipients, next.paths[index][1:]...)
		}
		planned.routes = append(planned.routes, next)
	}
	generation.codec.PrepareSeals(relay.Random, round, firstHops, recipients)
	return planned
}

// samplePath returns the path of the root cell of tree with index.
func (present *emission) samplePath(tree route, index int, firstHop roster.Index) []roster.Index {
	if index < present.Parameters.GetMaxCopyCount() {
		return present.sampler.SampleStem(firstHop, tree.mergePairs)
	}
	return present.sampler.SamplePath(firstHop, roster.DecoyLayer)
}

// replaceFirstHop draws new paths for those that begin with probeHop, whose limit a path probe needs. sampler must avoid it already.
func (present *emission) replaceFirstHop(self, probeHop roster.Index) {
	for _, tree := range present.routes {
		findPath := func(firstHop roster.Index) int {
			return slices.IndexFunc(tree.paths, func(path []roster.Index) bool { return path[0] == firstHop })
		}
		if index := findPath(probeHop); index >= 0 {
			if spares := slices.DeleteFunc(present.sampler.SampleChildren(1, self), func(hop roster.Index) bool { return findPath(hop) >= 0 }); len(spares) > 0 {
				tree.paths[index] = present.samplePath(tree, index, spares[0])
			}
		}
	}
}
