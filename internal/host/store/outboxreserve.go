package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"treecast/internal/host/diskio"
)

// An erasure replaces the outbox, and so needs free space. A file of zeros beside it reserves that.

const (
	outboxReserveSuffix = ".reserve"
	// outboxReplacedSuffix names the replaced outbox until it has become the reserve.
	outboxReplacedSuffix = ".replaced"
	// outboxReserveMargin covers the rounding to blocks, and what an erasure can add.
	outboxReserveMargin = 16 << 10
)

// replaceWithReserve is diskio.ReplaceFile. If addsRecords, it fails unless their erasure has its
// reserve. Otherwise it falls back on the reserve.
func replaceWithReserve(files diskio.FileSystem, path string, data []byte, addsRecords bool) error {
	return replaceWithParity(files, path, data, nil, addsRecords)
}

// replaceWithParity is replaceWithReserve for a file that ends with parity, unless it falls back on the reserve.
func replaceWithParity(files diskio.FileSystem, path string, data, parity []byte, addsRecords bool) error {
	reservePath, reserveSize := path+outboxReserveSuffix, int64(len(data)+outboxReserveMargin)
	recoverReserve(files, path)
	_ = os.Remove(path + outboxReplacedSuffix) // it exists only after a crash, and the next write repeats this
	if addsRecords {
		if err := resizeReserve(files, reservePath, reserveSize); err != nil {
			return err
		}
	}
	err := diskio.ReplaceFile(files, path, append(data, parity...), diskio.FileMode)
	if err != nil && !addsRecords && !errors.Is(err, diskio.ErrOutcomeUnknown) && fitsReserve(files, path, int64(len(data))) {
		err = exchangeWithReserve(files, path, data)
	}
	if !addsRecords {
		_ = resizeReserve(files, reservePath, reserveSize) // the next write repeats it
	}
	return err
}

// exchangeWithReserve writes data into the reserve, and keeps the blocks of the replaced file as the
// next reserve, because another program could take them. Without hard links, it frees them.
func exchangeWithReserve(files diskio.FileSystem, path string, data []byte) error {
	reservePath, replacedPath := path+outboxReserveSuffix, path+outboxReplacedSuffix
	linkErr := os.Link(path, replacedPath)
	err := diskio.ReplaceFile(reserveFileSystem{files, reservePath, int64(len(data))}, path, data, diskio.FileMode)
	if err != nil || linkErr == nil && (overwriteWithZeros(files, replacedPath) != nil || files.Rename(replacedPath, reservePath) != nil) {
		recoverReserve(files, path)
		_ = errors.Join(os.Remove(replacedPath), files.Remove(path+diskio.TemporarySuffix)) // the next write repeats it
	}
	return err
}

// recoverReserve makes the file that an interrupted exchange has left the reserve again.
func recoverReserve(files diskio.FileSystem, path string) {
	if size, _ := diskio.GetFileSize(files, path+outboxReserveSuffix); size > 0 {
		return
	}
	stored, err := os.Stat(path)
	if err != nil {
		return
	}
	for _, leftoverPath := range []string{path + outboxReplacedSuffix, path + diskio.TemporarySuffix} {
		// Until the rename is durable, the replaced file is the outbox.
		leftover, err := os.Stat(leftoverPath)
		if err == nil && !os.SameFile(leftover, stored) && files.SyncDirectory(filepath.Dir(path)) == nil &&
			overwriteWithZeros(files, leftoverPath) == nil && files.Rename(leftoverPath, path+outboxReserveSuffix) == nil {
			return
		}
	}
}

func overwriteWithZeros(files diskio.FileSystem, path string) error {
	opened, err := files.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened)
	size, err := opened.GetSize()
	if err != nil {
		return err
	}
	return diskio.WriteAndSync(opened, make([]byte, size), 0)
}

// hasReserve reports whether the reserve is at least as large as the file at path.
func hasReserve(files diskio.FileSystem, path string) bool {
	storedSize, _ := diskio.GetFileSize(files, path) // 0 after an error
	return fitsReserve(files, path, storedSize)
}

// fitsReserve reports whether the reserve has room for size bytes, and would regain as much from the file at path.
func fitsReserve(files diskio.FileSystem, path string, size int64) bool {
	storedSize, _ := diskio.GetFileSize(files, path) // 0 after an error
	reserveSize, _ := diskio.GetFileSize(files, path+outboxReserveSuffix)
	return size <= reserveSize && (size <= storedSize || 2*size+outboxReserveMargin/2 <= storedSize+reserveSize)
}

// resizeReserve always writes a byte, so that the file's times are those of the outbox.
func resizeReserve(files diskio.FileSystem, path string, size int64) error {
	opened, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened)
	previousSize, err := opened.GetSize()
	if err != nil {
		return err
	}
	offset := min(previousSize, size-1)
	if _, err := opened.WriteAt(make([]byte, size-offset), offset); err != nil {
		return err
	}
	return opened.Truncate(size)
}

// reserveFileSystem creates one file of size bytes from the blocks of the file at reservePath.
type reserveFileSystem struct {
	diskio.FileSystem
	reservePath string
	size        int64
}

func (files reserveFileSystem) OpenFile(path string, _ int, _ fs.FileMode) (diskio.File, error) {
	if err := files.Rename(files.reservePath, path); err != nil {
		return nil, err
	}
	opened, err := files.FileSystem.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := opened.Truncate(files.size); err != nil {
		diskio.CloseQuietly(opened)
		return nil, err
	}
	return opened, nil
}

// remove leaves the former reserve of a failed write to recoverReserve. The rename in OpenFile replaces any other file.
func (reserveFileSystem) Remove(string) error { return nil }

// inPlaceFileSystem gives each new outbox and the reserve blocks that can be overwritten. A
// copy on write would make the reserve useless. Neither has content to keep when it is opened with os.O_CREATE.
type inPlaceFileSystem struct{ diskio.FileSystem }

func (files inPlaceFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	if err == nil && flag&os.O_CREATE != 0 {
		disableCopyOnWrite(path)
	}
	return opened, err
}
