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
	"math/bits"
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
	// spreadDuration is the most that the wait for a round, the rest of a burst and
	// gossip add to a tree's duration.
	spreadDuration = 3 * time.Second
	observedCount  = int(spreadDuration/updateInterval) + rateSampleCount
	// The probability rises by at most growthPerUpdate, and by at most growthPerLag
	// before its effect can be seen.
	growthPerUpdate = 1.3
	growthPerLag    = 3
	// The probability falls only to toleratedLoad times the capacity. Part of an excess
	// is retries, which end by themselves before the correction can be undone.
	toleratedLoad = 1.15
	// maxSubmissionsPerTree is the highest demand that the probability follows.
	maxSubmissionsPerTree = 16
	// priorityRoundCount is how long a message keeps its priority at the leaves, so
	// that the attempts of one burst mostly share their fate.
	priorityRoundCount = 16
	// priorityCount is the 16-bit words of an ID, which serve as its priority in turn.
	priorityCount = len(message.ID{}) / 2
	// Leaves are shedding if signaturePercent of at least minSignatureCount broadcasts
	// are in the better half of one priority. Chance does that with probability 4e-6.
	signaturePercent  = 80
	minSignatureCount = 64
	// From flashCrowdLevel on, the shed broadcasts alone can fill the network.
	flashCrowdLevel = 2
	// flashCrowdRateFactor is the least by which demand then exceeds the rate. It is below
	// 4, because leaves with small batches release more than their share.
	flashCrowdRateFactor = 3
)

// Meter derives the admission probability from the observed broadcast rate.
type Meter struct {
	capacity       float64
	treesPerSecond float64
	// probabilities has one value per update, newest last. The last lagCount are within
	// the feedback lag, and the oldest observedCount of those can have caused the observed
	// rate. What the earlier ones admitted can still be in it as retries.
	probabilities []float64
	lagCount      int
	// submissionFactor is how much likelier a submission is admitted than a broadcast
	// from before a flash crowd is retried. Demand may have ended with the crowd or
	// may last, and the network must be kept busy but not flooded in either case.
	submissionFactor float64
	samples          []sample
	broadcastCount   uint64
	rate             float64
	// frozenCount is the updates for which the probability does not rise, because the
	// rate does not show its effect yet.
	frozenCount int
	backlog     backlog
	signature   signature
}

// signature counts recent broadcasts, and how many were in the best half and the
// best quarter of each priority.
type signature struct {
	count, updateCount int
	favoredCounts      [flashCrowdLevel][priorityCount]int
}

// backlog measures demand while the uplinks are saturated. The rate then shows only
// what they carry, but once they have drained, all that was admitted has arrived.
type backlog struct {
	// admittedSeconds is the integral of the probability, or 0 without a backlog.
	admittedSeconds float64
	firstCount      uint64
	// limit is the probability before the backlog. A short backlog ends before all
	// has arrived, and so understates demand.
	limit float64
}

type sample struct {
	takenAt        clock.Local
	broadcastCount uint64
}

// NewMeter returns a Meter that admits everything.
func NewMeter(members *roster.Roster, treeDuration time.Duration) *Meter {
	parameters := members.Parameters
	lagCount := int(treeDuration/updateInterval) + observedCount
	retryCount := int((treeDuration + roster.ToDuration(parameters.RetryDelayMs)) / updateInterval)
	return &Meter{
		lagCount: lagCount, submissionFactor: 1,
		capacity:       float64(parameters.MaxBroadcastRate),
		treesPerSecond: float64(members.ActiveCount()) * float64(parameters.TreesPerRound) / roster.ToDuration(parameters.RoundMs).Seconds(),
		probabilities:  slices.Repeat([]float64{1}, retryCount+lagCount),
	}
}

// SetRoster changes the capacity and the feedback lag, and keeps the measurements.
func (meter *Meter) SetRoster(members *roster.Roster, treeDuration time.Duration) {
	next := NewMeter(members, treeDuration)
	meter.capacity, meter.treesPerSecond, meter.lagCount = next.capacity, next.treesPerSecond, next.lagCount
	meter.probabilities = slices.Repeat([]float64{meter.GetProbability()}, len(next.probabilities))
}

// GetProbability returns the admission probability, which also slows waiting bursts.
func (meter *Meter) GetProbability() float64 { return meter.probabilities[len(meter.probabilities)-1] }

// GetSubmissionProbability returns the share of submissions to admit.
func (meter *Meter) GetSubmissionProbability() float64 {
	return min(meter.submissionFactor*meter.GetProbability(), 1)
}

// GetRate returns the network's recent broadcasts per second.
func (meter *Meter) GetRate() float64 { return meter.rate }

// RecordBroadcast takes the ID of each new live broadcast.
func (meter *Meter) RecordBroadcast(id message.ID) {
	meter.broadcastCount++
	meter.signature.count++
	for index := range priorityCount {
		for level := range min(bits.LeadingZeros8(id[2*index]), flashCrowdLevel) {
			meter.signature.favoredCounts[level][index]++
		}
	}
}

