package inboxlog

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/readcache"
	"treecast/internal/host/wait"
)

// diskLog implements inbox.Log. Appends go to the tail in memory; the commit
// goroutine moves them to segments, and the maintenance goroutine moves keys to
// key files, stores checkpoints and Progress, and applies retention.
//
// Locks are taken in the order of their declaration. Only mutex is needed to
// append or to read the tail, and it is never held across I/O.
type diskLog struct {
	archive   archive
	hidden    hiddenTable
	history   historyTable
	renewed   renewedTable
	files     *diskio.RetryingFileSystem
	directory string
	options   Options
	salt      message.Salt
	// uncountedEnd is the result of findUncountedEnd at the start.
	uncountedEnd inbox.Position

	checkpoints checkpointStore

	// These start a commit or a sync of the index at once. Their timers send them.
	commitSignal, indexSignal signal
	commitTimer, indexTimer   wait.Timer
	// urgentMaintenanceSignal does not wait for the maintenanceInterval.
	maintenanceSignal, urgentMaintenanceSignal signal
	stopped                                    chan struct{}
	goroutines                                 sync.WaitGroup
	// lastReportedSegment is 1 + the first position of the segment whose damage
	// was logged last.
	lastReportedSegment atomic.Uint64
	// scannedSegments has the first positions of the segments whose kindLost entries this process has confirmed.
	scannedSegments sync.Map

	// These belong to the core's goroutine (coreread.go).
	lookups, offerLookups readCache[message.Key, lookup]
	summaries             readCache[block, []indexEntry]
	records               readCache[block, []logEntry]
	latestKeys            latestKeys
	waitBudget            readcache.WaitBudget

	// These belong to the maintenance goroutine.
	isUsingReserve bool
	hasGarbage     bool
	// hasDeferredRemoval: the Archiver gets further entries only after the present removal.
	hasDeferredRemoval bool
	retiredKeyFiles    []*keyFile

	// reserveMutex keeps commits from taking the space that the reserve has released.
	reserveMutex sync.Mutex

	writerMutex sync.Mutex
	// writer appends to the last segment. It is nil if that is sealed.
	writer *segmentWriter
	// writeBuffer starts at a page, as every large allocation does.
	writeBuffer *[writeBufferSize]byte

	reserveFileMutex sync.Mutex
	reserveSize      int64
	spareCount       int

	manifestMutex sync.Mutex

	// lookupMutex is held while searchKeyFiles reads key files, so that none is closed.
	lookupMutex  sync.Mutex
	lookupBuffer [keyBlockSize]byte

	mutex sync.Mutex
	root  manifest
	// saved is the durable manifest's header.
	saved    manifestHeader
	progress progressState
	// tail holds every unsynced entry and the latest synced ones, from tailFirst
	// on, which is at least root.Start.
	tail                   []logEntry
	tailFirst              inbox.Position
	tailSize, unsyncedSize int
	lastAppendTime         clock.Network
	// retentionTime and keptFrom are the arguments of SetRetention.
	retentionTime clock.Network
	keptFrom      inbox.Position
	// lateSyncTimes has, by segment, the retentionTime of its last write of entries before lateEnd, which
	// have awaited a failed or hanging commit. Its age counts from then.
	lateSyncTimes map[inbox.Position]clock.Network
	lateEnd       inbox.Position
	// recentKeys holds every key from root.IndexedEnd on, and some earlier ones.
	recentKeys keyTable
	// keyFiles are those of root.keyFiles. The slices are replaced, never modified.
	keyFiles map[message.Hour][]*keyFile
	// syncNotification, if not nil, is closed when the synced end next advances.
	syncNotification                       chan struct{}
	commitErr, maintenanceErr, archiverErr error
	// commitStartTime is zero unless a commit is in progress.
	commitStartTime time.Time
	// nextCommitTime is when the next commit may start. isCommitRequested: something awaits it.
	nextCommitTime    time.Time
	isCommitRequested bool
}

// signal wakes a goroutine. Signals that are sent before it wakes merge into one.
type signal chan struct{}

func (target signal) send() {
	select {
	case target <- struct{}{}:
	default:
	}
}

func (target signal) discard() {
	select {
	case <-target:
	default:
	}
}

func (log *diskLog) Salt() message.Salt { return log.salt }

func (log *diskLog) Start() inbox.Position {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.root.Start
}

func (log *diskLog) End() inbox.Position {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getEndLocked()
}

func (log *diskLog) getEndLocked() inbox.Position {
	return log.tailFirst + inbox.Position(len(log.tail))
}

func (log *diskLog) getUnsyncedLocked() []logEntry {
	return log.tail[log.root.getSyncedEnd()-log.tailFirst:]
}

