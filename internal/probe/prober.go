// Package probe samples the relays uniformly, at a constant rate, to learn the
// network's time and whether this node can reach a majority. Gossip neighbors
// cannot tell it that: dead links are replaced, so after a partition all
// neighbors are on the node's own side.
package probe

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

const (
	// A batch is sent every batchInterval. Its unanswered probes are repeated once,
	// an interval later, so that packet loss does not look like a partition.
	batchInterval = 500 * time.Millisecond
	timeout       = 2 * batchInterval
	batchSize     = 4
	// startupBatchSize applies for at most startupDuration, until the clock is
	// synchronized and a majority is found.
	startupBatchSize = 24
	startupDuration  = 20 * time.Second
	// shareSmoothing is the weight of one probe in the reported reachable share.
	shareSmoothing = 1.0 / 32
)

// Config connects a Prober to the rest of its node.
type Config struct {
	Roster   *roster.Roster
	Self     roster.Index
	Random   *rand.Rand
	Clock    *clock.Estimator
	Output   *wire.Output
	Counters *counter.Set
	// GetFloodReport fills this node's replies, and RecordFloodReport takes those of others.
	GetFloodReport    func() wire.FloodReport
	RecordFloodReport func(wire.FloodReport)
	// RecordBatch takes the MissedUntil of each reply to a batch of sampleCount probes.
	RecordBatch func(now clock.Local, missedUntil []clock.Network, sampleCount int)
}

// Prober sends and answers probes.
type Prober struct {
	Config
	startedAt      clock.Local
	nextBatchAt    clock.Local
	batches        []*batch // oldest first
	majority       majorityTest
	reachableShare float64
	// hasMinoritySamples: the clock may follow a minority, in which liars or wrong
	// clocks can prevail.
	hasMinoritySamples bool
}

type batch struct {
	// sentAt is indexed by transmission, which is also the lowest bit of the nonce.
	sentAt     [2]clock.Local
	size       int
	unanswered []target
	// missedUntil has the value of each reply.
	missedUntil []clock.Network
}

type target struct {
	peer  roster.Index
	nonce uint64 // even
}

// New returns a Prober that sends its first batch at now.
func New(config Config, now clock.Local) *Prober {
	return &Prober{Config: config, startedAt: now, nextBatchAt: now, majority: newMajorityTest(config.Roster.Parameters.FaultBound)}
}

// SetRoster changes the relays to sample and the fault bound, and keeps the evidence.
func (prober *Prober) SetRoster(members *roster.Roster) {
	next := newMajorityTest(members.Parameters.FaultBound)
	prober.Roster, prober.majority.answeredScore, prober.majority.unansweredScore = members, next.answeredScore, next.unansweredScore
}

// HasMajority reports whether the probes show that this node is not in a
// minority partition.
func (prober *Prober) HasMajority() bool { return prober.majority.hasMajority }

// GetConfirmedAt returns the latest time such that the probes sent since then
// are by themselves evidence of a majority.
func (prober *Prober) GetConfirmedAt() clock.Local { return prober.majority.confirmed.reachedAt }

// GetProvenAt is GetConfirmedAt with the evidence that gaining a majority takes.
func (prober *Prober) GetProvenAt() clock.Local { return prober.majority.proven.reachedAt }

// GetReachableShare returns the smoothed share of probes that were answered.
func (prober *Prober) GetReachableShare() float64 { return prober.reachableShare }

// NextTick returns when Tick is next due.
func (prober *Prober) NextTick() clock.Local { return prober.nextBatchAt }

// Tick closes, repeats and sends batches.
func (prober *Prober) Tick(now clock.Local) {
	if now < prober.nextBatchAt {
		return
	}
	prober.nextBatchAt = now.Add(batchInterval)
	prober.closeBatches(now)
	for _, open := range prober.batches {
		prober.transmit(now, open, 1)
	}
	next := &batch{size: batchSize}
	if now.Sub(prober.startedAt) < startupDuration && (!prober.HasMajority() || !prober.Clock.IsSynchronized()) {
		next.size = startupBatchSize
	}
	for range next.size {
		// The sample includes this node, which is on its own side of any partition.
		if peer := prober.Roster.Relay(prober.Random.IntN(prober.Roster.RelayCount())); peer != prober.Self {
			next.unanswered = append(next.unanswered, target{peer, prober.Random.Uint64() &^ 1})
			prober.Counters.Increment(counter.ProbeSent)
		}
	}
	prober.transmit(now, next, 0)
	prober.batches = append(prober.batches, next)
}

// HandleProbe answers a probe. missedUntil is how far back this node's log goes.
func (prober *Prober) HandleProbe(now clock.Instant, from roster.Index, probe *wire.Probe, missedUntil clock.Network) {
	prober.Output.SendPacket(from, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.Nonce, Time: now, MissedUntil: missedUntil, Flood: prober.GetFloodReport()}})
}

// HandleReply records a reply to an open probe and ignores any other.
func (prober *Prober) HandleReply(now clock.Local, from roster.Index, reply *wire.ProbeReply) {
	for _, open := range prober.batches {
		index := slices.Index(open.unanswered, target{from, reply.Nonce &^ 1})
		if sentAt := open.sentAt[reply.Nonce&1]; index >= 0 && now.Sub(sentAt) < timeout {
			open.unanswered = slices.Delete(open.unanswered, index, index+1)
			prober.Clock.AddSample(sentAt, now, reply.Time)
			open.missedUntil = append(open.missedUntil, reply.MissedUntil)
			prober.RecordFloodReport(reply.Flood)
			prober.Counters.Increment(counter.ProbeAnswered)
			prober.closeBatches(now)
			return
		}
	}
}

func (prober *Prober) transmit(now clock.Local, open *batch, transmission uint64) {
	open.sentAt[transmission] = now
	for _, unanswered := range open.unanswered {
		prober.Output.SendPacket(unanswered.peer, wire.Packet{Probe: &wire.Probe{Nonce: unanswered.nonce | transmission}})
	}
}

// closeBatches scores the oldest batches that are fully answered or timed out.
func (prober *Prober) closeBatches(now clock.Local) {
	for len(prober.batches) > 0 {
		oldest := prober.batches[0]
		if len(oldest.unanswered) > 0 && now.Sub(oldest.sentAt[0]) < timeout {
			return
		}
		answeredCount := oldest.size - len(oldest.unanswered)
		prober.majority.record(oldest.sentAt[0], answeredCount, len(oldest.unanswered))
		prober.RecordBatch(now, oldest.missedUntil, oldest.size)
		if prober.majority.score == 0 {
			prober.hasMinoritySamples = true
		} else if prober.hasMinoritySamples && prober.HasMajority() {
			prober.hasMinoritySamples = false
			prober.Clock.DiscardSamples()
		}
		prober.reachableShare += shareSmoothing * (float64(answeredCount) - float64(oldest.size)*prober.reachableShare)
		prober.Clock.Update()
		prober.batches = slices.Delete(prober.batches, 0, 1)
	}
}
