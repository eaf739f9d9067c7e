package conversation

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/store"
	"treecast/internal/host/wait"
)

const (
	// followInterval bounds the time for which a pin's amendment is only in the log.
	followInterval = 500 * time.Millisecond
	// intervalPerCopy extends it for each retained amendment, which bounds the rewrites of their file to 200 KB/s.
	intervalPerCopy = 20 * time.Millisecond
	// historyTimeout keeps the scan at a start, which a flood prolongs, from blocking retractions and channels.
	historyTimeout = 10 * time.Second
	// pruneInterval bounds the time for which the index has what retention has removed, and the verdicts that a crash loses.
	pruneInterval = time.Minute
	// unreadableInterval separates two attempts to read the entries that were unreadable, and maxRetriedCount bounds one attempt.
	unreadableInterval = 2 * time.Second
	maxRetriedCount    = 1 << 14
)

// rank orders the amendments of one author. A retraction outranks every correction.
type rank struct {
	kind     frameKind
	revision uint32
	position inbox.Position
}

// compareTo ignores the positions, which differ between desks.
func (r rank) compareTo(other rank) int {
	return cmp.Or(cmp.Compare(r.kind, other.kind), cmp.Compare(r.revision, other.revision))
}

// tableKey is the first byte of a key of the store.FrameTable. An authorKey or a marker follows.
type tableKey byte

const (
	keyTip tableKey = iota
	// keyAmendment has the author's amendment with the highest rank, in the log or in the archive.
	keyAmendment
	keyMarker
)

// recentFrameCount covers the frames that arrive while a request waits for the core.
const recentFrameCount = 4096

// index locates the frames of the log. It evicts nothing, because that would let a flood suppress a retraction.
type index struct {
	// Log.scanLock guards changes of table, and all other fields up to archiveErr.
	table *store.FrameTable
	// frames has the positions of all kinds, and sealed those of the replies.
	frames, sealed positionSet
	// unreadable has the entries that the index lacks because they were unreadable.
	unreadable positionSet
	// gapEnd follows the last logged gap that can stand for a reply, and no such reply is newer than gapTime.
	gapEnd          inbox.Position
	gapTime         clock.Network
	hasListedChunks bool
	unscannedChunks []inboxlog.ChunkNumber
	archiveErr      error

	// The core must not wait for the table's file, so it reads only the following fields, under Log.mutex.
	recentMarkers recent.Map[marker, struct{}]
	// recentRanks has the highest kind and the highest correction revision of each author.
	recentRanks  recent.Map[authorKey, rank]
	reservations map[reservationKey]*reservation
	// cancelledTips answers the repeat of a cancellation, even after the outbox has erased the receipt.
	cancelledTips       recent.Map[authorKey, outbox.Receipt]
	refunds             recent.Map[authorKey, charge]
	cancelledSuccessors recent.Map[authorKey, []client.Successor]
	// lastEncoded is the reservation that awaits HandleSubmission.
	lastEncoded *reservation
	// end follows the last indexed position.
	end inbox.Position
}

func newIndex(table *store.FrameTable) index {
	table.Reset()
	return index{
		table: table, frames: positionSet{}, sealed: positionSet{}, unreadable: positionSet{}, reservations: map[reservationKey]*reservation{},
		recentMarkers: recent.Map[marker, struct{}]{Capacity: recentFrameCount}, recentRanks: recent.Map[authorKey, rank]{Capacity: recentFrameCount},
		cancelledTips:       recent.Map[authorKey, outbox.Receipt]{Capacity: recentFrameCount},
		refunds:             recent.Map[authorKey, charge]{Capacity: maxRefundCount},
		cancelledSuccessors: recent.Map[authorKey, []client.Successor]{Capacity: maxCancellationCount},
	}
}

// getRank returns the zero rank if the table has none.
func (index *index) getRank(kind tableKey, name []byte) (rank, error) {
	record, _, err := index.table.GetRecord(append([]byte{byte(kind)}, name...))
	return rank{frameKind(record.Data >> 32), uint32(record.Data), record.Position}, err
}

// putRank leaves a failure in table.Err.
func (index *index) putRank(kind tableKey, name []byte, added rank) {
	_ = index.table.PutRecord(append([]byte{byte(kind)}, name...), store.FrameRecord{Position: added.position, Data: uint64(added.kind)<<32 | uint64(added.revision)})
}

