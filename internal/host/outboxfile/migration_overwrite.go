package outboxfile

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// An outbox of the first two releases has no reserve, so on a full disk it is overwritten in place.
// Its head is its header, channels and records. Its rescue document is an outbox with only
// what cannot be replaced. While the marker exists, one of the two is intact at each step:
//
//  1. The rescue document is written at the end of the file, after the old head and the new one.
//  2. The new content is written up to the rescue document.
//  3. The rest of it is written, and the file is truncated.

const (
	// markerSuffix names an empty file, which needs no block.
	markerSuffix = ".overwriting"
	// maxInPlaceGrowth is a block. A full disk has at most the unused part of the file's last one.
	maxInPlaceGrowth = 4 << 10
)

// overwriteOutbox is writeVersion8 without a second file. After a crash within it, the outbox counts as restored.
func overwriteOutbox(files diskio.FileSystem, path string, network keys.NetworkID, snapshot outbox.Snapshot, nonces noncePair) error {
	stored, _, err := readEarlierFile(files, path)
	if err != nil {
		return err
	}
	opened, err := files.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened)
	head := stored
	if earlierRescue := findRescueDocument(network, stored); earlierRescue != nil {
		// An earlier call has stopped in step 2, and step 1 needs an intact head.
		head = earlierRescue
		if err := errors.Join(opened.SyncData(), diskio.WriteAndSync(opened, head, 0)); err != nil {
			return err
		}
	}
	data, rescue := encodeWithPadding(network, snapshot, nonces, len(stored)), encodeRescueDocument(network, snapshot)
	_, oldHeadSize, oldErr := listHeadEntries(network, head)
	_, newHeadSize, newErr := listHeadEntries(network, data)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	size := max(len(stored), len(data), max(oldHeadSize, newHeadSize, len(rescue))+len(rescue))
	if size > len(stored)+maxInPlaceGrowth {
		return fmt.Errorf("an overwrite needs %d bytes, and the file has %d", size, len(stored))
	}
	if err := createEmptyFile(files, path+markerSuffix); err != nil {
		return err
	}
	if err := diskio.WriteAndSync(opened, make([]byte, size-len(stored)), int64(len(stored))); err != nil {
		return errors.Join(err, opened.Truncate(int64(len(stored))), opened.SyncData())
	}
	if err := writeInSteps(opened, data, rescue, size); err != nil {
		return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
	}
	return nil
}

// writeInSteps replaces the content of opened, which has size bytes, by data.
func writeInSteps(opened diskio.File, data, rescue []byte, size int) error {
	padded, rescueOffset := slices.Concat(data, make([]byte, size-len(data))), size-len(rescue)
	for _, step := range []struct {
		content []byte
		offset  int
	}{{rescue, rescueOffset}, {padded[:rescueOffset], 0}, {padded[rescueOffset:], rescueOffset}} {
		if err := diskio.WriteAndSync(opened, step.content, int64(step.offset)); err != nil {
			return err
		}
	}
	return errors.Join(opened.Truncate(int64(len(data))), opened.SyncData())
}

func createEmptyFile(files diskio.FileSystem, path string) error {
	created, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	return errors.Join(created.Close(), files.SyncDirectory(filepath.Dir(path)))
}

// encodeWithPadding adds random sealed receipts up to size, so that the file keeps its blocks for the next overwrite.
func encodeWithPadding(network keys.NetworkID, snapshot outbox.Snapshot, nonces noncePair, size int) []byte {
	spareSize := max(0, size-len(encodeSnapshot(network, &snapshot, nonces)))
	padding := make([]outbox.SealedReceipt, spareSize/binary.Size(storedSealedReceipt{}))
	_ = binary.Read(rand.Reader, byteOrder, padding) // rand.Reader never fails.
	snapshot.Sealed = slices.Concat(snapshot.Sealed, padding)
	return encodeSnapshot(network, &snapshot, nonces)
}

// encodeRescueDocument returns an outbox with the channels and messages of snapshot, followed by its size.
func encodeRescueDocument(network keys.NetworkID, snapshot outbox.Snapshot) []byte {
	records := slices.DeleteFunc(slices.Clone(snapshot.Records), func(record outbox.Record) bool { return record.Message == nil })
	document := encodeSnapshot(network, &outbox.Snapshot{Channels: snapshot.Channels, Records: records}, noncePair{})
	return byteOrder.AppendUint32(document, uint32(len(document)))
}

// findRescueDocument returns the intact rescue document at the end of data, or nil.
func findRescueDocument(network keys.NetworkID, data []byte) []byte {
	end := len(data) - diskformat.ListCountSize
	if end < 0 || uint64(byteOrder.Uint32(data[end:])) > uint64(end) {
		return nil
	}
	document := data[end-int(byteOrder.Uint32(data[end:])) : end]
	if _, err := diskformat.DecodeDocument(snapshotFormat, network, document); err != nil {
		return nil
	}
	return document
}

// recoverOutbox reads the file that an interrupted overwriteOutbox has left.
func recoverOutbox(network keys.NetworkID, data []byte) (outbox.Snapshot, error) {
	if rescue := findRescueDocument(network, data); rescue != nil {
		data = rescue
	}
	entries, _, err := listHeadEntries(network, data)
	snapshot := outbox.Snapshot{IsRestored: true}
	for _, entry := range entries {
		if entry.channel != nil {
			snapshot.Channels = append(snapshot.Channels, *entry.channel)
		} else if entry.record != nil {
			snapshot.Records = append(snapshot.Records, *entry.record)
		}
	}
	return snapshot, err
}
