package store

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"treecast/internal/host/diskio"
)

// alwaysFullFileSystem lets no file grow, as if another program took every freed block.
type alwaysFullFileSystem struct{ diskio.OS }

type fixedSizeFile struct{ diskio.File }

func (files alwaysFullFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.OS.OpenFile(path, flag, mode)
	return fixedSizeFile{opened}, err
}

func (opened fixedSizeFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, _ := opened.GetSize(); offset+int64(len(data)) > size {
		return 0, syscall.ENOSPC
	}
	return opened.File.WriteAt(data, offset)
}

func TestErasuresNeedNoFreedBlock(t *testing.T) {
	path := filepath.Join(t.TempDir(), outboxName)
	requireNoError(t, replaceWithReserve(diskio.OS{}, path, []byte("secret, pending"), true))
	for _, content := range []string{"secret, final", "erased", "erased"} {
		requireNoError(t, replaceWithReserve(alwaysFullFileSystem{}, path, []byte(content), false))
	}
	paths, err := filepath.Glob(path + "*")
	requireNoError(t, err)
	for _, checked := range paths {
		data, err := os.ReadFile(checked)
		requireNoError(t, err)
		if content := string(bytes.Trim(data, "\x00")); checked == path && content != "erased" || checked != path && content != "" {
			t.Errorf("%s holds %q", checked, content)
		}
	}
}

func TestCrashDuringAnExchangeKeepsTheReserve(t *testing.T) {
	for _, leftoverSuffix := range []string{".tmp", outboxReplacedSuffix} {
		path := filepath.Join(t.TempDir(), outboxName)
		requireNoError(t, os.WriteFile(path, []byte("secret"), diskio.FileMode))
		requireNoError(t, os.WriteFile(path+leftoverSuffix, []byte("secret"), diskio.FileMode))
		if leftoverSuffix != outboxReplacedSuffix {
			requireNoError(t, os.Link(path, path+outboxReplacedSuffix))
		}
		for _, step := range []struct{ written, expected string }{{"too large for the reserve", "secret"}, {"erased", "erased"}} {
			writeErr := replaceWithReserve(alwaysFullFileSystem{}, path, []byte(step.written), false)
			if data, err := os.ReadFile(path); string(data) != step.expected {
				t.Errorf("with a leftover %s, the outbox holds %q (%v, %v); expected %q", leftoverSuffix, data, writeErr, err, step.expected)
			}
		}
	}
}

// failingSyncFileSystem is full, and fails the sync with index failedIndex.
type failingSyncFileSystem struct {
	alwaysFullFileSystem
	failedIndex *int
}

type failingSyncFile struct {
	diskio.File
	failedIndex *int
}

func (files failingSyncFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.alwaysFullFileSystem.OpenFile(path, flag, mode)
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
		path := filepath.Join(t.TempDir(), outboxName)
		requireNoError(t, replaceWithReserve(diskio.OS{}, path, []byte("secret, pending"), true))
		_ = replaceWithReserve(failingSyncFileSystem{failedIndex: &failedIndex}, path, []byte("secret, final"), false)
		requireNoError(t, replaceWithReserve(alwaysFullFileSystem{}, path, []byte("erased"), false))
	}
}
