package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

const testNonceFile = "/keys/node.key.nonce"

var testOutboxFile = filepath.Join(testDirectory, outboxName)

func openOutbox(t *testing.T, files *disktest.FileSystem) (*Store, outbox.Snapshot) {
	t.Helper()
	store := openStore(t, testDirectory, Options{files: files, OutboxNonceFile: testNonceFile})
	snapshot, err := store.ReadOutbox()
	requireNoError(t, err)
	return store, snapshot
}

func TestOlderOutboxIsReadAsRestoredUntilTheCoreReplacesIt(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1)
	store, _ := openOutbox(t, files)
	requireNoError(t, store.WriteOutbox(&snapshot))
	backup := slices.Clone(files.Cached[testOutboxFile].Cached)
	requireNoError(t, store.WriteOutbox(&snapshot))
	requireNoError(t, store.Close())
	files.ModifyFile(testOutboxFile, func([]byte) []byte { return backup })
	for index, expected := range []bool{true, true, false} {
		store, stored := openOutbox(t, files)
		requireEqual(t, "IsRestored", stored.IsRestored, expected)
		stored.IsRestored = index == 0 // a scheduled rewrite keeps the flag
		requireNoError(t, store.WriteOutbox(&stored))
		requireNoError(t, store.Close())
	}
}

// An operation fails, the machine halts some operations later, and then the power fails.
func TestFaultsDoNotMakeAnOutboxLookRestored(t *testing.T) {
	snapshot := newSnapshot(1)
	for seed := range 40 * 20 {
		files := disktest.NewFileSystem()
		store, _ := openOutbox(t, files)
		successCount := seed % 40
		files.SetFault(func(disktest.Operation, string) error {
			if successCount--; successCount == -1 || successCount < -1-seed/40 {
				return syscall.ENOSPC
			}
			return nil
		})
		for range 4 {
			_ = store.WriteOutbox(&snapshot)
		}
		killStore(t, store, files)
		files.LosePower(uint64(seed))
		store, stored := openOutbox(t, files)
		if stored.IsRestored {
			t.Fatalf("seed %d: the outbox is read as restored", seed)
		}
		requireNoError(t, store.Close())
	}
}

func TestOutboxWorksIfNoNonceFileCanBeCreated(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1)
	for range 2 {
		store, stored := openOutbox(t, files)
		requireEqual(t, "IsRestored", stored.IsRestored, false)
		files.FailPath(testNonceFile, disktest.OperationOpen, syscall.EROFS)
		requireNoError(t, store.WriteOutbox(&snapshot))
		requireNoError(t, store.Close())
		files.SetFault(nil)
	}
}

func TestNonceThatCannotBeReadOrSyncedIsAnError(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1)
	store, _ := openOutbox(t, files)
	requireNoError(t, store.WriteOutbox(&snapshot))
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationSync && strings.HasPrefix(path, testNonceFile) {
			return syscall.EIO
		}
		return nil
	})
	requireError(t, store.WriteOutbox(&snapshot), diskio.ErrOutcomeUnknown)
	files.FailPath(testNonceFile, disktest.OperationOpen, syscall.EACCES)
	_, err := store.ReadOutbox()
	requireError(t, err, syscall.EACCES)
	requireNoError(t, store.Close())
}

func TestFullDiskAllowsAnErasureButNoNewRecord(t *testing.T) {
	files, pending := disktest.NewFileSystem(), newSnapshot(1)
	store, _ := openOutbox(t, files)
	requireNoError(t, store.WriteOutbox(&pending))
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationWrite && len(files.Cached[path].Cached) == 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	requireError(t, store.WriteOutbox(&outbox.Snapshot{Records: slices.Repeat(pending.Records, 2)}), syscall.ENOSPC)
	requireError(t, store.WriteOutbox(&outbox.Snapshot{Sealed: make([]outbox.SealedReceipt, 128)}), syscall.ENOSPC)
	requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
	files.SetFault(nil)
	requireNoError(t, store.Close())
	for path, node := range files.Durable {
		if bytes.Contains(node.Durable, pending.Records[0].Receipt.ID[:]) {
			t.Errorf("%s still has the erased record", path)
		}
	}
	store, stored := openOutbox(t, files)
	requireEqual(t, "the number of records", len(stored.Records), 0)
	requireNoError(t, store.Close())
}

