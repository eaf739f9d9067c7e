package store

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
)

// memoryPageSize is small so that a power loss tears single records.
const memoryPageSize = 128

var errHalted = errors.New("the machine has halted")

// operation names a call of a memoryFileSystem for fault injection.
type operation string

const (
	operationOpen          operation = "open"
	operationRead          operation = "read"
	operationWrite         operation = "write"
	operationTruncate      operation = "truncate"
	operationSync          operation = "sync"
	operationRename        operation = "rename"
	operationRemove        operation = "remove"
	operationSyncDirectory operation = "sync directory"
)

type inode struct {
	cached, durable []byte
	dirtyPages      map[int]bool
}

// persistPage copies one page from the cache to the disk.
func (node *inode) persistPage(page int) {
	if start := page * memoryPageSize; start < min(len(node.cached), len(node.durable)) {
		copy(node.durable[start:], node.cached[start:min(start+memoryPageSize, len(node.cached))])
	}
}

func resize(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}

// memoryFileSystem keeps a page cache apart from a disk. As in Linux, a failed
// sync marks the dirty pages clean without writing them.
type memoryFileSystem struct {
	mutex           sync.Mutex
	cached, durable map[string]*inode
	// fault, if not nil, is called before each operation and can fail it.
	fault     func(operation, string) error
	counts    map[operation]int
	openCount int
}

func newMemoryFileSystem() *memoryFileSystem {
	return &memoryFileSystem{cached: map[string]*inode{}, durable: map[string]*inode{}, counts: map[operation]int{}}
}

func (files *memoryFileSystem) setFault(fault func(operation, string) error) {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	files.fault = fault
}

// failOperation makes every call of one operation return err.
func (files *memoryFileSystem) failOperation(failed operation, err error) {
	files.setFault(func(called operation, _ string) error {
		if called == failed {
			return err
		}
		return nil
	})
}

// haltAfter lets count operations succeed and fails all later ones.
func (files *memoryFileSystem) haltAfter(count int) {
	files.setFault(func(operation, string) error {
		if count--; count < 0 {
			return errHalted
		}
		return nil
	})
}

func (files *memoryFileSystem) getCounts() map[operation]int {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	return maps.Clone(files.counts)
}

// losePower keeps a random part of the unsynced pages, sizes and directory entries.
func (files *memoryFileSystem) losePower(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	paths := slices.AppendSeq(slices.Collect(maps.Keys(files.cached)), maps.Keys(files.durable))
	slices.Sort(paths)
	survivors := map[string]*inode{}
	for _, path := range slices.Compact(paths) {
		node := files.durable[path]
		if random.IntN(2) == 0 {
			node = files.cached[path]
		}
		if node == nil {
			continue
		}
		if random.IntN(4) > 0 {
			node.durable = resize(node.durable, len(node.cached))
		}
		survivalPercent := []int{0, 50, 95, 100}[random.IntN(4)]
		for _, page := range slices.Sorted(maps.Keys(node.dirtyPages)) {
			if random.IntN(100) < survivalPercent {
				node.persistPage(page)
			}
		}
		survivors[path] = newSyncedInode(node.durable)
	}
	files.cached, files.durable = survivors, maps.Clone(survivors)
}

func newSyncedInode(data []byte) *inode {
	return &inode{slices.Clone(data), slices.Clone(data), map[int]bool{}}
}

// clone returns a copy of the files as they can be read now.
func (files *memoryFileSystem) clone() *memoryFileSystem {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	copied := newMemoryFileSystem()
	for path, node := range files.cached {
		copied.cached[path] = newSyncedInode(node.cached)
	}
	copied.durable = maps.Clone(copied.cached)
	return copied
}

// findPaths returns the paths with this suffix in order.
func (files *memoryFileSystem) findPaths(suffix string) []string {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files.cached)), func(path string) bool { return filepath.Ext(path) != suffix })
}

// modifyFile replaces a file's content in the cache and on the disk.
func (files *memoryFileSystem) modifyFile(path string, modify func([]byte) []byte) {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	*files.cached[path] = *newSyncedInode(modify(files.cached[path].cached))
}

