package inboxlog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskio"
)

// progressInterval is the least time between two saves of a Progress that nothing awaits. It leaves
// time for the syncs within the 30 s that inbox.Log allows.
const progressInterval = 25 * time.Second

// progressVersion is the argument of the call of SetProgress with the number serial, from 1.
type progressVersion struct {
	value  *inbox.Progress
	serial uint64
}

// progressState follows a Progress from unsynced through storable and the manifest to stored. diskLog.mutex guards it.
type progressState struct {
	// unsynced has the oldest and the newest version that await the sync of their entries, and storable is the one before them.
	unsynced []progressVersion
	storable progressVersion
	// stagedSerial is the version in the manifest, since saveTime.
	lastSerial, urgentSerial, stagedSerial uint64
	saveTime                               time.Time
	stored                                 *inbox.Progress
	// rosterSerial is the highest Progress.RosterSerial that was set, and savedRosterSerial that of the durable manifest.
	rosterSerial, savedRosterSerial uint64
}

func (state *progressState) getStorable() *inbox.Progress {
	return cmp.Or(state.storable.value, state.stored)
}

func (log *diskLog) StoredProgress() *inbox.Progress {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.progress.stored
}

func (log *diskLog) SetProgress(progress *inbox.Progress, isUrgent bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	state := &log.progress
	state.rosterSerial = max(state.rosterSerial, progress.RosterSerial)
	if state.lastSerial++; isUrgent {
		state.urgentSerial = state.lastSerial
	}
	state.unsynced = append(state.unsynced[:min(len(state.unsynced), 1)], progressVersion{progress, state.lastSerial})
	log.updateStorableProgressLocked()
}

func (log *diskLog) updateStorableProgressLocked() {
	for state := &log.progress; len(state.unsynced) > 0 && state.unsynced[0].value.LogEnd <= log.root.getSyncedEnd(); {
		state.storable = state.unsynced[0]
		state.unsynced = slices.Delete(state.unsynced, 0, 1)
		if log.maintenanceSignal.send(); state.urgentSerial > state.stagedSerial {
			log.urgentMaintenanceSignal.send()
		}
	}
}

// saveRosterSerial precedes a commit, whose entries may have arrived under a roster that the node cannot store.
func (log *diskLog) saveRosterSerial() error {
	log.mutex.Lock()
	isSaved := log.progress.savedRosterSerial >= log.progress.rosterSerial
	log.mutex.Unlock()
	if isSaved {
		return nil
	}
	return log.writeManifest()
}

// extendProgress lets retention free a full disk on which the entries of the next Progress do not fit. It
// makes early keys of the synced entries after the storable one, exactly as a restarted inbox does.
func (log *diskLog) extendProgress() error {
	log.mutex.Lock()
	previous, end, isBlocked := log.progress.getStorable(), log.root.getSyncedEnd(), diskio.IsDiskFull(log.commitErr) && len(log.progress.unsynced) > 0
	log.mutex.Unlock()
	if !isBlocked || end == previous.LogEnd || len(previous.EarlyKeys)+int(end-previous.LogEnd) > inbox.MaxEarlyKeyCount {
		return nil
	}
	extended := *previous
	extended.LogEnd, extended.EarlyKeys = end, slices.Clone(previous.EarlyKeys)
	err := log.visitSummaries(previous.LogEnd, end, func(position inbox.Position, entry indexEntry) {
		if entry.kind == kindMessage || entry.kind == kindReplica {
			extended.EarlyKeys = append(extended.EarlyKeys, inbox.EarlyKey{Fingerprint: entry.fingerprint, Position: position, IsPooled: true})
		}
	})
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err == nil && log.progress.getStorable() == previous {
		log.progress.storable.value = &extended
	}
	return err
}

// getProgressDelay returns the time until the storable Progress is due.
func (log *diskLog) getProgressDelay() time.Duration {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	switch state := &log.progress; {
	case state.getStorable() == state.stored:
		return math.MaxInt64
	case state.urgentSerial > state.stagedSerial, log.root.progress != state.stored,
		log.getRetainedStartLocked(state.storable.value) > log.getRetainedStartLocked(state.stored):
		return 0
	default:
		return progressInterval - time.Since(state.saveTime)
	}
}

func (log *diskLog) saveProgressIfDue() error {
	if log.getProgressDelay() > 0 {
		return nil
	}
	if err := log.stageProgress(); err != nil {
		return err
	}
	return log.writeManifest()
}

// stageProgress syncs the checkpoints, and then puts them and the storable Progress into the next manifest.
func (log *diskLog) stageProgress() error {
	log.mutex.Lock()
	version := progressVersion{log.progress.getStorable(), log.progress.storable.serial}
	log.mutex.Unlock()
	ranges, err := log.syncCheckpoints()
	if err != nil {
		return err
	}
	log.saveRenewed()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.root.progress, log.root.checkpointRanges = version.value, ranges
	log.progress.stagedSerial, log.progress.saveTime = version.serial, time.Now()
	return nil
}

// estimateProgressSize returns the encoded size of progress without its fixed fields.
func estimateProgressSize(progress *inbox.Progress) int {
	size := binary.Size(progress.Done) + binary.Size(progress.Gaps) + binary.Size(progress.EarlyKeys) +
		binary.Size(progress.RetentionMarks) + binary.Size(progress.OpenGaps) + binary.Size(progress.Migrated.ChannelGaps) + binary.Size(progress.Migrated.Offered)
	size += binary.Size(progress.EvictedKeys) + binary.Size(progress.Void.Unlisted) + len(progress.Epoch.Bytes()) + len(progress.Void.Own.Epoch.Bytes()) + len(progress.Void.Loss.Epoch.Bytes())
	size += binary.Size(progress.Forks.Skipped) + binary.Size(progress.Forks.Resumptions) + binary.Size(progress.CatchUps)
	if progress.Head != nil {
		size += len(progress.Head.Bytes())
	}
	return size
}
