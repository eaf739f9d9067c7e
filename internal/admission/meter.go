// Package admission keeps the whole network near its capacity.
//
// Every node sees every broadcast, so all derive about the same probability with
// which to admit a submission and to start a burst. That feedback lags by the time
// of a tree plus gossip. Until it acts, leaves shed the excess: their batch is a
// uniform sample of the round's trees, so they see a flash crowd without any lag.
package admission

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/message"
	"treecast/internal/roster"
)

const (
	updateInterval = time.Second
	// rateSampleCount is the updates over which the broadcast rate is averaged.
	rateSampleCount = 3
	// gossipDuration is added to the tree's duration to get the feedback lag.
	gossipDuration = 2 * time.Second
	// Beyond overloadFactor times the capacity, or once the uplinks are saturated,
	// the observed rate no longer tells how large demand is, and the probability
	// drops to its floor.
	overloadFactor = 1.5
	// The probability rises by at most growthPerUpdate, and by at most growthPerLag
	// before its effect can be seen.
	growthPerUpdate = 1.3
	growthPerLag    = 3
	// priorityRoundCount is how long a message keeps its priority at the leaves, so
	// that the attempts of one burst mostly share their fate.
	priorityRoundCount = 16
	// priorityCount is the 16-bit words of an ID, which serve as its priority in turn.
	priorityCount = len(message.ID{}) / 2
	// Leaves are shedding if 9 in 10 of at least minSignatureCount broadcasts are in
	// the better half of one priority. Chance does that with probability 1e-10.
	minSignatureCount = 64
)

// Meter derives the admission probability from the observed broadcast rate.
type Meter struct {
	capacity       float64
	treesPerSecond float64
	// probabilities has one value per update within the feedback lag, newest last.
	probabilities []float64
	samples       []sample
	rate          float64
	// holdCount is the updates for which the probability stays at its floor, until
	// the rate shows what the floor admits.
	holdCount int
	// The broadcasts since the last update, and how many were in the better half of
	// each priority.
	recentCount   int
	favoredCounts [priorityCount]int
}

type sample struct {
	takenAt        clock.Local
	broadcastCount uint64
}

// NewMeter returns a Meter that admits everything.
func NewMeter(members *roster.Roster, treeDuration time.Duration) *Meter {
	parameters := members.Parameters
	lagCount := int((treeDuration+gossipDuration)/updateInterval) + rateSampleCount/2
	return &Meter{
		capacity:       float64(parameters.MaxBroadcastRate),
		treesPerSecond: float64(members.ActiveCount()) * float64(parameters.TreesPerRound) / roster.ToDuration(parameters.RoundMs).Seconds(),
		probabilities:  slices.Repeat([]float64{1}, lagCount),
	}
}

// SetRoster changes the capacity and the feedback lag, and keeps the measurements.
func (meter *Meter) SetRoster(members *roster.Roster, treeDuration time.Duration) {
	next := NewMeter(members, treeDuration)
	next.probabilities = slices.Repeat([]float64{meter.GetProbability()}, len(next.probabilities))
	next.samples, next.rate = meter.samples, meter.rate
	*meter = *next
}

// GetProbability returns the share of submissions to admit and of bursts to start.
func (meter *Meter) GetProbability() float64 { return meter.probabilities[len(meter.probabilities)-1] }

// GetRate returns the network's recent broadcasts per second.
func (meter *Meter) GetRate() float64 { return meter.rate }

// RecordBroadcast takes the ID of each new live broadcast.
func (meter *Meter) RecordBroadcast(id message.ID) {
	meter.recentCount++
	for index := range meter.favoredCounts {
		meter.favoredCounts[index] += 1 - int(id[2*index]>>7)
	}
}

// Update takes the running count of live broadcasts. Call it at least once a second.
func (meter *Meter) Update(now clock.Local, broadcastCount uint64, isCongested bool) {
	if count := len(meter.samples); count > 0 && now.Sub(meter.samples[count-1].takenAt) < updateInterval {
		return
	}
	// Shedding keeps the rate moderate, so only its selection shows it to every node.
	isShedding := meter.recentCount >= minSignatureCount && 10*slices.Max(meter.favoredCounts[:]) >= 9*meter.recentCount
	meter.recentCount, meter.favoredCounts = 0, [priorityCount]int{}
	meter.samples = append(meter.samples, sample{now, broadcastCount})
	if len(meter.samples) <= rateSampleCount {
		return
	}
	meter.rate = float64(broadcastCount-meter.samples[0].broadcastCount) / now.Sub(meter.samples[0].takenAt).Seconds()
	meter.samples = slices.Delete(meter.samples, 0, 1)

	// The floor stays within capacity even if every node has a broadcast waiting.
	probability := min(meter.capacity/meter.treesPerSecond, 1)
	switch {
	case isShedding || meter.rate > overloadFactor*meter.capacity || isCongested && meter.rate >= meter.capacity/2:
		meter.holdCount = len(meter.probabilities)
	case meter.holdCount > 0:
		meter.holdCount--
	default:
		// The observed rate resulted from an earlier probability, not the present one.
		supported := slices.Min(meter.probabilities) * min(meter.capacity/meter.rate, growthPerLag)
		probability = max(probability, min(supported, meter.GetProbability()*growthPerUpdate, 1))
	}
	meter.probabilities = append(slices.Delete(meter.probabilities, 0, 1), probability)
}

// SelectReleases returns the messages of a leaf's batch of cellCount cells that it
// should release. All leaves rank messages alike, so those of one tree agree. A
// shed message is a failed attempt, which its sender retries.
func (meter *Meter) SelectReleases(round uint64, messages []*message.Message, cellCount, burstSize int) []*message.Message {
	// Two standard deviations below the count, so that chance sheds nothing.
	count := float64(len(messages))
	attemptRate := (count - 2*math.Sqrt(count)) / float64(cellCount) * meter.treesPerSecond
	limit := meter.capacity * float64(burstSize)
	if len(messages) == 0 || attemptRate <= limit {
		return messages
	}
	return slices.DeleteFunc(messages, func(candidate *message.Message) bool {
		id := candidate.ID()
		priority := binary.BigEndian.Uint16(id[2*(round/priorityRoundCount%uint64(priorityCount)):])
		return float64(priority)/(1<<16) >= limit/attemptRate
	})
}
