package conversation

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
	"treecast/internal/host/wait"
)

const (
	// followInterval is shorter than the least retention age, so that Follow sees every amendment.
	followInterval = 500 * time.Millisecond
	// intervalPerCopy extends it for each retained amendment, which bounds the rewrites of their file to 200 KB/s.
	intervalPerCopy = 20 * time.Millisecond
	// historyTimeout keeps the scan at a start, which a flood prolongs, from blocking retractions and channels.
	historyTimeout = 10 * time.Second
	// pruneInterval bounds the time for which the index has what retention has removed, and the verdicts that a crash loses.
	pruneInterval = time.Minute
)

// rank orders the amendments of one author. A retraction outranks every correction.
type rank struct {
	kind     frameKind
	revision uint32
	position inbox.Position
}

func (r rank) isAbove(other rank) bool {
	return cmp.Or(cmp.Compare(r.kind, other.kind), cmp.Compare(r.revision, other.revision), cmp.Compare(r.position, other.position)) > 0
}

// tableKey is the first byte of a key of the store.FrameTable. An authorKey or a marker follows.
type tableKey byte

const (
	keyTip tableKey = iota
	// keyAmendment has the author's amendment with the highest rank.
	keyAmendment
	keyMarker
)

// recentFrameCount covers the frames that arrive while a request waits for the core.
const recentFrameCount = 4096

// index locates the frames of the log. It evicts nothing, because that would let a flood suppress a retraction.
type index struct {
	// Log.scanLock guards changes of table, the two sets and gapEnd.
	table  *store.FrameTable
	sealed positionSet
	// earlyAmendments has at least those that precede their tip.
	earlyAmendments positionSet
	// gapEnd follows the last gap that can stand for a reply.
	gapEnd inbox.Position

	// The core must not wait for the table's file, so it reads only the following fields, under Log.mutex.
	recentMarkers   recent.Map[marker, struct{}]
	recentRevisions recent.Map[authorKey, uint32]
	// pending has the latest tip or amendment of each author that this node has submitted, until it is logged.
	pending        map[authorKey]rank
	pendingMarkers map[marker]inbox.Position
	// end follows the last indexed position.
	end inbox.Position
}

func newIndex(table *store.FrameTable) index {
	table.Reset()
	return index{
		table: table, sealed: positionSet{}, earlyAmendments: positionSet{}, pending: map[authorKey]rank{}, pendingMarkers: map[marker]inbox.Position{},
		recentMarkers: recent.Map[marker, struct{}]{Capacity: recentFrameCount}, recentRevisions: recent.Map[authorKey, uint32]{Capacity: recentFrameCount},
	}
}

// getRank returns the zero rank if the table has none.
func (index *index) getRank(kind tableKey, name []byte) (rank, error) {
	record, _, err := index.table.GetRecord(append([]byte{byte(kind)}, name...))
	return rank{frameKind(record.Data >> 32), uint32(record.Data), record.Position}, err
}

// storeFrame leaves a failure in table.Err.
func (index *index) storeFrame(f *frame, added rank) {
	putRank := func(kind tableKey, name []byte) {
		_ = index.table.PutRecord(append([]byte{byte(kind)}, name...), store.FrameRecord{Position: added.position, Data: uint64(added.kind)<<32 | uint64(added.revision)})
	}
	if f.kind != frameTip {
		if previous, _ := index.getRank(keyMarker, f.linked.Marker[:]); previous.position <= added.position {
			putRank(keyMarker, f.linked.Marker[:])
		}
	}
	if f.kind == frameSealed {
		index.sealed.addPosition(added.position)
		return
	}
	tip, _ := index.getRank(keyTip, f.author[:])
	amendment, _ := index.getRank(keyAmendment, f.author[:])
	if f.kind == frameTip {
		tip = added
		putRank(keyTip, f.author[:])
	} else if added.isAbove(amendment) {
		amendment = added
		putRank(keyAmendment, f.author[:])
	}
	if amendment != (rank{}) && amendment.position < tip.position {
		index.earlyAmendments.addPosition(amendment.position)
	}
}

// addRecentFrame replaces this process's reservations for f.
func (index *index) addRecentFrame(f *frame, added rank) {
	if !index.pending[f.author].isAbove(added) {
		delete(index.pending, f.author)
	}
	if f.kind != frameTip {
		delete(index.pendingMarkers, f.linked.Marker)
		index.recentMarkers.Set(f.linked.Marker, struct{}{})
	}
	if revision, _ := index.recentRevisions.Get(f.author); f.kind != frameSealed && added.revision > revision {
		index.recentRevisions.Set(f.author, added.revision)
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
		index.earlyAmendments.removeBefore(start)
		return nil
	})
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maps.DeleteFunc(index.pendingMarkers, func(_ marker, position inbox.Position) bool { return position < start })
	maps.DeleteFunc(index.pending, func(_ authorKey, r rank) bool { return r.position < start })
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
		log.scannedEnd = 0
	}
	mayBeFrame := func(_ message.Tag, payload []byte) bool { return hasFrameMagic(payload) }
	end, err := log.ScanMessages(ctx, log.scannedEnd, mayBeFrame, func(position inbox.Position, entry store.Entry) {
		if entry.Message == nil {
			if entry.Gap != nil && !entry.Gap.Missed.HasTag() {
				index.gapEnd = max(index.gapEnd, position+1)
			}
		} else if f := log.getIndexedFrame(entry.Message, position); f != nil {
			added := rank{f.kind, f.linked.Revision, position}
			index.storeFrame(f, added)
			log.mutex.Lock()
			defer log.mutex.Unlock()
			index.addRecentFrame(f, added)
		}
	})
	if err := cmp.Or(err, index.table.Err()); err != nil {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.scannedEnd, index.end = end, end
	return nil
}

// Follow keeps the index, the search index and the retained amendments current until ctx ends.
func (log *Log) Follow(ctx context.Context) {
	var indexer sync.WaitGroup
	defer indexer.Wait()
	indexer.Go(func() { log.MaintainSearchIndex(ctx, listSearchedTexts) })
	defer func() { // Retention can run before the next start has read the log.
		stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), followInterval)
		defer cancel()
		_ = log.retainAmendments(stopCtx)
		log.saveVerdicts(stopCtx)
	}()
	for pruneTime := time.Now(); ; {
		endCursor := log.EndCursor()
		// A failed step is repeated. Readers get its error from their own calls.
		if log.retainAmendments(ctx) == nil && log.WaitForEntries(ctx, endCursor) != nil ||
			wait.Sleep(ctx, followInterval+time.Duration(len(log.getCopies().amendments))*intervalPerCopy) != nil {
			return
		}
		if time.Since(pruneTime) > pruneInterval {
			log.pruneIndex(ctx)
			log.saveVerdicts(ctx)
			pruneTime = time.Now()
		}
	}
}