// indexFrame adds the logged frame f of carrier. It leaves a failure in table.Err. The caller holds scanLock.
func (log *Log) indexFrame(f *frame, carrier *message.Message, position inbox.Position) {
	index, added := &log.index, rank{f.kind, f.linked.Revision, position}
	index.frames.addPosition(position)
	if f.kind != frameTip {
		if previous, _ := index.getRank(keyMarker, f.linked.Marker[:]); previous.position <= position {
			index.putRank(keyMarker, f.linked.Marker[:], added)
		}
	}
	switch f.kind {
	case frameSealed:
		index.sealed.addPosition(position)
	case frameTip:
		index.putRank(keyTip, f.author[:], added)
	default:
		log.storeAmendment(f, carrier, position)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	delete(index.reservations, f.getReservationKey())
	if f.kind != frameTip {
		index.recentMarkers.Set(f.linked.Marker, struct{}{})
	}
	if highest, _ := index.recentRanks.Get(f.author); f.kind != frameSealed {
		index.recentRanks.Set(f.author, rank{kind: max(highest.kind, f.kind), revision: max(highest.revision, added.getCorrectionRevision())})
	}
}

// compareAmendment compares f of carrier with the indexed amendment of its author. It outranks an unreadable one of its own rank.
func (log *Log) compareAmendment(f *frame, carrier *message.Message, indexed rank) int {
	if order := (rank{kind: f.kind, revision: f.linked.Revision}).compareTo(indexed); order != 0 {
		return order
	}
	if other, _ := log.readAmendment(f.author, indexed); other != nil {
		return compareMessages(carrier, other.Message)
	}
	return 1
}

// storeAmendment keeps the highest amendment of an author, and of its copies the one that lasts longest. The caller holds scanLock.
func (log *Log) storeAmendment(f *frame, carrier *message.Message, position inbox.Position) {
	indexed, _ := log.index.getRank(keyAmendment, f.author[:]) // table.Err has the error.
	if indexed.position == position && indexed.compareTo(rank{kind: f.kind, revision: f.linked.Revision}) == 0 {
		return
	}
	if cmp.Or(log.compareAmendment(f, carrier, indexed), cmp.Compare(position, indexed.position)) > 0 {
		log.index.putRank(keyAmendment, f.author[:], rank{f.kind, f.linked.Revision, position})
	}
}

// findRank returns the zero rank if the log has no such frame.
func (log *Log) findRank(kind tableKey, author authorKey) (found rank, err error) {
	err = log.readIndex(context.Background(), func() (err error) {
		found, err = log.index.getRank(kind, author[:])
		return err
	})
	return found, err
}

// getIndexedFrame returns nil for an invalid frame that could displace another in the index. Readers verify the others.
func (log *Log) getIndexedFrame(carrier *message.Message, position inbox.Position) *frame {
	f := splitFrame(carrier.Payload())
	if f == nil || f.kind == frameSealed {
		return f
	}
	isValid, isKnown := log.verdicts.GetVerdict(position)
	if !isKnown {
		tip, _ := log.index.getRank(keyTip, f.author[:]) // The scan ends with table.Err.
		// Only the scan at a start leaves a tip without a verdict, which the next such scan may need.
		if f.kind == frameTip && tip == (rank{}) && log.index.end == 0 {
			return f
		}
		isValid, log.hasUnsavedVerdicts = log.getFrame(carrier) != nil, true
		log.verdicts.AddVerdict(position, isValid)
	}
	if !isValid {
		return nil
	}
	return f
}

// saveVerdicts spares the next start the signature checks so far. The next call repeats a failed write.
func (log *Log) saveVerdicts(ctx context.Context) {
	select {
	case log.scanLock <- struct{}{}:
		log.hasUnsavedVerdicts = log.hasUnsavedVerdicts && log.WriteVerdicts(log.verdicts) != nil
		<-log.scanLock
	case <-ctx.Done():
	}
}

// pruneIndex frees the memory of what retention has removed.
func (log *Log) pruneIndex(ctx context.Context) {
	index, start := &log.index, log.GetStartPosition()
	_ = log.readIndex(ctx, func() error { // The next call repeats it.
		index.sealed.removeBefore(start)
		index.frames.removeBefore(start)
		index.unreadable.removeBefore(start)
		return nil
	})
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maps.DeleteFunc(index.reservations, func(_ reservationKey, r *reservation) bool { return r.isFinal() && r.position < start })
}

// updateIndex extends the index to the present end of the log.
func (log *Log) updateIndex(ctx context.Context) error {
	return log.readIndex(ctx, func() error { return nil })
}

// readIndex is updateIndex, and then runs read under scanLock. It repeats both once if they find the table damaged.
func (log *Log) readIndex(ctx context.Context, read func() error) (err error) {
	select {
	case log.scanLock <- struct{}{}:
		defer func() { <-log.scanLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for range 2 {
		if err = log.scanFrames(ctx); err == nil {
			err = read()
		}
		if err == nil || log.index.table.Err() == nil {
			break
		}
	}
	return err
}

// scanFrames indexes the new part of the log, or all of it if the table is damaged.
func (log *Log) scanFrames(ctx context.Context) error {
	index := &log.index
	if index.table.Err() != nil {
		index.table.Reset()
		log.scannedEnd, index.hasListedChunks = 0, false
	}
	log.scanChunks()
	mayBeFrame := func(_ message.Tag, payload []byte) bool { return hasFrameMagic(payload) }
	end, err := log.ScanMessages(ctx, log.scannedEnd, mayBeFrame, log.indexEntry)
	if err := cmp.Or(err, index.table.Err()); err != nil {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.scannedEnd, index.end = end, end
	return nil
}

// indexEntry takes any entry of the log. The caller holds scanLock.
func (log *Log) indexEntry(position inbox.Position, entry inboxlog.Entry) {
	switch index := &log.index; {
	case entry.Message != nil:
		if f := log.getIndexedFrame(entry.Message, position); f != nil {
			log.indexFrame(f, entry.Message, position)
		}
	case entry.Gap.Reason == inboxlog.GapUnreadable:
		index.unreadable.addPosition(position)
	case entry.Gap.Reason == inboxlog.GapMissed && !entry.Gap.Missed.HasTag():
		missedUntil := entry.Gap.Missed.Until
		if entry.Gap.Missed.IsSkip() {
			missedUntil = entry.AppendTime
		}
		index.gapEnd, index.gapTime = max(index.gapEnd, position+1), max(index.gapTime, missedUntil)
	}
}

// retryUnreadable indexes the entries in [first, end) that are readable again. It returns the position at which the next call continues.
func (log *Log) retryUnreadable(ctx context.Context, first, end inbox.Position) (next inbox.Position) {
	var positions []inbox.Position
	_ = log.readIndex(ctx, func() error { // The next call repeats it.
		positions = log.index.unreadable.listPositions(first, maxRetriedCount)
		return nil
	})
	for _, position := range positions {
		if position >= end || ctx.Err() != nil {
			return 0
		}
		// A failing disk can take long, so the read is outside scanLock.
		if entry, err := log.ReadEntryAt(position); err == nil && (entry.Gap == nil || entry.Gap.Reason != inboxlog.GapUnreadable) {
			_ = log.readIndex(ctx, func() error {
				log.index.unreadable.removePosition(position)
				log.indexEntry(position, entry)
				return log.index.table.Err()
			})
		}
	}
	if len(positions) < maxRetriedCount {
		return 0
	}
	return positions[len(positions)-1] + 1
}

// Follow keeps the index, the search index and the retained amendments current until ctx ends.
func (log *Log) Follow(ctx context.Context) {
	var indexer sync.WaitGroup
	defer indexer.Wait()
	indexer.Go(func() { log.MaintainSearchIndex(ctx, listSearchedTexts) })
	indexer.Go(func() {
		for next, delay := inbox.Position(0), unreadableInterval; wait.SleepAligned(ctx, delay) == nil; {
			startTime := time.Now()
			next = log.retryUnreadable(ctx, next, archivePosition)
			delay = max(unreadableInterval, 10*time.Since(startTime)) // A damaged disk is not kept busy.
		}
	})
	defer func() {
		stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), followInterval)
		defer cancel()
		_ = log.retainAmendments(stopCtx)
		log.saveVerdicts(stopCtx)
	}()
	for pruneTime := time.Now(); ; {
		endCursor := log.EndCursor()
		// A failed step is repeated. Readers get its error from their own calls. The timeout covers a failure in AddPin or RemovePin.
		waitCtx, cancel := context.WithTimeout(ctx, pruneInterval)
		isClosed := log.retainAmendments(ctx) == nil && log.WaitForEntries(waitCtx, endCursor) != nil && waitCtx.Err() == nil
		if cancel(); isClosed || wait.SleepAligned(ctx, followInterval+time.Duration(len(log.getCopies().amendments))*intervalPerCopy) != nil {
			return
		}
		if time.Since(pruneTime) > pruneInterval {
			log.pruneIndex(ctx)
			_ = log.Kept.RemoveOlderChunks(kept.Replies, time.Now().Add(-maxKeptAge)) // The next call repeats it.
			log.saveVerdicts(ctx)
			pruneTime = time.Now()
		}
	}
}
