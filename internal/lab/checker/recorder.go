package checker

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/lab/scenario"
)

const (
	forever = time.Duration(math.MaxInt64)
	// tick is the resolution of delivery times, which are rounded up.
	tick = 5 * time.Millisecond
	// In Recorder.delays, 0 means not delivered and overflowDelay refers to longDelays.
	overflowDelay = math.MaxUint16
	// neverDelivered is above every delay in ticks.
	neverDelivered = math.MaxUint32
)

// Absence is a reason for which a peer does not count. Several can hold at once.
type Absence uint8

// The reasons for absence.
const (
	AbsenceDown Absence = 1 << iota
	AbsencePaused
	// AbsenceCutOff: the peer is on the minority side of a partition.
	AbsenceCutOff
	AbsenceDiskFull
	AbsenceReadErrors
)

type interval struct{ from, until time.Duration }

func (span interval) overlaps(other interval) bool {
	return span.from < other.until && other.from < span.until
}

// channelGap stands for all messages of tag up to sequence.
type channelGap struct {
	tag      message.Tag
	sequence uint32
}

// channelHead is the delivered message of a channel with the highest sequence.
type channelHead struct {
	number   int32
	sequence uint32
}

// inversion is a delivery of number after that of a message with no lower sequence.
type inversion struct{ number, deliveredFirst int32 }

// skipAfterRemoval is a channel's first delivery after a retention gap that ends at removedUntil, without its predecessor.
type skipAfterRemoval struct {
	delivered    *Message
	removedUntil time.Duration
}

// release is the moment at which a peer handed a submission to gossip or to its application.
type release struct {
	number int
	at     time.Duration
}

// Recorder records the presence of one peer and what its application reads. It
// takes 17 bits per submission and 8 bytes per channel, and ignores the
// deliveries of an adversarial peer.
type Recorder struct {
	plan     *scenario.Plan
	isHonest bool
	// hasBudget: the peer has a download budget, so checkSkips applies to it in place of P1.
	hasBudget bool

	absentFor Absence
	absences  []interval
	// hasRestarted: the latest absence includes AbsenceDown.
	hasRestarted bool
	// cutOffs are the intervals of AbsenceCutOff, hindrances those of all others, and stops those of AbsenceDown and AbsencePaused.
	cutOffs, hindrances, stops []interval
	// headTimesInCuts are the arguments of RecordHeadInCut.
	headTimesInCuts []time.Duration
	logResets       []time.Duration
	floorClaims     []floorClaim

	// delays holds, by submission number, the ticks from the planned time of the
	// submission to its first delivery in any log.
	delays     []uint16
	longDelays map[int]uint32
	releases   []release
	// redeliveries are the deliveries in a later log.
	redeliveries []release
	// skipsAfterRemoval are checked at the end, when their predecessors' receipts are known.
	skipsAfterRemoval []skipAfterRemoval

	// These describe the current log.
	isLogged    []uint64
	heads       []channelHead
	timeGaps    []interval
	channelGaps []channelGap
	// removedUntil is the end of the latest retention gap, or -forever. isContinued has the tag indexes that were delivered since.
	removedUntil time.Duration
	isContinued  map[int]bool
	// colluderSequences has the highest delivered sequence by Message.tagIndex.
	colluderSequences []uint32
	skippedAt         map[message.ID]time.Duration
	gapSuffixes       []gapSuffix
	// delivered and gaps are positions of epoch.
	delivered, gaps chain.RangeSet
	epoch           chain.EpochID

	inversions                                                       []inversion
	deliveryCount, duplicateCount, corruptCount, skipCount, gapCount int
	repeatedSkipCount                                                int
	colluderDisorder                                                 finding

	// Neighbors in Checker.recorders are written by different cores.
	_ cpu.CacheLinePad
}

// BeginAbsence records that cause holds from at on.
func (recorder *Recorder) BeginAbsence(at time.Duration, cause Absence) {
	recorder.hasRestarted = cause&AbsenceDown != 0 || recorder.hasRestarted && recorder.absentFor != 0
	recorder.setAbsence(at, recorder.absentFor|cause)
}

