package sim

import (
	"time"

	"treecast/internal/core/inbox"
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
	log *memorylog.Log
	// watermark is outside the data directory, like the keys, so it survives every fault.
	watermark inbox.Watermark
	// syncing is the state of log that the current sync makes durable.
	syncing memorylog.State
	outbox  outbox.Snapshot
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
	log     *memorylog.Log
	state   memorylog.State
	outbox  outbox.Snapshot
	rosters []*roster.Roster
}

func (disk *disk) makeBackup() {
	if disk.log != nil {
		disk.backup = backup{disk.log, disk.log.GetSyncedState(), disk.outbox, disk.rosters}
	}
}

// recoverDisk puts the disk into the state that a starting process finds.
func (peer *peer) recoverDisk(state scenario.Disk) {
	disk := &peer.disk
	switch {
	case state == scenario.DiskRolledBack && disk.backup.log != nil:
		disk.log, disk.outbox, disk.rosters = disk.backup.log, disk.backup.outbox, disk.backup.rosters
		disk.log.RollBack(disk.backup.state)
	case state.LosesData() || disk.log == nil:
		disk.log, disk.outbox = peer.simulation.catalog.NewLog(message.Salt(peer.random.Uint64())), outbox.Snapshot{}
		disk.rosters = []*roster.Roster{peer.simulation.roster}
	default:
		keptCount := 0
		if state == scenario.DiskTorn && !disk.isFull {
			keptCount = int(peer.sampleUniform() * float64(disk.log.End()-disk.log.SyncedEnd()+1))
		}
		disk.log.Crash(keptCount)
		// An interrupted write is atomic, and may or may not have happened.
		if disk.writing != nil && !disk.isFull && peer.sampleUniform() < 0.5 {
			disk.outbox = *disk.writing
		}
	}
	disk.writing = nil
	peer.setReadErrorProbability(disk.readErrorProbability)
	disk.watermark.Observe(disk.log.GetLoggedUntil())
	disk.log.SetLostUntil(disk.watermark.LostUntil)
	peer.recordDecisions(&disk.outbox)
}

func (peer *peer) setReadErrorProbability(probability float64) {
	disk := &peer.disk
	switch disk.readErrorProbability = probability; {
	case disk.log == nil:
	case probability == 0:
		disk.log.SetReadFault(nil)
	default:
		disk.log.SetReadFault(func() bool { return peer.sampleUniform() < probability })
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

func (peer *peer) beginSync() {
	disk := &peer.disk
	if disk.syncing = disk.log.GetState(); disk.syncing != disk.log.GetSyncedState() {
		peer.setTimer(peer.now+syncDelay, event{kind: eventSyncEnd})
	}
	peer.setTimer(peer.now+syncInterval, event{kind: eventSyncBegin})
}

func (peer *peer) finishSync() {
	disk, simulation := &peer.disk, peer.simulation
	if disk.isFull {
		disk.log.FailSync()
		return
	}
	disk.log.SyncTo(disk.syncing)
	disk.watermark.Observe(disk.log.GetLoggedUntil())
	peer.readLog()
	if maxAge := simulation.plan.Retention.MaxAge.Duration(); maxAge > 0 {
		disk.log.RetainAge(maxAge)
	}
	if simulation.maxEntryCount > 0 {
		disk.log.RetainLast(simulation.maxEntryCount)
	}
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
