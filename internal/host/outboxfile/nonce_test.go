package outboxfile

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

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func TestOlderOutboxIsReadAsRestoredUntilTheCoreReplacesIt(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
		snapshot.IsRequested = isRequested
		file, _ := openOutbox(t, files)
		require.NoError(t, file.Write(&snapshot))
		backup := slices.Clone(files.Cached[testPath].Cached)
		require.NoError(t, file.Write(&snapshot))
		files.ModifyFile(testPath, func([]byte) []byte { return backup })
		for index, expected := range []bool{true, true, false} {
			file, stored := openOutbox(t, files)
			require.Equal(t, "IsRestored", stored.IsRestored, expected)
			stored.IsRestored = index == 0 // a scheduled rewrite keeps the flag
			require.NoError(t, file.Write(&stored))
		}
	}
}

func TestGenerationChangesOnlyWithALossOrRestoration(t *testing.T) {
	files, generation := disktest.NewFileSystem(), uint64(0)
	checkStart := func(description string, expectsChange bool) {
		file, snapshot := openOutbox(t, files)
		require.Equal(t, description+" changes the generation", file.GetGeneration() != generation, expectsChange)
		generation = file.GetGeneration()
		require.NoError(t, file.Write(&snapshot))
	}
	checkStart("the first start", true)
	backup := slices.Clone(files.Cached[testPath].Cached)
	checkStart("a restart", false)
	for range 2 {
		files.ModifyFile(testPath, func([]byte) []byte { return backup })
		checkStart("a restoration", true)
		checkStart("a restart", false)
	}
	require.NoError(t, files.Remove(testPath))
	checkStart("a loss", true)
}

// An operation fails, the machine halts some operations later, and then the power fails.
func TestFaultsDoNotMakeAnOutboxLookRestored(t *testing.T) {
	for seed := range 40 * 20 {
		files := disktest.NewFileSystem()
		file, _ := openOutbox(t, files)
		failOnceThenHalt(files, seed%40, seed%40+1+seed/40, syscall.ENOSPC)
		for index := range 4 {
			_ = file.Write(&outbox.Snapshot{IsRequested: index != 2})
		}
		if _, stored := reopenAfterPowerLoss(t, files, seed); stored.IsRestored {
			t.Fatalf("seed %d: the outbox is read as restored", seed)
		}
	}
}

func TestOutboxWorksIfNoNonceFileCanBeCreated(t *testing.T) {
	files := disktest.NewFileSystem()
	for range 2 {
		file, stored := openOutbox(t, files)
		require.Equal(t, "IsRestored", stored.IsRestored, false)
		files.FailPath(testNoncePath, disktest.OperationOpen, syscall.EROFS)
		require.NoError(t, errors.Join(file.Write(&stored), file.Write(&stored)))
		files.SetFault(nil)
	}
}

func TestNonceThatCannotBeReadOrSyncedIsAnError(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&snapshot))
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationSync && strings.HasPrefix(path, testNoncePath) {
			return syscall.EIO
		}
		return nil
	})
	require.Error(t, file.Write(&snapshot), diskio.ErrOutcomeUnknown)
	files.FailPath(testNoncePath, disktest.OperationOpen, syscall.EACCES)
	_, _, err := Open(file.options)
	require.Error(t, err, syscall.EACCES)
}

func TestUnreadableNonceFileMarksTheOutboxAsRestored(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&snapshot))
	files.FailPath(testNoncePath, disktest.OperationOpen, diskio.ErrBadPage)
	snapshot.IsRestored = true
	requireStored(t, files, snapshot)
}

func TestNonceFileWhoseBlockCannotBeOverwrittenIsReplaced(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&snapshot))
	damaged := files.Cached[testNoncePath]
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationWrite && files.Cached[path] == damaged {
			return syscall.EIO
		}
		return nil
	})
	require.NoError(t, file.Write(&snapshot))
	_, stored := reopenAfterPowerLoss(t, files, 0)
	require.Equal(t, "IsRestored", stored.IsRestored, false)
}

func TestOverwrittenNonceFileMarksAnOutboxWithoutANonceAsRestored(t *testing.T) {
	path, noncePath, snapshot := filepath.Join(t.TempDir(), "outbox"), filepath.Join(t.TempDir(), "nonce"), newSnapshot(1, 1)
	file, _ := openPath(t, diskio.OS{}, path, "")
	require.NoError(t, errors.Join(file.Write(&snapshot), os.WriteFile(noncePath, bytes.Repeat([]byte("restored\n"), 20), diskio.FileMode)))
	for _, expected := range []bool{true, false} {
		file, stored := openPath(t, diskio.OS{}, path, noncePath)
		require.Equal(t, "IsRestored", stored.IsRestored, expected)
		require.NoError(t, file.Write(&snapshot))
	}
}

func TestCopyOfTheWholeDeskIsReadAsRestored(t *testing.T) {
	isRestored := func(directory string) bool {
		file, stored := openPath(t, diskio.OS{}, filepath.Join(directory, "outbox"), filepath.Join(directory, "nonce"))
		defer file.Close()
		require.NoError(t, file.Write(&stored))
		return stored.IsRestored
	}
	original, renamed, copied := t.TempDir(), filepath.Join(t.TempDir(), "desk"), t.TempDir()
	isRestored(original)
	require.NoError(t, errors.Join(os.Rename(original, renamed), os.Chmod(filepath.Join(renamed, "nonce"), diskio.FileMode)))
	require.Equal(t, "IsRestored after a rename", isRestored(renamed), false)
	time.Sleep(50 * time.Millisecond) // file times have a resolution of up to 16 ms
	require.NoError(t, os.CopyFS(copied, os.DirFS(renamed)))
	require.Equal(t, "IsRestored of a copy", isRestored(copied), diskio.ReadBirthTime(copied) != 0)
}

func TestNonceFileOfAnotherUserIsReplaced(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&snapshot))
	files.ModifyFile(testNoncePath, func([]byte) []byte { return []byte("restored\n") })
	foreign := files.Cached[testNoncePath]
	for _, expected := range []bool{true, false} {
		file, stored := openOutbox(t, files)
		require.Equal(t, "IsRestored", stored.IsRestored, expected)
		files.SetFault(func(called disktest.Operation, path string) error {
			if called == disktest.OperationOpen && files.Cached[path] == foreign {
				return syscall.EACCES
			}
			return nil
		})
		require.NoError(t, file.Write(&snapshot))
		files.SetFault(nil)
	}
}
