package forward

import (
	"context"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

const (
	backfillFileSuffix = ".backfill"
	// backfillPollInterval delays only tips that are older than the relays' history.
	backfillPollInterval = 2 * time.Second
)

// backfillFollower adds to the queue what the node backfills from the network's archive, between the entries of the log.
type backfillFollower struct {
	Forwarder
	queue   *queue
	file    *cursorFile
	authors authorFile
	// cursor follows the entries that queue has got.
	cursor string
}

// followBackfill returns when ctx ends, its cursor is malformed or a file cannot be written. The stream of the log reports the node's other refusals.
func (follower *backfillFollower) followBackfill(ctx context.Context) error {
	for {
		var addErr error
		cursor, err := follower.Node.ReadBackfill(ctx, follower.cursor, follower.Filter, func(entry client.Entry) error {
			addErr = follower.forwardArchived(ctx, entry)
			return addErr
		})
		if client.GetErrorCode(err) == client.CodeInvalidRequest {
			return fmt.Errorf("read the backfill from the cursor in %s: %w", follower.file.path, err)
		}
		if addErr == nil && cursor != follower.cursor {
			follower.cursor, addErr = cursor, follower.queue.skipEntries(ctx, follower.file, cursor)
		}
		if addErr != nil {
			return addErr
		}
		if err := wait.Sleep(ctx, backfillPollInterval); err != nil {
			return err
		}
	}
}

// forwardArchived adds a tip's amendment after that tip. Backfill brings the amendment first, when the webhook may not need it yet.
func (follower *backfillFollower) forwardArchived(ctx context.Context, entry client.Entry) error {
	if entry.IsUnmatched && !follower.authors.mayContainKey(entry.AuthorKey) {
		return nil
	}
	if err := follower.authors.addKey(entry.AuthorKey); err != nil {
		return err
	}
	nextCursor := entry.Cursor
	if refreshStatus(ctx, follower.Node, &entry); entry.AcceptsReplies && entry.Amendment != nil && entry.Amendment.ID != "" {
		amendment, lookupErr := repeatUntilAnswered(ctx, func(ctx context.Context) (client.Entry, error) {
			return follower.Node.GetMessage(ctx, entry.Amendment.ID)
		})
		if lookupErr == nil { // If the node no longer has it as an entry, the tip's own post shows it.
			if err := follower.queue.addEntry(ctx, follower.file, entry, follower.cursor); err != nil {
				return err
			}
			entry = amendment
		}
	}
	if ctx.Err() != nil { // The lookup may have failed for that reason.
		return ctx.Err()
	}
	follower.cursor = nextCursor
	return follower.queue.addEntry(ctx, follower.file, entry, nextCursor)
}
