// Package forward posts a node's deliveries to a webhook, in order and at least once.
//
// The cursor file passes an entry only after the webhook has answered it with a 2xx status. A
// kill therefore repeats at most one entry, with the same idempotency key.
package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// GapReset is the kind of the gap that reports a lost or rolled-back log. The node's whole log follows it.
const GapReset client.GapKind = "reset"

// Forwarder connects one node to one webhook.
type Forwarder struct {
	Node       *client.Client
	Filter     client.Filter
	Webhook    *Webhook
	CursorPath string
	// StartsAtEnd skips the entries that the node has when the cursor file is created.
	StartsAtEnd bool
	Logger      *slog.Logger
}

// Run forwards until ctx ends, the node refuses the stream or the cursor cannot be stored.
func (forwarder Forwarder) Run(ctx context.Context) error {
	file, err := openCursorFile(forwarder.CursorPath)
	if err != nil {
		return err
	}
	defer file.close()
	authors, err := openAuthorFile(forwarder.CursorPath+authorFileSuffix, file.getCursor() == "")
	if err != nil {
		return err
	}
	if authors.bits == nil {
		forwarder.Logger.Warn("the file of author keys is missing or damaged, so every amendment is posted", "path", authors.path)
	}
	backfillFile, err := openCursorFile(forwarder.CursorPath + backfillFileSuffix)
	if err != nil {
		return err
	}
	defer backfillFile.close()
	if file.isNew {
		if err := forwarder.initializeCursors(ctx, file, backfillFile); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	// The stream reconnects by itself, so any of its events can be from a node that has just lost watches.
	checkWatches := func(context.Context) error { return nil }
	if forwarder.Filter.Watch == client.AnyWatch {
		watches := openWatchFile(forwarder.CursorPath+watchFileSuffix, forwarder.Node, file.getCursor)
		checkWatches = watches.checkWatches
		poller.Go(func() { cancel(watches.followWatches(ctx)) })
	}
	skipEntries := func(nextCursor string) error {
		if err := checkWatches(ctx); err != nil {
			return err
		}
		return file.storeCursor(nextCursor)
	}
	var completeness logCompleteness
	var pendingTime time.Time // ReceivedAt of the entry with errTipPending
	// postMutex lets the webhook get one entry at a time, and guards authors.
	var postMutex sync.Mutex
	forwardEntry := func(entry client.Entry, nextCursor string) error {
		postMutex.Lock()
		defer postMutex.Unlock()
		if entry.IsUnmatched && !authors.mayContainKey(entry.AuthorKey) {
			if pendingTime = entry.ReceivedAt; completeness.mayTipFollow(entry) {
				return errTipPending
			}
			return skipEntries(nextCursor)
		}
		if err := checkWatches(ctx); err != nil {
			return err
		}
		if err := authors.addKey(entry.AuthorKey); err != nil {
			return err
		}
		if entry.Gap != nil {
			forwarder.Logger.Warn("tips may be missing from the feed", "gap", entry.Gap.Kind, "cursor", nextCursor)
		}
		getEntry := func() client.Entry {
			refreshStatus(ctx, forwarder.Node, &entry)
			return entry
		}
		// Users skip the entry by writing the logged cursor to the file.
		if err := forwarder.Webhook.postUntilAccepted(ctx, getEntry, forwarder.Logger.With("cursor", nextCursor)); err != nil {
			return err
		}
		return file.storeCursor(nextCursor)
	}
	forwarder.Filter.HasAllAmendments = true // The webhook may have a tip by its correction, or by an earlier query.
	poller.Go(func() { cancel(backfillFollower{forwarder, backfillFile, authors, &postMutex}.followBackfill(ctx)) })
	for err == nil {
		err = forwarder.Node.FollowMatches(ctx, file.getCursor(), forwarder.Filter, func(entry client.Entry) error {
			return forwardEntry(entry, entry.Cursor)
		}, skipEntries)
		switch {
		case errors.Is(err, errTipPending): // The next stream matches the amendment again.
			err = completeness.waitForTips(ctx, forwarder.Node.WaitForStatus, pendingTime)
		case client.GetErrorCode(err) == client.CodeUnknownCursor:
			err = forwardEntry(client.Entry{Cursor: file.getCursor(), Gap: &client.Gap{Kind: GapReset}}, "")
		}
	}
	return fmt.Errorf("forward from the cursor in %s: %w", forwarder.CursorPath, cmp.Or(context.Cause(ctx), err))
}

// initializeCursors also resets the cursor of the backfill that a deleted cursor file has left.
func (forwarder Forwarder) initializeCursors(ctx context.Context, file, backfillFile *cursorFile) error {
	if !forwarder.StartsAtEnd {
		return backfillFile.storeCursor("")
	}
	endCursor, err := forwarder.waitForEndCursor(ctx)
	if err != nil {
		return err
	}
	backfillEnd, err := forwarder.Node.ReadBackfill(ctx, client.BackfillEnd, client.Filter{}, func(client.Entry) error { return nil })
	if err != nil {
		backfillEnd = "" // A repeat is safer than a loss.
	}
	if err := backfillFile.storeCursor(backfillEnd); err != nil {
		return err
	}
	return file.storeCursor(endCursor)
}

// waitForEndCursor waits for a node that has no log yet, because it waits for its key.
func (forwarder Forwarder) waitForEndCursor(ctx context.Context) (string, error) {
	for {
		status, err := forwarder.Node.WaitForStatus(ctx)
		if err != nil || status.EndCursor != "" {
			return status.EndCursor, err
		}
		if err := wait.Sleep(ctx, minRetryDelay); err != nil {
			return "", err
		}
	}
}

// isRefusal reports whether err is an answer of the node that a repeat of the request does not change.
func isRefusal(err error) bool {
	code := client.GetErrorCode(err)
	return code != "" && code != client.CodeUnavailable && code != client.CodeBusy
}
