package conversation

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// replyCursorSeparator follows the log's part of a reply's cursor, and precedes the number of the last kept reply.
const replyCursorSeparator = "~"

// KeepBackfilledFrames durably keeps the replies among entries, and with hasAmendments the amendments. The node
// has no secret, and does not know what a webhook has received, so it keeps those of all desks.
func (log *Log) KeepBackfilledFrames(entries []inboxlog.Entry, hasAmendments bool) error {
	var replies, amendments []inboxlog.Entry
	for _, entry := range entries {
		switch f := log.getFrame(entry.Message); {
		case f == nil || f.kind == frameTip:
		case f.kind == frameSealed:
			replies = append(replies, entry)
		case hasAmendments:
			amendments = append(amendments, entry)
		}
	}
	for collection, added := range map[kept.Collection][]inboxlog.Entry{kept.Replies: replies, kept.Amendments: amendments} {
		if len(added) > 0 {
			if err := log.Kept.AddEntries(collection, added); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListReplies returns the questions and answers for secret that follow the cursor after: those of the log, and then the
// backfilled ones. It reads only what the node stores.
func (log *Log) ListReplies(ctx context.Context, secret Secret, after string) (client.ReplyList, error) {
	logCursor, digits, hasNumber := strings.Cut(after, replyCursorSeparator)
	number, err := strconv.ParseUint(digits, 10, 64)
	if hasNumber && err != nil {
		return client.ReplyList{}, inboxlog.ErrMalformedCursor
	}
	list, err := log.listLoggedReplies(ctx, secret, logCursor)
	records, keptErr := log.Kept.ListRecords()
	if err := cmp.Or(err, keptErr); err != nil {
		return list, err
	}
	formatCursor := func(logCursor string) string {
		if number == 0 {
			return logCursor
		}
		return logCursor + replyCursorSeparator + strconv.FormatUint(number, 10)
	}
	for index := range list.Replies {
		list.Replies[index].Cursor = formatCursor(list.Replies[index].Cursor)
	}
	records = slices.DeleteFunc(slices.Clone(records), func(record kept.Record) bool {
		return list.HasMore || record.GetCollection() != kept.Replies || record.GetNumber() <= number
	})
	slices.SortFunc(records, func(a, b kept.Record) int { return cmp.Compare(a.GetNumber(), b.GetNumber()) })
	list.HasMore = list.HasMore || len(records) > maxDecryptedCount
	reader, members := newRecipient(secret), log.desk.GetRoster()
	for _, record := range records[:min(len(records), maxDecryptedCount)] {
		runtime.Gosched() // A node has one processor, and its relay must not wait for the decryptions.
		entry, err := log.Kept.ReadEntry(record)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return list, err
		}
		if number = record.GetNumber(); entry.Message == nil { // MissingUntil covers the gap that it is from.
			continue
		}
		if reply, isOpened := reader.openReply(entry.Message, members); isOpened && !log.isLogged(entry.Message.ID()) {
			reply.Cursor, reply.ReceivedAt, reply.IsArchived = formatCursor(list.NextCursor), time.Unix(0, int64(entry.AppendTime)).UTC().Truncate(time.Second), true
			list.Replies = append(list.Replies, reply)
		}
	}
	list.NextCursor = formatCursor(list.NextCursor)
	return list, nil
}

// isLogged is false after an error, so that a reader gets a message twice rather than never.
func (log *Log) isLogged(id message.ID) bool {
	_, exists, _ := log.Store.FindEntry(id)
	return exists
}

// findLoggedOrKept is FindEntry without annotations, for the log and then the kept messages.
func (log *Log) findLoggedOrKept(id message.ID) (entry inboxlog.Entry, exists bool, err error) {
	if entry, exists, err = log.Store.FindEntry(id); exists || err != nil {
		return entry, exists, err
	}
	record, exists, err := log.Kept.FindRecord(id)
	if exists {
		entry, err = log.Kept.ReadEntry(record)
	}
	return entry, entry.Message != nil && entry.Message.ID() == id, err
}