func TestOverwrittenNonceFileMarksAnOutboxWithoutANonceAsRestored(t *testing.T) {
	directory, nonceFile, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "nonce"), newSnapshot(1)
	store := openStore(t, directory, Options{})
	requireNoError(t, store.WriteOutbox(&snapshot))
	requireNoError(t, store.Close())
	requireNoError(t, os.WriteFile(nonceFile, bytes.Repeat([]byte("restored\n"), 20), diskio.FileMode))
	for _, expected := range []bool{true, false} {
		store = openStore(t, directory, Options{OutboxNonceFile: nonceFile})
		stored, err := store.ReadOutbox()
		requireNoError(t, err)
		requireEqual(t, "IsRestored", stored.IsRestored, expected)
		requireNoError(t, store.WriteOutbox(&snapshot))
		requireNoError(t, store.Close())
	}
}

func TestCopyOfTheWholeDeskIsReadAsRestored(t *testing.T) {
	isRestored := func(directory string) bool {
		store := openStore(t, filepath.Join(directory, "data"), Options{OutboxNonceFile: filepath.Join(directory, "nonce")})
		stored, err := store.ReadOutbox()
		requireNoError(t, errors.Join(err, store.WriteOutbox(&stored), store.Close()))
		return stored.IsRestored
	}
	original, renamed, copied := filepath.Join(t.TempDir(), "desk"), filepath.Join(t.TempDir(), "desk"), t.TempDir()
	isRestored(original)
	requireNoError(t, errors.Join(os.Rename(original, renamed), os.Chmod(filepath.Join(renamed, "nonce"), diskio.FileMode)))
	requireEqual(t, "IsRestored after a rename", isRestored(renamed), false)
	time.Sleep(50 * time.Millisecond) // file times have a resolution of up to 16 ms
	requireNoError(t, os.CopyFS(copied, os.DirFS(renamed)))
	requireEqual(t, "IsRestored of a copy", isRestored(copied), diskio.ReadBirthTime(copied) != 0)
}

func TestNonceFileOfAnotherUserIsReplaced(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1)
	store, _ := openOutbox(t, files)
	requireNoError(t, errors.Join(store.WriteOutbox(&snapshot), store.Close()))
	files.ModifyFile(testNonceFile, func([]byte) []byte { return []byte("restored\n") })
	foreign := files.Cached[testNonceFile]
	for _, expected := range []bool{true, false} {
		store, stored := openOutbox(t, files)
		requireEqual(t, "IsRestored", stored.IsRestored, expected)
		files.SetFault(func(called disktest.Operation, path string) error {
			if called == disktest.OperationOpen && files.Cached[path] == foreign {
				return syscall.EACCES
			}
			return nil
		})
		requireNoError(t, errors.Join(store.WriteOutbox(&snapshot), store.Close()))
		files.SetFault(nil)
	}
}

func TestOutboxWithoutANonceIsRestoredIfItWasCreatedAfterItsLastChange(t *testing.T) {
	data, err := os.ReadFile("testdata/outbox-version-2")
	requireNoError(t, err)
	for _, isCopy := range []bool{false, true} {
		directory := t.TempDir()
		path := filepath.Join(directory, outboxName)
		requireNoError(t, os.WriteFile(path, data, diskio.FileMode))
		if isCopy {
			requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
		}
		store := openStore(t, directory, Options{OutboxNonceFile: filepath.Join(t.TempDir(), "nonce")})
		stored, err := store.ReadOutbox()
		requireNoError(t, errors.Join(err, store.Close()))
		requireEqual(t, "IsRestored", stored.IsRestored, isCopy && diskio.ReadBirthTime(path) > time.Now().Add(-30*time.Second).UnixNano())
	}
}
