package diskio_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func TestErasuresNeedNoFreedBlock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pins")
	require.NoError(t, diskio.ReplaceWithReserve(diskio.OS{}, path, []byte("secret, pending"), true))
	for _, content := range []string{"secret, final", "erased", "erased"} {
		require.NoError(t, diskio.ReplaceWithReserve(disktest.FullFileSystem{}, path, []byte(content), false))
	}
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	for _, checked := range paths {
		data, err := os.ReadFile(checked)
		require.NoError(t, err)
		if content := string(bytes.Trim(data, "\x00")); checked == path && content != "erased" || checked != path && content != "" {
			t.Errorf("%s holds %q", checked, content)
		}
	}
}

func TestCrashDuringAnExchangeKeepsTheReserve(t *testing.T) {
	for _, leftoverSuffix := range []string{".tmp", ".replaced"} {
		path := filepath.Join(t.TempDir(), "pins")
		require.NoError(t, os.WriteFile(path, []byte("secret"), diskio.FileMode))
		require.NoError(t, os.WriteFile(path+leftoverSuffix, []byte("secret"), diskio.FileMode))
		if leftoverSuffix != ".replaced" {
			require.NoError(t, os.Link(path, path+".replaced"))
		}
		for _, step := range []struct{ written, expected string }{{"too large for the reserve", "secret"}, {"erased", "erased"}} {
			writeErr := diskio.ReplaceWithReserve(disktest.FullFileSystem{}, path, []byte(step.written), false)
			if data, err := os.ReadFile(path); string(data) != step.expected {
				t.Errorf("with a leftover %s, the file holds %q (%v, %v); expected %q", leftoverSuffix, data, writeErr, err, step.expected)
			}
		}
	}
}

// failingSyncFileSystem is full, and fails the sync with index failedIndex.
type failingSyncFileSystem struct {
	disktest.FullFileSystem
	failedIndex *int
}

type failingSyncFile struct {
	diskio.File
	failedIndex *int
}

func (files failingSyncFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FullFileSystem.OpenFile(path, flag, mode)
	return failingSyncFile{opened, files.failedIndex}, err
}

func (opened failingSyncFile) SyncData() error {
	if *opened.failedIndex--; *opened.failedIndex == -1 {
		return syscall.EIO
	}
	return opened.File.SyncData()
}

func TestOneFailedSyncOfAnExchangeKeepsTheReserve(t *testing.T) {
	for failedIndex := range 2 {
		path := filepath.Join(t.TempDir(), "pins")
		require.NoError(t, diskio.ReplaceWithReserve(diskio.OS{}, path, []byte("secret, pending"), true))
		_ = diskio.ReplaceWithReserve(failingSyncFileSystem{failedIndex: &failedIndex}, path, []byte("secret, final"), false)
		require.NoError(t, diskio.ReplaceWithReserve(disktest.FullFileSystem{}, path, []byte("erased"), false))
	}
}
