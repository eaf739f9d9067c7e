package inboxlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Entry is one item of the delivery log. Exactly one of Message and Gap is set.
type Entry struct {
	// Cursor resumes reading after this entry.
	Cursor  string
	Message *message.Message
	Gap     *Gap
	// AppendTime is 0 in a GapRetention or GapUnreadable.
	AppendTime clock.Network
	// Annotation is nil in the entries that a Store reads.
	Annotation *Annotation
	// SkippedIDs is set if Gap is a skip. A Store returns one ID in each entry.
	SkippedIDs []message.ID
	// KeptCursor and IsBackfilled are set only by package kept.
	KeptCursor   string
	IsBackfilled bool
}

// GapReason says why a Gap stands in place of messages.
type GapReason uint8

// The reasons for a Gap.
const (
	// GapRetention: this node's retention removed entries before they were read.
	GapRetention GapReason = iota + 1
	// GapUnreadable: an entry is damaged on this node's disk.
	GapUnreadable
	// GapMissed: this node could not obtain messages from the network.
	GapMissed
)

// String returns the reason's name in the API.
func (reason GapReason) String() string {
	switch reason {
	case GapRetention:
		return "retention"
	case GapUnreadable:
		return "unreadable"
	case GapMissed:
		return "missed"
	}
	return fmt.Sprintf("GapReason(%d)", uint8(reason))
}

// Gap tells a reader that messages are missing at this point of the log.
type Gap struct {
	Reason GapReason
	// EntryCount is the number of log entries that a GapRetention or GapUnreadable
	// stands for.
	EntryCount uint64
	// Missed describes a GapMissed.
	Missed inbox.Gap
}

// ReadEntries returns up to limit synced entries that follow the cursor after,
// and fewer only at the end of the log. An empty after is the start of the log,
// including what retention has removed. nextCursor resumes after the last entry,
// or at the same point if there is none. A cursor that cannot be honored yields
// ErrMalformedCursor or ErrUnknownCursor.
func (store *Store) ReadEntries(after string, limit int) (entries []Entry, nextCursor string, err error) {
	log := store.log
	position, err := log.resolveCursor(after)
	if err != nil {
		return nil, "", err
	}
	for end := log.SyncedEnd(); position < end && len(entries) < limit; {
		read, err := log.readEntries(position, int(min(end-position, inbox.Position(limit-len(entries)))))
		if errors.Is(err, errRemoved) {
			start := log.Start()
			if count := log.countVisibleEntries(position, start); count > 0 {
				entries = append(entries, Entry{Cursor: log.formatCursor(start), Gap: &Gap{Reason: GapRetention, EntryCount: count}})
			}
			position = start
		} else if err != nil {
			return nil, "", fmt.Errorf("read the inbox: %w", err)
		}
		entries = slices.Grow(entries, len(read))
		for _, stored := range read {
			if !stored.isReplica {
				entries = append(entries, log.convertEntry(position, stored))
			}
			position++
		}
	}
	return entries, log.formatCursor(position), nil
}

func (log *diskLog) convertEntry(position inbox.Position, stored logEntry) Entry {
	entry := Entry{Cursor: log.formatCursor(position + 1), Message: stored.message, AppendTime: stored.appendTime}
	if stored.gap != nil {
		entry.Gap = &Gap{Reason: GapMissed, Missed: *stored.gap}
		if stored.gap.IsSkip() {
			entry.SkippedIDs = []message.ID{stored.gap.GetSkippedID()}
		}
	} else if stored.message == nil {
		entry.Gap = &Gap{Reason: GapUnreadable, EntryCount: 1}
	}
	return entry
}

// WaitForEntries blocks until ReadEntries(after, 1) would return an entry, or pass a replica. It
// returns an error for a cursor that ReadEntries rejects, ctx's error, or ErrClosed.
func (store *Store) WaitForEntries(ctx context.Context, after string) error {
	log := store.log
	position, err := log.resolveCursor(after)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	if position < log.root.getSyncedEnd() {
		log.mutex.Unlock()
		return nil
	}
	if log.syncNotification == nil {
		log.syncNotification = make(chan struct{})
	}
	notification := log.syncNotification
	log.mutex.Unlock()
	select {
	case <-notification:
		return nil
	case <-log.stopped:
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// EndCursor returns the cursor that follows every entry that is synced now.
func (store *Store) EndCursor() string { return store.log.formatCursor(store.log.SyncedEnd()) }
