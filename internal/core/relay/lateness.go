package relay

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Colluding first hops see which desks were late in a round, and a tip that fails in that round points to them.
// One such failure can name a desk, so its channels must pay in advance. First hops therefore acknowledge
// each root cell, and every node measures its share of late rounds, with cover as with tips.

const (
	// A round is late if fewer than minAcknowledgmentCount first hops have acknowledged its cells.
	minAcknowledgmentCount = 2
	// The share is a moving average of about latenessRoundCount rounds. It starts after minLatenessRoundCount
	// punctual ones, so that one late round soon after a start does not end a channel.
	latenessRoundCount    = 4096
	minLatenessRoundCount = 512
	// acknowledgmentTimeout counts from a round's emission.
	acknowledgmentTimeout = 2 * time.Second
)

// latenessMeter measures the share of rounds in which nearly all of this node's root cells were late or lost.
type latenessMeter struct {
	awaited []awaitedRound
	// share is the average of roundCount measured rounds and minLatenessRoundCount punctual ones.
	share      float64
	roundCount int
}

type awaitedRound struct {
	round    uint64
	deadline clock.Local
	// firstHops have not answered.
	firstHops           []roster.Index
	acknowledgmentCount int
}

// recordEmission awaits the answers to the root cells of round, and judges the earlier rounds whose deadline has passed.
func (meter *latenessMeter) recordEmission(now clock.Local, round uint64, cells []wire.AddressedPacket) {
	for len(meter.awaited) > 0 && meter.awaited[0].deadline <= now {
		sample := 0.0
		if meter.awaited[0].acknowledgmentCount < minAcknowledgmentCount {
			sample = 1
		}
		meter.roundCount = min(meter.roundCount+1, latenessRoundCount-minLatenessRoundCount)
		meter.share += (sample - meter.share) / float64(minLatenessRoundCount+meter.roundCount)
		meter.awaited = slices.Delete(meter.awaited, 0, 1)
	}
	firstHops := make([]roster.Index, len(cells))
	for index, cell := range cells {
		firstHops[index] = cell.To
	}
	meter.awaited = append(meter.awaited, awaitedRound{round: round, deadline: now.Add(acknowledgmentTimeout), firstHops: firstHops})
}

// HandleAcknowledgment counts a first hop's answer to one of this node's root cells.
func (relay *Relay) HandleAcknowledgment(from roster.Index, acknowledgment *wire.Acknowledgment) {
	for index := range relay.lateness.awaited {
		awaited := &relay.lateness.awaited[index]
		if hopIndex := slices.Index(awaited.firstHops, from); awaited.round == acknowledgment.Round && hopIndex >= 0 {
			awaited.firstHops = slices.Delete(awaited.firstHops, hopIndex, hopIndex+1)
			awaited.acknowledgmentCount++
		}
	}
}

// GetLateShare returns the long-run share of this node's rounds with at most one acknowledgment.
// Colluders can acknowledge a late cell, so the true share may be higher.
func (relay *Relay) GetLateShare() float64 { return relay.lateness.share }
