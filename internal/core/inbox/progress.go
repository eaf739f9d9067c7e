package inbox

import (
	"slices"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// saveInterval is the period of Log.SetProgress. It bounds only the work of a restart.
const saveInterval = 5 * time.Second

// persistence is the state of saving and restoring Progress.
type persistence struct {
	// unrestoredKeys, and the log's entries from tailCursor to tailEnd, have yet to become early keys.
	unrestoredKeys      []EarlyKey
	tailCursor, tailEnd Position
	// isHeadStale: the store has later checkpoints than the head.
	isHeadStale  bool
	nextSaveAt   clock.Local
	isSaveUrgent bool
	// forgottenHour is the last value passed to Log.ForgetHoursBefore.
	forgottenHour message.Hour
	// rosterSerial is the highest argument of RaiseRosterSerial.
	rosterSerial uint64
}

func (inbox *Inbox) restoreProgress(stored *Progress) {
	inbox.done, inbox.gaps, inbox.retention = slices.Clone(stored.Done), slices.Clone(stored.Gaps), slices.Clone(stored.RetentionMarks)
	inbox.completeUntil, inbox.barHour, inbox.migrated = stored.CompleteUntil, stored.BarHour, stored.Migrated.clone()
	inbox.openGaps, inbox.earlyKeys.evicted = slices.Clone(stored.OpenGaps), slices.Clone(stored.EvictedKeys)
	inbox.skips.mayHaveSkips, inbox.skips.end, inbox.void = stored.MayHaveSkips, stored.SkipEnd, stored.Void.clone()
	inbox.skips.afterGap.Add(chain.Range{End: stored.SkipEnd})
	inbox.forks = stored.Forks.clone()
	logEnd := inbox.Log.End()
	inbox.persistence = persistence{unrestoredKeys: stored.EarlyKeys, tailCursor: stored.LogEnd, tailEnd: logEnd}
	inbox.persistence.isHeadStale = stored.Epoch != nil && inbox.Chain.GetStoredEnd() > inbox.Chain.Head().Listed.End
	if inbox.history = (historyOrder{catchUps: slices.Clone(stored.CatchUps), liveLogEnd: logEnd}); len(stored.CatchUps) > 0 {
		inbox.history.end = stored.CatchUps[len(stored.CatchUps)-1].End
	}
	inbox.restoreHistory()
	inbox.replication.logEnd = logEnd
}

// IsRestoring reports whether the inbox still reads what an earlier process has delivered. It takes nothing meanwhile.
func (inbox *Inbox) IsRestoring() bool {
	return len(inbox.persistence.unrestoredKeys) > 0 || inbox.persistence.tailCursor < inbox.persistence.tailEnd || inbox.persistence.isHeadStale
}

// restoreTail takes the entries after the stored Progress for early deliveries, and reports whether it has finished.
func (inbox *Inbox) restoreTail() bool {
	state := &inbox.persistence
	for _, key := range state.unrestoredKeys {
		inbox.restoreEarlyKey(key)
	}
	state.unrestoredKeys = nil
	for state.tailCursor < state.tailEnd {
		fingerprints := make([]message.Fingerprint, min(state.tailEnd-state.tailCursor, 256))
		count, err := inbox.Log.ReadFingerprints(state.tailCursor, fingerprints)
		for _, fingerprint := range fingerprints[:count] {
			if fingerprint != (message.Fingerprint{}) {
				inbox.restoreEarlyKey(EarlyKey{fingerprint, state.tailCursor, true})
			}
			state.tailCursor++
		}
		if err != nil {
			return false
		}
	}
	return !state.isHeadStale || inbox.restoreHead()
}

// restoreHead continues from the last stored checkpoint. After a restart of all holders, a new epoch
// would otherwise start from the older head in their Progress, and void accepted messages.
func (inbox *Inbox) restoreHead() bool {
	checkpoint, err := inbox.Chain.ReadCheckpoint(inbox.Chain.GetStoredEnd() - 1)
	if checkpoint != nil {
		previous := inbox.Chain.GetHeadCheckpoint()
		if result, _ := inbox.Chain.AddCheckpoint(clock.Instant{}, checkpoint); result == follower.ResultHead { // An invalid one changes nothing.
			inbox.recordSkip(previous)
		}
		inbox.restoreHistory()
	}
	inbox.persistence.isHeadStale = err != nil
	return err == nil
}

func (inbox *Inbox) restoreEarlyKey(key EarlyKey) {
	switch short := inbox.GetKey(key.Fingerprint).Short; {
	case inbox.pool.byShort[short] != nil:
	case key.IsPooled && inbox.HasPoolRoom(true):
		inbox.earlyKeys.take(short)
		inbox.insertPooled(&Entry{Fingerprint: key.Fingerprint, position: key.Position, isDelivered: true, isRestored: true})
	default:
		inbox.earlyKeys.add(short, EarlyKey{Fingerprint: key.Fingerprint, Position: key.Position})
	}
}

// SetRoster takes the roster that has come into force. It stores the progress, so that no restart takes a time before its activation.
func (inbox *Inbox) SetRoster(next *roster.Roster) {
	if inbox.Roster = next; !inbox.IsRestoring() {
		inbox.saveProgress(true)
	}
}

// RaiseRosterSerial says that further messages may come from a network with that roster, which the node lacks.
func (inbox *Inbox) RaiseRosterSerial(serial uint64) {
	if serial > inbox.persistence.rosterSerial && !inbox.IsRestoring() {
		inbox.persistence.rosterSerial = serial
		inbox.saveProgress(true)
	}
}

func (inbox *Inbox) saveProgressIfDue() {
	if state := &inbox.persistence; state.isSaveUrgent || inbox.now.Local >= state.nextSaveAt {
		inbox.saveProgress(state.isSaveUrgent)
		state.isSaveUrgent = false
	}
}

// StoreProgress has the log store the present Progress at once.
func (inbox *Inbox) StoreProgress() {
	if !inbox.IsRestoring() && inbox.change.epoch == nil {
		inbox.saveProgress(true)
	}
}

func (inbox *Inbox) saveProgress(isUrgent bool) {
	inbox.persistence.nextSaveAt = inbox.now.Local.Add(saveInterval)
	earlyKeys := slices.Clone(inbox.earlyKeys.list())
	for _, entry := range inbox.pool.queue {
		if entry.IsPooled() && entry.isDelivered {
			earlyKeys = append(earlyKeys, EarlyKey{entry.Fingerprint, entry.position, true})
		}
	}
	inbox.Log.SetProgress(&Progress{
		LogEnd: inbox.Log.End(), Epoch: inbox.Chain.Epoch(), Head: inbox.Chain.GetHeadCheckpoint(), Unverified: inbox.Chain.GetUnverified(),
		Done: slices.Clone(inbox.done), Gaps: slices.Clone(inbox.gaps), CompleteUntil: inbox.completeUntil, BarHour: inbox.barHour,
		OpenGaps: slices.Clone(inbox.openGaps), EarlyKeys: earlyKeys, RetentionMarks: slices.Clone(inbox.retention),
		Migrated: inbox.migrated.clone(), MayHaveSkips: inbox.skips.mayHaveSkips, SkipEnd: inbox.skips.end, Void: inbox.void.clone(),
		EvictedKeys: slices.Clone(inbox.earlyKeys.evicted), Forks: inbox.forks.clone(), CatchUps: slices.Clone(inbox.history.catchUps),
		RosterSerial: max(inbox.Roster.Serial, inbox.persistence.rosterSerial, inbox.Log.StoredProgress().RosterSerial),
	}, isUrgent)
}
