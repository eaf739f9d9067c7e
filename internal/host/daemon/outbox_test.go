package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/wait"
)

func TestWriterConcealsReportedReceiptsWithoutAWriteOfItsOwn(t *testing.T) {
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
		stop := startWorker(writer.run)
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
		sleepUntil(40)
		if err := writer.requestRewrite(t.Context()); err != nil {
			t.Error(err)
		}
		sleepUntil(130)
		writer.recordReport(accepted[1].Receipt)
		stop()
		if err := writer.finish(); err != nil {
			t.Error(err)
		}
		expected := []string{
			"0s: 0 records, 0 sealed", "10s: 2 records, 0 sealed",
			"30s: 3 records, 0 sealed", // refused, so no rewrite may store it
			"40s: 1 records, 1 sealed", "2m10s: 0 records, 1 sealed",
		}
		if !slices.Equal(writes, expected) {
			t.Errorf("the writes are %q; expected %q", writes, expected)
		}
	})
}

func newAcceptedSnapshot(count int) (snapshot outbox.Snapshot) {
	for index := range count {
		receipt := outbox.Receipt{ID: message.ID{byte(index)}, State: outbox.StateAccepted}
		snapshot.Records = append(snapshot.Records, outbox.Record{Receipt: receipt})
	}
	return snapshot
}

// startWriter returns a running writer that gets stored at each outbox.WriteInterval, and a function that returns the snapshot on its disk.
func startWriter(stored outbox.Snapshot) (writer *outboxWriter, readDisk func() outbox.Snapshot, stop func()) {
	var written atomic.Pointer[outbox.Snapshot]
	driver := newDriver(&scriptedCore{nextTick: clock.Never, receipt: &outbox.Receipt{}}, &recordingNetwork{}, newFakeClock())
	writer = newOutboxWriter(driver, stored, func(snapshot *outbox.Snapshot) error {
		written.Store(snapshot)
		return nil
	})
	stopWriter, stopSchedule := startWorker(writer.run), startWorker(func(ctx context.Context) {
		for wait.Sleep(ctx, outbox.WriteInterval) == nil {
			driver.outboxWrites <- &stored
		}
	})
	return writer, func() outbox.Snapshot {
		synctest.Wait()
		return *written.Load()
	}, func() { stopSchedule(); stopWriter() }
}

func TestLaterReportDoesNotPostponeAConcealment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := newAcceptedSnapshot(8)
		stored.IsFromCleanStop = true
		writer, readDisk, stop := startWriter(stored)
		defer stop()
		for index, record := range stored.Records {
			writer.recordReport(record.Receipt)
			time.Sleep(time.Second)
			if count := len(readDisk().Records); count != len(stored.Records)-index {
				t.Fatalf("%d records are stored 1 s after report %d", count, index)
			}
			time.Sleep(concealDelay - 2*time.Second)
		}
	})
}

func TestAcceptanceFromBeforeACrashCountsAsReported(t *testing.T) {
	for isFromCleanStop, expectedCount := range map[bool]int{false: 0, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			stored := newAcceptedSnapshot(1)
			stored.IsFromCleanStop = isFromCleanStop
			writer, readDisk, stop := startWriter(stored)
			time.Sleep(5 * time.Second) // the limit in docs/threat-model.md
			if running := readDisk(); len(running.Records) != expectedCount || running.IsFromCleanStop {
				t.Errorf("clean stop %t: %d records are stored, and IsFromCleanStop is %t", isFromCleanStop, len(running.Records), running.IsFromCleanStop)
			}
			stop()
			if err := writer.finish(); err != nil || !readDisk().IsFromCleanStop {
				t.Errorf("the last write returned %v, or does not set IsFromCleanStop", err)
			}
		})
	}
}

func TestAcceptanceThatIsReportedDuringTheStopIsConcealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := newAcceptedSnapshot(1)
		stored.IsFromCleanStop = true
		writer, readDisk, stop := startWriter(stored)
		stop()
		writer.recordReport(stored.Records[0].Receipt)
		if err := writer.finish(); err != nil || len(readDisk().Records) != 0 {
			t.Errorf("the last write returned %v, or keeps the record", err)
		}
	})
}

func TestFailedErasureIsReported(t *testing.T) {
	writeErr := errors.New("disk full")
	writer := newOutboxWriter(nil, outbox.Snapshot{}, func(*outbox.Snapshot) error { return writeErr })
	if err := writer.finish(); !errors.Is(err, writeErr) || !errors.Is(writer.getError(), writeErr) {
		t.Errorf("finish returned %v, and getError %v", err, writer.getError())
	}
}

func TestHangingWriteOfTheOutboxCountsAsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := newDriver(&scriptedCore{nextTick: clock.Never}, &recordingNetwork{}, newFakeClock())
		writer := newOutboxWriter(driver, outbox.Snapshot{}, func(*outbox.Snapshot) error {
			time.Sleep(10 * time.Second)
			return nil
		})
		defer startWorker(writer.run)()
		for index, isFailing := range []bool{false, true, false} {
			if time.Sleep(4 * time.Second); (writer.getError() != nil) != isFailing {
				t.Errorf("after %d s, the error is %v", 4*(index+1), writer.getError())
			}
		}
	})
}
