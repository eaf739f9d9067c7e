package sim

import (
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/lab/scenario"
)

const (
	// syncInterval is the period of the log's group commit, which takes syncDelay.
	syncInterval = 250 * time.Millisecond
	syncDelay    = 10 * time.Millisecond
	// outboxWriteDelay covers the syncs of a file and its directory.
	outboxWriteDelay = 2 * syncDelay
)

// disk is the state that outlives a process.
type disk struct {
	log       *memorylog.Log
	directory *memorylog.DirectoryStorage
	// syncingBatchCount is the directory's CountWritten when its current sync began, or 0.
	syncingBatchCount uint64
	// syncing is the state of log that the current sync makes durable.
	syncing memorylog.State
	// syncEndTime is that of the latest sync. A timer before nextSyncTime has been replaced.
	syncEndTime, nextSyncTime time.Duration
	archive                   memorylog.ArchiveStorage
	outbox                    outbox.Snapshot
	// writing is the outbox write in progress, or nil.
	writing *outbox.Snapshot
	// rosters are the peer's newest, in ascending order of serial.
	rosters []*roster.Roster
	isFull  bool
	// readErrorProbability applies to each read of the log.
	readErrorProbability float64
	// isErased: a sender was killed with an empty disk, whichever fault starts it next.
	isErased bool
	backup   backup
}

// backup is a copy of a disk's durable state. Its log is nil if the disk was empty.
type backup struct {
	log       *memorylog.Log
	state     memorylog.State
	directory *memorylog.DirectoryStorage
	outbox    outbox.Snapshot
	rosters   []*roster.Roster
}

func (disk *disk) makeBackup() {
	if disk.log != nil {
		disk.backup = backup{disk.log, disk.log.GetSyncedState(), disk.directory.Clone(), disk.outbox, disk.rosters}
	}
}

// recoverDisk puts the disk into the state that a starting process finds.
func (peer *peer) recoverDisk(state scenario.Disk) {
	disk := &peer.disk
	switch {
	case state == scenario.DiskRolledBack && disk.backup.log != nil:
		disk.log, disk.outbox, disk.rosters = disk.backup.log, disk.backup.outbox, disk.backup.rosters
		disk.log.RollBack(disk.backup.state)
		disk.directory, peer.rollbackEpoch = disk.backup.directory.Clone(), peer.simulation.operator.epoch
	case state.LosesData() || disk.log == nil:
		disk.log, disk.outbox = peer.simulation.catalog.NewLog(message.Salt(peer.random.Uint64())), outbox.Snapshot{}
		disk.rosters, disk.archive = []*roster.Roster{peer.simulation.roster}, memorylog.ArchiveStorage{}
		if disk.directory = memorylog.NewDirectoryStorage(nil); peer.startCount == 0 && peer.simulation.plan.Peers[peer.index].IsDirectory {
			disk.directory.SetKey(deriveDirectoryKey(peer.simulation.plan, peer.index, 1))
		}
	default:
		keptCount, keptBatchCount := 0, 0
		if state == scenario.DiskTorn && !disk.isFull {
			keptCount = int(peer.sampleUniform() * float64(disk.log.End()-disk.log.SyncedEnd()+1))
			keptBatchCount = int(peer.sampleUniform() * float64(disk.directory.CountWritten()-disk.directory.CountSynced()+1))
		}
		disk.log.Crash(keptCount)
		disk.directory.Crash(keptBatchCount)
		// An interrupted write is atomic, and may or may not have happened.
		if disk.writing != nil && !disk.isFull && peer.sampleUniform() < 0.5 {
			disk.outbox = *disk.writing
		}
	}
	disk.writing, disk.syncingBatchCount = nil, 0
	peer.setReadErrorProbability(disk.readErrorProbability)
	peer.recordDecisions(&disk.outbox)
}

