// Package admission keeps the whole network near its capacity.
//
// Every node sees every broadcast, so all derive about the same probability with
// which to admit a submission and to start a burst. That feedback lags by the time
// of a tree plus gossip. Until it acts, leaves shed the excess: their batch is a
// uniform sample of the round's trees, so they see a flash crowd without any lag.
package admission

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	updateInterval = time.Second
	// rateSampleCount is the updates over which the broadcast rate is averaged. Releases
	// come once per round, so it spans about a whole number of default rounds.
	rateSampleCount = 4
	// spreadDuration is the most that the wait for a round, the rest of a burst and
	// gossip add to a tree's duration.
	spreadDuration = 3 * time.Second
	observedCount  = int(spreadDuration/updateInterval) + rateSampleCount
	// The probability rises by at most growthPerUpdate, and by at most growthPerLag
	// before its effect can be seen.
	growthPerUpdate = 2
	growthPerLag    = 5
	// The probability rises to targetLoad times the capacity, and falls to toleratedLoad
	// times. Releases come once per round, so at 1 a short interval would often be well under it.
	targetLoad    = 1.1
	toleratedLoad = 1.2
	// A node that is congestionLag behind its neighbors sees saturated uplinks. The
	// usual lag is under 1 s. A lag beyond maxQueueLag counts as that much.
	congestionLag = 2 * time.Second
	maxQueueLag   = 20 * time.Second
	// queueDelayPerLag converts the lag, which covers the last hops, into the time that
	// a broadcast has queued on all hops. The simulator shows 1.25 to 1.35, and a value
	// that is too high lets the uplinks idle.
	queueDelayPerLag = 1.15
	// The uplinks have then been saturated for at least onsetSampleCount updates.
	onsetSampleCount = 2
	// demandMemoryCount is the time constant, in updates, of the demand during a backlog.
	demandMemoryCount = 25
	// drainLoad is the share of what saturated uplinks carry that is admitted meanwhile.
	drainLoad = 0.75
	// If busyTreeShare of the admitted trees carry a broadcast, the senders' queues hide the demand. Saturated uplinks then
	// get hiddenDemandLoad times their capacity from full trees, which leaves room for the nodes that do not lag.
	busyTreeShare    = 0.25
	hiddenDemandLoad = 0.5
	// maxSubmissionsPerTree is the highest demand that the probability follows.
	maxSubmissionsPerTree = 16
	// priorityRoundCount is how long a message keeps its priority at the leaves, so
	// that the attempts of one burst mostly share their fate.
	priorityRoundCount = 16
	// priorityCount is the 16-bit words of a fingerprint, which serve as its priority in turn.
	priorityCount = 8
	// Leaves have halved the load if signaturePercent of at least signatureCount broadcasts
	// are in the better half of one priority. Chance does that with probability 4e-6. Each
	// further halving, up to maxSheddingLevel, needs half as many, as far as a second
	// of the capacity is fewer.
	signaturePercent = 80
	signatureCount   = 64
	maxSheddingLevel = 4
	// flashCrowdRateFactor is about how far the demand exceeds the rate when a signature appears.
	flashCrowdRateFactor = 3
)

// Meter derives the admission probability from the observed broadcast rate.
type Meter struct {
	capacity       float64
	treesPerSecond float64
	// leafCoverShare is the share of cover trees that reach the leaves.
	leafCoverShare float64
	// probabilities has one value per update, newest last. The last pathCount have not
	// arrived yet if nothing queues. The last lagCount are within the feedback lag, and
	// the oldest observedCount of those can have caused the observed rate. What the
	// retryCount before them admitted can still be in it as retries.
	probabilities                   []float64
	pathCount, lagCount, retryCount int
	// submissionFactor is how much likelier a submission is admitted than a broadcast
	// from before a flash crowd is retried. Demand may have ended with the crowd or
	// may last, and the network must be kept busy but not flooded in either case.
	submissionFactor float64
	samples          []sample
	postponedUntil   clock.Local
	broadcastCount   uint64
	rate             float64
	// frozenCount is the updates for which the probability does not rise, because the
	// rate does not show its effect yet.
	frozenCount   int
	backlog       backlog
	signature     signature
	sheddingCheck sheddingCheck
	cursor        chainCursor
	uplink        uplinkLoad
	throughput    throughput
}

