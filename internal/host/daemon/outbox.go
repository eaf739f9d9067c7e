package daemon

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
)

const (
	// concealDelay is how long a reported receipt stays readable on disk, for a client
	// that lost the response in a crash of the node and asks again by ID. The next
	// scheduled write conceals it, so that takes at most 5 s.
	concealDelay = 5*time.Second - outbox.WriteInterval
	// outboxWriteTimeout is the duration after which a write in progress counts as failing.
	outboxWriteTimeout = 5 * time.Second
)

// outboxWriter stores the core's snapshots so that the file tells little about
// accepted broadcasts. It conceals the receipts that a client has seen. It starts
// no write on account of a broadcast, because others could time that (see outbox.WriteInterval).
//
// A failed write is not logged, because its time would mark this node as a sender.
type outboxWriter struct {
	driver      *driver
	writeOutbox func(*outbox.Snapshot) error
	// stored is the core's last durable snapshot, before concealment. While isOutcomeUnknown,
	// it is the one that the core is waiting for.
	stored           *outbox.Snapshot
	isOutcomeUnknown bool
	// isOutdated: the core has a later state than stored, in which a broadcast may have left.
	isOutdated bool
	// rewriteRequests carries the channels that await the result of a further write.
	rewriteRequests chan chan<- error

	mutex sync.Mutex
	// reportedAt is when a client first saw the acceptance of a broadcast.
	reportedAt map[message.ID]time.Time
	// writtenAt is when the latest write chose the receipts to conceal, and err is its result.
	writtenAt time.Time
	err       error
	isWriting bool
}

func newOutboxWriter(driver *driver, stored outbox.Snapshot, writeOutbox func(*outbox.Snapshot) error) *outboxWriter {
	writer := &outboxWriter{
		driver: driver, writeOutbox: writeOutbox, stored: &stored,
		reportedAt: map[message.ID]time.Time{}, rewriteRequests: make(chan chan<- error),
	}
	if !stored.IsFromCleanStop {
		// A client that has seen an acceptance before a crash does not ask again.
		for _, record := range stored.Records {
			writer.recordReport(record.Receipt)
		}
	}
	return writer
}

// recordReport notes that receipt is about to be returned to a client.
func (writer *outboxWriter) recordReport(receipt outbox.Receipt) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if _, exists := writer.reportedAt[receipt.ID]; !exists && receipt.State == outbox.StateAccepted {
		writer.reportedAt[receipt.ID] = time.Now()
	}
}

// getError returns the error of the latest write, or nil.
func (writer *outboxWriter) getError() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isWriting && time.Since(writer.writtenAt) > outboxWriteTimeout {
		return fmt.Errorf("write the outbox: no result within %v", outboxWriteTimeout)
	}
	return writer.err
}

// run works until ctx has ended and no snapshot is waiting.
func (writer *outboxWriter) run(ctx context.Context) {
	driver := writer.driver
	writer.rewrite()
	for ctx.Err() == nil || len(driver.outboxWrites) > 0 {
		select {
		case snapshot := <-driver.outboxWrites:
			writer.storeSnapshot(snapshot)
		case <-writer.startRetryTimer():
			writer.rewrite()
		case result := <-writer.rewriteRequests:
			writer.rewrite()
			result <- writer.getError()
		case <-ctx.Done():
		}
	}
}

// requestRewrite returns the result of a write that begins after the call.
func (writer *outboxWriter) requestRewrite(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case writer.rewriteRequests <- result:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startRetryTimer continues the schedule while the core waits for the outcome of a write. Otherwise it returns nil.
func (writer *outboxWriter) startRetryTimer() <-chan time.Time {
	if !writer.isOutcomeUnknown {
		return nil
	}
	return time.After(outbox.WriteInterval)
}

// storeSnapshot writes a snapshot of the core. If the outcome is unknown, either answer to the core
// could be false, so the core waits until a rewrite of that snapshot succeeds.
func (writer *outboxWriter) storeSnapshot(snapshot *outbox.Snapshot) {
	err := writer.writeSnapshot(snapshot, false)
	if writer.isOutcomeUnknown = errors.Is(err, diskio.ErrOutcomeUnknown); err == nil || writer.isOutcomeUnknown {
		writer.stored = snapshot
	}
	if writer.isOutdated = err != nil; !writer.isOutcomeUnknown {
		writer.reportWrite(err == nil)
	}
}

func (writer *outboxWriter) rewrite() {
	if err := writer.writeSnapshot(writer.stored, false); err == nil && writer.isOutcomeUnknown {
		writer.isOutcomeUnknown = false
		writer.reportWrite(true)
	}
}

func (writer *outboxWriter) reportWrite(isStored bool) {
	writer.driver.runEvent(func(now clock.Local) { writer.driver.core.HandleOutboxWritten(now, isStored) })
}

// finish conceals every reported receipt. It follows the end of run and of all responses.
func (writer *outboxWriter) finish() error {
	if err := writer.writeSnapshot(writer.stored, true); err != nil {
		return fmt.Errorf("the erasure at the stop failed: %w", err)
	}
	return nil
}

// beginWrite conceals the receipts that were reported concealDelay ago, or at all if isLast.
func (writer *outboxWriter) beginWrite(snapshot *outbox.Snapshot, isLast bool) *outbox.Snapshot {
	writer.mutex.Lock()
	writer.writtenAt, writer.isWriting = time.Now(), true
	concealed := snapshot.Conceal(func(id message.ID) bool {
		reportedAt, exists := writer.reportedAt[id]
		return exists && (isLast || writer.writtenAt.Sub(reportedAt) >= concealDelay)
	})
	writer.mutex.Unlock()
	concealed.IsFromCleanStop, concealed.IsRequested = isLast && !writer.isOutdated, isLast || snapshot.IsRequested
	return concealed
}

func (writer *outboxWriter) writeSnapshot(snapshot *outbox.Snapshot, isLast bool) error {
	err := writer.writeOutbox(writer.beginWrite(snapshot, isLast))
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.err, writer.isWriting = err, false; err == nil {
		writer.forgetReports(snapshot)
	}
	return err
}

// forgetReports drops the reports of broadcasts that the stored snapshot lacks.
func (writer *outboxWriter) forgetReports(stored *outbox.Snapshot) {
	kept := make(map[message.ID]time.Time, len(writer.reportedAt))
	for _, record := range stored.Records {
		if reportedAt, exists := writer.reportedAt[record.Receipt.ID]; exists {
			kept[record.Receipt.ID] = reportedAt
		}
	}
	writer.reportedAt = kept
}