// EndAbsence records that cause no longer holds. A driver calls it with
// AbsenceDown whenever it starts the peer, the first time included.
func (recorder *Recorder) EndAbsence(at time.Duration, cause Absence) {
	isReturning := recorder.absentFor != 0 && recorder.absentFor&^cause == 0
	recorder.setAbsence(at, recorder.absentFor&^cause)
	if last := len(recorder.absences) - 1; isReturning && !recorder.hasRestarted && at < recorder.absences[last].from+minAbsence {
		recorder.absences = recorder.absences[:last]
	}
}

func (recorder *Recorder) setAbsence(at time.Duration, causes Absence) {
	update := func(intervals *[]interval, mask Absence) {
		switch wasAbsent, isAbsent := recorder.absentFor&mask != 0, causes&mask != 0; {
		case isAbsent && !wasAbsent:
			*intervals = append(*intervals, interval{at, forever})
		case wasAbsent && !isAbsent:
			(*intervals)[len(*intervals)-1].until = at
		}
	}
	update(&recorder.absences, ^Absence(0))
	update(&recorder.cutOffs, AbsenceCutOff)
	update(&recorder.hindrances, ^AbsenceCutOff)
	update(&recorder.stops, AbsenceDown|AbsencePaused)
	recorder.absentFor = causes
}

// BeginLog records a restart with an empty or rolled-back disk. The driver then
// records the new log from its first entry, including those that a rollback kept.
func (recorder *Recorder) BeginLog(at time.Duration) {
	recorder.logResets = append(recorder.logResets, at)
	clear(recorder.isLogged)
	clear(recorder.heads)
	clear(recorder.skippedAt)
	clear(recorder.colluderSequences)
	recorder.timeGaps, recorder.channelGaps, recorder.gapSuffixes = nil, nil, nil
	recorder.removedUntil, recorder.isContinued = -forever, nil
}

// RecordRelease records that the peer has handed a message to gossip. For a driver
// that cannot observe this, the first delivery at any honest peer stands in.
func (recorder *Recorder) RecordRelease(at time.Duration, released *Message) {
	if recorder.isHonest && released.Number >= 0 {
		recorder.releases = append(recorder.releases, release{released.Number, at})
	}
}

// RecordDelivery records the next entry of the peer's log, when it is readable.
func (recorder *Recorder) RecordDelivery(at time.Duration, delivered *Message) {
	if !recorder.isHonest {
		return
	}
	if delivered.Number == ColluderNumber {
		recorder.recordColluderOrder(at, delivered)
		return
	}
	recorder.deliveryCount++
	number := delivered.Number
	if number == scenario.None {
		recorder.corruptCount++
		return
	}
	if recorder.delays == nil {
		recorder.delays = make([]uint16, len(recorder.plan.Submissions))
		recorder.isLogged = make([]uint64, len(recorder.delays)/64+1)
		// Write the fresh pages first: a read would map the shared zero page, and
		// replacing that interrupts every core.
		clear(recorder.delays)
		clear(recorder.isLogged)
		recorder.heads = make([]channelHead, recorder.plan.ChannelCount)
		recorder.longDelays = map[int]uint32{}
	}
	if recorder.hasLogged(number) {
		recorder.duplicateCount++
		return
	}
	recorder.isLogged[number/64] |= 1 << (number % 64)
	if recorder.delays[number] == 0 {
		ticks := max(1, (at-delivered.plannedAt+tick-1)/tick)
		recorder.delays[number] = uint16(min(ticks, overflowDelay))
		if ticks >= overflowDelay {
			recorder.longDelays[number] = uint32(ticks)
		}
	} else {
		recorder.redeliveries = append(recorder.redeliveries, release{number, at})
	}
	if delivered.tagIndex != scenario.None {
		recorder.recordChannelOrder(delivered)
	}
}

func (recorder *Recorder) recordChannelOrder(delivered *Message) {
	for delivered.tagIndex >= len(recorder.heads) {
		recorder.heads = append(recorder.heads, channelHead{})
	}
	head := &recorder.heads[delivered.tagIndex]
	if delivered.sequence <= head.sequence {
		// Only the final analysis knows whether the sender forked the channel.
		recorder.inversions = append(recorder.inversions, inversion{int32(delivered.Number), head.number})
		return
	}
	isAfterSilentGap := recorder.isSilentSkip(delivered, head.sequence)
	switch isFirstAfterRemoval := recorder.isContinued != nil && !recorder.isContinued[delivered.tagIndex]; {
	case recorder.hasChannelGap(delivered.tag, delivered.sequence), isAfterSilentGap && !isFirstAfterRemoval:
		recorder.skipCount++
	case isAfterSilentGap:
		recorder.skipsAfterRemoval = append(recorder.skipsAfterRemoval, skipAfterRemoval{delivered, recorder.removedUntil})
	}
	if recorder.isContinued != nil {
		recorder.isContinued[delivered.tagIndex] = true
	}
	*head = channelHead{int32(delivered.Number), delivered.sequence}
}

