package store

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// reopenWithUnreadablePage returns the outbox that a start reads while the page of path at offset fails.
func reopenWithUnreadablePage(t *testing.T, files *disktest.FileSystem, path string, offset int64) outbox.Snapshot {
	t.Helper()
	store := openStore(t, testDirectory, Options{OutboxNonceFile: testNonceFile, files: &hookedFileSystem{files, func(readPath string, readOffset int64) error {
		if readPath == path && readOffset == offset {
			return syscall.EIO
		}
		return nil
	}}})
	defer diskio.CloseQuietly(store)
	stored, err := store.ReadOutbox()
	requireNoError(t, err)
	return stored
}

func storeLargeOutbox(t *testing.T) (*disktest.FileSystem, outbox.Snapshot) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1)
	snapshot.Sealed = make([]outbox.SealedReceipt, 128)
	for index := range snapshot.Sealed {
		snapshot.Sealed[index].Ciphertext[index%88] = byte(index + 1)
	}
	store, _ := openOutbox(t, files)
	requireNoError(t, store.WriteOutbox(&snapshot))
	requireNoError(t, store.Close())
	return files, snapshot
}

func TestOutboxSurvivesTheLossOfAnyPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intact, expected := storeLargeOutbox(t)
		for offset := 0; offset < len(intact.Cached[testOutboxFile].Cached); offset += outboxPageSize {
			files := intact.Clone()
			files.ModifyFile(testOutboxFile, func(data []byte) []byte {
				data = bytes.Clone(data)
				_, _ = rand.Read(data[offset:min(offset+outboxPageSize, len(data))])
				return data
			})
			requireEqual(t, "the snapshot is intact", reflect.DeepEqual(reopenWithUnreadablePage(t, files, "", 0), expected), true)
		}
		requireEqual(t, "the snapshot is intact", reflect.DeepEqual(reopenWithUnreadablePage(t, intact, testOutboxFile, 0), expected), true)
	})
}

func TestUnreadableNonceFileMarksTheOutboxAsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, expected := storeLargeOutbox(t)
		expected.IsRestored = true
		requireEqual(t, "the snapshot is intact and restored", reflect.DeepEqual(reopenWithUnreadablePage(t, files, testNonceFile, 0), expected), true)
	})
}

func TestNonceFileWhoseBlockCannotBeOverwrittenIsReplaced(t *testing.T) {
	files, snapshot := storeLargeOutbox(t)
	store, _ := openOutbox(t, files)
	damaged := files.Cached[testNonceFile]
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationWrite && files.Cached[path] == damaged {
			return syscall.EIO
		}
		return nil
	})
	requireNoError(t, store.WriteOutbox(&snapshot))
	killStore(t, store, files)
	files.LosePower(0)
	store, stored := openOutbox(t, files)
	requireEqual(t, "IsRestored", stored.IsRestored, false)
	requireNoError(t, store.Close())
}
