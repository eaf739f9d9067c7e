package forward

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"treecast/client"
)

// Invariants: a cursor file passes an entry only once the webhook has accepted it, or the dead-letter file has it. An entry is posted only
// after those that it must follow, or behind them in one request. Only a webhook that accepts other entries makes one a dead letter.

const (
	// maxQueuedCount unfinished entries are in memory. A longer backlog stays in the node's log.
	maxQueuedCount = 512
	// An entry whose content is refused no longer delays its channel after bypassRefusalCount refusals.
	bypassRefusalCount = 3
	// maxRefusalCount refusals take 4 s, and make it a dead letter.
	maxRefusalCount = 5
)

// queuedEntry is an entry that the webhook has not accepted yet.
type queuedEntry struct {
	// entry belongs to the request's goroutine while isPosting.
	entry client.Entry
	order orderKey
	// file resumes with this entry at previousCursor, and after it at nextCursor.
	file                       *cursorFile
	previousCursor, nextCursor string
	// isSkip: there is no entry, and file can advance to nextCursor.
	isSkip bool

	isPosting bool
	// batchSize is the most entries of its next request. It halves when a batch is refused, which isolates the cause.
	batchSize       int
	retryDelay      time.Duration
	nextAttemptTime time.Time
	refusalCount    int
	// firstRefusalSerial is queue.lastSerial at the first refusal. The acceptance of a request up to that one may precede an outage.
	firstRefusalSerial int
	isBypassed         bool
}

// orderKey has what orders an entry among others.
type orderKey struct {
	tag, authorKey string
	isReset        bool
}

// postResult is the end of one request's attempts.
type postResult struct {
	batch []*queuedEntry
	// serial numbers the requests by their start. acceptedSerial is queue.acceptedSerial at that time.
	serial, acceptedSerial int
	retryDelay             time.Duration
	// refusal is nil if the webhook has accepted the batch.
	refusal *refusalError
}

// queue posts entries concurrently and in batches. One goroutine runs it, and others add to it.
type queue struct {
	Forwarder
	deadLetters deadLetterFile
	// refreshEntry precedes each attempt.
	refreshEntry func(context.Context, *client.Entry)
	additions    chan *queuedEntry
	results      chan postResult

	entries []*queuedEntry
	// readCursors has the cursor after the last addition of each file.
	readCursors  map[*cursorFile]string
	requestCount int
	// lastSerial is that of the latest request, and acceptedSerial the highest of an accepted one.
	lastSerial, acceptedSerial int
}

func newQueue(forwarder Forwarder) *queue {
	forwarder.Concurrency = max(forwarder.Concurrency, 1)
	return &queue{
		Forwarder: forwarder, deadLetters: deadLetterFile{forwarder.CursorPath + deadLetterFileSuffix},
		refreshEntry: func(ctx context.Context, entry *client.Entry) { refreshStatus(ctx, forwarder.Node, entry) },
		additions:    make(chan *queuedEntry, maxQueuedCount), results: make(chan postResult, forwarder.Concurrency), readCursors: map[*cursorFile]string{},
	}
}

// addEntry waits while the queue is full. Once entry and all earlier ones of file are finished, file advances to nextCursor.
func (queue *queue) addEntry(ctx context.Context, file *cursorFile, entry client.Entry, nextCursor string) error {
	order := orderKey{entry.Tag, entry.AuthorKey, entry.Gap != nil && entry.Gap.Kind == GapReset}
	return queue.sendAddition(ctx, &queuedEntry{entry: entry, order: order, file: file, nextCursor: nextCursor})
}

// skipEntries is addEntry for entries that are not posted.
func (queue *queue) skipEntries(ctx context.Context, file *cursorFile, nextCursor string) error {
	return queue.sendAddition(ctx, &queuedEntry{file: file, nextCursor: nextCursor, isSkip: true})
}