func (recorder *Recorder) isSilentSkip(delivered *Message, lastSequence uint32) bool {
	return delivered.sequence > lastSequence+1 && !recorder.hasChannelGap(delivered.tag, delivered.sequence-1)
}

// RecordTimeGap records an entry which says that messages that the network
// delivered between from and until may be missing.
func (recorder *Recorder) RecordTimeGap(from, until time.Duration) {
	recorder.timeGaps = append(recorder.timeGaps, interval{from, until})
	if until > 0 { // a peer that starts during the warm-up has missed nothing
		recorder.gapCount++
	}
}

// RecordRetentionGap records that the node removed entries that the application
// had not read by at.
func (recorder *Recorder) RecordRetentionGap(at time.Duration) {
	recorder.RecordTimeGap(-forever, at)
	recorder.removedUntil, recorder.isContinued = at, map[int]bool{}
}

// RecordChannelGap records an entry which says that the messages of tag up to
// sequence will not be delivered.
func (recorder *Recorder) RecordChannelGap(tag message.Tag, sequence uint32) {
	recorder.channelGaps = append(recorder.channelGaps, channelGap{tag, sequence})
	if !recorder.hasBudget { // There it follows a skip, and excuses no missing delivery.
		recorder.gapCount++
	}
}

// RecordBlockedGap records an entry which says that a channel is blocked. It excuses no missing delivery.
func (recorder *Recorder) RecordBlockedGap() { recorder.gapCount++ }

func (recorder *Recorder) hasLogged(number int) bool {
	return recorder.isLogged != nil && recorder.isLogged[number/64]&(1<<(number%64)) != 0
}

func (recorder *Recorder) hasChannelGap(tag message.Tag, sequence uint32) bool {
	return slices.ContainsFunc(recorder.channelGaps, func(gap channelGap) bool { return gap.sequence >= sequence && gap.tag == tag })
}

// hasGapFor reports whether the current log has a gap that covers an accepted broadcast.
func (recorder *Recorder) hasGapFor(record *broadcast) bool {
	return recorder.hasTimeGapFor(record) || recorder.hasSkipped(record.receipt.id) ||
		!recorder.hasBudget && recorder.hasChannelGap(record.receipt.tag, record.receipt.sequence)
}

func (recorder *Recorder) hasTimeGapFor(record *broadcast) bool {
	// The conversion to true time misses a lag of network time that has ended since.
	coversListing := func(gap gapSuffix) bool { return gap.from < record.listedTime && record.listedTime <= gap.floorTime }
	return slices.ContainsFunc(recorder.timeGaps, interval{record.submittedAt, record.acceptedAt + DeliveryDeadline}.overlaps) ||
		slices.ContainsFunc(recorder.gapSuffixes, coversListing)
}

// getDelay returns the ticks from a submission's planned time to its first delivery.
func (recorder *Recorder) getDelay(number int) uint32 {
	switch {
	case recorder.delays == nil || recorder.delays[number] == 0:
		return neverDelivered
	case recorder.delays[number] == overflowDelay:
		return recorder.longDelays[number]
	}
	return uint32(recorder.delays[number])
}

func (recorder *Recorder) isPresentThroughout(span interval) bool {
	return !slices.ContainsFunc(recorder.absences, span.overlaps)
}

func (recorder *Recorder) isRunningThroughout(span interval) bool {
	return !slices.ContainsFunc(recorder.stops, span.overlaps)
}

// countsFor reports whether P1 applies to the peer for an accepted broadcast.
func (recorder *Recorder) countsFor(record *broadcast) bool {
	return recorder.isPresentThroughout(record.getDeadlineSpan())
}

func (recorder *Recorder) hasResetLog(span interval) bool {
	return slices.ContainsFunc(recorder.logResets, func(at time.Duration) bool { return span.from <= at && at <= span.until })
}
