// Package disktest has a diskio.FileSystem in memory that fails on demand and loses power.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"treecast/internal/host/diskio"
)

// PageSize is small so that a power loss tears single records.
const PageSize = 128

// ErrHalted is the result of each operation after HaltAfter.
var ErrHalted = errors.New("the machine has halted")

// Operation names a call of a FileSystem for fault injection.
type Operation string

// The operations.
const (
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
)

// Inode is the content of a file in the page cache and on the disk.
type Inode struct {
	Cached, Durable []byte
	DirtyPages      map[int]bool
}

// persistPage copies one page from the cache to the disk.
func (node *Inode) persistPage(page int) {
	if start := page * PageSize; start < min(len(node.Cached), len(node.Durable)) {
		copy(node.Durable[start:], node.Cached[start:min(start+PageSize, len(node.Cached))])
	}
}

// ResizeData truncates data to size, or appends zeros.
func ResizeData(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}

// FileSystem keeps a page cache apart from a disk. As in Linux, a failed
// sync marks the dirty pages clean without writing them.
type FileSystem struct {
	Mutex           sync.Mutex
	Cached, Durable map[string]*Inode
	// Fault, if not nil, is called before each operation and can fail it.
	Fault     func(Operation, string) error
	counts    map[Operation]int
	OpenCount int
}

// NewFileSystem returns an empty FileSystem.
func NewFileSystem() *FileSystem {
	return &FileSystem{Cached: map[string]*Inode{}, Durable: map[string]*Inode{}, counts: map[Operation]int{}}
}

// SetFault replaces Fault.
func (files *FileSystem) SetFault(fault func(Operation, string) error) {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	files.Fault = fault
}

// FailOperation makes every call of one operation return err.
func (files *FileSystem) FailOperation(failed Operation, err error) {
	files.SetFault(func(called Operation, _ string) error {
		if called == failed {
			return err
		}
		return nil
	})
}

// HaltAfter lets count operations succeed and fails all later ones.
func (files *FileSystem) HaltAfter(count int) {
	files.SetFault(func(Operation, string) error {
		if count--; count < 0 {
			return ErrHalted
		}
		return nil
	})
}

// GetCounts returns the number of calls of each operation.
func (files *FileSystem) GetCounts() map[Operation]int {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	return maps.Clone(files.counts)
}

// LosePower keeps a random part of the unsynced pages, sizes and directory entries.
func (files *FileSystem) LosePower(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	paths := slices.AppendSeq(slices.Collect(maps.Keys(files.Cached)), maps.Keys(files.Durable))
	slices.Sort(paths)
	survivors := map[string]*Inode{}
	for _, path := range slices.Compact(paths) {
		node := files.Durable[path]
		if random.IntN(2) == 0 {
			node = files.Cached[path]
		}
		if node == nil {
			continue
		}
		if random.IntN(4) > 0 {
			node.Durable = ResizeData(node.Durable, len(node.Cached))
		}
		survivalPercent := []int{0, 50, 95, 100}[random.IntN(4)]
		for _, page := range slices.Sorted(maps.Keys(node.DirtyPages)) {
			if random.IntN(100) < survivalPercent {
				node.persistPage(page)
			}
		}
		survivors[path] = NewSyncedInode(node.Durable)
	}
	files.Cached, files.Durable = survivors, maps.Clone(survivors)
}

// NewSyncedInode returns a file whose durable content is data.
func NewSyncedInode(data []byte) *Inode {
	return &Inode{slices.Clone(data), slices.Clone(data), map[int]bool{}}
}

// Clone returns a copy of the files as they can be read now.
func (files *FileSystem) Clone() *FileSystem {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	copied := NewFileSystem()
	for path, node := range files.Cached {
		copied.Cached[path] = NewSyncedInode(node.Cached)
	}
	copied.Durable = maps.Clone(copied.Cached)
	return copied
}

// FindPaths returns the paths with this suffix in order.
func (files *FileSystem) FindPaths(suffix string) []string {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files.Cached)), func(path string) bool { return filepath.Ext(path) != suffix })
}

// ModifyFile replaces a file's content in the cache and on the disk.
func (files *FileSystem) ModifyFile(path string, modify func([]byte) []byte) {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	*files.Cached[path] = *NewSyncedInode(modify(files.Cached[path].Cached))
}

// RunOperation counts a call, and calls perform unless Fault fails it.
func (files *FileSystem) RunOperation(called Operation, path string, perform func() error) error {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	files.counts[called]++
	if files.Fault != nil {
		if err := files.Fault(called, path); err != nil {
			return err
		}
	}
	return perform()
}

// OpenFile implements diskio.FileSystem.
func (files *FileSystem) OpenFile(path string, flag int, _ fs.FileMode) (opened diskio.File, err error) {
	err = files.RunOperation(OperationOpen, path, func() error {
		node := files.Cached[path]
		switch {
		case node == nil && flag&os.O_CREATE == 0:
			return fs.ErrNotExist
		case node == nil:
			node = NewSyncedInode(nil)
			files.Cached[path] = node
		case flag&os.O_EXCL != 0:
			return fs.ErrExist
		case flag&os.O_TRUNC != 0:
			node.Cached = nil
		}
		files.OpenCount++
		opened = &memoryFile{files: files, node: node, path: path}
		return nil
	})
	return opened, err
}

