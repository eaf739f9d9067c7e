package forward

import (
	"context"
	"errors"
	"time"

	"treecast/client"
)

// logFollower adds the entries of the node's log to the queue.
type logFollower struct {
	Forwarder
	queue   *queue
	file    *cursorFile
	authors authorFile
	// checkWatches precedes each addition. The stream reconnects by itself, so any of its events can be from a node that has just lost watches.
	checkWatches func(context.Context) error
	// cursor follows the entries that queue has got.
	cursor       string
	completeness logCompleteness
}

// followLog returns the error of ctx, of a file or the node's refusal.
func (follower *logFollower) followLog(ctx context.Context) (err error) {
	for err == nil {
		var pendingTime time.Time // ReceivedAt of the entry with errTipPending
		err = follower.Node.FollowMatches(ctx, follower.cursor, follower.Filter, func(entry client.Entry) error {
			pendingTime = entry.ReceivedAt
			return follower.forwardEntry(ctx, entry, entry.Cursor)
		}, func(nextCursor string) error { return follower.skipEntries(ctx, nextCursor) })
		switch {
		case errors.Is(err, errTipPending): // The next stream matches the amendment again.
			err = follower.completeness.waitForTips(ctx, follower.Node.WaitForStatus, pendingTime)
		case client.GetErrorCode(err) == client.CodeUnknownCursor:
			err = follower.forwardEntry(ctx, client.Entry{Cursor: follower.cursor, Gap: &client.Gap{Kind: GapReset}}, "")
		}
	}
	return err
}

func (follower *logFollower) skipEntries(ctx context.Context, nextCursor string) error {
	if err := follower.checkWatches(ctx); err != nil {
		return err
	}
	follower.cursor = nextCursor
	return follower.queue.skipEntries(ctx, follower.file, nextCursor)
}

func (follower *logFollower) forwardEntry(ctx context.Context, entry client.Entry, nextCursor string) error {
	if entry.IsUnmatched && !follower.authors.mayContainKey(entry.AuthorKey) {
		if follower.completeness.mayTipFollow(entry) {
			return errTipPending
		}
		return follower.skipEntries(ctx, nextCursor)
	}
	if err := follower.checkWatches(ctx); err != nil {
		return err
	}
	if err := follower.authors.addKey(entry.AuthorKey); err != nil {
		return err
	}
	if entry.Gap != nil {
		follower.Logger.Warn("tips may be missing from the feed", "gap", entry.Gap.Kind, "cursor", nextCursor)
	}
	follower.cursor = nextCursor
	return follower.queue.addEntry(ctx, follower.file, entry, nextCursor)
}