func (files *memoryFileSystem) run(called operation, path string, perform func() error) error {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	files.counts[called]++
	if files.fault != nil {
		if err := files.fault(called, path); err != nil {
			return err
		}
	}
	return perform()
}

func (files *memoryFileSystem) openFile(path string, flag int, _ fs.FileMode) (opened file, err error) {
	err = files.run(operationOpen, path, func() error {
		node := files.cached[path]
		switch {
		case node == nil && flag&os.O_CREATE == 0:
			return fs.ErrNotExist
		case node == nil:
			node = newSyncedInode(nil)
			files.cached[path] = node
		case flag&os.O_EXCL != 0:
			return fs.ErrExist
		case flag&os.O_TRUNC != 0:
			node.cached = nil
		}
		files.openCount++
		opened = &memoryFile{files: files, node: node, path: path}
		return nil
	})
	return opened, err
}

func (files *memoryFileSystem) rename(oldPath, newPath string) error {
	return files.run(operationRename, newPath, func() error {
		files.cached[newPath] = files.cached[oldPath]
		delete(files.cached, oldPath)
		return nil
	})
}

func (files *memoryFileSystem) remove(path string) error {
	return files.run(operationRemove, path, func() error {
		if files.cached[path] == nil {
			return fs.ErrNotExist
		}
		delete(files.cached, path)
		return nil
	})
}

func (*memoryFileSystem) makeDirectory(string) error { return nil }

func (*memoryFileSystem) lockFile(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (files *memoryFileSystem) listDirectory(directory string) (names []string, err error) {
	err = files.run(operationRead, directory, func() error {
		for _, path := range slices.Sorted(maps.Keys(files.cached)) {
			if filepath.Dir(path) == directory {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	return names, err
}

func (files *memoryFileSystem) syncDirectory(directory string) error {
	return files.run(operationSyncDirectory, directory, func() error {
		maps.DeleteFunc(files.durable, func(path string, _ *inode) bool { return filepath.Dir(path) == directory })
		for path, node := range files.cached {
			if filepath.Dir(path) == directory {
				files.durable[path] = node
			}
		}
		return nil
	})
}

type memoryFile struct {
	files    *memoryFileSystem
	node     *inode
	path     string
	isClosed bool
}

func (opened *memoryFile) run(called operation, perform func() error) error {
	return opened.files.run(called, opened.path, func() error {
		if opened.isClosed {
			panic("use of the closed file " + opened.path)
		}
		return perform()
	})
}

func (opened *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = opened.run(operationRead, func() error {
		if count = copy(buffer, opened.node.cached[min(int(offset), len(opened.node.cached)):]); count < len(buffer) {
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
		node.cached = resize(node.cached, max(len(node.cached), end))
		count = copy(node.cached[offset:], data)
		for page := int(offset) / memoryPageSize; page*memoryPageSize < end; page++ {
			node.dirtyPages[page] = true
		}
	}
	err = opened.run(operationWrite, func() error { write(data); return nil })
	if errors.Is(err, syscall.ENOSPC) {
		opened.files.mutex.Lock()
		defer opened.files.mutex.Unlock()
		write(data[:len(data)/2])
	}
	return count, err
}

func (opened *memoryFile) Truncate(size int64) error {
	return opened.run(operationTruncate, func() error {
		opened.node.cached = resize(opened.node.cached, int(size))
		return nil
	})
}

func (opened *memoryFile) getSize() (size int64, err error) {
	err = opened.run(operationRead, func() error { size = int64(len(opened.node.cached)); return nil })
	return size, err
}

func (opened *memoryFile) syncData() error {
	node := opened.node
	err := opened.run(operationSync, func() error {
		node.durable = resize(node.durable, len(node.cached))
		for page := range node.dirtyPages {
			node.persistPage(page)
		}
		clear(node.dirtyPages)
		return nil
	})
	if err != nil && !errors.Is(err, errHalted) {
		opened.files.mutex.Lock()
		defer opened.files.mutex.Unlock()
		clear(node.dirtyPages)
	}
	return err
}

func (opened *memoryFile) Close() error {
	opened.files.mutex.Lock()
	defer opened.files.mutex.Unlock()
	opened.isClosed = true
	opened.files.openCount--
	return nil
}
