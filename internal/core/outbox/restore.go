package outbox

import (
	"maps"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A reused sequence number cannot be taken back, and no search proves one unused, because a colluder
// can withhold a message. So the channels of a snapshot that the driver knows to be restored end.
//
// The driver cannot notice the restoration of a whole machine. So at every other start, the stored
// channels stay busy until the node has caught up and has searched its log for broadcasts that the
// snapshot lacks. A channel continues after the last one found, and ends if the log may lack one
// (journal/restored-outbox.md, journal/bug-restored-outbox-reuses-sequence.md).

// maxScanCount is the number of log entries that one call of scanRange searches.
const maxScanCount = 256

// restoration is the search for broadcasts that are newer than the stored snapshot.
type restoration struct {
	// currentUntil has the Channel.CurrentUntil for the tags of the snapshot's channels and
	// of their pending broadcasts. It is empty once the search has ended.
	currentUntil map[message.Tag]clock.Network
	// checkedLosses is that of the snapshot.
	checkedLosses LogLosses
	// pendingTags are those of the snapshot's pending broadcasts.
	pendingTags map[message.Tag]bool
	startedAt   clock.Local
	// settledAt is when the last attempt of an earlier process has come back.
	settledAt clock.Local
	// firstReadyAt is 0 until the node has been ready.
	firstReadyAt clock.Local
	// The entries before storedEnd were in the log at the start. storedPosition is the next of them
	// to search, once isPositioned. newPosition is the next of the others.
	storedPosition, storedEnd, newPosition inbox.Position
	isPositioned                           bool
	// unsearchedUntil bounds the append times of the entries that were removed or unreadable.
	unsearchedUntil clock.Network
}

func (r *restoration) isActive() bool { return len(r.currentUntil) > 0 }

func (r *restoration) hasTag(tag message.Tag) bool { return r.currentUntil[tag] != 0 }

// getSearchStart returns Snapshot.CurrentUntil while r.isActive.
func (r *restoration) getSearchStart() clock.Network {
	return slices.Min(slices.Collect(maps.Values(r.currentUntil)))
}

// getUncheckedUntil returns the latest time of a loss that has followed the snapshot, or 0.
func (r *restoration) getUncheckedUntil(missedUntil clock.Network) (until clock.Network) {
	if r.unsearchedUntil != r.checkedLosses.RemovedUntil {
		until = r.unsearchedUntil
	}
	if missedUntil != r.checkedLosses.MissedUntil {
		until = max(until, missedUntil-1)
	}
	return until
}

func (outbox *Outbox) beginRestoration(snapshot Snapshot, now, settledAt clock.Local) {
	isFirstVersion := snapshot.CurrentUntil == 0
	if isFirstVersion {
		// A snapshot of the first file version is taken to be as recent as the log.
		progress := outbox.Log.Progress()
		snapshot.CurrentUntil = max(progress.CompleteUntil, progress.MissedUntil, 1)
	}
	currentUntil := map[message.Tag]clock.Network{}
	for _, record := range snapshot.Records {
		if record.Receipt.State == StatePending && record.Receipt.Sequence > 1 {
			currentUntil[record.Receipt.Tag] = snapshot.CurrentUntil
		}
	}
	for _, channel := range snapshot.Channels {
		switch {
		case !channel.hasKey():
		// The first version's broadcasts used the first release's tree, so a later roster's limit does not cover them.
		case snapshot.IsRestored, isFirstVersion && outbox.countRemaining(channel) == 0:
			outbox.endChannel(channel.Tag)
		default:
			currentUntil[channel.Tag] = max(snapshot.CurrentUntil, channel.CurrentUntil)
		}
	}
	end := outbox.Log.End()
	outbox.restoration = restoration{
		currentUntil: currentUntil, checkedLosses: snapshot.CheckedLosses, pendingTags: outbox.listPendingTags(),
		startedAt: now, settledAt: settledAt, storedEnd: end, newPosition: end,
	}
	outbox.writer.isDirty = outbox.writer.isDirty || isFirstVersion && outbox.restoration.isActive()
}

// extendSettlement covers the attempts that an earlier process has sent under members. A process
// starts from an older roster, which may have shorter trees and no windows.
func (outbox *Outbox) extendSettlement(members *roster.Roster) {
	r := &outbox.restoration
	releaseAt := r.startedAt.Add(schedule.NewTimetable(members.Parameters).GetMaxReleaseDelay())
	r.settledAt = max(r.settledAt, releaseAt.Add(roster.ToDuration(members.Parameters.RetryDelayMs)))
	for _, resumed := range outbox.entries {
		if resumed.burstCount == 0 && !resumed.isBurstDue {
			resumed.retryAt, resumed.recoveredRetryAt = max(resumed.retryAt, r.settledAt), max(resumed.recoveredRetryAt, r.settledAt)
		}
	}
}

// IsCheckingChannels reports whether the channels of the stored snapshot still answer busy.
func (outbox *Outbox) IsCheckingChannels() bool {
	for _, channel := range outbox.channels {
		if outbox.isUnchecked(channel) {
			return true
		}
	}
	return false
}

func (outbox *Outbox) isUnchecked(channel Channel) bool {
	return outbox.restoration.hasTag(channel.Tag) && channel.hasKey()
}

// awaitsScan reports whether the log may yet show that another broadcast has pending's sequence.
func (outbox *Outbox) awaitsScan(pending *entry) bool {
	r := &outbox.restoration
	return r.hasTag(pending.Receipt.Tag) && (!r.isPositioned || r.storedPosition < r.storedEnd || r.newPosition < outbox.Log.End())
}

// advanceRestoration searches new log entries, and concludes once the log is complete.
func (outbox *Outbox) advanceRestoration(now clock.Instant) {
	r := &outbox.restoration
	if r.firstReadyAt == 0 {
		r.firstReadyAt = outbox.readyAt.Local
	}
	if !r.isActive() || !outbox.scanLog(now.Local) {
		return
	}
	// Gossip records a time gap before it moves CompleteUntil past it.
	progress := outbox.Log.Progress()
	isComplete := now.ToLocal(progress.CompleteUntil) >= r.startedAt && outbox.conditions.isCurrent()
	if !isComplete || now.Local.Add(deadlineTolerance) < r.settledAt {
		return
	}
	// An orphan that the outbox does not know follows a broadcast that it does not know either.
	for _, orphan := range outbox.Inbox.ListOrphans() {
		if r.hasTag(orphan.Tag) && !outbox.hasFingerprint(orphan.Fingerprint) {
			outbox.endChannel(orphan.Tag)
		}
	}
	// After network time has stepped back, a stored time can be later than the start of this process.
	missedUntil, startedAt := r.getUncheckedUntil(progress.MissedUntil), now.Network.Add(r.startedAt.Sub(now.Local))
	for tag, currentUntil := range r.currentUntil {
		if missedUntil >= min(currentUntil, startedAt) {
			outbox.endChannel(tag)
		}
	}
	outbox.recordRestartOutages(now.Network)
	outbox.chargeUnreviewedAttempts()
	r.currentUntil, r.pendingTags = nil, nil
	outbox.writer.isDirty = outbox.writer.isDirty || outbox.hasOpenChannel()
}

func (outbox *Outbox) hasFingerprint(fingerprint message.Fingerprint) bool {
	for _, known := range outbox.entries {
		if message.NewFingerprint(fingerprint.Hour, known.Receipt.ID) == fingerprint {
			return true
		}
	}
	return false
}

// scanLog reports whether the search has reached the end of the log. A failed read is
// repeated at the next call.
func (outbox *Outbox) scanLog(now clock.Local) bool {
	r, log := &outbox.restoration, outbox.Log
	if !r.isPositioned {
		first, err := log.FindFirstAfter(r.getSearchStart())
		if err != nil {
			return false
		}
		r.storedPosition, r.isPositioned = first, true
		r.unsearchedUntil = max(r.unsearchedUntil, log.RemovedUntil())
	}
	hasNewEntries := !outbox.scanNewEntries(now)
	return outbox.scanRange(now, &r.storedPosition, r.storedEnd) && !hasNewEntries
}

// scanNewEntries also runs after every event, so that it finds the entries of a catch-up in memory.
func (outbox *Outbox) scanNewEntries(now clock.Local) bool {
	r := &outbox.restoration
	return !r.isActive() || outbox.scanRange(now, &r.newPosition, outbox.Log.End())
}

// scanRange advances *position, and reports whether it has reached end.
func (outbox *Outbox) scanRange(now clock.Local, position *inbox.Position, end inbox.Position) bool {
	r, log := &outbox.restoration, outbox.Log
	for count := 0; count < maxScanCount && *position < end; count++ {
		logged, err := log.ReadMessage(*position)
		var fingerprints [1]message.Fingerprint
		if err == nil && logged == nil {
			_, err = log.ReadFingerprints(*position, fingerprints[:])
		}
		switch start := log.Start(); {
		case err != nil:
			return false
		case logged == nil && *position < start:
			*position, r.unsearchedUntil = start, max(r.unsearchedUntil, log.RemovedUntil())
			continue
		case fingerprints[0] != message.Fingerprint{}: // a damaged message, not a gap
			r.unsearchedUntil = clock.Network(clock.Never)
		case logged != nil && r.hasTag(logged.Tag()):
			outbox.adoptBroadcast(now, logged)
		}
		*position++
	}
	return *position >= end
}

// adoptBroadcast moves a channel past one of its logged broadcasts. The attempts of one
// that the snapshot lacks are unknown, so it costs its whole share of the budget.
func (outbox *Outbox) adoptBroadcast(now clock.Local, logged *message.Message) {
	isForked := false
	for _, pending := range outbox.entries {
		if pending.Receipt.State != StatePending || pending.Receipt.Tag != logged.Tag() {
			continue
		}
		isForked = isForked || pending.Receipt.Sequence == logged.Sequence() && pending.Receipt.ID != logged.ID()
		if isForked {
			outbox.finish(now, pending, StateFailed)
		}
	}
	if isForked || logged.IsLast() {
		outbox.endChannel(logged.Tag())
	}
	outbox.amendChannel(logged.Tag(), func(channel *Channel) {
		if logged.Sequence() > channel.Last.Sequence {
			channel.Exposure += exposurePerBroadcast * float32(logged.Sequence()-channel.Last.Sequence)
			channel.Last = logged.Reference()
		}
	})
}
