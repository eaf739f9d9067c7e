package store

import (
	"os"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// Each write of the outbox creates a file, and each request adds a write to the fixed schedule. A file system that numbers its inodes
// or directory entries in sequence would count those. So the files follow the uptime alone, and empty ones make up for what the writes lack.

const (
	// An interval has 1 to 4 files, so it hides 1.5 requests on average. Later intervals hide the others.
	minIntervalFileCount, maxIntervalFileCount = 1, 4
	// maxElapsedIntervalCount bounds the files that are due after a start or a pause.
	maxElapsedIntervalCount = 2
)

type decoyBalance struct {
	// countedUntil is the end of the last outbox.WriteInterval that has added to dueCount.
	countedUntil time.Time
	// dueCount is negative while the writes have created more files than the intervals have.
	dueCount int
}

func (balance *decoyBalance) recordWrite() {
	now := time.Now()
	if earliest := now.Add(-maxElapsedIntervalCount * outbox.WriteInterval); balance.countedUntil.Before(earliest) {
		balance.countedUntil = earliest
	}
	for ; balance.countedUntil.Before(now); balance.countedUntil = balance.countedUntil.Add(outbox.WriteInterval) {
		balance.dueCount += minIntervalFileCount + int(diskformat.GenerateRandomID()%(maxIntervalFileCount-minIntervalFileCount+1))
	}
	balance.dueCount = min(balance.dueCount-1, maxElapsedIntervalCount*maxIntervalFileCount)
}

// createFiles creates and removes the files that are due, beside path. It leaves a backlog to later writes, because the disk may be slow.
func (balance *decoyBalance) createFiles(path string) {
	for range min(balance.dueCount, maxIntervalFileCount) {
		balance.dueCount--
		// A rename takes the number of a directory entry. After a failure, the next write removes the file.
		_ = os.WriteFile(path+diskio.TemporarySuffix, nil, diskio.FileMode)
		_ = os.Rename(path+diskio.TemporarySuffix, path+outboxReplacedSuffix)
		_ = os.Remove(path + outboxReplacedSuffix)
	}
}
