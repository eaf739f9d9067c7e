package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"treecast/internal/core/gossip"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/store"
)

const rosterPollInterval = time.Second

// rosterUpdater stores and verifies new rosters and passes them to the core. They
// come from neighbors in chunks, or from a replaced roster_file. The core only
// ever gets a copy in the data directory, which nobody overwrites in place.
type rosterUpdater struct {
	driver    *driver
	logger    *slog.Logger
	rotator   *keyRotator
	directory store.RosterDirectory
	file      string
	// examined describes file as it was last read, or is nil.
	examined fs.FileInfo
	// invalidCount counts the versions of file that were not signed rosters.
	invalidCount atomic.Uint64

	// draft is nil unless a download is in progress.
	draft     *store.RosterDraft
	assembler *roster.Assembler
}

// run works until ctx ends.
func (updater *rosterUpdater) run(ctx context.Context) {
	ticker := time.NewTicker(rosterPollInterval)
	defer ticker.Stop()
	defer updater.discardDownload()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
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

func (updater *rosterUpdater) storeChunk(chunk *gossip.RosterChunk) (err error) {
	if chunk.First == 0 {
		updater.discardDownload()
		if updater.draft, err = updater.directory.CreateDraft("download"); err != nil {
			return err
		}
		updater.assembler = roster.NewAssembler(chunk.Certificate, chunk.Base)
	}
	if err := updater.assembler.WriteChunk(updater.draft, chunk.Chunk); err != nil || !updater.assembler.IsComplete() {
		return err
	}
	next, err := updater.draft.Finish()
	if err != nil {
		return err
	}
	return updater.install(next, updater.draft)
}

func (updater *rosterUpdater) discardDownload() {
	if updater.draft != nil {
		updater.draft.Discard()
	}
	updater.draft, updater.assembler = nil, nil
}

// pollFile installs the roster file if it has changed. After an I/O error, or while
// another update is pending, it tries again at the next poll.
func (updater *rosterUpdater) pollFile() {
	info, err := os.Stat(updater.file)
	if last := updater.examined; err != nil || last != nil && os.SameFile(last, info) && last.Size() == info.Size() && last.ModTime().Equal(info.ModTime()) {
		return
	}
	next, draft, err := copyRoster(updater.file, updater.directory)
	var pathError *fs.PathError
	switch {
	case err == nil:
		defer draft.Discard()
		err = updater.install(next, draft)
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

// install passes next to the core. It keeps the draft of next if the core accepts
// it, or if a restart is all that it takes.
func (updater *rosterUpdater) install(next *roster.Roster, draft *store.RosterDraft) error {
	serialInForce, refusal := updater.passToCore(next)
	if refusal != nil && !errors.Is(refusal, roster.ErrMemberChanged) {
		return refusal
	}
	err := draft.Commit(next.Serial)
	if err == nil && refusal == nil {
		updater.logger.Info("roster installed", "serial", next.Serial, "activation_round", next.ActivationRound, "member_count", next.ActiveCount())
		err = updater.directory.RemoveOthers(serialInForce, next.Serial)
	}
	if err != nil {
		updater.logger.Warn("cannot update the rosters in the data directory", "serial", next.Serial, "error", err)
	}
	return refusal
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

// copyRoster copies the file at path to a finished draft.
func copyRoster(path string, directory store.RosterDirectory) (*roster.Roster, *store.RosterDraft, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer source.Close()
	draft, err := directory.CreateDraft("copy")
	if err != nil {
		return nil, nil, err
	}
	var copied *roster.Roster
	if _, err = io.Copy(draft, io.LimitReader(source, roster.MaxEncodedSize+1)); err == nil {
		copied, err = draft.Finish()
	}
	if err != nil {
		draft.Discard()
		return nil, nil, fmt.Errorf("copy of %s: %w", path, err)
	}
	return copied, draft, nil
}
