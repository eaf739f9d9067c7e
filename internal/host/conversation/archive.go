package conversation

import (
	"cmp"
	"context"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// Invariant: a tip's status is that of the highest amendment that the desk has ever had, in whatever order they came. So the
// amendments that retention removes go to the archive. That keeps them while the desk shows their tip, and otherwise
// within maxChunkCount, for a tip or a correction that arrives later. Its writes do not depend on what the desk has sent.

const (
	// chunkSize is the number of message bytes at which a chunk is full. A lookup decodes one chunk.
	chunkSize = 256 << 10
	// maxChunkCount bounds the archive at about 16 MiB, unless the stored tips have more amendments.
	maxChunkCount = 64
	// archiveBatchCount entries of the log are in memory at once.
	archiveBatchCount = 256
	// archivePosition plus a inboxlog.ChunkNumber is the position of an archived amendment in the index. It never expires.
	archivePosition inbox.Position = 1 << 62
)

func getChunkPosition(number inboxlog.ChunkNumber) inbox.Position {
	return archivePosition + inbox.Position(number)
}

// archiveEntries is the inboxlog.Archiver.
func (log *Log) archiveEntries(ctx context.Context, first, end inbox.Position) (replyPositions []inbox.Position, err error) {
	log.retainMutex.Lock()
	defer log.retainMutex.Unlock()
	var positions []inbox.Position
	log.retryUnreadable(ctx, first, end)
	if err := log.readIndex(ctx, func() error {
		positions = log.index.frames.listPositions(first, int(end-first))
		return nil
	}); err != nil {
		return nil, err
	}
	count, _ := slices.BinarySearch(positions, end)
	var amendments, conversations []inboxlog.Entry
	var budgets inboxlog.ArchivedBudgets
	for index, position := range positions[:count] {
		entry, err := log.ReadEntryAt(position)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		switch f := log.getFrame(entry.Message); {
		case f == nil:
		case f.kind == frameTip:
			budgets.Accounts = append(budgets.Accounts, newMaskedAccount(f, entry.Message.PublicKey(), entry.Message.Sequence()))
			conversations = append(conversations, labelKeptFrame(entry, f))
		case f.kind == frameSealed:
			replyPositions, budgets.Markers = append(replyPositions, position), append(budgets.Markers, f.linked.Marker)
			conversations = append(conversations, entry)
		default:
			amendments, budgets.Markers = append(amendments, entry), append(budgets.Markers, f.linked.Marker)
		}
		if len(conversations) == archiveBatchCount || index == count-1 && len(conversations) > 0 {
			// A failure must not delay retention, which may be what frees the disk. ReplyList.MissingUntil covers the loss.
			_ = log.Kept.AddEntries(kept.Replies, conversations)
			conversations = nil
		}
		if len(amendments) == archiveBatchCount || index == count-1 {
			if err := log.archiveAmendments(ctx, amendments); err != nil {
				return nil, err
			}
			amendments = nil
		}
	}
	log.archiveBudgets(budgets)
	return replyPositions, nil
}

// archiveAmendments takes valid amendments. The caller holds retainMutex.
func (log *Log) archiveAmendments(ctx context.Context, entries []inboxlog.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var added []inboxlog.Entry
	if err := log.readIndex(ctx, func() error {
		added = nil
		for _, entry := range entries {
			f := splitFrame(entry.Message.Payload())
			latest, _ := log.index.getRank(keyAmendment, f.author[:]) // table.Err has the error.
			// A higher amendment in the log may be unreadable when its turn comes.
			if order := log.compareAmendment(f, entry.Message, latest); order > 0 || latest.position < archivePosition {
				added = append(added, entry)
			}
		}
		return log.index.table.Err()
	}); err != nil {
		return err
	}
	if err := log.appendToChunks(ctx, added); err != nil {
		return err
	}
	return log.evictChunks(ctx, 2*(getMessagesSize(added)/chunkSize+1))
}

func getMessagesSize(entries []inboxlog.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Message.Bytes())
	}
	return size
}

