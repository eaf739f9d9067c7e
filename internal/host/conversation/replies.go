package conversation

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
)

// maxDecryptedCount bounds the time and the memory of one ListReplies.
const maxDecryptedCount = 1024

// ListReplies returns the questions and answers for secret that follow the cursor after. It only reads the local log.
func (log *Log) ListReplies(ctx context.Context, secret Secret, after string) (client.ReplyList, error) {
	list := client.ReplyList{Replies: []client.Reply{}, NextCursor: after}
	first, err := log.ResolveCursor(after)
	var positions []inbox.Position
	var gapEnd inbox.Position
	var tip rank
	reader, members := newRecipient(secret), log.desk.GetRoster()
	if err := cmp.Or(err, log.readIndex(ctx, func() (err error) {
		positions = log.index.sealed.listPositions(max(first, log.GetStartPosition()), maxDecryptedCount+1)
		gapEnd = max(log.index.gapEnd, log.GetStartPosition())
		tip, err = log.index.getRank(keyTip, reader.author[:])
		return err
	})); err != nil {
		return list, err
	}
	list.HasMore = len(positions) > maxDecryptedCount
	for _, position := range positions[:min(len(positions), maxDecryptedCount)] {
		runtime.Gosched() // A node has one processor, and its relay must not wait for the decryptions.
		entry, err := log.ReadEntryAt(position)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return list, err
		}
		if list.NextCursor = entry.Cursor; entry.Message == nil {
			gapEnd = max(gapEnd, position+1)
			continue
		}
		if reply, isOpened := reader.openReply(entry.Message, members); isOpened {
			reply.Cursor, reply.ReceivedAt = entry.Cursor, time.Unix(0, int64(entry.AppendTime)).UTC().Truncate(time.Second)
			list.Replies = append(list.Replies, reply)
		}
	}
	if gapEnd > max(first, tip.position) {
		list.MissingUntil = log.getTimeBound(gapEnd)
	}
	return list, nil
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
