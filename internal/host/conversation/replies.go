package conversation

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// maxDecryptedCount bounds the time and the memory of one ListReplies.
const maxDecryptedCount = 1024

// maxHourLead bounds the time by which a tip can be delivered before the hour that it is signed for.
const maxHourLead = time.Hour

// listLoggedReplies is ListReplies without the backfilled ones.
func (log *Log) listLoggedReplies(ctx context.Context, secret Secret, after string) (client.ReplyList, error) {
	list := client.ReplyList{Replies: []client.Reply{}, NextCursor: after}
	first, err := log.ResolveCursor(after)
	var positions []inbox.Position
	// No reply that the log lacks follows gapEnd, or is newer than gapTime.
	var gapEnd, unreadableEnd inbox.Position
	var gapTime clock.Network
	reader, members := newRecipient(secret), log.desk.GetRoster()
	if err := cmp.Or(err, log.readIndex(ctx, func() error {
		positions = log.index.sealed.listPositions(max(first, log.GetStartPosition()), maxDecryptedCount+1)
		gapEnd, gapTime, unreadableEnd = log.index.gapEnd, log.index.gapTime, log.index.unreadable.getEnd()
		return nil
	})); err != nil {
		return list, err
	}
	if found, err := log.readBudget(ctx, secret); err == nil { // An unreadable tip must not hide its replies.
		list.IsTipUnknown = found.channelLength == 0
	}
	list.HasMore = len(positions) > maxDecryptedCount
	for _, position := range positions[:min(len(positions), maxDecryptedCount)] {
		runtime.Gosched() // A node has one processor, and its relay must not wait for the decryptions.
		entry, err := log.ReadEntryAt(position)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return list, err
		}
		if list.NextCursor = entry.Cursor; entry.Message == nil {
			unreadableEnd = max(unreadableEnd, position+1)
			continue
		}
		if reply, isOpened := reader.openReply(entry.Message, members); isOpened {
			reply.Cursor, reply.ReceivedAt = entry.Cursor, time.Unix(0, int64(entry.AppendTime)).UTC().Truncate(time.Second)
			list.Replies = append(list.Replies, reply)
		}
	}
	if unreadableEnd > log.GetStartPosition() {
		gapTime = max(gapTime, clock.Network(log.getTimeBound(unreadableEnd).UnixNano()))
	}
	gapEnd, gapTime = max(gapEnd, unreadableEnd, log.GetStartPosition()), max(gapTime, log.GetRemovedUntil())
	if gapEnd <= first {
		return list, nil
	}
	indexed, err := log.findRank(keyTip, reader.author)
	if err != nil {
		return list, err
	}
	// The log is in order of delivery, so a missing reply can precede its tip there. Only the times show that a gap is too old for one.
	tip, err := log.readFrame(indexed.position)
	if gapEnd > indexed.position || tip == nil || gapTime >= tip.Message.Hour().Start().Add(-maxHourLead) {
		list.MissingUntil = log.getTimeBound(gapEnd)
	}
	return list, err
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
