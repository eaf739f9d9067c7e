package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestReadLeavesTheAccessTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	requireNoError(t, os.WriteFile(path, []byte("tips"), fileMode))
	accessedAt := time.Unix(1_000_000_000, 0)
	requireNoError(t, os.Chtimes(path, accessedAt, time.Time{}))
	_, err := readFile(osFileSystem{}, path)
	requireNoError(t, err)
	info, err := os.Stat(path)
	requireNoError(t, err)
	requireEqual(t, "the access time", time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix()), accessedAt)
}
