package diskio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// An erasure replaces a file, and so needs free space. A file of zeros beside it reserves that.

const (
	// ReserveSuffix names that file.
	ReserveSuffix = ".reserve"
	// replacedSuffix names the replaced file until it has become the reserve.
	replacedSuffix = ".replaced"
	// reserveMargin covers the rounding to blocks, and what an erasure can add.
	reserveMargin = 16 << 10
)

// RemovePartialCopies erases what a killed ReplaceWithReserve has left of path, which may have items that are erased later.
func RemovePartialCopies(files FileSystem, path string) error {
	recoverReserve(files, path)
	return errors.Join(RemoveIfExists(files, path+TemporarySuffix), RemoveIfExists(files, path+replacedSuffix))
}

// ReplaceWithReserve is ReplaceFile. If addsRecords, it fails unless their erasure has its
// reserve. Otherwise it falls back on the reserve.
func ReplaceWithReserve(files FileSystem, path string, data []byte, addsRecords bool) error {
	reservePath, reserveSize := path+ReserveSuffix, int64(len(data)+reserveMargin)
	recoverReserve(files, path)
	_ = os.Remove(path + replacedSuffix) // it exists only after a crash, and the next write repeats this
	if addsRecords {
		if err := resizeReserve(files, reservePath, reserveSize); err != nil {
			return err
		}
	}
	err := ReplaceFile(files, path, data, FileMode)
	if err != nil && !addsRecords && !errors.Is(err, ErrOutcomeUnknown) && fitsReserve(files, path, int64(len(data))) {
		err = exchangeWithReserve(files, path, data)
	}
	if !addsRecords {
		_ = resizeReserve(files, reservePath, reserveSize) // the next write repeats it
	}
	return err
}

// exchangeWithReserve writes data into the reserve, and keeps the blocks of the replaced file as the
// next reserve, because another program could take them. Without hard links, it frees them.
func exchangeWithReserve(files FileSystem, path string, data []byte) error {
	reservePath, replacedPath := path+ReserveSuffix, path+replacedSuffix
	linkErr := os.Link(path, replacedPath)
	err := ReplaceFile(reserveFileSystem{files, reservePath, int64(len(data))}, path, data, FileMode)
	if err != nil || linkErr == nil && (overwriteWithZeros(files, replacedPath) != nil || files.Rename(replacedPath, reservePath) != nil) {
		recoverReserve(files, path)
		_ = errors.Join(os.Remove(replacedPath), files.Remove(path+TemporarySuffix)) // the next write repeats it
	}
	return err
}

// recoverReserve makes the file that an interrupted exchange has left the reserve again.
func recoverReserve(files FileSystem, path string) {
	if size, _ := GetFileSize(files, path+ReserveSuffix); size > 0 {
		return
	}
	stored, err := os.Stat(path)
	if err != nil {
		return
	}
	for _, leftoverPath := range []string{path + replacedSuffix, path + TemporarySuffix} {
		// Until the rename is durable, the replaced file is the stored one.
		leftover, err := os.Stat(leftoverPath)
		if err == nil && !os.SameFile(leftover, stored) && files.SyncDirectory(filepath.Dir(path)) == nil &&
			overwriteWithZeros(files, leftoverPath) == nil && files.Rename(leftoverPath, path+ReserveSuffix) == nil {
			return
		}
	}
}

func overwriteWithZeros(files FileSystem, path string) error {
	opened, err := files.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer CloseQuietly(opened)
	size, err := opened.GetSize()
	if err != nil {
		return err
	}
	return WriteAndSync(opened, make([]byte, size), 0)
}

// HasReserve reports whether the reserve is at least as large as the file at path.
func HasReserve(files FileSystem, path string) bool {
	storedSize, _ := GetFileSize(files, path) // 0 after an error
	return fitsReserve(files, path, storedSize)
}

// fitsReserve reports whether the reserve has room for size bytes, and would regain as much from the file at path.
func fitsReserve(files FileSystem, path string, size int64) bool {
	storedSize, _ := GetFileSize(files, path) // 0 after an error
	reserveSize, _ := GetFileSize(files, path+ReserveSuffix)
	return size <= reserveSize && (size <= storedSize || 2*size+reserveMargin/2 <= storedSize+reserveSize)
}

// resizeReserve always writes a byte, so that the file's times are those of the file that it serves.
func resizeReserve(files FileSystem, path string, size int64) error {
	opened, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE, FileMode)
	if err != nil {
		return err
	}
	defer CloseQuietly(opened)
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
	FileSystem
	reservePath string
	size        int64
}

func (files reserveFileSystem) OpenFile(path string, _ int, _ fs.FileMode) (File, error) {
	if err := files.Rename(files.reservePath, path); err != nil {
		return nil, err
	}
	opened, err := files.FileSystem.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := opened.Truncate(files.size); err != nil {
		CloseQuietly(opened)
		return nil, err
	}
	return opened, nil
}

// remove leaves the former reserve of a failed write to recoverReserve. The rename in OpenFile replaces any other file.
func (reserveFileSystem) Remove(string) error { return nil }

// InPlaceFileSystem gives each new file and each reserve blocks that can be overwritten. A
// copy on write would make the reserve useless. Neither has content to keep when it is opened with os.O_CREATE.
type InPlaceFileSystem struct{ FileSystem }

// OpenFile implements FileSystem.
func (files InPlaceFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	if err == nil && flag&os.O_CREATE != 0 {
		disableCopyOnWrite(path)
	}
	return opened, err
}
