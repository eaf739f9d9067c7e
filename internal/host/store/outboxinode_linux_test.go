package store

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
)

// countCreatedFiles returns the files that an outbox creates in each of 200 intervals, of which the first has requestCount further writes.
func countCreatedFiles(t *testing.T, requestCount int) (counts []float64) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, directory, Options{})
		defer func() { requireNoError(t, store.Close()) }()
		requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
		events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		requireNoError(t, err)
		defer func() { requireNoError(t, unix.Close(events)) }()
		// Identical events in a row are merged, so the removals must lie between the creations.
		_, err = unix.InotifyAddWatch(events, directory, unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVED_FROM)
		requireNoError(t, err)
		buffer := make([]byte, 1<<18)
		for writeCount := 1 + requestCount; len(counts) < 200; writeCount = 1 {
			time.Sleep(outbox.WriteInterval)
			for range writeCount {
				requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
			}
			size, err := unix.Read(events, buffer)
			requireNoError(t, err)
			counts = append(counts, float64(bytes.Count(buffer[:size], []byte(outboxName+diskio.TemporarySuffix))/2))
		}
	})
	return counts
}

// Each created file takes an inode number.
func TestFilesThatAnIdleOutboxCreatesDoNotShowTheNumberOfWrites(t *testing.T) {
	counts, sum, squareSum := countCreatedFiles(t, 0), 0.0, 0.0
	for _, count := range counts {
		sum, squareSum = sum+count, squareSum+count*count
	}
	// The expected variance is 1.25, and the limit is 7 standard errors below it.
	if variance := squareSum/200 - sum*sum/(200*200); variance < 0.75 {
		t.Errorf("the number of files per write has the variance %.2f; expected at least 0.75", variance)
	}
}

func TestBurstOfRequestsAddsNoFilesToTheOutboxInTheLongRun(t *testing.T) {
	sum := 0.0
	for _, count := range countCreatedFiles(t, 150) {
		sum += count
	}
	// An idle outbox creates 500, and the limit is 7 standard deviations above that.
	if sum > 611 {
		t.Errorf("the outbox has created %v files; expected about 500", sum)
	}
}
