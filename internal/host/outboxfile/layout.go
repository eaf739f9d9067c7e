package outboxfile

import (
	"crypto/rand"

	"treecast/internal/host/diskio"
)

const (
	// rootSize is a document of two pages and its parity.
	rootSize       = 3 * pageSize
	bodyAreaOffset = 2 * rootSize
)

// layout says which parts of the file are in use.
type layout struct {
	// rootIndex is a durable copy of the latest root, and body belongs to that.
	rootIndex int64
	body      *body
	fileSize  int64
	// unsyncedRoot is that copy as Open has read it. After an earlier process's failed sync, it may be in the page cache alone.
	unsyncedRoot []byte
}

// writeBody sets next.offset, and durably writes data there. It first makes room for the body after it.
func (current *layout) writeBody(opened diskio.File, next *body, data []byte) error {
	if current.unsyncedRoot != nil {
		if err := diskio.WriteAndSync(opened, current.unsyncedRoot, current.rootIndex*rootSize); err != nil {
			return err
		}
		current.unsyncedRoot = nil
	}
	if next.offset = bodyAreaOffset; next.getEnd() > current.body.offset {
		next.offset = max(next.getEnd(), current.body.getEnd())
	}
	fileSize := max(current.fileSize, next.getMinFileSize())
	if fileSize > current.fileSize {
		extension := make([]byte, fileSize-current.fileSize)
		_, _ = rand.Read(extension) // Random bytes take space on a file system that compresses, too.
		if err := diskio.WriteAndSync(opened, extension, current.fileSize); err != nil {
			_ = opened.Truncate(current.fileSize) // A longer file is valid too.
			return err
		}
		current.fileSize = fileSize
	}
	return diskio.WriteAndSync(opened, data, next.offset)
}

// writeRoot syncs root in place of the other copy, and then overwrites the previous one without a sync. That erases it from the
// page cache at once, and from the disk with the next write, whose own bytes it is by then.
func (current *layout) writeRoot(opened diskio.File, rootBody *body, root []byte) error {
	previousIndex := current.rootIndex
	if err := diskio.WriteAndSync(opened, root, (1-previousIndex)*rootSize); err != nil {
		return err
	}
	current.rootIndex, current.body = 1-previousIndex, rootBody
	_, err := opened.WriteAt(root, previousIndex*rootSize)
	return err
}

// truncateFile frees the space of larger bodies. The next full write repeats it after a failure.
func (current *layout) truncateFile(opened diskio.File) {
	if size := current.body.getMinFileSize(); size < current.fileSize && opened.Truncate(size) == nil {
		current.fileSize = size
	}
}
