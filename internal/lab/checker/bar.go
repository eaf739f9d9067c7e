package checker

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// gapSuffix is a time gap of one log, with the deliveries up to the next one.
type gapSuffix struct {
	from, floorTime clock.Network
	deliveries      []versionDelivery
}

type versionDelivery struct {
	at     time.Duration
	number int32
	hour   message.Hour
}

// RecordDeliveredHour follows RecordDelivery with the signed hour of the delivered version.
func (recorder *Recorder) RecordDeliveredHour(at time.Duration, delivered *Message, hour message.Hour) {
	if count := len(recorder.gapSuffixes); count > 0 && recorder.isHonest && delivered.Number >= 0 {
		suffix := &recorder.gapSuffixes[count-1]
		suffix.deliveries = append(suffix.deliveries, versionDelivery{at, int32(delivered.Number), hour})
	}
}

// checkBars checks the half of invariant 6 that concerns the bar. A delivery had no position if it
// precedes the listing, or if the node has given that position up. Without checkpoints, one is permitted after verdictTimeout.
func (checker *Checker) checkBars(report *Report, placements []placement) {
	var found finding
	lastEpoch := checker.chain.epochs[len(checker.chain.epochs)-1]
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		for _, suffix := range recorder.gapSuffixes {
			header := checker.chain.findFloor(suffix.floorTime)
			givenUp := chain.Range{End: min(header.Floor, lastEpoch.GetValidEnd(recorder.epoch))}
			for _, delivery := range suffix.deliveries {
				placed := placements[delivery.number]
				isInGap := placed.isListed && givenUp.Contains(placed.position) && recorder.gaps.Contains(placed.position)
				isOverdue := delivery.at >= checker.broadcasts[delivery.number].submittedAt+verdictTimeout
				if !placed.isAmbiguous && delivery.hour < header.BarHour && (delivery.at < placed.listedAt || isInGap) && (!isOverdue || checker.hasCheckpoints(recorder, delivery.at)) {
					found.add(1, "peer %d, broadcast %d", peer, delivery.number)
				}
			}
		}
	}
	report.addViolation("I6", "deliveries without a position below the bar of a gap", found)
}

// hasCheckpoints reports whether a peer and all directories had no fault in the DeliveryDeadline before at, and the chain no pause.
func (checker *Checker) hasCheckpoints(recorder *Recorder, at time.Duration) bool {
	const maxPause = 3 * time.Second // A head is stale after twice that.
	span := interval{at - DeliveryDeadline, at}
	times := []time.Duration{span.from, span.until}
	isFaulty := func(directory chain.Directory) bool {
		return checker.plan.Peers[directory.Member].IsAdversary || !checker.recorders[directory.Member].isPresentThroughout(span)
	}
	for _, signed := range checker.chain.checkpoints {
		if span.from < signed.at && signed.at < span.until && !slices.ContainsFunc(checker.chain.epochs[signed.Epoch-1].GetTerm().Directories, isFaulty) {
			times = append(times, signed.at)
		}
	}
	slices.Sort(times)
	for index, later := range times[1:] {
		if later-times[index] > maxPause {
			return false
		}
	}
	return recorder.isPresentThroughout(span)
}

// findFloor returns the first header with floorTime. It returns the zero header for the gap of an epoch, which gives up no position.
func (record *chainRecord) findFloor(floorTime clock.Network) chain.Header {
	isEpochGap := slices.ContainsFunc(record.epochs, func(signed signedEpoch) bool {
		return signed.Base.FloorTime == floorTime && floorTime > signed.Base.Time
	})
	index := slices.IndexFunc(record.checkpoints, func(signed signedCheckpoint) bool { return signed.FloorTime == floorTime })
	if isEpochGap || index < 0 {
		return chain.Header{}
	}
	return record.checkpoints[index].Header
}
