package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const outboxName = "outbox"

// outboxState is what a write needs to know of the stored outbox. Store.mutex guards it.
type outboxState struct {
	nonces outboxNonces
	// recordsSize is getRecordsSize of the stored snapshot.
	recordsSize int
	// hasMarker: the file with outboxMarkerSuffix may exist.
	hasMarker bool
	decoys    decoyBalance
	// generation is read without the mutex, which a slow write holds.
	generation atomic.Uint64
}

// ReadOutbox returns the stored snapshot, which is empty if none was ever
// written. A file with more than one damaged page is an error that wraps diskformat.ErrCorrupt. Call it before WriteOutbox.
func (store *Store) ReadOutbox() (outbox.Snapshot, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	nonce, err := store.readOutboxNonce()
	if err != nil {
		return outbox.Snapshot{}, err
	}
	store.outbox.nonces = outboxNonces{Current: nonce, Previous: nonce}
	store.outbox.generation.Store(diskformat.GenerateRandomID() & generationMask)
	path := filepath.Join(store.directory, outboxName)
	_, data, err := readOutboxFile(store.log.files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return outbox.Snapshot{}, nil
	}
	if err != nil {
		return outbox.Snapshot{}, describeOutboxError(path, err)
	}
	snapshot, nonces, err := decodeOutbox(store.log.options.Network, data)
	_, markerErr := diskio.GetFileSize(store.log.files, path+outboxMarkerSuffix)
	if store.outbox.hasMarker = markerErr == nil; store.outbox.hasMarker && errors.Is(err, diskformat.ErrCorrupt) {
		snapshot, err = recoverOutbox(store.log.options.Network, data)
	}
	if err != nil {
		return outbox.Snapshot{}, describeOutboxError(path, err)
	}
	isLatest := nonce != invalidNonce && (nonce == nonces.Current || nonce == nonces.Previous)
	if isLatest && nonces.Current != 0 {
		store.outbox.generation.Store(nonces.Current & generationMask)
	}
	snapshot.IsRestored = snapshot.IsRestored || !isLatest || diskformat.ReadVersion(data) < 3 && isCopiedFile(path)
	store.outbox.recordsSize = getRecordsSize(snapshot.Records)
	return snapshot, nil
}

func describeOutboxError(path string, err error) error {
	if errors.Is(err, diskformat.ErrCorrupt) || diskio.IsBadPage(err) {
		return fmt.Errorf("%s: %w; delete the file to start without this desk's channels and pending tips", path, err)
	}
	return fmt.Errorf("%s: %w", path, err)
}

// WriteOutbox durably replaces the stored snapshot. After an error the previous
// snapshot is still the stored one, unless the error wraps diskio.ErrOutcomeUnknown.
func (store *Store) WriteOutbox(snapshot *outbox.Snapshot) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return ErrClosed
	}
	recordsSize := getRecordsSize(snapshot.Records)
	err := store.renewOutboxNonce(func(nonces outboxNonces) error {
		return store.writeOutboxFile(snapshot, nonces, recordsSize > store.outbox.recordsSize)
	})
	if err != nil {
		return fmt.Errorf("write the outbox: %w", err)
	}
	if store.outbox.decoys.recordWrite(); recordsSize <= store.outbox.recordsSize {
		store.outbox.decoys.createFiles(filepath.Join(store.directory, outboxName))
	}
	store.outbox.recordsSize = recordsSize
	return nil
}

// writeOutboxFile replaces the file, or overwrites it if a full disk has left it without a reserve.
func (store *Store) writeOutboxFile(snapshot *outbox.Snapshot, nonces outboxNonces, addsRecords bool) error {
	files, network, path := store.log.files, store.log.options.Network, filepath.Join(store.directory, outboxName)
	document := encodeOutbox(network, snapshot, nonces)
	err := replaceWithParity(inPlaceFileSystem{files}, path, document, computeOutboxParity(document), addsRecords)
	if diskio.IsDiskFull(err) && !addsRecords && !errors.Is(err, diskio.ErrOutcomeUnknown) && !hasReserve(files, path) {
		store.outbox.hasMarker = true
		overwriteErr := overwriteOutbox(files, path, network, *snapshot, nonces)
		if overwriteErr != nil && !errors.Is(overwriteErr, diskio.ErrOutcomeUnknown) {
			if overwriteErr = eraseWithTombstones(files, path, network, snapshot); overwriteErr == nil {
				return nil // The marker stays, because the checksum is now wrong.
			}
		}
		if overwriteErr != nil {
			return fmt.Errorf("%w; in place: %w", err, overwriteErr)
		}
	} else if err != nil {
		return err
	}
	if store.outbox.hasMarker {
		store.outbox.hasMarker = diskio.RemoveIfExists(files, path+outboxMarkerSuffix) != nil
	}
	return nil
}
