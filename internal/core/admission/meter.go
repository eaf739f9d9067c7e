// Package admission keeps the whole network within what gossip carries (journal/admission-rate.md).
//
// Each relay estimates the bytes of tips per second that its uplink can spread (capacity.go). Every node takes the median of the
// relays that it probes (survey.go), so liars can move that only within the honest values. Every node also sees every tip (chain.go),
// and so derives the share of submissions that fits. That feedback lags by the time of a tree plus gossip. Until it acts, leaves shed
// the excess (shedding.go). No input depends on a node's own anonymous tips, or on the IDs that senders choose.
package admission

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	updateInterval = 250 * time.Millisecond
	// rateHorizon is the time constant of the measured rates. It must exceed the error of the assumed feedback lag.
	rateHorizon = 2500 * time.Millisecond
	// spreadDuration is the mean time from a release to the other nodes.
	spreadDuration = time.Second
	// sizeSampleCount is the time constant, in tips, of their mean size.
	sizeSampleCount = 64

	// The capacity is usableShare of the rate that fills the uplinks, and history gets the rest. An overload is admitted up to targetLoad of it.
	usableShare = 0.75
	targetLoad  = 0.95
	// Once the arrivals stay above saturatedShare of what uplinks and leaves let pass, they hide the demand. The probability
	// then halves in each backoffHalfLife. Their rate has the time constant onsetHorizon, and must stay there for over a round.
	saturatedShare  = 0.88
	onsetHorizon    = 750 * time.Millisecond
	onsetRoundCount = 1.5
	backoffHalfLife = 500 * time.Millisecond
	// After a saturation the estimate of the demand is kept for the feedback lag and lagMargin, in which few tips arrive.
	// Shed tips and full queues at the senders make it too low, so the probability resumes with at most holdFactor of its earlier value.
	holdFactor = 0.5
	lagMargin  = time.Second
	// The probability can at most double in each minDoublingDuration.
	minDoublingDuration = time.Second
	// maxSubmissionsPerTree is the highest demand that the probability follows.
	maxSubmissionsPerTree = 16

	// Shed tips would all be retried in one round. So after a saturation, a retry waits for a mean of up to maxRetrySpread rounds,
	// which halves in each retrySpreadHalfLife once all submissions are admitted.
	maxRetrySpread      = 16
	retrySpreadHalfLife = 5 * time.Second

	// Leaves release at most maxMeteredStride rounds of their limit at once, however many rounds had no trees.
	maxMeteredStride = 3

	// A node has a backlog if its uplink is full, or it is backlogLag behind its neighbors. The usual lag is under 1 s.
	backlogLag = 2500 * time.Millisecond
	// A delay at under minLoad of the capacity has another cause than the load.
	minLoad = 1.0 / 16
)

// Meter derives the admission probability from the capacity and the arriving tips.
type Meter struct {
	members *roster.Roster
	// stride is the number of rounds between two that have trees.
	stride int
	cursor chainCursor
	survey survey
	relay  capacityMeter
	flood  floodReporter
	hosts  hostLimiter

	updatedAt clock.Local
	// lag is how far the node was then behind its neighbors.
	lag time.Duration
	// newCount tips have arrived since updatedAt. rate is in tips per second, and the other two are means over the latest tips.
	newCount, rate, meanSize, meanWeight float64
	// Of the entryCount tips that the node has downloaded since then, floodCount lack a required token. honestShare is the rest.
	entryCount, floodCount, honestShare float64
	// capacity and ceiling are in tips per second. No more than ceiling pass the uplinks and the leaves.
	capacity, ceiling float64
	// excessCount is the level of a leaky bucket that drains at the capacity.
	excessCount float64
	// onsetRate has been above saturatedShare of the ceiling for fullDuration.
	onsetRate    float64
	fullDuration time.Duration

	probability float64
	// admitted has the network's probability at each update whose tips have yet to arrive, oldest first.
	admitted []float64
	demand   demandEstimate
	// holdDuration is what remains of the time after a saturation in which the probability stays, at holdLimit at most.
	holdDuration time.Duration
	holdLimit    float64
	retrySpread  float64
}

// demandEstimate divides the arrivals by the integral of the probability with which they were admitted. The
// result does not depend on that probability, so no correction is repeated while its effect is still in the trees.
type demandEstimate struct{ arrivedCount, admittedSeconds float64 }

func (demand *demandEstimate) addSample(decay, arrivedCount, admittedSeconds float64) {
	demand.arrivedCount, demand.admittedSeconds = decay*demand.arrivedCount+arrivedCount, decay*demand.admittedSeconds+admittedSeconds
}