// signature counts recent broadcasts, and how many were in the best half, quarter
// and so on of each priority.
type signature struct {
	count, updateCount int
	// previousCount is count at the last update, and peakCount its largest increase between two.
	previousCount, peakCount int
	favoredCounts            [maxSheddingLevel][priorityCount]int
}

// backlog measures demand while the uplinks are saturated. The rate then shows only
// what they carry, but the node's lag shows when the arriving broadcasts were admitted.
type backlog struct {
	// remainingCount is the updates until the measurement ends, or 0 without a backlog.
	remainingCount int
	// admittedSeconds is the integral of the probability since the admission of the first
	// of arrivedCount broadcasts. Both forget their oldest part gradually.
	admittedSeconds, arrivedCount float64
	// laterSeconds is its part from after the congestion began.
	laterSeconds float64
	// limit is the probability before the backlog, or a lower one for a hidden demand.
	limit float64
}

type sample struct {
	takenAt        clock.Local
	broadcastCount uint64
	lag            time.Duration
}

// NewMeter returns a Meter that admits everything.
func NewMeter(members *roster.Roster, treeDuration time.Duration, uploadMbitPerSecond float64) *Meter {
	parameters := members.Parameters
	lagCount := int(treeDuration/updateInterval) + observedCount
	retryCount := int((treeDuration + roster.ToDuration(parameters.RetryDelayMs)) / updateInterval)
	return &Meter{
		pathCount: int((treeDuration + spreadDuration/2 + updateInterval/2) / updateInterval), lagCount: lagCount, retryCount: retryCount, submissionFactor: 1,
		leafCoverShare: parameters.GetCoverShare(parameters.Fanout.LayerCount(), members.GetThinningMemberCount()),
		uplink:         newUplinkLoad(uploadMbitPerSecond),
		capacity:       float64(parameters.MaxBroadcastRate),
		treesPerSecond: float64(members.CountTreesPerRound()) / roster.ToDuration(parameters.RoundMs).Seconds(),
		probabilities:  slices.Repeat([]float64{1}, max(retryCount, int(math.Ceil(queueDelayPerLag*maxQueueLag.Seconds())))+lagCount),
	}
}

// SetRoster changes the capacity and the feedback lag, and keeps the measurements.
func (meter *Meter) SetRoster(members *roster.Roster, treeDuration time.Duration) {
	next := NewMeter(members, treeDuration, 0)
	meter.capacity, meter.treesPerSecond = next.capacity, next.treesPerSecond
	meter.leafCoverShare = next.leafCoverShare
	meter.pathCount, meter.lagCount, meter.retryCount = next.pathCount, next.lagCount, next.retryCount
	meter.probabilities = slices.Repeat([]float64{meter.GetProbability()}, len(next.probabilities))
}

// GetProbability returns the admission probability, which also slows waiting bursts.
func (meter *Meter) GetProbability() float64 { return meter.probabilities[len(meter.probabilities)-1] }

// GetFloor returns the probability that stays within capacity even if every node has a broadcast waiting.
func (meter *Meter) GetFloor() float64 { return min(meter.getUsableCapacity()/meter.treesPerSecond, 1) }

func (meter *Meter) getUsableCapacity() float64 { return meter.throughput.getCapacity(meter.capacity) }

// GetSubmissionProbability returns the share of submissions to admit.
func (meter *Meter) GetSubmissionProbability() float64 {
	return min(meter.submissionFactor*meter.GetProbability(), 1)
}

// GetRate returns the network's recent broadcasts per second.
func (meter *Meter) GetRate() float64 { return meter.rate }

// IsLoaded reports whether the network's rate is high enough to be the cause of a delay.
func (meter *Meter) IsLoaded() bool { return meter.rate >= minCapacityShare*meter.capacity }

func (meter *Meter) hasBacklog() bool { return meter.backlog.remainingCount > 0 }

// getPriority returns one of a message's priorityCount ranks at the leaves. A lower one is better.
func getPriority(fingerprint message.Fingerprint, index int) uint16 {
	return uint16([...]uint64{fingerprint.High, fingerprint.Low}[index/4] >> (index % 4 * 16))
}

func (s *signature) recordFingerprint(fingerprint message.Fingerprint) {
	s.count++
	for index := range priorityCount {
		for level := range min(bits.LeadingZeros16(getPriority(fingerprint, index)), maxSheddingLevel) {
			s.favoredCounts[level][index]++
		}
	}
}

