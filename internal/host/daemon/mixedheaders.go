package daemon

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"treecast/internal/core/relay"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	headerFileSuffix    = ".cells"
	previousFileSuffix  = ".old"
	headerPrefixSize    = 8
	maxHeaderFileSize   = relay.ReplayHistoryCapacity * headerPrefixSize
	headerQueueCapacity = 1024
	// The file grows by headerFileStepSize zeros at once, because a sync that changes its size also writes the file system's journal.
	headerFileStepSize = 64 << 10
	// headerSyncInterval is the time between two syncs. The file needs them, because a power
	// failure is also the likeliest cause of a clock that has stepped back.
	headerSyncInterval = time.Second
)

// headerFile keeps node.Actions.MixedHeaders for the next process, so that it forwards no cell
// again if network time has stepped back. Its errors are only logged: relaying must outlast a failing disk.
type headerFile struct {
	files     diskio.FileSystem
	path      string
	logger    *slog.Logger
	isFailing bool

	// opened is nil before the first write, and after an error or a rotation. It has zeros from usedSize to size.
	opened         diskio.File
	usedSize, size int64
}

// readHeaders returns node.Config.MixedHeaders.
func (file *headerFile) readHeaders() (prefixes []relay.HeaderPrefix) {
	for _, path := range []string{file.path + previousFileSuffix, file.path} {
		content, err := diskio.ReadFile(file.files, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			file.logger.Warn("cannot read the history of mixed cells", "error", err)
		}
		for ; len(content) >= headerPrefixSize; content = content[headerPrefixSize:] {
			if prefix := relay.HeaderPrefix(binary.BigEndian.Uint64(content)); prefix != 0 {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}

// writeQueued appends and syncs the batches of queue once per headerSyncInterval, and when ctx ends. A write for each batch would wake three threads.
func (file *headerFile) writeQueued(ctx context.Context, queue <-chan []relay.HeaderPrefix) {
	for isLast := false; !isLast; {
		isLast = wait.SleepAligned(ctx, headerSyncInterval) != nil
		if len(queue) == 0 {
			continue
		}
		var err error
		for range len(queue) {
			err = cmp.Or(err, file.appendHeaders(<-queue))
		}
		file.recordResult(cmp.Or(err, file.syncHeaders()))
	}
	if err := file.close(); err != nil {
		file.recordResult(err)
	}
}

func (file *headerFile) recordResult(err error) {
	if err != nil {
		_ = file.close() // The next write opens it again.
		if !file.isFailing {
			file.logger.Warn("cannot write the history of mixed cells", "error", err)
		}
	}
	file.isFailing = err != nil
}

// open finds the end of the last whole entry, so that a torn one is overwritten.
func (file *headerFile) open() (err error) {
	if file.opened, err = file.files.OpenFile(file.path, os.O_WRONLY|os.O_CREATE, diskio.FileMode); err != nil {
		return err
	}
	content, err := diskio.ReadFile(file.files, file.path)
	if content == nil {
		return err
	}
	file.size = int64(len(content) - len(content)%headerPrefixSize)
	for file.usedSize = file.size; file.usedSize > 0 && binary.BigEndian.Uint64(content[file.usedSize-headerPrefixSize:]) == 0; {
		file.usedSize -= headerPrefixSize
	}
	if err != nil { // The content is unknown, so none of it is overwritten.
		file.usedSize = file.size
	}
	return file.files.SyncDirectory(filepath.Dir(file.path))
}

// appendHeaders rotates the file at maxHeaderFileSize.
func (file *headerFile) appendHeaders(prefixes []relay.HeaderPrefix) error {
	if file.opened == nil {
		if err := file.open(); err != nil {
			return err
		}
	}
	var content []byte
	for _, prefix := range prefixes {
		content = binary.BigEndian.AppendUint64(content, uint64(prefix))
	}
	end := file.usedSize + int64(len(content))
	if end > file.size {
		content = append(content, make([]byte, -end&(headerFileStepSize-1))...)
	}
	if _, err := file.opened.WriteAt(content, file.usedSize); err != nil {
		return err
	}
	if file.usedSize, file.size = end, max(file.size, file.usedSize+int64(len(content))); end < maxHeaderFileSize {
		return nil
	}
	if err := errors.Join(file.syncHeaders(), file.close()); err != nil {
		return err
	}
	return errors.Join(file.files.Rename(file.path, file.path+previousFileSuffix), file.files.SyncDirectory(filepath.Dir(file.path)))
}

func (file *headerFile) syncHeaders() error {
	if file.opened == nil {
		return nil
	}
	return file.opened.SyncData()
}

func (file *headerFile) close() (err error) {
	if file.opened != nil {
		err, file.opened = file.opened.Close(), nil
	}
	return err
}
