package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
)

const (
	// outboxRewriteInterval is how long the file's times can show a change of its content.
	outboxRewriteInterval = time.Minute
	// concealDelay is how long a reported receipt stays readable on disk, for a client
	// that lost the response in a crash of the node and asks again by ID.
	concealDelay = 5 * time.Second
)

// outboxWriter stores the core's snapshots so that the file tells little about
// accepted broadcasts. It conceals the receipts that a client has seen. It also
// rewrites the file at the start, on a fixed schedule and at the end, so that its
// existence and times are the same whether or not the node has sent anything.
//
// A failed write is not logged, because its time would mark this node as a sender.
type outboxWriter struct {
	driver      *driver
	writeOutbox func(*outbox.Snapshot) error
	// stored is the core's last durable snapshot, before concealment.
	stored       *outbox.Snapshot
	concealTimer *time.Timer

	mutex sync.Mutex
	// reportedAt is when a client first saw the acceptance of a broadcast.
	reportedAt map[message.ID]time.Time
}

func newOutboxWriter(driver *driver, stored outbox.Snapshot, writeOutbox func(*outbox.Snapshot) error) *outboxWriter {
	return &outboxWriter{
		driver: driver, writeOutbox: writeOutbox, stored: &stored,
		concealTimer: time.NewTimer(0), reportedAt: map[message.ID]time.Time{},
	}
}

// recordReport notes that receipt is about to be returned to a client.
func (writer *outboxWriter) recordReport(receipt outbox.Receipt) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if _, exists := writer.reportedAt[receipt.ID]; !exists && receipt.State == outbox.StateAccepted {
		writer.reportedAt[receipt.ID] = time.Now()
		// If this postpones the timer, any other write conceals the earlier receipts.
		writer.concealTimer.Reset(concealDelay)
	}
}

// run works until ctx has ended and no snapshot is waiting. It fails if the outcome
// of a snapshot's write is unknown: either answer to the core could be false, and
// only a restart finds out which snapshot is stored. Rewrites change nothing that
// the core relies on, so their errors are ignored until the next one.
func (writer *outboxWriter) run(ctx context.Context) error {
	driver, ticker := writer.driver, time.NewTicker(outboxRewriteInterval)
	defer ticker.Stop()
	for ctx.Err() == nil || len(driver.outboxWrites) > 0 {
		select {
		case snapshot := <-driver.outboxWrites:
			err := writer.writeSnapshot(snapshot, concealDelay)
			if errors.Is(err, store.ErrOutcomeUnknown) {
				return fmt.Errorf("data directory failed: %w", err)
			}
			driver.runEvent(func(now clock.Local) { driver.core.HandleOutboxWritten(now, err == nil) })
		case <-ticker.C:
			_ = writer.writeSnapshot(writer.stored, concealDelay)
		case <-writer.concealTimer.C:
			_ = writer.writeSnapshot(writer.stored, concealDelay)
		case <-ctx.Done():
		}
	}
	_ = writer.writeSnapshot(writer.stored, 0)
	return nil
}

// writeSnapshot conceals the receipts that were reported at least minAge ago.
func (writer *outboxWriter) writeSnapshot(snapshot *outbox.Snapshot, minAge time.Duration) error {
	writer.mutex.Lock()
	concealed := snapshot.Conceal(func(id message.ID) bool {
		reportedAt, exists := writer.reportedAt[id]
		return exists && time.Since(reportedAt) >= minAge
	}, rand.Reader)
	for id, reportedAt := range writer.reportedAt {
		// The core has erased the record long before.
		if time.Since(reportedAt) > 2*outbox.AcceptedReceiptLifetime {
			delete(writer.reportedAt, id)
		}
	}
	writer.mutex.Unlock()
	err := writer.writeOutbox(concealed)
	if err == nil {
		writer.stored = snapshot
	}
	return err
}
