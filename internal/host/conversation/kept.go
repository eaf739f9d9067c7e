package conversation

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// Invariant: kept.Replies has all desks' replies and tips with a secret that the log has dropped, and loses them only by
// the times of their arrival. So it shows no sender.

// maxKeptAge bounds what a leaked secret or passphrase opens on a seized disk.
const maxKeptAge = 30 * 24 * time.Hour

// labelKeptFrame returns entry as kept.Store.AddEntries needs it for the frame f.
func labelKeptFrame(entry inboxlog.Entry, f *frame) inboxlog.Entry {
	entry.Annotation = &inboxlog.Annotation{}
	entry.Annotation.AuthorKey, entry.Annotation.AcceptsReplies = hex.EncodeToString(f.author[:]), f.kind == frameTip
	return entry
}

// hasKeptSuccessors reports whether kept.Replies has the tip of author, and has lost nothing that followed it.
func (log *Log) hasKeptSuccessors(author authorKey) bool {
	records, _ := log.Kept.ListRecords() // After an error there are none.
	return slices.ContainsFunc(records, func(record kept.Record) bool {
		return record.AuthorPrefix == [8]byte(author[:]) && record.GetCollection() == kept.Replies && record.GetNumber() > log.Kept.GetEvictedReplyNumber()
	})
}

// findCursorBefore returns a cursor that spares a scan the kept frames from before limit, or "".
func (log *Log) findCursorBefore(limit clock.Network) string {
	records, _ := log.Kept.ListRecords() // The scan has the error.
	count, _ := slices.BinarySearchFunc(records, limit, func(record kept.Record, limit clock.Network) int { return cmp.Compare(record.AppendTime, limit) })
	for _, record := range slices.Backward(records[:count]) {
		if log.hasLogPosition(record) {
			return record.GetLogCursor()
		}
	}
	return ""
}

// Keeper gets the positions [first, end) before retention removes them. An error delays that, and repeats the call.
type Keeper func(ctx context.Context, first, end inbox.Position) error

// SetKeeper must precede the first SetRetention.
func (log *Log) SetKeeper(keepEntries Keeper) {
	log.SetArchiver(func(ctx context.Context, first, end inbox.Position) ([]inbox.Position, error) {
		if err := keepEntries(ctx, first, end); err != nil {
			return nil, err
		}
		return log.archiveEntries(ctx, first, end)
	})
}

// findKeptTip returns nil unless the tip of author is kept and readable.
func (log *Log) findKeptTip(author authorKey) (*framedEntry, error) {
	record, exists, err := log.Kept.FindTipRecord(author)
	if !exists {
		return nil, err
	}
	entry, err := log.Kept.ReadEntry(record)
	if f := log.getFrame(entry.Message); f != nil && f.kind == frameTip && f.author == author {
		return &framedEntry{entry, f}, nil
	}
	return nil, err
}

// mayBeKept is true if the tip of author is kept, or that is unknown.
func (log *Log) mayBeKept(author authorKey) bool {
	_, exists, err := log.Kept.FindTipRecord(author)
	return exists || err != nil
}

// ReadKeptEntry implements api.KeptStorage. A reply is not visible.
func (log *Log) ReadKeptEntry(record kept.Record) (entry inboxlog.Entry, isVisible bool, err error) {
	if entry, err = log.Kept.ReadEntry(record); err == nil {
		isVisible, err = log.annotateEntry(context.Background(), &entry)
	}
	return entry, isVisible && err == nil, err
}

// AnnotateBackfill returns the entries that are no replies, with their annotations. They are not in the log.
// It first stores their amendments durably, so that those decide the status of their tips.
func (log *Log) AnnotateBackfill(ctx context.Context, entries []inboxlog.Entry) ([]inboxlog.Entry, error) {
	var amendments []inboxlog.Entry
	for _, entry := range entries {
		if f := log.getFrame(entry.Message); f != nil && (f.kind == frameCorrection || f.kind == frameRetraction) {
			amendments = append(amendments, entry)
		}
	}
	log.retainMutex.Lock()
	err := log.archiveAmendments(ctx, amendments)
	if log.retainMutex.Unlock(); err == nil && len(amendments) > 0 {
		err = log.FlushArchive()
	}
	if err != nil {
		return nil, err
	}
	return log.annotateEntries(append([]inboxlog.Entry(nil), entries...))
}
