package daemon

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/core/gossip"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/wait"
)

const (
	rosterPollInterval = time.Second
	// maxUnwrittenRosterCount covers the newest roster and the one in force.
	maxUnwrittenRosterCount = 2
)

// rosterUpdater verifies new rosters, passes them to the core and then stores them. They
// come from neighbors in chunks, or from a replaced roster_file. Another goroutine writes
// them, so that a revocation takes effect on a full or blocked disk too.
type rosterUpdater struct {
	driver    *driver
	logger    *slog.Logger
	rotator   *keyRotator
	operator  keys.OperatorPublic
	directory rosterfile.Directory
	file      string
	// fileChanges is Options.RosterFileChanges.
	fileChanges <-chan struct{}
	// examined describes file as it was last read, or is nil.
	examined fs.FileInfo
	// invalidCount counts the versions of file that were not signed rosters.
	invalidCount atomic.Uint64

	// storedUpdates were on the disk at the start, and have yet to be passed to the core.
	storedUpdates []*roster.Roster
	// storedConflict is the certificate in the data directory, or nil.
	storedConflict *roster.Certificate
	// draft is nil unless a download is in progress.
	draft     *bytes.Buffer
	assembler *roster.Assembler
	// writes holds the latest requests that runWrites has not taken.
	writes chan rosterWrite
}

// rosterWrite asks to store next, and then to remove the rosters that keptSerials does not list, unless that is empty.
type rosterWrite struct {
	next        *roster.Roster
	keptSerials []uint64
}

// run works until ctx ends.
func (updater *rosterUpdater) run(ctx context.Context) {
	timer := time.NewTimer(wait.AlignDelay(rosterPollInterval))
	defer timer.Stop()
	updater.writes = make(chan rosterWrite, maxUnwrittenRosterCount)
	var writer sync.WaitGroup
	writer.Go(updater.runWrites)
	writer.Go(func() { updater.runConflictWrites(ctx) })
	defer writer.Wait()
	defer close(updater.writes)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			updater.passStoredUpdates()
			updater.pollFile()
			timer.Reset(wait.AlignDelay(rosterPollInterval))
		case <-updater.fileChanges:
			updater.pollFile()
		case chunk := <-updater.driver.rosterChunks:
			err := updater.storeChunk(chunk)
			if err != nil {
				updater.logger.Warn("roster download failed", "serial", chunk.Certificate.Serial, "error", err)
			}
			if err != nil || updater.assembler.IsComplete() {
				updater.discardDownload()
			}
			updater.driver.runEvent(func(now clock.Local) { updater.driver.core.HandleRosterChunkStored(now, err == nil) })
		}
	}
}

func (updater *rosterUpdater) storeChunk(chunk *gossip.RosterChunk) error {
	if chunk.First == 0 {
		updater.draft, updater.assembler = new(bytes.Buffer), roster.NewAssembler(chunk.Certificate, chunk.Base)
	}
	if err := updater.assembler.WriteChunk(updater.draft, chunk.Chunk); err != nil || !updater.assembler.IsComplete() {
		return err
	}
	next, err := roster.Parse(bytes.Clone(updater.draft.Bytes()), updater.operator)
	if err != nil {
		return err
	}
	return updater.install(next)
}

func (updater *rosterUpdater) discardDownload() { updater.draft, updater.assembler = nil, nil }

// passStoredUpdates stops at an update that must wait until the pending one is in force.
func (updater *rosterUpdater) passStoredUpdates() {
	for ; len(updater.storedUpdates) > 0; updater.storedUpdates = updater.storedUpdates[1:] {
		next := updater.storedUpdates[0]
		if _, err := updater.passToCore(next); errors.Is(err, roster.ErrUpdatePending) {
			return
		} else if err != nil {
			updater.logger.Warn("roster is not applied", "serial", next.Serial, "error", err)
		}
	}
	updater.storedUpdates = nil
}

// pollFile installs the roster file if it has changed. After an I/O error, or while
// another update is pending, it tries again at the next poll.
func (updater *rosterUpdater) pollFile() {
	info, err := os.Stat(updater.file)
	if last := updater.examined; err != nil || last != nil && os.SameFile(last, info) && last.Size() == info.Size() && last.ModTime().Equal(info.ModTime()) {
		return
	}
	next, err := rosterfile.ReadRoster(updater.file, updater.operator)
	var pathError *fs.PathError
	switch inForce, _ := updater.driver.getRosterAndTime(); {
	case err == nil && next.Equal(inForce): // A desk copies that roster to the file.
	case err == nil:
		err = updater.install(next)
	case !errors.As(err, &pathError):
		updater.invalidCount.Add(1)
	}
	if err != nil {
		updater.logger.Warn("roster_file is not applied", "roster_file", updater.file, "error", err)
	}
	if !errors.Is(err, roster.ErrUpdatePending) && pathError == nil {
		updater.examined = info
	}
}

// install passes next to the core. It stores next if the core accepts it, or if a
// restart is all that it takes.
func (updater *rosterUpdater) install(next *roster.Roster) error {
	serialInForce, refusal := updater.passToCore(next)
	if refusal != nil && !errors.Is(refusal, roster.ErrMemberChanged) {
		return refusal
	}
	write := rosterWrite{next: next}
	if refusal == nil {
		updater.logger.Info("roster installed", "serial", next.Serial, "activation_round", next.ActivationRound, "member_count", next.ActiveCount())
		write.keptSerials = []uint64{serialInForce, next.Serial}
	}
	if len(updater.writes) == cap(updater.writes) {
		select {
		case <-updater.writes:
		default:
		}
	}
	updater.writes <- write
	return refusal
}

// runWrites repeats the latest requests until they succeed or writes is closed.
func (updater *rosterUpdater) runWrites() {
	var pending []rosterWrite
	var retry <-chan time.Time
	for {
		isRetry := false
		select {
		case <-retry:
			isRetry = true
		case write, isOpen := <-updater.writes:
			if !isOpen {
				return
			}
			pending = append(pending[max(len(pending)+1-maxUnwrittenRosterCount, 0):], write)
		}
		for retry = nil; len(pending) > 0; pending = pending[1:] {
			if err := updater.applyWrite(pending[0]); err != nil {
				if retry = time.After(rosterPollInterval); !isRetry {
					updater.logger.Warn("cannot update the rosters in the data directory", "serial", pending[0].next.Serial, "error", err)
				}
				break
			}
		}
	}
}

func (updater *rosterUpdater) applyWrite(write rosterWrite) error {
	if err := updater.directory.WriteRoster(write.next); err != nil || len(write.keptSerials) == 0 {
		return err
	}
	return updater.directory.RemoveOthers(write.keptSerials...)
}

// passToCore also returns the serial that was in force before.
func (updater *rosterUpdater) passToCore(next *roster.Roster) (serialInForce uint64, err error) {
	core, headerCipher := updater.driver.core, updater.rotator.newHeaderCipher(next)
	updater.driver.runEvent(func(now clock.Local) {
		serialInForce = core.GetStatus(now).RosterSerial
		err = core.HandleRoster(now, next, headerCipher)
	})
	return serialInForce, err
}