// update derives the probability anew. Call it at least once a second. lag is how far
// the node is behind its neighbors.
func (meter *Meter) update(now clock.Local, lag time.Duration) {
	if !meter.isSampleDue(now) {
		return
	}
	// Shedding keeps the rate moderate, so only its selection shows it to every node.
	hasSignature := meter.signature.detectShedding(int(meter.capacity))
	isCredible := meter.sheddingCheck.verifyLoad(now, hasSignature, meter.rate/meter.capacity)
	isShedding := hasSignature && (isCredible || meter.hasBacklog())
	broadcastCount := meter.broadcastCount
	lag = min(lag, maxQueueLag)
	meter.samples = append(meter.samples, sample{now, broadcastCount, lag})
	if len(meter.samples) <= rateSampleCount {
		return
	}
	first := meter.samples[0]
	meter.rate = float64(broadcastCount-first.broadcastCount) / now.Sub(first.takenAt).Seconds()
	meter.samples = slices.Delete(meter.samples, 0, 1)

	meter.throughput.update(meter.rate, meter.capacity, lag > congestionLag)
	isCongested := meter.throughput.isSaturated || lag > congestionLag && meter.rate >= meter.capacity/2
	floor := meter.GetFloor()
	var probability float64
	switch {
	case isShedding:
		meter.handleFlashCrowd(floor)
		probability = meter.GetProbability()
	case isCongested || meter.hasBacklog():
		probability = meter.followBacklog(lag, isCongested)
		probability = max(probability, min(floor/meter.submissionFactor, meter.GetProbability(), meter.backlog.limit))
	default:
		probability = meter.followRate(meter.rate)
	}
	if meter.frozenCount > 0 {
		meter.frozenCount--
		probability = min(probability, meter.GetProbability())
	}
	meter.probabilities = append(slices.Delete(meter.probabilities, 0, 1), max(probability, floor/maxSubmissionsPerTree/meter.submissionFactor))
	meter.submissionFactor = min(meter.submissionFactor, 1/meter.GetProbability())
}

// isSampleDue postpones the first sample after a pause of this node, so that one interval has both the pause and its backlog.
func (meter *Meter) isSampleDue(now clock.Local) bool {
	if len(meter.samples) == 0 {
		return true
	}
	takenAt := meter.samples[len(meter.samples)-1].takenAt
	if now.Sub(takenAt) > updateInterval+congestionLag && meter.postponedUntil <= takenAt {
		meter.postponedUntil = now.Add(spreadDuration)
	}
	return now.Sub(takenAt) >= updateInterval && now >= meter.postponedUntil
}

// getLagged returns the probabilities within the feedback lag.
func (meter *Meter) getLagged() []float64 {
	return meter.probabilities[len(meter.probabilities)-meter.lagCount:]
}

// sumAdmitted returns the integral of the probability since the admission of the
// broadcasts that arrived with lag, updateCount updates ago.
func (meter *Meter) sumAdmitted(lag time.Duration, updateCount int) (seconds float64) {
	remaining := float64(meter.pathCount+updateCount) + queueDelayPerLag*lag.Seconds()/updateInterval.Seconds()
	for _, probability := range slices.Backward(meter.probabilities) {
		seconds += min(max(remaining, 0), 1) * probability * updateInterval.Seconds()
		remaining--
	}
	return seconds
}

