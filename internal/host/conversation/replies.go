package conversation

import (
	"cmp"
	"context"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// maxDecryptedCount bounds the time and the memory of one ListReplies.
const maxDecryptedCount = 1024

// maxHourLead bounds the time by which a tip can be delivered before the hour that it is signed for.
const maxHourLead = time.Hour

// ListReplies returns the questions and answers for secret that follow the cursor after. It reads only what the node stores.
func (log *Log) ListReplies(ctx context.Context, secret Secret, after string) (list client.ReplyList, err error) {
	list.Replies = []client.Reply{}
	reader, members := newRecipient(secret), log.desk.GetRoster()
	var unreadableEnd inbox.Position
	if list.NextCursor, list.HasMore, err = log.scanStoredFrames(ctx, after, frameScan{
		positions: &log.index.sealed, maxCount: maxDecryptedCount,
		isSelected: func(record kept.Record) bool {
			return record.GetCollection() == kept.Replies && !record.IsTipWithSecret()
		},
		visit: func(entry inboxlog.Entry, cursor string) {
			if entry.Message == nil {
				_, end := inboxlog.SplitCursor(entry.Cursor)
				unreadableEnd = max(unreadableEnd, end)
			} else if reply, isOpened := reader.openReply(entry.Message, members); isOpened && (!entry.IsBackfilled || !log.isLogged(entry.Message.ID())) {
				reply.Cursor, reply.ReceivedAt, reply.IsArchived = cursor, convertAppendTime(entry), entry.IsBackfilled
				list.Replies = append(list.Replies, reply)
			}
		},
	}); err != nil {
		return list, err
	}
	if found, err := log.readBudget(ctx, secret); err == nil { // An unreadable tip must not hide its replies.
		list.IsTipUnknown = found.channelLength == 0
		list.TipID, list.TipPayload, _ = log.findTipText(reader.author)
	}
	list.AuthorKey = secret.FormatAuthorKey()
	return list, log.setMissingUntil(ctx, &list, reader.author, after, unreadableEnd)
}

// setMissingUntil takes the end of the last unreadable entry that the scan from after has met.
func (log *Log) setMissingUntil(ctx context.Context, list *client.ReplyList, author authorKey, after string, unreadableEnd inbox.Position) error {
	cursor, _ := parseScanCursor(after) // The scan has accepted it.
	first, err := log.ResolveCursor(cursor.logCursor)
	// No reply that the log lacks follows gapEnd, or is newer than gapTime.
	var gapEnd inbox.Position
	var gapTime clock.Network
	if err := cmp.Or(err, log.readIndex(ctx, func() error {
		gapEnd, gapTime, unreadableEnd = log.index.gapEnd, log.index.gapTime, max(unreadableEnd, log.index.unreadable.getEnd())
		return nil
	})); err != nil {
		return err
	}
	if unreadableEnd > log.GetStartPosition() {
		gapTime = max(gapTime, clock.Network(log.getTimeBound(unreadableEnd).UnixNano()))
	}
	gapEnd, gapTime = max(gapEnd, unreadableEnd, log.GetStartPosition()), max(gapTime, log.GetRemovedUntil())
	if gapEnd <= first {
		return nil
	}
	indexed, err := log.findRank(keyTip, author)
	if err != nil {
		return err
	}
	// The log is in order of delivery, so a missing reply can precede its tip there. Only the times show that a gap is too old for one.
	tip, err := log.readFrame(indexed.position)
	if gapEnd > indexed.position || tip == nil || gapTime >= tip.Message.Hour().Start().Add(-maxHourLead) {
		list.MissingUntil = log.getTimeBound(gapEnd)
	}
	return err
}

// getTimeBound returns an upper bound of the append times before end.
func (log *Log) getTimeBound(end inbox.Position) time.Time {
	bound := time.Now()
	for _, position := range []inbox.Position{end, end - 1} {
		if entry, _ := log.ReadEntryAt(position); entry.AppendTime != 0 { // An error leaves a later bound.
			bound = time.Unix(0, int64(entry.AppendTime))
		}
	}
	return bound.UTC().Truncate(time.Second).Add(time.Second)
}
