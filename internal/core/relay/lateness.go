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
	// The share is a moving average of about latenessRoundCount rounds. It starts after minLatenessRoundCount
	// punctual ones, so that one late round soon after a start does not end a channel.
	latenessRoundCount    = 4096
	minLatenessRoundCount = 512
	// A slow uplink makes the last cells of every round late. A position in the order of sending counts as late once it
	// has missed most acknowledgments of about positionRoundCount rounds, which colluders can neither cause nor hide.
	positionRoundCount = 64
	// acknowledgmentTimeout counts from the last round in which a first hop may answer.
	acknowledgmentTimeout = 2 * time.Second
)

// latenessMeter measures the share of this node's trees whose copies all reach their first hops late, or never.
type latenessMeter struct {
	awaited []awaitedRound
	// missedShares are the moving averages by position.
	missedShares []float64
	// share is the average of roundCount measured rounds and minLatenessRoundCount punctual ones.
	share      float64
	roundCount int
}

type awaitedRound struct {
	round    uint64
	deadline clock.Local
	// firstHops and isAcknowledged are in the order of sending.
	firstHops      []roster.Index
	isAcknowledged []bool
}

// recordEmission awaits the answers to the root cells of a round, which are in the order of
// sending. It judges the earlier rounds whose deadline has passed.
func (meter *latenessMeter) recordEmission(now clock.Local, present *emission, cells []wire.AddressedPacket) {
	for len(meter.awaited) > 0 && meter.awaited[0].deadline <= now {
		meter.roundCount = min(meter.roundCount+1, latenessRoundCount-minLatenessRoundCount)
		meter.share += (meter.judgeRound(meter.awaited[0], present.Parameters) - meter.share) / float64(minLatenessRoundCount+meter.roundCount)
		meter.awaited = slices.Delete(meter.awaited, 0, 1)
	}
	awaited := awaitedRound{round: present.round, deadline: now.Add(acknowledgmentRoundCount*present.schedule.RoundDuration() + acknowledgmentTimeout), isAcknowledged: make([]bool, len(cells))}
	for _, cell := range cells {
		awaited.firstHops = append(awaited.firstHops, cell.To)
	}
	meter.awaited = append(meter.awaited, awaited)
}

// judgeRound returns the probability that this node's own link has lost all copies of a tree in judged.
func (meter *latenessMeter) judgeRound(judged awaitedRound, parameters roster.Parameters) float64 {
	acknowledgmentCount, lateCount := 0, 0
	for position, isAcknowledged := range judged.isAcknowledged {
		if position == len(meter.missedShares) {
			meter.missedShares = append(meter.missedShares, 0)
		}
		missedShare := &meter.missedShares[position]
		if *missedShare *= 1 - 1.0/positionRoundCount; isAcknowledged {
			acknowledgmentCount++
		} else {
			*missedShare += 1.0 / positionRoundCount
		}
		if *missedShare > 0.5 {
			lateCount++
		}
	}
	if acknowledgmentCount < parameters.GetMinAcknowledgmentCount() {
		return 1
	}
	sum, allLateShare := 0.0, 1.0
	for copyCount := 1; copyCount <= min(parameters.GetMaxCopyCount(), lateCount); copyCount++ {
		if allLateShare *= float64(lateCount-copyCount+1) / float64(len(judged.firstHops)-copyCount+1); copyCount >= parameters.GetMinCopyCount() {
			sum += allLateShare
		}
	}
	return sum / float64(parameters.GetMaxCopyCount()-parameters.GetMinCopyCount()+1)
}

// HandleAcknowledgment counts a first hop's answer to this node's root cells.
func (relay *Relay) HandleAcknowledgment(from roster.Index, acknowledgment *wire.Acknowledgment) {
	for _, awaited := range relay.lateness.awaited {
		for position, firstHop := range awaited.firstHops {
			if firstHop == from && acknowledgment.Covers(awaited.round) && !awaited.isAcknowledged[position] {
				awaited.isAcknowledged[position] = true
				break
			}
		}
	}
}

// GetLateShare returns the long-run share of this node's trees that fail because their root cells are late.
// Colluders can acknowledge a late cell, so the true share may be higher.
func (relay *Relay) GetLateShare() float64 { return relay.lateness.share }