func (peer *peer) setReadErrorProbability(probability float64) {
	disk := &peer.disk
	switch disk.readErrorProbability = probability; {
	case disk.log == nil:
	case probability == 0:
		disk.log.SetReadFault(nil)
		disk.directory.SetReadFault(nil)
	default:
		isFailing := func() bool { return peer.sampleUniform() < probability }
		disk.log.SetReadFault(isFailing)
		disk.directory.SetReadFault(isFailing)
	}
}

func (peer *peer) beginOutboxWrite(snapshot *outbox.Snapshot) {
	peer.disk.writing = snapshot
	peer.recordDecisions(snapshot)
	peer.setTimer(peer.now+outboxWriteDelay, event{kind: eventOutboxWritten})
}

func (peer *peer) finishOutboxWrite() {
	disk := &peer.disk
	if !disk.isFull {
		disk.outbox = *disk.writing
	}
	disk.writing = nil
	peer.core.HandleOutboxWritten(peer.getLocalTime(), !disk.isFull)
	peer.applyActions()
	peer.markOverdueReports()
}

// scheduleSync replaces the timer of the next sync.
func (peer *peer) scheduleSync(at time.Duration) {
	peer.disk.nextSyncTime = at
	peer.setTimer(at, event{kind: eventSyncBegin})
}

// rescheduleSync follows inbox.Log.ScheduleSync.
func (peer *peer) rescheduleSync() {
	if delay, exists := peer.disk.log.TakeSyncDelay(); exists {
		peer.scheduleSync(max(peer.now+delay, peer.disk.syncEndTime+1))
	}
}

func (peer *peer) beginSync() {
	if peer.now < peer.disk.nextSyncTime {
		return
	}
	if peer.isDirectory { // A checkpoint without listings reaches no log, and perhaps no link.
		peer.observeCheckpoints(peer.getStatus().Chain.HeadCheckpoint)
	}
	disk := &peer.disk
	if disk.syncing = disk.log.GetState(); disk.syncing != disk.log.GetSyncedState() {
		disk.syncEndTime = peer.now + syncDelay
		peer.setTimer(disk.syncEndTime, event{kind: eventSyncEnd})
	}
	peer.scheduleSync(peer.now + syncInterval)
}

func (peer *peer) finishSync() {
	disk, simulation := &peer.disk, peer.simulation
	if disk.isFull {
		disk.log.FailSync()
		return
	}
	disk.log.SyncTo(disk.syncing)
	peer.readLog()
	if maxAge := simulation.plan.Retention.MaxAge.Duration(); maxAge > 0 {
		disk.log.RetainAge(maxAge)
	}
	if simulation.maxEntryCount > 0 {
		disk.log.RetainLast(simulation.maxEntryCount)
	}
}

// beginDirectorySync starts to sync the directory's database as soon as it has a write.
func (peer *peer) beginDirectorySync() {
	if disk := &peer.disk; disk.syncingBatchCount == 0 && disk.directory.CountWritten() > disk.directory.CountSynced() {
		disk.syncingBatchCount = disk.directory.CountWritten()
		peer.setTimer(peer.now+syncDelay, event{kind: eventDirectorySyncEnd})
	}
}

func (peer *peer) finishDirectorySync() {
	disk := &peer.disk
	if disk.isFull {
		peer.setTimer(peer.now+syncInterval, event{kind: eventDirectorySyncEnd})
		return
	}
	disk.directory.SyncTo(disk.syncingBatchCount)
	disk.syncingBatchCount = 0
	peer.beginDirectorySync()
}

// getMaxEntryCount converts the retention size to entries of the plan's mean
// size. It returns 0 if there is no limit.
func getMaxEntryCount(plan *scenario.Plan) int {
	totalSize := 1
	for _, planned := range plan.Submissions {
		totalSize += planned.PayloadSize + message.MaxEncodedSize - message.MaxPayloadSize
	}
	return plan.Retention.MaxSizeMiB << 20 * len(plan.Submissions) / totalSize
}
