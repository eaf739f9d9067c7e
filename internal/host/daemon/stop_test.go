package daemon

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

// stopObserver counts the ticks after the request for the last snapshot. Each could send a broadcast that this snapshot calls unsent.
type stopObserver struct {
	node.Core
	isStopping    *atomic.Bool
	lateTickCount *atomic.Int32
}

func (core stopObserver) NextTick() clock.Local { return 0 }

func (core stopObserver) RequestOutboxWrite() {
	core.isStopping.Store(true)
	time.Sleep(4 * idlePollInterval) // A loop that still runs now waits for the mutex.
	core.Core.RequestOutboxWrite()
}

func (core stopObserver) Tick(now clock.Local) {
	if core.isStopping.Load() {
		core.lateTickCount.Add(1)
	}
	core.Core.Tick(now)
}

func TestCleanStopStoresTheStateAfterTheLastTick(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var isStopping atomic.Bool
	var lateTickCount atomic.Int32
	running := startNode(t, writeNetwork(t, 5)[0], Options{WrapCore: func(core node.Core, _ node.Config) node.Core {
		return stopObserver{core, &isStopping, &lateTickCount}
	}})
	waitUntil(ctx, t, "the API", func() error {
		_, err := running.GetStatus(ctx)
		return err
	})
	if running.stop(); !isStopping.Load() || lateTickCount.Load() > 0 {
		t.Errorf("the last snapshot was requested: %t, and %d ticks followed; expected true and 0", isStopping.Load(), lateTickCount.Load())
	}
}

func TestStopIsNotCleanIfTheLastSnapshotWasRefused(t *testing.T) {
	var written *outbox.Snapshot
	driver := newDriver(&scriptedCore{nextTick: clock.Never, receipt: &outbox.Receipt{}}, &recordingNetwork{}, newFakeClock())
	writer := newOutboxWriter(driver, outbox.Snapshot{}, func(snapshot *outbox.Snapshot) error {
		if len(snapshot.Records) > 0 {
			return errors.New("disk full")
		}
		written = snapshot
		return nil
	})
	writer.storeSnapshot(&outbox.Snapshot{Records: make([]outbox.Record, 1)})
	if err := writer.finish(); err != nil || written.IsFromCleanStop {
		t.Errorf("the last write returned %v, or sets IsFromCleanStop in an outdated snapshot", err)
	}
}
