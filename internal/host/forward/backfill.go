package forward

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

const (
	backfillFileSuffix = ".backfill"
	// backfillPollInterval delays only tips that are older than the relays' history.
	backfillPollInterval = 2 * time.Second
)

// backfillFollower posts what the node backfills from the network's archive, between the entries of the log.
type backfillFollower struct {
	Forwarder
	file      *cursorFile
	authors   authorFile
	postMutex *sync.Mutex
}

// followBackfill returns when ctx ends, its cursor is malformed or a file cannot be written. The stream of the log reports the node's other refusals.
func (follower backfillFollower) followBackfill(ctx context.Context) error {
	for {
		var postErr error
		cursor, err := follower.Node.ReadBackfill(ctx, follower.file.getCursor(), follower.Filter, func(entry client.Entry) error {
			postErr = follower.forwardArchived(ctx, entry)
			return postErr
		})
		if client.GetErrorCode(err) == client.CodeInvalidRequest {
			return fmt.Errorf("read the backfill from the cursor in %s: %w", follower.file.path, err)
		}
		if postErr == nil && cursor != follower.file.getCursor() {
			postErr = follower.file.storeCursor(cursor)
		}
		if err := cmp.Or(postErr, wait.Sleep(ctx, backfillPollInterval)); err != nil {
			return err
		}
	}
}

// forwardArchived posts a tip's amendment after that tip. Backfill brings the amendment first, when the webhook may not need it yet.
func (follower backfillFollower) forwardArchived(ctx context.Context, entry client.Entry) error {
	follower.postMutex.Lock()
	defer follower.postMutex.Unlock()
	if entry.IsUnmatched && !follower.authors.mayContainKey(entry.AuthorKey) {
		return nil
	}
	if err := follower.authors.addKey(entry.AuthorKey); err != nil {
		return err
	}
	logger := follower.Logger.With("cursor", entry.Cursor, "cursor_file", follower.file.path)
	err := follower.Webhook.postUntilAccepted(ctx, func() client.Entry {
		refreshStatus(ctx, follower.Node, &entry)
		return entry
	}, logger)
	if err == nil && entry.AcceptsReplies && entry.Amendment != nil && entry.Amendment.ID != "" {
		// If the node no longer has it as an entry, the tip's own post has shown it.
		amendment, lookupErr := repeatUntilAnswered(ctx, func(ctx context.Context) (client.Entry, error) {
			return follower.Node.GetMessage(ctx, entry.Amendment.ID)
		})
		if err = ctx.Err(); lookupErr == nil {
			err = follower.Webhook.postUntilAccepted(ctx, func() client.Entry { return amendment }, logger)
		}
	}
	if err != nil {
		return err
	}
	return follower.file.storeCursor(entry.Cursor)
}