func (queue *queue) sendAddition(ctx context.Context, added *queuedEntry) error {
	select {
	case queue.additions <- added:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// postEntries returns nil once additions is closed and all entries are finished, or else the error of ctx or of a file.
func (queue *queue) postEntries(ctx context.Context) (err error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for isOpen := true; err == nil && (isOpen || len(queue.entries) > 0); {
		var additions <-chan *queuedEntry
		if isOpen && len(queue.entries) < maxQueuedCount {
			additions = queue.additions
		}
		if len(additions) == 0 { // Waiting additions fill the batches first.
			queue.startRequests(ctx, &requests)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-queue.startRetryTimer():
		case result := <-queue.results:
			queue.handleResult(result)
		case added := <-additions:
			if isOpen = added != nil; isOpen {
				queue.appendEntry(added)
			}
		}
		err = queue.advanceCursors()
	}
	return err
}

func (queue *queue) appendEntry(added *queuedEntry) {
	previousCursor, exists := queue.readCursors[added.file]
	if !exists {
		previousCursor = added.file.getCursor()
	}
	if queue.readCursors[added.file] = added.nextCursor; !added.isSkip {
		added.previousCursor, added.batchSize, added.retryDelay = previousCursor, queue.Webhook.batchSize, minRetryDelay
		queue.entries = append(queue.entries, added)
	}
}

func (queue *queue) advanceCursors() error {
	for file, cursor := range queue.readCursors {
		if index := slices.IndexFunc(queue.entries, func(queued *queuedEntry) bool { return queued.file == file }); index >= 0 {
			cursor = queue.entries[index].previousCursor
		}
		if err := file.advanceCursor(cursor); err != nil {
			return err
		}
	}
	return nil
}

// startRetryTimer returns nil unless an entry waits for its next attempt. That may have become due since startRequests.
func (queue *queue) startRetryTimer() <-chan time.Time {
	var earliest time.Time
	for _, queued := range queue.entries {
		if !queued.nextAttemptTime.IsZero() && (earliest.IsZero() || queued.nextAttemptTime.Before(earliest)) {
			earliest = queued.nextAttemptTime
		}
	}
	if earliest.IsZero() {
		return nil
	}
	return time.After(time.Until(earliest))
}

func (queue *queue) startRequests(ctx context.Context, requests *sync.WaitGroup) {
	now := time.Now()
	for _, queued := range queue.entries {
		if !queued.nextAttemptTime.After(now) {
			queued.nextAttemptTime = time.Time{}
		}
	}
	for ; queue.requestCount < queue.Concurrency; queue.requestCount++ {
		result := postResult{batch: queue.selectBatch(), serial: queue.lastSerial + 1, acceptedSerial: queue.acceptedSerial}
		if len(result.batch) == 0 {
			return
		}
		queue.lastSerial++
		requests.Go(func() {
			if queue.postBatch(ctx, &result) == nil {
				queue.results <- result
			}
		})
	}
}

// selectBatch marks and returns the first entries that follow no other unfinished one.
func (queue *queue) selectBatch() (batch []*queuedEntry) {
	isBlocked, batchSize := map[orderKey]bool{}, queue.Webhook.batchSize
	for index, queued := range queue.entries {
		channel, author := orderKey{tag: queued.order.tag}, orderKey{authorKey: queued.order.authorKey}
		isReady := !queued.isPosting && queued.nextAttemptTime.IsZero() && !isBlocked[channel] && !isBlocked[author] &&
			len(batch) < queued.batchSize && (!queued.order.isReset || index == len(batch))
		if isReady {
			queued.isPosting, batch, batchSize = true, append(batch, queued), min(batchSize, queued.batchSize)
		} else {
			isBlocked[author] = isBlocked[author] || author != orderKey{}
			isBlocked[channel] = isBlocked[channel] || channel != orderKey{} && !queued.isBypassed
		}
		if len(batch) == batchSize || !isReady && !queued.isBypassed && (queue.Concurrency == 1 || queued.order.isReset) {
			break
		}
	}
	return batch
}

// postBatch completes result, or returns the error of ctx.
func (queue *queue) postBatch(ctx context.Context, result *postResult) (err error) {
	getEntries := func() (entries []client.Entry) {
		for _, queued := range result.batch {
			queue.refreshEntry(ctx, &queued.entry)
			entries = append(entries, queued.entry)
		}
		return entries
	}
	// Users skip the entry by writing the logged cursor to the file.
	last := result.batch[len(result.batch)-1]
	logger := queue.Logger.With("cursor", last.nextCursor)
	if last.file.path != queue.CursorPath {
		logger = logger.With("cursor_file", last.file.path)
	}
	result.retryDelay = last.retryDelay
	result.refusal, err = queue.Webhook.postUntilAnswered(ctx, getEntries, &result.retryDelay, logger)
	return err
}

func (queue *queue) handleResult(result postResult) {
	queue.requestCount--
	for _, queued := range result.batch {
		queued.isPosting = false
	}
	switch first := result.batch[0]; {
	case result.refusal == nil:
		queue.acceptedSerial = max(queue.acceptedSerial, result.serial)
	case len(result.batch) > 1:
		for _, queued := range result.batch {
			queued.batchSize = len(result.batch) / 2
		}
		return
	case !queue.countRefusal(first, result):
		return
	default:
		if err := queue.deadLetters.appendEntry(first.entry); err != nil {
			queue.Logger.Warn("the dead-letter file takes no further entry", "path", queue.deadLetters.path, "error", err)
			return
		}
		queue.Logger.Warn("the webhook refuses an entry and accepts others, so it is now a dead letter",
			"key", getIdempotencyKey(first.entry), "status", result.refusal.statusCode, "path", queue.deadLetters.path)
	}
	queue.entries = slices.DeleteFunc(queue.entries, func(queued *queuedEntry) bool { return slices.Contains(result.batch, queued) })
}

// countRefusal schedules the next attempt of an entry that was refused alone, and reports whether it is a dead letter instead.
func (queue *queue) countRefusal(refused *queuedEntry, result postResult) bool {
	if refused.refusalCount++; refused.refusalCount == 1 {
		refused.firstRefusalSerial = queue.lastSerial
	}
	refused.batchSize, refused.nextAttemptTime = 1, time.Now().Add(max(result.retryDelay, result.refusal.retryAfter))
	refused.retryDelay = min(2*result.retryDelay, maxRetryDelay)
	// Another status can be an outage, after which the order must hold.
	isAboutContent := slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, result.refusal.statusCode)
	refused.isBypassed = isAboutContent && refused.refusalCount >= bypassRefusalCount
	return refused.refusalCount >= maxRefusalCount && result.acceptedSerial > refused.firstRefusalSerial
}