// appendToChunks fills the last chunk and further ones, and indexes them.
func (log *Log) appendToChunks(ctx context.Context, entries []inboxlog.Entry) error {
	numbers, err := log.ListChunks()
	if err != nil || len(entries) == 0 {
		return err
	}
	number := slices.Max(append(numbers, 0))
	chunk, err := log.ReadChunk(number, nil)
	if err != nil { // It may be readable again later.
		number++
	}
	for size := getMessagesSize(chunk); len(entries) > 0; chunk, size, number = nil, 0, number+1 {
		keptCount := len(chunk)
		for ; len(entries) > 0 && size < chunkSize; entries = entries[1:] {
			// Without its cursor, the copy does not show whether it comes from the log or from a pin.
			chunk, size = append(chunk, inboxlog.Entry{Message: entries[0].Message, AppendTime: entries[0].AppendTime}), size+len(entries[0].Message.Bytes())
		}
		if len(chunk) == keptCount {
			continue
		}
		log.WriteChunk(number, chunk)
		if err := log.readIndex(ctx, func() error {
			log.indexChunk(number, chunk[keptCount:])
			return log.index.table.Err()
		}); err != nil {
			return err
		}
	}
	return nil
}

// evictChunks removes up to limit of the oldest chunks beyond maxChunkCount, and moves the amendments of stored tips to the last chunk.
func (log *Log) evictChunks(ctx context.Context, limit int) error {
	numbers, err := log.ListChunks()
	kept := log.getCopies()
	if err != nil || kept.pinErr != nil {
		return err
	}
	for _, number := range numbers[:min(max(len(numbers)-maxChunkCount, 0), limit)] {
		entries, err := log.ReadChunk(number, nil)
		if err != nil {
			continue // Readers report it.
		}
		var moved []inboxlog.Entry
		if err := log.readIndex(ctx, func() error {
			moved = nil
			for _, entry := range entries {
				f := splitFrame(entry.Message.Payload())
				tip, _ := log.index.getRank(keyTip, f.author[:]) // table.Err has both errors.
				latest, _ := log.index.getRank(keyAmendment, f.author[:])
				if _, isPinned := kept.tips[f.author]; latest.position != getChunkPosition(number) {
					continue
				} else if isPinned || tip != (rank{}) || log.mayBeKept(f.author) {
					moved = append(moved, entry)
				} else {
					log.index.putRank(keyAmendment, f.author[:], rank{})
				}
			}
			return log.index.table.Err()
		}); err != nil {
			return err
		}
		if err := log.appendToChunks(ctx, moved); err != nil {
			return err
		}
		log.RemoveChunk(number)
	}
	return nil
}

// indexChunk adds entries of a chunk to the index. The caller holds scanLock.
func (log *Log) indexChunk(number inboxlog.ChunkNumber, entries []inboxlog.Entry) {
	for _, entry := range entries {
		if f := splitFrame(entry.Message.Payload()); f != nil {
			log.storeAmendment(f, entry.Message, getChunkPosition(number))
		}
	}
}

// scanChunks indexes the chunks that the index lacks, and leaves the error of an unreadable one in index.archiveErr. The caller holds scanLock.
func (log *Log) scanChunks() {
	index := &log.index
	if !index.hasListedChunks {
		if index.unscannedChunks, index.archiveErr = log.ListChunks(); index.archiveErr != nil {
			return
		}
	}
	index.hasListedChunks, index.archiveErr = true, nil
	index.unscannedChunks = slices.DeleteFunc(index.unscannedChunks, func(number inboxlog.ChunkNumber) bool {
		entries, err := log.ReadChunk(number, nil)
		log.indexChunk(number, entries)
		index.archiveErr = cmp.Or(index.archiveErr, err)
		return err == nil
	})
}

// readAmendment returns the amendment that the index has for author with the rank indexed, or nil if that is removed or unreadable.
func (log *Log) readAmendment(author authorKey, indexed rank) (found *framedEntry, err error) {
	var entries []inboxlog.Entry
	if indexed.position >= archivePosition {
		entries, err = log.ReadChunk(inboxlog.ChunkNumber(indexed.position-archivePosition), author[:])
	} else if indexed != (rank{}) {
		entries = make([]inboxlog.Entry, 1)
		entries[0], err = log.ReadEntryAt(indexed.position)
	}
	for _, entry := range entries {
		if entry.Message == nil {
			continue
		}
		// The index has only amendments with valid signatures.
		if f := splitFrame(entry.Message.Payload()); f != nil && f.author == author {
			found = selectLatest(found, &framedEntry{entry, f})
		}
	}
	return found, err
}

// compareMessages orders the amendments that have the same kind and revision in the same way at every desk.
func compareMessages(a, b *message.Message) int {
	aID, bID := a.ID(), b.ID()
	return slices.Compare(aID[:], bID[:])
}

// selectLatest returns the higher of two amendments of one author. Each may be nil.
func selectLatest(a, b *framedEntry) *framedEntry {
	if a == nil || b != nil && cmp.Or(b.getRank().compareTo(a.getRank()), compareMessages(b.Message, a.Message)) > 0 {
		return b
	}
	return a
}
