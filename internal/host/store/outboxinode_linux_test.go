package store

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"treecast/internal/core/outbox"
)

// Each created file takes an inode number. A submission creates one more, which must be small against the variance of an idle desk's count.
func TestFilesThatAnIdleOutboxCreatesDoNotShowTheNumberOfWrites(t *testing.T) {
	const writeCount = 200
	directory := t.TempDir()
	store := openStore(t, directory, Options{})
	defer func() { requireNoError(t, store.Close()) }()
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Close(events)) }()
	// Identical events in a row are merged, so the removals must lie between the creations.
	_, err = unix.InotifyAddWatch(events, directory, unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVED_FROM)
	requireNoError(t, err)
	sum, squareSum, buffer := 0.0, 0.0, make([]byte, 1<<16)
	for range writeCount {
		requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
		size, err := unix.Read(events, buffer)
		requireNoError(t, err)
		createdCount := float64(bytes.Count(buffer[:size], []byte(outboxName+temporarySuffix)) / 2)
		sum, squareSum = sum+createdCount, squareSum+createdCount*createdCount
	}
	// The expected variance is 1.25, and the limit is 7 standard errors below it.
	if variance := squareSum/writeCount - sum*sum/(writeCount*writeCount); variance < 0.75 {
		t.Errorf("the number of files per write has the variance %.2f; expected at least 0.75", variance)
	}
}