// Rename implements diskio.FileSystem.
func (files *FileSystem) Rename(oldPath, newPath string) error {
	return files.RunOperation(OperationRename, newPath, func() error {
		files.Cached[newPath] = files.Cached[oldPath]
		delete(files.Cached, oldPath)
		return nil
	})
}

// Remove implements diskio.FileSystem.
func (files *FileSystem) Remove(path string) error {
	return files.RunOperation(OperationRemove, path, func() error {
		if files.Cached[path] == nil {
			return fs.ErrNotExist
		}
		delete(files.Cached, path)
		return nil
	})
}

// MakeDirectory implements diskio.FileSystem.
func (*FileSystem) MakeDirectory(string) error { return nil }

// LockFile implements diskio.FileSystem.
func (*FileSystem) LockFile(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// ListDirectory implements diskio.FileSystem.
func (files *FileSystem) ListDirectory(directory string) (names []string, err error) {
	err = files.RunOperation(OperationRead, directory, func() error {
		for _, path := range slices.Sorted(maps.Keys(files.Cached)) {
			if filepath.Dir(path) == directory {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	return names, err
}

// SyncDirectory implements diskio.FileSystem.
func (files *FileSystem) SyncDirectory(directory string) error {
	return files.RunOperation(OperationSyncDirectory, directory, func() error {
		maps.DeleteFunc(files.Durable, func(path string, _ *Inode) bool { return filepath.Dir(path) == directory })
		for path, node := range files.Cached {
			if filepath.Dir(path) == directory {
				files.Durable[path] = node
			}
		}
		return nil
	})
}

type memoryFile struct {
	files    *FileSystem
	node     *Inode
	path     string
	isClosed bool
}

func (opened *memoryFile) run(called Operation, perform func() error) error {
	return opened.files.RunOperation(called, opened.path, func() error {
		if opened.isClosed {
			panic("use of the closed file " + opened.path)
		}
		return perform()
	})
}

func (opened *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = opened.run(OperationRead, func() error {
		if count = copy(buffer, opened.node.Cached[min(int(offset), len(opened.node.Cached)):]); count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

// WriteAt writes half of data if the disk is full.
func (opened *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	write := func(data []byte) {
		node, end := opened.node, int(offset)+len(data)
		node.Cached = ResizeData(node.Cached, max(len(node.Cached), end))
		count = copy(node.Cached[offset:], data)
		for page := int(offset) / PageSize; page*PageSize < end; page++ {
			node.DirtyPages[page] = true
		}
	}
	err = opened.run(OperationWrite, func() error { write(data); return nil })
	if errors.Is(err, syscall.ENOSPC) {
		opened.files.Mutex.Lock()
		defer opened.files.Mutex.Unlock()
		write(data[:len(data)/2])
	}
	return count, err
}

func (opened *memoryFile) Truncate(size int64) error {
	return opened.run(OperationTruncate, func() error {
		opened.node.Cached = ResizeData(opened.node.Cached, int(size))
		return nil
	})
}

func (opened *memoryFile) GetSize() (size int64, err error) {
	err = opened.run(OperationRead, func() error { size = int64(len(opened.node.Cached)); return nil })
	return size, err
}

func (opened *memoryFile) SyncData() error {
	node := opened.node
	err := opened.run(OperationSync, func() error {
		node.Durable = ResizeData(node.Durable, len(node.Cached))
		for page := range node.DirtyPages {
			node.persistPage(page)
		}
		clear(node.DirtyPages)
		return nil
	})
	if err != nil && !errors.Is(err, ErrHalted) {
		opened.files.Mutex.Lock()
		defer opened.files.Mutex.Unlock()
		clear(node.DirtyPages)
	}
	return err
}

func (opened *memoryFile) Close() error {
	opened.files.Mutex.Lock()
	defer opened.files.Mutex.Unlock()
	opened.isClosed = true
	opened.files.OpenCount--
	return nil
}

// FailPath makes every call of one operation on failedPath return err.
func (files *FileSystem) FailPath(failedPath string, failed Operation, err error) {
	files.SetFault(func(called Operation, path string) error {
		if called == failed && path == failedPath {
			return err
		}
		return nil
	})
}

func (*memoryFile) Preallocate(int64, int64) error { return nil }

// CopyWithoutSync returns the files as a restore from a backup leaves them: in the
// page cache only.
func (files *FileSystem) CopyWithoutSync() *FileSystem {
	restored := files.Clone()
	clear(restored.Durable)
	for _, node := range restored.Cached {
		node.Durable = nil
		for page := range len(node.Cached)/PageSize + 1 {
			node.DirtyPages[page] = true
		}
	}
	return restored
}
