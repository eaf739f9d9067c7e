package checker

import (
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/format/roster"
)

// blockSize is the number of broadcasts analyzed in one pass over the recorders:
// one cache line of each recorder's delays.
const blockSize = 32

// reach summarizes the deliveries of one broadcast at honest peers.
type reach struct {
	// deliveredCount counts first deliveries, and measuredCount those within the
	// plan's measurement interval.
	deliveredCount, measuredCount int
	// firstAt is the time of the first of them, or forever.
	firstAt time.Duration
	// releasedAt is that of the first Recorder.RecordRelease, and at most firstAt.
	releasedAt time.Duration
	// The remaining fields are set for a stored broadcast only. countedCount is
	// the number of peers that count for it, of which missedCount never delivered.
	countedCount, missedCount int
	// isSubstituted: no peer counts, as around a restart of the whole network, so
	// the peers that were running at the acceptance stand in.
	isSubstituted bool
	// reachedAt is when ReachPercent of them had delivered, or forever.
	reachedAt time.Duration
	spread    spread
	// lastPeer was the last of them to deliver, or never did.
	lastPeer roster.Index
}

// forEachInParallel calls work for each index below count, on all cores. Each
// goroutine gets its own work function from newWork.
func forEachInParallel(count int, newWork func() func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			work := newWork()
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				work(index)
			}
		})
	}
	group.Wait()
}

// computeReaches returns the reach of every submission.
func (checker *Checker) computeReaches() []reach {
	reaches := make([]reach, len(checker.broadcasts))
	forEachInParallel((len(reaches)+blockSize-1)/blockSize, func() func(int) {
		var countedDelays [blockSize][]uint32
		return func(block int) {
			first := block * blockSize
			checker.computeBlock(first, reaches[first:min(first+blockSize, len(reaches))], &countedDelays)
		}
	})
	for index := range checker.recorders {
		for _, released := range checker.recorders[index].releases {
			reaches[released.number].releasedAt = min(reaches[released.number].releasedAt, released.at)
		}
	}
	return reaches
}

func (checker *Checker) computeBlock(first int, reaches []reach, countedDelays *[blockSize][]uint32) {
	plan := checker.plan
	var spans [blockSize]interval
	var longestDelays [blockSize]uint32
	for offset := range reaches {
		reaches[offset].firstAt = checker.findFirstDelivery(first + offset)
		reaches[offset].releasedAt = reaches[offset].firstAt
		spans[offset] = checker.findCountingSpan(first+offset, reaches[offset].firstAt)
	}
	for index := range checker.recorders {
		recorder := &checker.recorders[index]
		if !recorder.isHonest {
			continue
		}
		for offset := range reaches {
			number, result := first+offset, &reaches[offset]
			delay := recorder.getDelay(number)
			if delay != neverDelivered {
				result.deliveredCount++
				if at := checker.toTime(number, delay); at > plan.MeasureFrom && at <= plan.MeasureUntil {
					result.measuredCount++
				}
			}
			if checker.broadcasts[number].isStored() && !recorder.hasBudget && recorder.isPresentThroughout(spans[offset]) {
				countedDelays[offset] = append(countedDelays[offset], delay)
				if delay >= longestDelays[offset] {
					longestDelays[offset], result.lastPeer = delay, roster.Index(index)
				}
			}
		}
	}
	for offset := range reaches {
		delays, result := countedDelays[offset], &reaches[offset]
		if len(delays) == 0 && checker.broadcasts[first+offset].isStored() {
			delays, result.isSubstituted = checker.listSubstituteDelays(first+offset, spans[offset]), true
		}
		result.countedCount, result.missedCount = len(delays), len(delays)-countUpTo(delays, neverDelivered-1)
		result.reachedAt, result.spread = forever, checker.computeSpread(first+offset, delays)
		if requiredCount := max(1, countRequired(len(delays))); len(delays)-result.missedCount >= requiredCount {
			result.reachedAt = checker.toTime(first+offset, findSmallest(delays, requiredCount))
		}
		countedDelays[offset] = delays[:0]
	}
}

// findCountingSpan returns the interval throughout which a peer must be present to count for
// a stored broadcast. Without an acceptance, the first delivery stands in for it.
func (checker *Checker) findCountingSpan(number int, firstAt time.Duration) interval {
	record := checker.broadcasts[number]
	switch {
	case record.outcome == outcomeAccepted:
	case firstAt == forever:
		record.acceptedAt = record.storedAt
	default:
		record.acceptedAt = firstAt
	}
	return record.getDeadlineSpan()
}

func (checker *Checker) findFirstDelivery(number int) time.Duration {
	leastDelay := uint32(neverDelivered)
	for index := range checker.recorders {
		leastDelay = min(leastDelay, checker.recorders[index].getDelay(number))
	}
	if leastDelay == neverDelivered {
		return forever
	}
	return checker.toTime(number, leastDelay)
}

// listSubstituteDelays returns the delays of the honest peers that were running at the
// acceptance, or first delivery, from which span was derived.
func (checker *Checker) listSubstituteDelays(number int, span interval) []uint32 {
	var delays []uint32
	at := span.from + UptimeBeforeAcceptance
	for index := range checker.recorders {
		if recorder := &checker.recorders[index]; recorder.isHonest && !recorder.hasBudget && recorder.isRunningThroughout(interval{at, at}) {
			delays = append(delays, recorder.getDelay(number))
		}
	}
	return delays
}

func (checker *Checker) toTime(number int, delay uint32) time.Duration {
	return checker.plan.Submissions[number].At + time.Duration(delay)*tick
}

// findSmallest returns the rank-th smallest delay, counted from 1, by a search
// over values. That takes about 13 sequential passes, far less than a sort.
func findSmallest(delays []uint32, rank int) uint32 {
	limit := uint32(DeliveryDeadline / tick)
	for countUpTo(delays, limit) < rank {
		limit *= 2
	}
	return uint32(sort.Search(int(limit), func(delay int) bool { return countUpTo(delays, uint32(delay)) >= rank }))
}

func countUpTo(delays []uint32, limit uint32) int {
	count := 0
	for _, delay := range delays {
		if delay <= limit {
			count++
		}
	}
	return count
}
