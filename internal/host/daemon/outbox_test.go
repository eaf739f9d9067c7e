package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

func TestOutboxIsRewrittenOnAFixedScheduleAndConcealsReportedReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		sleepUntil := func(second time.Duration) { time.Sleep(second*time.Second - time.Since(start)) }
		driver := newDriver(&scriptedCore{nextTick: clock.Never, receipt: &outbox.Receipt{}}, &recordingNetwork{}, newFakeClock())
		var writes []string
		writer := newOutboxWriter(driver, outbox.Snapshot{}, func(snapshot *outbox.Snapshot) error {
			writes = append(writes, fmt.Sprintf("%v: %d records, %d sealed", time.Since(start), len(snapshot.Records), len(snapshot.Sealed)))
			if len(snapshot.Records) > 2 {
				return errors.New("disk full")
			}
			return nil
		})
		stop := startWorker(func(ctx context.Context) { _ = writer.run(ctx) })
		accepted := []outbox.Record{
			{Receipt: outbox.Receipt{ID: message.ID{1}, State: outbox.StateAccepted}, Sealed: outbox.SealedReceipt{Label: [16]byte{1}}},
			{Receipt: outbox.Receipt{ID: message.ID{2}, State: outbox.StateAccepted}},
		}
		sleepUntil(10)
		driver.outboxWrites <- &outbox.Snapshot{Records: accepted}
		sleepUntil(20)
		writer.recordReport(accepted[0].Receipt)
		writer.recordReport(outbox.Receipt{ID: message.ID{2}, State: outbox.StatePending})
		sleepUntil(30)
		driver.outboxWrites <- &outbox.Snapshot{Records: make([]outbox.Record, 3)}
		sleepUntil(130)
		writer.recordReport(accepted[1].Receipt)
		stop()
		expected := []string{
			"0s: 0 records, 128 sealed", "10s: 2 records, 128 sealed", "25s: 1 records, 128 sealed",
			"30s: 3 records, 128 sealed", // refused, so no rewrite may store it
			"1m0s: 1 records, 128 sealed", "2m0s: 1 records, 128 sealed", "2m10s: 0 records, 128 sealed",
		}
		if !slices.Equal(writes, expected) {
			t.Errorf("the writes are %q; expected %q", writes, expected)
		}
	})
}