func (log *diskLog) SyncedEnd() inbox.Position {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.root.getSyncedEnd()
}

func (log *diskLog) AppendMessage(appended *message.Message, appendTime clock.Network) {
	log.appendEntry(logEntry{message: appended, appendTime: appendTime})
}

func (log *diskLog) AppendReplica(appended *message.Message, appendTime clock.Network) {
	log.appendEntry(logEntry{message: appended, appendTime: appendTime, isReplica: true})
}

func (log *diskLog) AppendGap(gap inbox.Gap, appendTime clock.Network) {
	log.appendEntry(logEntry{gap: &gap, appendTime: appendTime})
}

func (log *diskLog) appendEntry(entry logEntry) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entry.appendTime = max(entry.appendTime, log.lastAppendTime)
	log.lastAppendTime = entry.appendTime
	if fingerprint := entry.getIndexedFingerprint(); fingerprint != (message.Fingerprint{}) {
		key := fingerprint.Key(log.salt)
		log.recentKeys.add(key, log.getEndLocked())
		*log.latestKeys.getSlot(key) = latestKey{key, log.getEndLocked() + 1}
		log.lookups.Forget(key)
		log.offerLookups.Forget(key)
	}
	log.recordHistoryLocked(entry)
	if log.unsyncedSize == 0 {
		log.requestCommitLocked()
	}
	log.tail = append(log.tail, entry)
	log.tailSize += entry.getMemorySize()
	log.unsyncedSize += entry.getMemorySize()
	if log.unsyncedSize >= largeBatchSize {
		log.commitSignal.send()
	}
}

// span is consecutive positions that are stored in one way.
type span struct {
	// count is 0 at the end of the log.
	count     int
	isRemoved bool
	// tail is a copy of the entries if they are in memory. Otherwise segment has them.
	tail    []logEntry
	segment segment
}

// locateSpan returns a span of at most limit positions from first on.
func (log *diskLog) locateSpan(first inbox.Position, limit int) span {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	countUntil := func(end inbox.Position) int { return int(min(end-first, inbox.Position(limit))) }
	switch {
	case first >= log.getEndLocked():
		return span{}
	case first < log.root.Start:
		return span{count: countUntil(log.root.Start), isRemoved: true}
	case first >= log.tailFirst:
		count := countUntil(log.getEndLocked())
		return span{count: count, tail: slices.Clone(log.tail[first-log.tailFirst:][:count])}
	}
	segments := log.root.segments
	listed := segments[sort.Search(len(segments), func(i int) bool { return segments[i].getEnd() > first })]
	return span{count: countUntil(min(listed.getEnd(), log.tailFirst)), segment: listed}
}

// readEntries returns between 1 and limit entries from first on, none at the end
// of the log, or errRemoved.
func (log *diskLog) readEntries(first inbox.Position, limit int) ([]logEntry, error) {
	located := log.locateSpan(first, min(limit, ioBufferSize/maxRecordSize))
	switch {
	case located.isRemoved:
		return nil, errRemoved
	case located.count == len(located.tail):
		return located.tail, nil
	}
	return log.readRecords(located.segment, first, located.count)
}

// readSummaries is readEntries without the records. It returns a zero indexEntry
// for a removed position, and offsets only for entries that are not in memory.
func (log *diskLog) readSummaries(first inbox.Position, limit int) ([]indexEntry, error) {
	const maxCount = 4096
	located := log.locateSpan(first, min(limit, maxCount))
	if !located.isRemoved && located.count > len(located.tail) {
		entries, err := log.readIndex(located.segment, first, located.count)
		if !errors.Is(err, errRemoved) {
			return entries, err
		}
	}
	entries := make([]indexEntry, located.count)
	for i, entry := range located.tail {
		entries[i] = newIndexEntry(entry, 0, 0)
	}
	return entries, nil
}

// visitSummaries calls visit for each position in [first, end) that is before End.
func (log *diskLog) visitSummaries(first, end inbox.Position, visit func(inbox.Position, indexEntry)) error {
	for first < end {
		entries, err := log.readSummaries(first, int(min(end-first, maxSegmentEntryCount)))
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			visit(first, entry)
			first++
		}
	}
	return nil
}

func (log *diskLog) FirstIndexedHour() message.Hour {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.root.FirstIndexedHour
}

func (log *diskLog) ForgetHoursBefore(hour message.Hour) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if hour > log.root.FirstKeptHour {
		log.root.FirstKeptHour, log.root.FirstIndexedHour = hour, max(log.root.FirstIndexedHour, hour)
		log.latestKeys = latestKeys{}
		log.urgentMaintenanceSignal.send()
	}
}
