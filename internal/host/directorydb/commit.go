package directorydb

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"treecast/internal/core/directory"
)

const (
	retryInterval = time.Second
	// A failed compaction may have filled the disk for a moment, so it is repeated less often.
	compactionRetryInterval = 30 * time.Second
	// accessTimeout is the time after which an access to the disk counts as failing.
	accessTimeout = 5 * time.Second
)

var errTimeout = fmt.Errorf("the disk has not completed an access to %s for %v", FileName, accessTimeout)

// operationTimer shows whether an access to the disk hangs. It is safe for concurrent use.
type operationTimer struct{ startTime atomic.Pointer[time.Time] }

func (timer *operationTimer) startOperation() (finish func()) {
	timer.startTime.Store(new(time.Now()))
	return func() { timer.startTime.Store(nil) }
}

func (timer *operationTimer) isOverdue() bool {
	startTime := timer.startTime.Load()
	return startTime != nil && time.Since(*startTime) > accessTimeout
}

// sendSignal wakes the goroutine that reads signal, whose capacity is 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// queuedWrite is batch, unless it has an indexWrite.
type queuedWrite struct {
	batch      []directory.Change
	indexWrite *directory.IndexWrite
}

// Write implements directory.Storage.
func (database *Database) Write(batch []directory.Change) {
	database.queueWrite(queuedWrite{batch: batch})
}

// WriteIndex implements directory.Storage.
func (database *Database) WriteIndex(write directory.IndexWrite) {
	database.queueWrite(queuedWrite{indexWrite: &write})
}

func (database *Database) queueWrite(write queuedWrite) {
	database.reader.uncounted = append(database.reader.uncounted, write.indexWrite)
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.unsynced = append(database.unsynced, write)
	sendSignal(database.writeSignal)
}

func (database *Database) getSyncedCount() uint64 {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.syncedCount
}

// Err returns the failure that currently keeps the database from being used, or nil.
func (database *Database) Err() error {
	if database.GetKey() != nil && (database.commitTimer.isOverdue() || database.reader.isOverdue()) {
		return errTimeout
	}
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.writeErr
}

func (database *Database) runCommits() {
	for compactionTime := time.Now(); ; {
		var retry <-chan time.Time
		writeSignal := database.writeSignal
		isDone, err := database.commitNext()
		switch {
		case err != nil:
			retry, writeSignal = time.After(retryInterval), nil
		case !isDone:
			sendSignal(writeSignal)
		}
		if err == nil && !time.Now().Before(compactionTime) {
			if err := database.compact(); err != nil {
				database.logger.Warn("cannot compact the directory's database; retrying", "error", err)
				compactionTime = time.Now().Add(compactionRetryInterval)
			}
		}
		select {
		case <-database.stopped:
			return
		case <-writeSignal:
		case <-database.index.sealedSignal:
		case <-retry:
		}
	}
}

func (database *Database) compact() error {
	defer database.commitTimer.startOperation()()
	return errors.Join(database.values.compact(), database.index.compact())
}

// commitNext syncs the oldest writes that go to one journal, and reports whether they were the last.
func (database *Database) commitNext() (isDone bool, err error) {
	var batches [][]directory.Change
	var indexWrites []directory.IndexWrite
	database.mutex.Lock()
	for _, write := range database.unsynced {
		if write.indexWrite == nil && indexWrites == nil {
			batches = append(batches, write.batch)
		} else if write.indexWrite != nil && batches == nil {
			indexWrites = append(indexWrites, *write.indexWrite)
		} else {
			break
		}
	}
	database.mutex.Unlock()
	finishOperation := database.commitTimer.startOperation()
	if batches != nil {
		err = database.values.commitBatches(batches)
	} else if indexWrites != nil {
		err = addIndexAdvice(database.index.commitWrites(indexWrites))
	}
	finishOperation()
	return database.recordCommit(len(batches)+len(indexWrites), err)
}

func (database *Database) recordCommit(writeCount int, err error) (isDone bool, writeErr error) {
	database.mutex.Lock()
	wasFailing := database.writeErr != nil
	if err == nil {
		database.syncedCount, database.unsynced = database.syncedCount+uint64(writeCount), slices.Delete(database.unsynced, 0, writeCount)
	} else {
		writeErr = fmt.Errorf("write %s: %w", FileName, err)
	}
	database.writeErr, isDone = writeErr, len(database.unsynced) == 0
	database.mutex.Unlock()
	if writeErr != nil && !wasFailing {
		database.logger.Error("storage failed; retrying", "error", writeErr)
	}
	return isDone, writeErr
}
