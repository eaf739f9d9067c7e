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
	if err := cmp.Or(err, log.readIndex(ctx, func() error {
		positions = log.index.sealed.listPositions(max(first, log.GetStartPosition()), maxDecryptedCount+1)
		return nil
	})); err != nil {
		return list, err
	}
	list.HasMore = len(positions) > maxDecryptedCount
	reader, members := newRecipient(secret), log.desk.GetRoster()
	for _, position := range positions[:min(len(positions), maxDecryptedCount)] {
		runtime.Gosched() // A node has one processor, and its relay must not wait for the decryptions.
		entry, err := log.ReadEntryAt(position)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return list, err
		}
		if list.NextCursor = entry.Cursor; entry.Message == nil {
			continue
		}
		if reply, isOpened := reader.openReply(entry.Message, members); isOpened {
			reply.Cursor, reply.ReceivedAt = entry.Cursor, time.Unix(0, int64(entry.AppendTime)).UTC().Truncate(time.Second)
			list.Replies = append(list.Replies, reply)
		}
	}
	return list, nil
}
