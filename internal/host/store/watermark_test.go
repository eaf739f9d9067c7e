package store

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"treecast/internal/format/clock"
)

func TestWatermarkRevealsAnErasedOrRestoredLog(t *testing.T) {
	root := t.TempDir()
	directory, backup := filepath.Join(root, "data"), filepath.Join(root, "backup")
	options := Options{WatermarkFile: filepath.Join(root, "watermark")}
	// appendEntry runs one process, which must find expectedLostUntil.
	appendEntry := func(appendTime, expectedLostUntil clock.Network) {
		t.Helper()
		store := openStore(t, directory, options)
		requireEqual(t, "LostUntil", store.Log().LostUntil(), expectedLostUntil)
		store.Log().AppendMessage(newMessage(int(appendTime), 1, 10), appendTime)
		requireNoError(t, store.Close())
	}
	appendEntry(10, 0)
	requireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
	appendEntry(20, 0)

	requireNoError(t, os.RemoveAll(directory))
	requireNoError(t, os.Rename(backup, directory))
	appendEntry(30, 20)
	appendEntry(40, 20) // the node may have stopped before it had caught up

	requireNoError(t, os.RemoveAll(directory))
	appendEntry(50, 40)

	requireNoError(t, os.WriteFile(options.WatermarkFile, []byte("damaged"), fileMode))
	appendEntry(60, 0)

	requireNoError(t, os.WriteFile(options.WatermarkFile, make([]byte, 4096), fileMode))
	appendEntry(63, 0)
	requireNoError(t, os.RemoveAll(directory))
	appendEntry(66, 63) // a longer damaged file has been replaced whole

	options.WatermarkFile = filepath.Join(root, "missing", "watermark")
	appendEntry(70, 0)
}

func TestBadSectorInTheWatermarkHidesNoLaterErasure(t *testing.T) {
	path := filepath.Join(testDirectory, "watermark")
	runOnFaultyDisk(t, Options{WatermarkFile: path}, func(t *testing.T, disk *faultyDisk) {
		requireNoError(t, disk.Close())
		failPath(disk.files, operationReadAt, path)
		disk.Store = openStore(t, testDirectory, disk.options)
		disk.Log().AppendMessage(newMessage(1, 1, 10), 20)
		requireNoError(t, disk.Close())
		if len(disk.files.findPaths(".unreadable")) == 1 {
			disk.files.setFault(nil) // The sector has moved with its file.
		}
		disk.Store = openStore(t, testDirectory+"-empty", disk.options)
		requireEqual(t, "LostUntil", disk.Log().LostUntil(), 20)
	})
}

func TestUnopenableWatermarkHidesNoErasure(t *testing.T) {
	path, emptyDirectory := filepath.Join(testDirectory, "watermark"), testDirectory+"-empty"
	runOnFaultyDisk(t, Options{WatermarkFile: path}, func(t *testing.T, disk *faultyDisk) {
		disk.Log().AppendMessage(newMessage(1, 1, 10), 20)
		requireNoError(t, disk.Close())
		disk.files.setFault(func(_ operation, calledPath string) error {
			if calledPath == path {
				return syscall.EACCES
			}
			return nil
		})
		if opened, err := Open(emptyDirectory, disk.options); err == nil {
			t.Errorf("the store has opened with LostUntil = %d", opened.Log().LostUntil())
			requireNoError(t, opened.Close())
		} else if !strings.Contains(err.Error(), path) {
			t.Errorf("the error %q does not name %s", err, path)
		}
		disk.files.setFault(nil)
		disk.Store = openStore(t, emptyDirectory, disk.options)
		requireEqual(t, "LostUntil", disk.Log().LostUntil(), 20)
	})
}
