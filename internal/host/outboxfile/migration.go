package outboxfile

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// Up to version 8, the file was one snapshot, from version 8 on with parity. The first write replaces it.

// fileTimeResolution covers the coarsest modification times, which are those of FAT.
const fileTimeResolution = 2 * time.Second

func hasMarker(files diskio.FileSystem, path string) bool {
	_, err := diskio.GetFileSize(files, path+markerSuffix)
	return err == nil
}

// readEarlierFile returns the file's content with a damaged or unreadable page restored, and its document. That is the whole content if it is not intact.
func readEarlierFile(files diskio.FileSystem, path string) (data, document []byte, err error) {
	if data, err = diskio.ReadFile(files, path); err != nil && !diskio.IsBadPage(err) {
		return nil, nil, err
	}
	for _, document := range [][]byte{data[:max(len(data)-pageSize, 0)], data} {
		if _, isValid := diskformat.VerifyChecksum(document, 0); isValid && len(document) > diskformat.HeaderSize {
			return data, document, nil
		}
	}
	// With the marker, the parity may be that of an earlier content, and would undo an erasure.
	if !hasMarker(files, path) {
		if document = repairDocument(data, 0); document != nil {
			return data, document, nil
		}
	}
	return data, data, err
}

func decodeEarlierFile(options Options) (stored storedOutbox, err error) {
	_, document, err := readEarlierFile(options.Files, options.Path)
	if err != nil {
		return stored, err
	}
	stored.snapshot, stored.nonces, err = decodeSnapshot(options.Network, document)
	if errors.Is(err, diskformat.ErrCorrupt) && hasMarker(options.Files, options.Path) {
		stored.snapshot, err = recoverOutbox(options.Network, document)
	}
	if err == nil && diskformat.ReadVersion(document) < 3 && isCopiedFile(options.Path) { // It has no nonces.
		stored.snapshot.IsRestored = true
	}
	for index := range stored.snapshot.Channels {
		chargeWindows(&stored.snapshot.Channels[index])
	}
	return stored, err
}

// chargeWindows corrects the account of an earlier release, which scored traces apart from drops. Among 50,000 members,
// it charged each broadcast about 0.15 bits too little, and an unmetered broadcast costs 0.4 (journal/joint-attacker.md).
func chargeWindows(channel *outbox.Channel) {
	if meteredCount := int(channel.Last.Sequence) - int(channel.UnmeteredCount); meteredCount > 0 && !channel.IsUnlimited {
		channel.UnmeteredCount = uint16(min(int(channel.UnmeteredCount)+meteredCount/2, math.MaxUint16))
	}
}

// isCopiedFile reports whether the file at path was created after its last change, as by a copy that keeps that time.
func isCopiedFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && diskio.ReadBirthTime(path) > info.ModTime().Add(fileTimeResolution).UnixNano()
}

// writeVersion8 lets a desk erase its tips while a full disk has no room for version 9. It uses the
// earlier release's reserve, or overwrites the file if there is none.
func writeVersion8(options Options, snapshot *outbox.Snapshot, nonces noncePair, addsRecords bool) error {
	files, path, document := options.Files, options.Path, encodeSnapshot(options.Network, snapshot, nonces)
	if addsRecords {
		document = appendParity(document)
	}
	err := diskio.ReplaceWithReserve(diskio.InPlaceFileSystem{FileSystem: files}, path, document, addsRecords)
	if diskio.IsDiskFull(err) && !addsRecords && !errors.Is(err, diskio.ErrOutcomeUnknown) && !diskio.HasReserve(files, path) {
		overwriteErr := overwriteOutbox(files, path, options.Network, *snapshot, nonces)
		if overwriteErr != nil && !errors.Is(overwriteErr, diskio.ErrOutcomeUnknown) {
			if overwriteErr = eraseWithTombstones(files, path, options.Network, snapshot); overwriteErr == nil {
				return nil // The marker stays, because the checksum is now wrong.
			}
		}
		if overwriteErr != nil {
			return fmt.Errorf("%w; in place: %w", err, overwriteErr)
		}
	} else if err != nil {
		return err
	}
	_ = files.Remove(path + markerSuffix) // The next write repeats it.
	return nil
}

// removeVersion8Files ignores a failure, because neither file has content.
func removeVersion8Files(options Options) {
	_ = errors.Join(options.Files.Remove(options.Path+markerSuffix), options.Files.Remove(options.Path+diskio.ReserveSuffix))
}
