package conversation

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"treecast/internal/core/inbox"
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

// index locates the frames of the log. Only retention bounds it, because any eviction would let a flood suppress a retraction.
type index struct {
	tips       map[authorKey]inbox.Position
	amendments map[authorKey]rank
	// earlyAuthors has at least those whose amendment precedes their tip.
	earlyAuthors map[authorKey]struct{}
	// markers also has those of this node's pending broadcasts.
	markers map[marker]inbox.Position
	// sealed is in ascending order.
	sealed []inbox.Position
	// pending has the latest tip or amendment of each author that this process has submitted, until it is logged.
	pending map[authorKey]rank
	// end follows the last indexed position.
	end inbox.Position
}

func (index *index) addFrame(f *frame, position inbox.Position) {
	added := rank{f.kind, f.linked.Revision, position}
	if !index.pending[f.author].isAbove(added) {
		delete(index.pending, f.author)
	}
	if f.kind == frameTip {
		index.tips[f.author] = position
	} else {
		index.markers[f.linked.Marker] = max(position, index.markers[f.linked.Marker])
		if f.kind != frameSealed && added.isAbove(index.amendments[f.author]) {
			index.amendments[f.author] = added
		}
	}
	if amendment, exists := index.amendments[f.author]; exists && amendment.position < index.tips[f.author] {
		index.earlyAuthors[f.author] = struct{}{}
	}
}

func (index *index) removeBefore(start inbox.Position) {
	maps.DeleteFunc(index.tips, func(_ authorKey, position inbox.Position) bool { return position < start })
	maps.DeleteFunc(index.markers, func(_ marker, position inbox.Position) bool { return position < start })
	for _, ranks := range []map[authorKey]rank{index.amendments, index.pending} {
		maps.DeleteFunc(ranks, func(_ authorKey, r rank) bool { return r.position < start })
	}
	removedCount, _ := slices.BinarySearch(index.sealed, start)
	index.sealed = index.sealed[removedCount:]
}

// getIndexedFrame returns nil for an invalid frame that could displace another in the index. Readers verify the others.
func (log *Log) getIndexedFrame(carrier *message.Message, position inbox.Position) *frame {
	f := splitFrame(carrier.Payload())
	if f == nil || f.kind == frameSealed {
		return f
	}
	isValid, isKnown := log.verdicts.GetVerdict(position)
	if !isKnown {
		log.mutex.Lock()
		_, hasTip := log.index.tips[f.author]
		log.mutex.Unlock()
		// Only the scan at a start leaves a tip without a verdict, which the next such scan may need.
		if f.kind == frameTip && !hasTip && log.index.end == 0 {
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

// updateIndex extends the index to the present end of the log.
func (log *Log) updateIndex(ctx context.Context) error {
	select {
	case log.scanLock <- struct{}{}:
		defer func() { <-log.scanLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var sealed []inbox.Position
	mayBeFrame := func(_ message.Tag, payload []byte) bool { return hasFrameMagic(payload) }
	end, err := log.ScanMessages(ctx, log.index.end, mayBeFrame, func(position inbox.Position, entry store.Entry) {
		f := log.getIndexedFrame(entry.Message, position)
		if f == nil {
			return
		}
		if f.kind == frameSealed {
			sealed = append(sealed, position)
		}
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.index.addFrame(f, position)
	})
	if err != nil {
		return err
	}
	slices.Sort(sealed)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.index.sealed, log.index.end = append(log.index.sealed, sealed...), end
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
			start := log.GetStartPosition()
			log.mutex.Lock()
			log.index.removeBefore(start)
			log.mutex.Unlock()
			log.saveVerdicts(ctx)
			pruneTime = time.Now()
		}
	}
}
