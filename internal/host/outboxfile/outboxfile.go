// Package outboxfile stores a node's outbox in one file, which it overwrites in place. docs/disk-format.md has the layout.
//
// The file has two copies of a small root, and two slots for a body. The root has the channels and the records. The body has the
// pending tips and the sealed receipts, each encrypted under its own key, which only the root has. The invariants are:
//
//   - A scheduled write stores only the root, so its calls and their sizes do not depend on what the desk has sent.
//   - A full write stores a new body too. It follows a client's request, or is due at random.
//   - No write touches the durable root or its body, so a power failure leaves the previous snapshot or the new one.
//   - What the root lacks is erased, because the rest of the file is ciphertext without a key.
//   - The file has room for a second body, so an erasure needs no free block.
package outboxfile

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// The time between two full writes that no client has requested. They renew every block of the file, so that a block's age dates
// no tip. The time is random, so that the body's slot does not count the requests.
const minFullWriteInterval, maxFullWriteInterval = 20 * time.Second, 50 * time.Second

// Options locate an outbox.
type Options struct {
	Files   diskio.FileSystem
	Network keys.NetworkID
	Path    string
	// NoncePath, unless it is empty, is a file outside the data directory by which the outbox
	// notices that it was erased or restored from an older copy; see outbox.Snapshot.IsRestored.
	NoncePath string
}

// File is an open outbox. It is not safe for concurrent use.
type File struct {
	options Options
	nonce   nonceFile
	// layout is nil if the file is missing, of an earlier version, or unknown after a failed replacement.
	layout *layout
	// opened is nil unless the last write has succeeded.
	opened diskio.File
	// recordsSize is getRecordsSize of the stored snapshot.
	recordsSize int
	// earlierLabels are those of the sealed receipts that Open has returned.
	earlierLabels map[receiptLabel]bool
	fullWriteTime time.Time
	decoyRates    decoyRates
	// stamp orders the writes. It advances with the time since stampTime, so that it does not count them.
	stamp     uint64
	stampTime time.Time
}

// Open also returns the stored snapshot, which is empty if none was ever written. Damage that the parity
// cannot repair is an error that wraps diskformat.ErrCorrupt.
func Open(options Options) (*File, outbox.Snapshot, error) {
	file := &File{options: options, nonce: nonceFile{Options: options}, earlierLabels: map[receiptLabel]bool{}, stampTime: time.Now(), decoyRates: drawDecoyRates()}
	nonce, nonceStamp, err := file.nonce.read()
	if err != nil {
		return nil, outbox.Snapshot{}, err
	}
	file.nonce.pair, file.nonce.generation = noncePair{nonce, nonce}, diskformat.GenerateRandomID()&generationMask
	file.stamp = max(nonceStamp, diskformat.GenerateRandomID()>>2)
	stored, err := readFile(options)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return file, outbox.Snapshot{}, nil
	case errors.Is(err, diskformat.ErrCorrupt) || diskio.IsBadPage(err):
		return nil, outbox.Snapshot{}, fmt.Errorf("%s: %w; delete the file to start without this desk's channels and pending tips", options.Path, err)
	case err != nil:
		return nil, outbox.Snapshot{}, fmt.Errorf("%s: %w", options.Path, err)
	}
	isLatest := nonce != invalidNonce && (nonce == stored.nonces.Current || nonce == stored.nonces.Previous)
	if file.layout = stored.layout; stored.layout != nil {
		isLatest, file.stamp = isLatest && stored.stamp >= nonceStamp, max(stored.stamp, nonceStamp)
	}
	if isLatest && stored.nonces.Current != 0 {
		file.nonce.generation = stored.nonces.Current & generationMask
	}
	stored.snapshot.IsRestored = stored.snapshot.IsRestored || !isLatest
	file.recordsSize = getRecordsSize(stored.snapshot.Records)
	for _, sealed := range stored.snapshot.Sealed {
		file.earlierLabels[sealed.Label] = true
	}
	return file, stored.snapshot, nil
}

// GetGeneration returns a value that changes when Open finds the outbox missing or restored.
func (file *File) GetGeneration() uint64 { return file.nonce.generation }

// Write durably replaces the stored snapshot. After an error the previous one is still stored, unless the error wraps
// diskio.ErrOutcomeUnknown. A failed scheduled write may also have stored snapshot, as if the node had crashed just after it.
func (file *File) Write(snapshot *outbox.Snapshot) (err error) {
	now := time.Now()
	file.stamp, file.stampTime = file.stamp+uint64(max(now.Sub(file.stampTime), 1)), now
	isFullWriteDue := !now.Before(file.fullWriteTime)
	if isFullWriteDue {
		file.fullWriteTime = now.Add(minFullWriteInterval + rand.N(maxFullWriteInterval-minFullWriteInterval))
	}
	planned := planBody(file.options.Network, snapshot, file.earlierLabels)
	if isFullWriteDue || snapshot.IsRequested || file.opened == nil || !file.layout.body.canServe(planned) {
		err = file.nonce.renew(file.stamp, func(nonces noncePair) error { return file.writeFull(planned, nonces) })
	} else {
		err = file.writeScheduled(snapshot)
	}
	if err != nil {
		file.closeOutbox()
		return fmt.Errorf("write the outbox: %w", err)
	}
	file.recordsSize = getRecordsSize(snapshot.Records)
	return nil
}

