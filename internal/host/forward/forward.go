// Package forward posts a node's deliveries to a webhook at least once, and those of one channel or one author in order.
//
// A kill repeats the entries from the oldest unfinished one on, with the same idempotency keys unless they are in batches.
package forward

import (
	"cmp"
	"context"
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
	// Concurrency is the most requests at once. With 0 or 1, all entries keep the log's order.
	Concurrency int
	// RetriesDeadLetters first posts the entries of the dead-letter file again.
	RetriesDeadLetters bool
	Logger             *slog.Logger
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
	noticeFile, err := openCursorFile(forwarder.CursorPath + noticeFileSuffix)
	if err != nil {
		return err
	}
	defer noticeFile.close()
	if file.isNew {
		if err := cmp.Or(noticeFile.storeCursor(""), forwarder.initializeCursors(ctx, file, backfillFile)); err != nil {
			return err
		}
	}
	forwarder.Filter.HasAllAmendments = true // The webhook may have a tip by its correction, or by an earlier query.
	queue := newQueue(forwarder)
	if forwarder.RetriesDeadLetters {
		if err := queue.retryDeadLetters(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var poller, poster, backfiller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	follower := logFollower{Forwarder: forwarder, queue: queue, file: file, authors: authors, cursor: file.getCursor(), checkWatches: func(context.Context) error { return nil }}
	if forwarder.Filter.Watch == client.AnyWatch {
		watches := openWatchFile(forwarder.CursorPath+watchFileSuffix, forwarder.Node, file.getCursor)
		follower.checkWatches = watches.checkWatches
		poller.Go(func() { cancel(watches.followWatches(ctx)) })
	}
	poster.Go(func() {
		if err := queue.postEntries(ctx); err != nil {
			cancel(err)
		}
	})
	backfillCtx, stopBackfill := context.WithCancel(ctx)
	backfiller.Go(func() {
		if err := (&backfillFollower{forwarder, queue, backfillFile, authors, backfillFile.getCursor()}).followBackfill(backfillCtx); backfillCtx.Err() == nil {
			cancel(err)
		}
	})
	backfiller.Go(func() { forwarder.followNotices(backfillCtx, queue, noticeFile) })
	err = follower.followLog(ctx)
	stopBackfill()
	backfiller.Wait()
	close(queue.additions)
	defer time.AfterFunc(attemptTimeout, func() { cancel(err) }).Stop() // The next run posts what the webhook has not accepted by then.
	poster.Wait()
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
