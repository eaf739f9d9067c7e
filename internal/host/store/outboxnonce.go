package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// Each write of the outbox puts a new random nonce into it, and then into Options.OutboxNonceFile.
// An outbox without that file's nonce is not the one that was written last. The file also holds its
// own birth time, which shows if it is itself a copy.

// generationMask selects the bits of a nonce that all writes since the outbox was last lost or restored share.
const generationMask = 1<<24 - 1

// OutboxGeneration returns a value that changes when ReadOutbox finds the outbox missing or restored.
func (store *Store) OutboxGeneration() uint64 { return store.outbox.generation.Load() }

// outboxNonces are the values that the nonce file can have while an outbox is the latest one:
// Previous until its write has ended, and Current afterwards. 0 stands for no file.
type outboxNonces struct{ Current, Previous uint64 }

// storedNonce is the body of the nonce file.
type storedNonce struct {
	Nonce     uint64
	BirthTime int64
}

// invalidNonce stands for a copied or unreadable file, or one without outboxNonceFormat, which a user has overwritten to mark a restoration.
const invalidNonce = math.MaxUint64

// readOutboxNonce returns 0 if the file is missing, incomplete, damaged or of another network.
func (store *Store) readOutboxNonce() (uint64, error) {
	options := &store.log.options
	if options.OutboxNonceFile == "" {
		return 0, nil
	}
	data, err := diskio.ReadFile(store.log.files, options.OutboxNonceFile)
	if diskio.IsBadPage(err) {
		return invalidNonce, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read %s; deleting it ends this desk's open channels, if it has any: %w", options.OutboxNonceFile, err)
	}
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(outboxNonceFormat, options.Network, data)
	if start := bytes.TrimRight(data[:min(len(data), diskformat.MagicSize)], "\x00"); !bytes.HasPrefix([]byte(outboxNonceFormat.Magic), start) {
		return invalidNonce, nil
	}
	stored, birthTime := diskformat.DecodeValue[storedNonce](input), diskio.ReadBirthTime(options.OutboxNonceFile)
	if stored.BirthTime != birthTime && stored.BirthTime != 0 && birthTime != 0 {
		return invalidNonce, nil
	}
	return stored.Nonce, nil
}

// fileTimeResolution covers the coarsest modification times, which are those of FAT.
const fileTimeResolution = 2 * time.Second

// isCopiedFile reports whether the file at path was created after its last change, as by a copy that keeps that time.
func isCopiedFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && diskio.ReadBirthTime(path) > info.ModTime().Add(fileTimeResolution).UnixNano()
}

// renewOutboxNonce calls writeOutbox, and then stores its nonce. If no nonce file exists and none
// can be written, as in a read-only directory, Previous stays 0 and no restoration is noticed.
func (store *Store) renewOutboxNonce(writeOutbox func(outboxNonces) error) error {
	options, nonces := &store.log.options, &store.outbox.nonces
	if options.OutboxNonceFile == "" {
		return writeOutbox(*nonces)
	}
	opened, err := options.files.OpenFile(options.OutboxNonceFile, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if errors.Is(err, fs.ErrPermission) && nonces.Previous == invalidNonce {
		// Another user has marked a restoration. With these nonces, the outbox stays marked without that file.
		if err := writeOutbox(*nonces); err != nil || options.files.Remove(options.OutboxNonceFile) != nil {
			return err
		}
		nonces.Current, nonces.Previous = 0, 0
		if err := store.renewOutboxNonce(writeOutbox); err != nil {
			return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
		}
		return nil
	}
	if err != nil && nonces.Previous == 0 {
		return writeOutbox(*nonces)
	}
	if err != nil {
		return err
	}
	if nonces.Current == nonces.Previous { // otherwise a failed write may have left either in the file
		nonces.Current = diskformat.GenerateRandomID()&^generationMask | store.OutboxGeneration()
	}
	if err := writeOutbox(*nonces); err != nil {
		diskio.CloseQuietly(opened)
		return err
	}
	err = writeOutboxNonce(options, opened, *nonces)
	if diskio.CloseQuietly(opened); diskio.IsEIO(err) {
		err = replaceOutboxNonce(options, nonces.Current)
	}
	switch {
	case err == nil:
		nonces.Previous = nonces.Current
	case nonces.Previous != 0:
		return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
	}
	return nil
}

// writeOutboxNonce overwrites the file in place, which needs no free space. It fits in one sector.
func writeOutboxNonce(options *Options, opened diskio.File, nonces outboxNonces) error {
	encoded := encodeOutboxNonce(options, nonces.Current, options.OutboxNonceFile)
	if nonces.Previous != 0 && nonces.Previous != invalidNonce {
		return diskio.WriteAndSync(opened, encoded, 0)
	}
	return errors.Join(opened.Truncate(int64(len(encoded))), diskio.WriteAndSync(opened, encoded, 0),
		options.files.SyncDirectory(filepath.Dir(options.OutboxNonceFile)))
}

// replaceOutboxNonce moves the nonce to a new file. The kernel reads a block before it overwrites a part, so a bad sector fails every write in place.
func replaceOutboxNonce(options *Options, nonce uint64) error {
	files, temporaryPath := options.files, options.OutboxNonceFile+diskio.TemporarySuffix
	if err := diskio.RemoveIfExists(files, temporaryPath); err != nil {
		return err
	}
	created, err := files.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, diskio.FileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(diskio.WriteAndSync(created, encodeOutboxNonce(options, nonce, temporaryPath), 0), created.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	return errors.Join(files.Rename(temporaryPath, options.OutboxNonceFile), files.SyncDirectory(filepath.Dir(temporaryPath)))
}

// encodeOutboxNonce returns the content for the file at path.
func encodeOutboxNonce(options *Options, nonce uint64, path string) []byte {
	return diskformat.EncodeDocument(outboxNonceFormat, options.Network, diskformat.AppendValue(nil, storedNonce{nonce, diskio.ReadBirthTime(path)}))
}
