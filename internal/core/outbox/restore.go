package outbox

import (
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// No process can tell whether its disk was restored from an older copy. So at every start,
// the stored channels stay busy until the node has caught up and has searched its log for
// broadcasts that the snapshot lacks. A channel continues after the last one found. It ends
// if the log may lack one, because a reused sequence number cannot be taken back
// (journal/restored-outbox.md).

const (
	// checkpointInterval bounds how often Snapshot.CurrentUntil alone causes a write, and so
	// the part of the log that a start has to search again.
	checkpointInterval = 10 * time.Second
	// maxScanCount is the number of log entries that one Tick searches.
	maxScanCount = 256
)

// restoration is the search for broadcasts that are newer than the stored snapshot.
type restoration struct {
	// tags are those of the snapshot's channels and of their pending broadcasts. It is
	// empty once the search has ended.
	tags      map[message.Tag]bool
	startedAt clock.Local
	// settledAt is when the last attempt of an earlier process has come back.
	settledAt clock.Local
	// position is the next entry to search. Until isPositioned, it is the log's end at the start.
	position     inbox.Position
	isPositioned bool
	// hasMissedEntries: retention removed entries before they were searched.
	hasMissedEntries bool
}

// checkpoint keeps Snapshot.CurrentUntil recent.
type checkpoint struct {
	currentUntil clock.Network
	// logEnd is the log's end at the last write, and dueAt the earliest time of the next.
	logEnd inbox.Position
	dueAt  clock.Local
}

func (outbox *Outbox) beginRestoration(snapshot Snapshot, now, settledAt clock.Local) {
	tags := map[message.Tag]bool{}
	for _, channel := range snapshot.Channels {
		if channel.hasKey() {
			tags[channel.Tag] = true
		}
	}
	for _, record := range snapshot.Records {
		if record.Receipt.State == StatePending && record.Receipt.Sequence > 1 {
			tags[record.Receipt.Tag] = true
		}
	}
	outbox.restoration = restoration{tags: tags, startedAt: now, settledAt: settledAt, position: outbox.Log.End()}
	outbox.checkpoint.currentUntil = snapshot.CurrentUntil
	if snapshot.CurrentUntil == 0 && len(tags) > 0 {
		// A snapshot of the first file version is taken to be as recent as the log.
		progress := outbox.Log.Progress()
		outbox.checkpoint.currentUntil = max(progress.CompleteUntil, progress.MissedUntil, 1)
		outbox.writer.isDirty = true
		// Its broadcasts used the first release's tree, so a later roster's limit does not cover them.
		for _, channel := range snapshot.Channels {
			if channel.hasKey() && outbox.countRemaining(channel) == 0 {
				outbox.endChannel(channel.Tag)
			}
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
	return outbox.restoration.tags[channel.Tag] && channel.hasKey()
}

// awaitsScan reports whether the log may yet show that another broadcast has pending's sequence.
func (outbox *Outbox) awaitsScan(pending *entry) bool {
	r := &outbox.restoration
	return r.tags[pending.Receipt.Tag] && (!r.isPositioned || r.position < outbox.Log.End())
}

// advanceRestoration searches new log entries, and concludes once the log is complete.
func (outbox *Outbox) advanceRestoration(now clock.Instant) {
	r := &outbox.restoration
	if len(r.tags) == 0 || !outbox.scanLog(now.Local) {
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
		if r.tags[orphan.Tag] && !outbox.hasFingerprint(orphan.Fingerprint) {
			outbox.endChannel(orphan.Tag)
		}
	}
	if r.hasMissedEntries || progress.MissedUntil > outbox.checkpoint.currentUntil {
		for tag := range r.tags {
			outbox.endChannel(tag)
		}
	}
	r.tags = nil
	outbox.writer.isDirty = outbox.writer.isDirty || slices.ContainsFunc(outbox.channels, func(channel Channel) bool {
		return channel.hasKey() && outbox.isExhausted(channel)
	})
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
		first, err := log.FindFirstAfter(outbox.checkpoint.currentUntil)
		if err != nil {
			return false
		}
		r.position, r.isPositioned = min(r.position, first), true
		r.hasMissedEntries = log.RemovedUntil() >= outbox.checkpoint.currentUntil
	}
	for range maxScanCount {
		if r.position >= log.End() {
			return true
		}
		logged, err := log.ReadMessage(r.position)
		if err != nil {
			return false
		}
		if start := log.Start(); logged == nil && r.position < start {
			r.position, r.hasMissedEntries = start, true
			continue
		}
		if logged != nil && r.tags[logged.Tag()] {
			outbox.adoptBroadcast(now, logged)
		}
		r.position++
	}
	return false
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

// advanceCheckpoint notes that the outbox knows all broadcasts of its channels until now,
// and asks for a write if the stored CurrentUntil has fallen behind the log.
func (outbox *Outbox) advanceCheckpoint(now clock.Instant) {
	if c := &outbox.checkpoint; outbox.setCurrentUntil(now.Network) && now.Local >= c.dueAt {
		c.dueAt = now.Local.Add(checkpointInterval)
		// A large network's channels also need the time as the start of an outage.
		isBehind := outbox.Log.End() != c.logEnd || outbox.Roster.IsLarge()
		outbox.writer.isDirty = outbox.writer.isDirty || outbox.hasOpenChannel() && isBehind
	}
}

// setCurrentUntil does nothing and returns false during the search, or while now may be wrong.
func (outbox *Outbox) setCurrentUntil(now clock.Network) bool {
	if len(outbox.restoration.tags) > 0 || outbox.conditions.NotReadyReason != "" {
		return false
	}
	outbox.recordOutage(Outage{outbox.checkpoint.currentUntil, now})
	outbox.checkpoint.currentUntil = now
	return true
}

// takeCheckpoint returns Snapshot.CurrentUntil for a write at now.
func (outbox *Outbox) takeCheckpoint(now clock.Local) clock.Network {
	c := &outbox.checkpoint
	if len(outbox.restoration.tags) == 0 && outbox.conditions.NotReadyReason == "" {
		c.logEnd, c.dueAt = outbox.Log.End(), now.Add(checkpointInterval)
	}
	if !outbox.hasOpenChannel() && outbox.CountPending() == 0 {
		return 0 // the time would show when the last broadcast was accepted
	}
	return c.currentUntil
}