// DiscardSamples forgets the recent broadcasts, and keeps the probability. What a node
// receives while it catches up says nothing about the network's load.
func (meter *Meter) DiscardSamples() {
	meter.samples, meter.signature, meter.backlog = meter.samples[:0], signature{}, backlog{}
}

// Update derives the probability anew. Call it at least once a second.
func (meter *Meter) Update(now clock.Local, isCongested bool) {
	if count := len(meter.samples); count > 0 && now.Sub(meter.samples[count-1].takenAt) < updateInterval {
		return
	}
	// Shedding keeps the rate moderate, so only its selection shows it to every node.
	sheddingLevel := meter.signature.takeLevel()
	broadcastCount := meter.broadcastCount
	meter.samples = append(meter.samples, sample{now, broadcastCount})
	if len(meter.samples) <= rateSampleCount {
		return
	}
	first := meter.samples[0]
	meter.rate = float64(broadcastCount-first.broadcastCount) / now.Sub(first.takenAt).Seconds()
	meter.samples = slices.Delete(meter.samples, 0, 1)

	// The floor stays within capacity even if every node has a broadcast waiting.
	floor := min(meter.capacity/meter.treesPerSecond, 1)
	probability := min(floor/meter.submissionFactor, meter.GetProbability())
	switch {
	case sheddingLevel == flashCrowdLevel:
		meter.handleFlashCrowd(floor)
		probability = meter.GetProbability()
	case isCongested && meter.rate >= meter.capacity/2:
		if meter.backlog.admittedSeconds == 0 {
			meter.backlog.firstCount, meter.backlog.limit = first.broadcastCount, meter.GetProbability()
			for _, earlier := range meter.getLagged() {
				meter.backlog.admittedSeconds += earlier * updateInterval.Seconds()
			}
		}
		meter.backlog.admittedSeconds += probability * updateInterval.Seconds()
	case meter.backlog.admittedSeconds > 0:
		demand := float64(broadcastCount-meter.backlog.firstCount) / meter.backlog.admittedSeconds
		probability, meter.backlog = max(min(meter.capacity/demand, meter.backlog.limit), probability), backlog{}
		meter.probabilities = slices.Repeat([]float64{probability}, len(meter.probabilities))
		meter.frozenCount = meter.lagCount
	default:
		probability = meter.followRate(math.Ldexp(meter.rate, sheddingLevel))
	}
	if meter.frozenCount > 0 {
		meter.frozenCount--
		probability = min(probability, meter.GetProbability())
	}
	meter.probabilities = append(slices.Delete(meter.probabilities, 0, 1), max(probability, floor/maxSubmissionsPerTree/meter.submissionFactor))
	meter.submissionFactor = min(meter.submissionFactor, 1/meter.GetProbability())
}

// getLagged returns the probabilities within the feedback lag.
func (meter *Meter) getLagged() []float64 {
	return meter.probabilities[len(meter.probabilities)-meter.lagCount:]
}

// handleFlashCrowd freezes the probability at floor for the broadcasts that were shed,
// and keeps following the rate for submissions.
func (meter *Meter) handleFlashCrowd(floor float64) {
	forSubmissions := meter.submissionFactor * meter.followRate(flashCrowdRateFactor*max(meter.rate, meter.capacity))
	factor := max(min(forSubmissions, 1)/floor, 1)
	for index := range meter.probabilities {
		meter.probabilities[index] *= meter.submissionFactor / factor
	}
	meter.submissionFactor, meter.backlog = factor, backlog{}
	meter.frozenCount = meter.lagCount
	meter.probabilities[len(meter.probabilities)-1] = min(forSubmissions, floor)
}

// takeLevel returns how often the leaves have at least halved the load. It carries too
// small a count over to the next updates.
func (s *signature) takeLevel() (level int) {
	if s.updateCount++; s.count < minSignatureCount && s.updateCount < rateSampleCount {
		return 0
	}
	for s.count >= minSignatureCount && level < flashCrowdLevel && 100*slices.Max(s.favoredCounts[level][:]) >= signaturePercent*s.count {
		level++
	}
	*s = signature{}
	return level
}

// followRate returns the probability that turns rate into the capacity. It is not
// known which of the earlier probabilities caused that rate, so the present one
// changes only as far as all of them agree. Otherwise a correction would be repeated
// at each update until its effect arrives.
func (meter *Meter) followRate(rate float64) float64 {
	observedEnd, present := len(meter.probabilities)-meter.lagCount+observedCount, meter.GetProbability()
	lowest := slices.Min(meter.getLagged()[:observedCount]) * min(meter.capacity/rate, growthPerLag)
	highest := slices.Max(meter.probabilities[:observedEnd]) * toleratedLoad * meter.capacity / rate
	return min(max(present, lowest), highest, present*growthPerUpdate, 1)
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