// NewMeter returns a Meter that admits everything.
func NewMeter(members *roster.Roster, treeDuration time.Duration, budget *uplink.Budget) *Meter {
	meter := &Meter{
		stride: 1, relay: capacityMeter{uplink: budget}, meanSize: message.MaxEncodedSize, meanWeight: 1, honestShare: 1,
		hosts: hostLimiter{HostLoad: HostLoad{TreeSuccess: 1}, share: 1, laggedShare: 1}, probability: 1, retrySpread: 1, demand: demandEstimate{admittedSeconds: rateHorizon.Seconds()},
	}
	meter.SetRoster(members, treeDuration)
	return meter
}

// SetRoster changes the capacity and the feedback lag, and keeps the measurements.
func (meter *Meter) SetRoster(members *roster.Roster, treeDuration time.Duration) {
	lag := roster.ToDuration(members.Parameters.RoundMs)/2 + treeDuration + spreadDuration - surveyDelay
	meter.members, meter.admitted = members, slices.Repeat([]float64{meter.probability}, max(int(lag/updateInterval), 1))
	meter.relay.membersPerRelay = float64(members.ActiveCount()) / float64(max(members.RelayCount(), 1))
	meter.updateCapacity()
}

// GetProbability returns the share of submissions to admit. A later fall of it also slows their bursts.
func (meter *Meter) GetProbability() float64 { return meter.probability }

// GetRetrySpread returns the mean number of rounds for which a retry waits, counting its own.
func (meter *Meter) GetRetrySpread() float64 { return meter.retrySpread }

// GetFloor returns the probability that stays within the capacity even if every node has a tip waiting.
func (meter *Meter) GetFloor() float64 { return min(meter.capacity/meter.getTreeRate(), 1) }

// GetRate returns the network's recent tips per second.
func (meter *Meter) GetRate() float64 { return meter.rate }

// GetWeightedRate returns GetRate in the unit of max_broadcast_rate.
func (meter *Meter) GetWeightedRate() float64 { return meter.rate * meter.meanWeight }

// IsLoaded reports whether the network's rate is high enough to be the cause of a delay.
func (meter *Meter) IsLoaded() bool { return meter.rate >= minLoad*meter.capacity }

// GetLoadReport returns what this node tells those that probe it.
func (meter *Meter) GetLoadReport() wire.LoadReport {
	return wire.NewLoadReport(meter.relay.byteRate, meter.probability, meter.hosts.BusyShare, meter.lag > backlogLag || meter.relay.isFull())
}

// RecordLoadReport takes the reply of a uniformly sampled relay.
func (meter *Meter) RecordLoadReport(report wire.LoadReport) { meter.survey.addReport(report) }

func (meter *Meter) getTreeRate() float64 {
	interval := time.Duration(min(meter.stride, maxMeteredStride)) * roster.ToDuration(meter.members.Parameters.RoundMs)
	return float64(meter.members.CountTreesPerRound()) / interval.Seconds()
}

func (meter *Meter) recordSize(payloadSize int) {
	meter.meanSize += (float64(payloadSize+message.MaxEncodedSize-message.MaxPayloadSize) - meter.meanSize) / sizeSampleCount
	meter.meanWeight += (float64(GetWeightPercent(payloadSize, meter.members.Parameters.GetSmallTipDiscountPercent()))/100 - meter.meanWeight) / sizeSampleCount
}

// GetWeightPercent returns how much a tip counts toward max_broadcast_rate.
func GetWeightPercent(payloadSize, maxDiscountPercent int) int {
	return max(100*payloadSize/message.MaxPayloadSize, 100-maxDiscountPercent)
}

func (meter *Meter) updateCapacity() {
	maxRate, gossipRate := float64(meter.members.Parameters.MaxBroadcastRate)/meter.meanWeight, meter.survey.getByteRate()/meter.meanSize
	meter.capacity = min(maxRate, usableShare*gossipRate)
	// While the probability follows a known demand, chance alone can fill the uplinks for some seconds.
	if meter.ceiling = releaseFactor * meter.capacity; meter.probability == 1 || meter.holdDuration > 0 {
		meter.ceiling = min(meter.ceiling, gossipRate)
	}
}

