//go:build unix

package operator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestJoinsDelayNeitherThePublisherNorACommand(t *testing.T) {
	const joinCount = 500
	for name, isCommand := range map[string]bool{"publisher": false, "command": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx, cancel := context.WithCancel(t.Context())
			var joins sync.WaitGroup
			var writeCount atomic.Int32
			for range joinCount {
				joins.Go(func() {
					_ = f.updateForDesk(ctx, func(*registry) error {
						writeCount.Add(1)
						time.Sleep(60 * time.Millisecond) // as with 50,000 desks
						return nil
					})
				})
			}
			for writeCount.Load() < 2 {
				time.Sleep(time.Millisecond)
			}
			caller := f.Operator
			if isCommand {
				caller = New(f.path)
			}
			var err error
			for range 10 {
				err = errors.Join(err, caller.Revoke([]string{"0"}))
			}
			cancel()
			if joins.Wait(); err != nil || writeCount.Load() == joinCount {
				t.Errorf("ten transactions waited for %d joins; the error is %v", writeCount.Load(), err)
			}
		})
	}
}

func TestBackupWritesWithoutTheRegistrysLock(t *testing.T) {
	f := newFixture(t)
	path, result := filepath.Join(t.TempDir(), "backup"), make(chan error, 1)
	go func() { result <- f.Backup(path) }()
	for _, err := os.Stat(path); err != nil && len(result) == 0; {
		_, err = os.Stat(path)
	}
	if !f.mutex.TryLock() {
		t.Error("the destination was created within a transaction")
	}
	checkNoError(t, <-result)
}

func TestTransactionYieldsToAProcessThatWaitsForTheLock(t *testing.T) {
	f := newFixture(t)
	defer enterLockQueue(f.path)()
	startedAt := time.Now()
	if _, err := f.ReadNetwork(); err != nil || time.Since(startedAt) < lockQueueTimeout {
		t.Errorf("the transaction ended after %v with the error %v; expected %v", time.Since(startedAt), err, lockQueueTimeout)
	}
}