func (file *File) writeScheduled(snapshot *outbox.Snapshot) error {
	file.writeDecoys()
	if err := file.layout.writeRoot(file.opened, file.layout.body, file.encodeRoot(file.layout.body, snapshot, file.nonce.pair)); err != nil {
		return err
	}
	file.nonce.writeStamp(file.stamp)
	return nil
}

// writeFull overwrites the file if it can, and otherwise replaces it.
func (file *File) writeFull(planned bodyPlan, nonces noncePair) error {
	addsRecords := getRecordsSize(planned.snapshot.Records) > file.recordsSize
	if file.layout == nil {
		err := file.replace(planned, nonces)
		if diskio.IsDiskFull(err) && !errors.Is(err, diskio.ErrOutcomeUnknown) {
			return writeVersion8(file.options, planned.snapshot, nonces, addsRecords)
		}
		return err
	}
	err := file.overwrite(planned, nonces)
	if diskio.IsDiskFull(err) && !addsRecords && !errors.Is(err, diskio.ErrOutcomeUnknown) {
		return file.overwrite(planned.compact(), nonces)
	}
	if diskio.IsEIO(err) || errors.Is(err, fs.ErrNotExist) { // A new file avoids a bad sector.
		if replaceErr := file.replace(planned, nonces); replaceErr != nil {
			return fmt.Errorf("%w; as a new file: %w", err, replaceErr)
		}
		return nil
	}
	return err
}

// overwrite opens the file again, in case it has been deleted.
func (file *File) overwrite(planned bodyPlan, nonces noncePair) (err error) {
	file.closeOutbox()
	if file.opened, err = file.options.Files.OpenFile(file.options.Path, os.O_WRONLY, 0); err != nil {
		return err
	}
	isShrinking := planned.size < file.layout.body.size && !planned.hasMessages()
	if err := file.writeBodyAndRoots(planned, nonces); err != nil {
		return err
	}
	// Two further bodies give the file the size and the slots of an idle desk's.
	for count := 0; isShrinking && !planned.isCompact && count < 2; count++ {
		if err := file.writeBodyAndRoots(planned, nonces); err != nil {
			return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
		}
	}
	return nil
}

func (file *File) writeBodyAndRoots(planned bodyPlan, nonces noncePair) error {
	next, data := planned.encodeBody(nonces)
	if err := file.layout.writeBody(file.opened, next, data); err != nil {
		return err
	}
	err := file.layout.writeRoot(file.opened, next, file.encodeRoot(next, planned.snapshot, nonces))
	if err == nil {
		err = file.opened.SyncData()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
	}
	if !planned.isCompact {
		file.layout.truncateFile(file.opened)
	}
	return nil
}

// replace renames a new file into place. Its second slot has a body too, as after any two writes.
func (file *File) replace(planned bodyPlan, nonces noncePair) error {
	file.closeOutbox()
	files, path := file.options.Files, file.options.Path
	_, unusedData := planned.encodeBody(nonces)
	next, data := planned.encodeBody(nonces)
	slots := [2][]byte{unusedData, unusedData}
	slotIndex := rand.N(len(slots))
	slots[slotIndex], next.offset = data, bodyAreaOffset+int64(slotIndex)*next.size
	root := file.encodeRoot(next, planned.snapshot, nonces)
	err := diskio.ReplaceFile(diskio.InPlaceFileSystem{FileSystem: files}, path, slices.Concat(root, root, slots[0], slots[1]), diskio.FileMode)
	if errors.Is(err, diskio.ErrOutcomeUnknown) {
		file.layout = nil
	}
	if err != nil {
		return err
	}
	file.layout = &layout{body: next, fileSize: bodyAreaOffset + 2*next.size}
	removeVersion8Files(file.options)
	file.opened, _ = files.OpenFile(path, os.O_WRONLY, 0) // After a failure, the next write is a full one.
	return nil
}

func (file *File) closeOutbox() {
	if file.opened != nil {
		diskio.CloseQuietly(file.opened)
		file.opened = nil
	}
}

// Close releases the descriptors. It writes nothing.
func (file *File) Close() {
	file.closeOutbox()
	file.nonce.close()
}
