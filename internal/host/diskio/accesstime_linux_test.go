package diskio

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestReadLeavesTheAccessTime(t *testing.T) {
	path, accessedAt := filepath.Join(t.TempDir(), "segment"), time.Unix(1_000_000_000, 0)
	writeErr := errors.Join(os.WriteFile(path, []byte("tips"), FileMode), os.Chtimes(path, accessedAt, time.Time{}))
	_, readErr := ReadFile(OS{}, path)
	info, statErr := os.Stat(path)
	if err := errors.Join(writeErr, readErr, statErr); err != nil {
		t.Fatal(err)
	}
	if actual := time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix()); !actual.Equal(accessedAt) {
		t.Errorf("the access time is %v; expected %v", actual, accessedAt)
	}
}
