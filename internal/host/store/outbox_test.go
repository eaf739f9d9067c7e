package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func newSnapshot(serial int) outbox.Snapshot {
	pending := newMessage(serial, 1, 300)
	return outbox.Snapshot{
		Channels: []outbox.Channel{{Name: "tips", Key: message.ChannelKey{byte(serial)}, IsUnlimited: true, Last: pending.Reference()}},
		Records: []outbox.Record{
			{Receipt: outbox.Receipt{ID: pending.ID(), Tag: pending.Tag(), Sequence: 1, Remaining: outbox.UnlimitedRemaining, State: outbox.StatePending}, Message: pending},
			{Receipt: outbox.Receipt{Remaining: 3, State: outbox.StateAccepted}, Sealed: outbox.SealedReceipt{Label: [16]byte{1}, Nonce: [12]byte{2}}},
		},
		Sealed: []outbox.SealedReceipt{{Label: [16]byte{3}, Ciphertext: [88]byte{4}}},
	}
}

func TestOutboxRoundTripAndErasure(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(t, testDirectory, Options{files: files})
	requireStored := func(expected outbox.Snapshot) {
		actual, err := store.ReadOutbox()
		requireNoError(t, err)
		requireEqual(t, "the snapshots are equal", reflect.DeepEqual(actual, expected), true)
	}
	requireStored(outbox.Snapshot{})
	snapshot := newSnapshot(1)
	requireNoError(t, store.WriteOutbox(&snapshot))
	requireStored(snapshot)
	requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
	requireStored(outbox.Snapshot{})
	requireNoError(t, store.Close())
	requireError(t, store.WriteOutbox(&snapshot), ErrClosed)
	for path, node := range files.Durable {
		if bytes.Contains(node.Durable, snapshot.Records[0].Receipt.ID[:]) {
			t.Errorf("%s still has an erased record", path)
		}
	}
}

func TestCorruptOutboxIsAnError(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(t, testDirectory, Options{files: files})
	snapshot := newSnapshot(1)
	for _, damage := range []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(data []byte) []byte { return data[:len(data)-1] },
		func(data []byte) []byte { data[100] ^= 1; data[outboxPageSize+101] ^= 1; return data },
	} {
		requireNoError(t, store.WriteOutbox(&snapshot))
		files.ModifyFile(filepath.Join(testDirectory, outboxName), damage)
		_, err := store.ReadOutbox()
		requireError(t, err, diskformat.ErrCorrupt)
	}
	requireNoError(t, store.Close())
}

// Each operation of a write fails in turn, and then the power.
func TestOutboxWriteReportsItsOutcome(t *testing.T) {
	previous, next := newSnapshot(1), newSnapshot(2)
	for seed := range 80 {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		requireNoError(t, store.WriteOutbox(&previous))
		successCount := seed % 8
		files.SetFault(func(disktest.Operation, string) error {
			if successCount--; successCount == -1 {
				return syscall.ENOSPC
			}
			return nil
		})
		writeErr := store.WriteOutbox(&next)
		killStore(t, store, files)
		files.LosePower(uint64(seed))

		store = openStore(t, testDirectory, Options{files: files})
		stored, err := store.ReadOutbox()
		requireNoError(t, err)
		isNext := reflect.DeepEqual(stored, next)
		requireEqual(t, "one of the snapshots is stored", isNext || reflect.DeepEqual(stored, previous), true)
		if !errors.Is(writeErr, diskio.ErrOutcomeUnknown) {
			requireEqual(t, "the new snapshot is stored", isNext, writeErr == nil)
		}
		requireEqual(t, "a temporary file remains", files.Cached[filepath.Join(testDirectory, outboxName+diskio.TemporarySuffix)] != nil, false)
		requireNoError(t, store.Close())
	}
}
