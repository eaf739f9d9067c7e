package conversation

import (
	"context"

	"treecast/internal/core/inbox"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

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
