// Package relay emits a node's trees and mixes the cells of others.
//
// A cell passes through these stages: HandleCell checks and peels it into the
// batch of its slot (batch.go); at the end of the slot the batch is shuffled and
// paced within the next slot (pacer.go), or released if this node is a leaf.
package relay

import (
	"math/rand/v2"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// maxClockRetreat is the largest backward step of network time after which the
// relay waits for rounds that it has not used yet. After a larger one, its old
// time was wrong, and no other node used those rounds.
const maxClockRetreat = time.Minute

// Config connects a Relay to the rest of its node.
type Config struct {
	// Roster, Schedule and HeaderCipher are those of the newest generation.
	Roster       *roster.Roster
	Schedule     *schedule.Schedule
	Availability *availability.Tracker
	Self         roster.Index
	HeaderCipher onion.HeaderCipher
	Random       csprng.Source
	Uplink       *uplink.Budget
	Output       *wire.Output
	Counters     *counter.Set
	// TakeContent returns what the next tree carries.
	TakeContent func(tree Tree) Content
}

// Content is what one tree carries.
type Content struct {
	// Message is nil for cover.
	Message *message.Message
	// NeedsMerge: the leaves must not show how many root copies the first hops dropped.
	NeedsMerge bool
}

// Tree describes a tree that this node is about to emit.
type Tree struct {
	Schedule *schedule.Schedule
	Round    uint64
	// ReleaseAt is when its leaves release it, and Exposure is Sampler.GetExposure.
	ReleaseAt clock.Local
	Exposure  float64
}

// Relay is the relay-tree side of a node.
type Relay struct {
	Config
	generations []*generation // in ascending order of ActivationRound
	random      *rand.Rand

	nextEmitRound uint64
	nextOpenRound uint64
	batches       []*batch
	groups        []group // ordered by sendAt
	fill          fillEstimator
	// order was checked against orderGeneration.
	order           *wire.PathOrder
	orderGeneration *generation
}

// New returns a Relay that starts its duties at its first Tick.
func New(config Config) *Relay {
	initial := &generation{config.Roster, config.Schedule, onion.NewCodec(config.Roster, config.HeaderCipher)}
	return &Relay{Config: config, generations: []*generation{initial}, random: rand.New(config.Random)}
}

// Tick runs the slots that are due and returns what this node releases as a
// leaf. isMeasuring says that batch sizes reflect the network's state, and not
// this node's isolation.
func (relay *Relay) Tick(now clock.Instant, isMeasuring bool) []Release {
	round := relay.Schedule.GetRound(now.Network)
	if relay.nextEmitRound > relay.Schedule.GetRound(now.Network.Add(maxClockRetreat))+1 {
		relay.nextEmitRound, relay.nextOpenRound, relay.batches = 0, 0, nil
	}
	if relay.Availability.GetActive(now.Network).Absence().Contains(relay.Self) {
		isMeasuring = false // senders are avoiding this node
	}
	releases := relay.closeBatches(now, isMeasuring)
	// Send before building, so that the time to build never delays a batch.
	relay.sendDueCells(now.Local)

	relay.openRounds(now.Network)
	if round >= relay.nextEmitRound {
		relay.nextEmitRound = round + 1
		relay.emitTrees(now, round)
		relay.sendDueCells(now.Local)
	}
	return releases
}

// NextTick returns when Tick is next due.
func (relay *Relay) NextTick(now clock.Instant) clock.Local {
	due := relay.Schedule.GetRoundStart(relay.nextEmitRound)
	for _, open := range relay.batches {
		due = min(due, open.slot.End)
	}
	if len(relay.groups) > 0 {
		return min(now.ToLocal(due), relay.groups[0].sendAt)
	}
	return now.ToLocal(due)
}

// GetHopSuccess returns this node's own estimate of the share of cells that
// survive one hop, or false before its first measured duty.
func (relay *Relay) GetHopSuccess() (float64, bool) {
	return relay.fill.hopSuccess, relay.fill.hasEstimate
}

// emitTrees builds the trees of round. Their number, sizes and timing do not
// depend on whether they carry a message.
func (relay *Relay) emitTrees(now clock.Instant, round uint64) {
	generation := relay.findGeneration(round)
	if generation == nil {
		return
	}
	slot := generation.schedule.GetSlot(round, 1)
	if now.Network >= slot.SendEnd {
		return // the node has just started, or was paused
	}
	if !relay.Availability.HasTrees(slot.Start, round) {
		return
	}
	sampler := generation.schedule.NewSampler(relay.random, round, relay.Self, relay.Availability.GetActive(slot.Start).Absence())
	cells := relay.buildPathProbe(generation, round, sampler)
	tree := Tree{generation.schedule, round, now.ToLocal(slot.Start.Add(generation.schedule.TreeDuration())), sampler.GetExposure()}
	for range generation.Parameters.TreesPerRound {
		content := relay.TakeContent(tree)
		route := relay.sampleRoute(generation.Parameters, sampler, content)
		cells = append(cells, generation.codec.BuildRoute(relay.Random, round, content.Message, route)...)
		relay.Counters.Increment(counter.TreeEmitted)
	}
	relay.scheduleCells(now, slot, cells)
}

// sampleRoute makes the same draws for a message as for cover.
func (relay *Relay) sampleRoute(parameters roster.Parameters, sampler *schedule.Sampler, content Content) onion.Route {
	route := onion.Route{SampleChildren: sampler.SampleChildren, Depth: parameters.Fanout.LayerCount()}
	if parameters.ThinningLayer != 0 {
		route.Depth = sampler.SampleCoverDepth()
	}
	route.IsMerged = parameters.MergeLayer != 0 && relay.random.Float64() < roster.MergedCoverShare
	if content.Message != nil {
		route.Depth = parameters.Fanout.LayerCount()
		route.IsMerged = parameters.MergeLayer != 0 && content.NeedsMerge
	}
	route.Stems = sampler.SampleStems(route.IsMerged)
	return route
}