// followBacklog returns 0 until the rest of what caused the backlog would arrive within
// one path, so that the uplinks neither idle afterwards nor drain slowly. From then on
// it returns the probability that turns the measured demand into the capacity.
func (meter *Meter) followBacklog(lag time.Duration, isCongested bool) float64 {
	b, presentSeconds := &meter.backlog, meter.GetProbability()*updateInterval.Seconds()
	if meter.hasBacklog() {
		b.admittedSeconds, b.laterSeconds = b.admittedSeconds+presentSeconds, b.laterSeconds+presentSeconds
		b.arrivedCount += float64(meter.broadcastCount - meter.samples[len(meter.samples)-2].broadcastCount)
	} else {
		first := meter.samples[len(meter.samples)-1-onsetSampleCount]
		*b = backlog{
			admittedSeconds: meter.sumAdmitted(first.lag, onsetSampleCount),
			arrivedCount:    float64(meter.broadcastCount - first.broadcastCount), limit: meter.GetProbability(),
		}
	}
	inFlightSeconds := meter.sumAdmitted(lag, 0)
	arrivedSeconds := max(b.admittedSeconds-inFlightSeconds, 0)
	secondsPerBroadcast := arrivedSeconds / (b.arrivedCount + 1)
	b.admittedSeconds, b.arrivedCount = b.admittedSeconds-arrivedSeconds/demandMemoryCount, b.arrivedCount*(1-1.0/demandMemoryCount)
	load := meter.getUsableCapacity()
	if meter.throughput.isSaturated && meter.rate >= busyTreeShare*b.limit*meter.treesPerSecond {
		b.limit = min(b.limit, hiddenDemandLoad*load/meter.treesPerSecond)
	}
	if b.remainingCount--; isCongested {
		if b.remainingCount < meter.lagCount-1 {
			b.laterSeconds = 0
		}
		b.remainingCount, load = meter.lagCount, min(load, drainLoad*meter.rate)
		if inFlightSeconds-b.laterSeconds > meter.rate*float64(meter.pathCount+1)*updateInterval.Seconds()*secondsPerBroadcast {
			return 0
		}
	}
	return min(load*secondsPerBroadcast, b.limit)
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

// detectShedding reports whether the leaves have at least halved the load. It carries too
// small a count over to the next updates.
func (s *signature) detectShedding(capacity int) (isShedding bool) {
	s.previousCount, s.peakCount = s.count, max(s.peakCount, s.count-s.previousCount)
	if s.updateCount++; s.count < signatureCount && s.updateCount < rateSampleCount {
		return false
	}
	isNearCapacity := 2*s.peakCount >= capacity
	for index := range s.favoredCounts {
		if isNearCapacity && s.count >= max(signatureCount>>index, min(capacity, signatureCount)) && 100*slices.Max(s.favoredCounts[index][:]) >= signaturePercent*s.count {
			isShedding = true
		}
	}
	*s = signature{}
	return isShedding
}

// followRate returns the probability that turns rate into the target load. It is not
// known which of the earlier probabilities caused that rate, so the present one
// changes only as far as all of them agree. Otherwise a correction would be repeated
// at each update until its effect arrives.
func (meter *Meter) followRate(rate float64) float64 {
	observedEnd, present := len(meter.probabilities)-meter.lagCount+observedCount, meter.GetProbability()
	lowest := slices.Min(meter.getLagged()[:observedCount]) * min(targetLoad*meter.getUsableCapacity()/rate, growthPerLag)
	highest := slices.Max(meter.probabilities[observedEnd-observedCount-meter.retryCount:observedEnd]) * toleratedLoad * meter.getUsableCapacity() / rate
	return min(max(present, lowest), highest, present*growthPerUpdate, 1)
}

// SelectReleases returns the messages of a leaf's batch of cellCount cells that it
// should release. All leaves rank messages alike, so those of one tree agree. A
// shed message is a failed attempt, which its sender retries. sharedVariance is that of relay.Release.
func (meter *Meter) SelectReleases(round uint64, messages []*message.Message, cellCount, sharedVariance, burstSize int) []*message.Message {
	count := float64(len(messages))
	treeCount := count + (float64(cellCount)-count)/meter.leafCoverShare
	attemptRate := max(count-2*math.Sqrt(count+float64(sharedVariance)), 0) / treeCount * meter.treesPerSecond
	limit := meter.capacity * float64(burstSize)
	if len(messages) == 0 || attemptRate <= limit {
		return messages
	}
	getRank := func(candidate *message.Message) float64 {
		return float64(getPriority(candidate.Fingerprint(), int(round/priorityRoundCount%priorityCount))) / (1 << 16)
	}
	slices.SortFunc(messages, func(a, b *message.Message) int { return cmp.Compare(getRank(a), getRank(b)) })
	// Retries of shed messages have high ranks, so the share alone would leave the network idle.
	share := limit / attemptRate
	releaseCount := int(math.Ceil(computeLowerBound(share * count)))
	for releaseCount < len(messages) && getRank(messages[releaseCount]) < share {
		releaseCount++
	}
	return messages[:releaseCount]
}

// computeLowerBound subtracts two standard deviations from a Poisson count, so that chance rarely has an effect.
func computeLowerBound(count float64) float64 { return max(count-2*math.Sqrt(count), 0) }