// update derives the probability anew. lag is how far the node is behind its neighbors.
func (meter *Meter) update(now clock.Local, lag time.Duration) {
	elapsed := now.Sub(meter.updatedAt)
	if elapsed < updateInterval*3/4 {
		return
	}
	elapsed = min(elapsed, rateHorizon)
	count, seconds, decay := meter.newCount, elapsed.Seconds(), math.Exp(-elapsed.Seconds()/rateHorizon.Seconds())
	meter.updatedAt, meter.lag, meter.newCount, meter.rate = now, lag, 0, decay*meter.rate+(1-decay)*count/seconds
	meter.relay.update(elapsed, count*meter.meanSize, lag > limitLag && meter.IsLoaded())
	meter.updateCapacity()
	meter.updateHostShare(elapsed)

	meter.flood.update(meter, count, elapsed, lag)
	count *= meter.updateHonestShare()
	hasExcess, isSaturated := meter.measureExcess(count, elapsed)
	admittedSeconds := meter.advanceAdmitted(elapsed)
	switch {
	case isSaturated:
		if meter.holdDuration <= 0 {
			meter.holdLimit = holdFactor * meter.admitted[0]
		}
		// The backlog delays the arrivals, so the estimate forgets nothing. Once that has drained, it has counted all of them.
		meter.demand.addSample(1, count, admittedSeconds)
		meter.probability *= math.Exp2(-seconds / backoffHalfLife.Seconds())
		meter.holdDuration, meter.retrySpread = meter.getFeedbackLag()+lagMargin, min(1/meter.GetFloor(), maxRetrySpread)
	case meter.holdDuration > 0:
		meter.holdDuration, meter.probability = meter.holdDuration-elapsed, min(meter.getFittingProbability(), meter.holdLimit)
		meter.demand = demandEstimate{targetLoad * meter.capacity * rateHorizon.Seconds(), meter.probability * rateHorizon.Seconds()}
	case meter.probability < 1 || hasExcess:
		meter.demand.addSample(decay, count, admittedSeconds)
		meter.probability = min(meter.getFittingProbability(), meter.probability*math.Exp2(seconds/minDoublingDuration.Seconds()))
	default:
		meter.demand.addSample(decay, count, admittedSeconds)
		meter.retrySpread = max(meter.retrySpread*math.Exp2(-seconds/retrySpreadHalfLife.Seconds()), 1)
	}
	meter.probability = max(meter.probability, meter.getLeastProbability())
}

// updateHonestShare takes a flood out of the demand, once tokens tell it apart. Refusing honest tips would not end it.
func (meter *Meter) updateHonestShare() float64 {
	if meter.entryCount > 0 {
		share := 1 - meter.floodCount/meter.entryCount
		if meter.holdDuration > 0 && share < meter.honestShare {
			meter.demand.arrivedCount *= share / meter.honestShare
		}
		meter.entryCount, meter.floodCount, meter.honestShare = 0, 0, share
	}
	return meter.honestShare
}

func (meter *Meter) getFeedbackLag() time.Duration {
	return time.Duration(len(meter.admitted))*updateInterval + surveyDelay
}

func (meter *Meter) getLeastProbability() float64 { return meter.GetFloor() / maxSubmissionsPerTree }

// getFittingProbability returns the probability that turns the demand into the target load.
func (meter *Meter) getFittingProbability() float64 {
	return min(max(targetLoad*meter.capacity*meter.demand.admittedSeconds/meter.demand.arrivedCount, meter.getLeastProbability()), 1)
}

// measureExcess reports whether the arrivals exceed the capacity, and whether they hide the demand. A backlog at
// most relays shows that too, in case the ceiling is overestimated.
func (meter *Meter) measureExcess(count float64, elapsed time.Duration) (hasExcess, isSaturated bool) {
	// All tips of a round arrive together, so one round of the capacity is no excess. Nor are those of the rounds without trees.
	roundSeconds := roster.ToDuration(meter.members.Parameters.RoundMs).Seconds()
	roundCount := meter.capacity * roundSeconds
	toleratedCount, leastCount := roundCount+3*math.Sqrt(roundCount), min(meter.excessCount, -float64(meter.stride-1)*roundCount)
	meter.excessCount = min(max(meter.excessCount+count-meter.capacity*elapsed.Seconds(), leastCount), 2*toleratedCount)

	meter.onsetRate += (count/elapsed.Seconds() - meter.onsetRate) * -math.Expm1(-elapsed.Seconds()/onsetHorizon.Seconds())
	if meter.fullDuration += elapsed; meter.onsetRate < saturatedShare*meter.ceiling {
		meter.fullDuration = 0
	}
	isAtCeiling := meter.excessCount > toleratedCount-roundCount/2 && meter.fullDuration.Seconds() > onsetRoundCount*roundSeconds
	isCredible := meter.honestShare*meter.rate >= meter.capacity/2 && (meter.lag > maxUsualLag || meter.relay.isFull() || meter.holdDuration > 0)
	return meter.excessCount > toleratedCount, isAtCeiling || isCredible && meter.survey.hasBacklog()
}

// advanceAdmitted returns the integral over elapsed of the probability with which the arriving tips were admitted.
func (meter *Meter) advanceAdmitted(elapsed time.Duration) float64 {
	seconds, present := meter.admitted[0]*elapsed.Seconds(), min(max(meter.survey.getProbability(), meter.probability/2), 2*meter.probability)
	for range max(elapsed.Round(updateInterval)/updateInterval, 1) {
		meter.admitted = append(slices.Delete(meter.admitted, 0, 1), present)
	}
	return seconds
}
