package daemon

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"treecast/internal/core/relay"
	"treecast/internal/host/diskio"
)

const (
	headerFileSuffix    = ".cells"
	previousFileSuffix  = ".old"
	headerPrefixSize    = 8
	maxHeaderFileSize   = relay.ReplayHistoryCapacity * headerPrefixSize
	headerQueueCapacity = 1024
)

// headerFile keeps node.Actions.MixedHeaders for the next process, so that it forwards no cell
// again if network time has stepped back. Its errors are only logged: relaying must outlast a failing disk.
type headerFile struct {
	path      string
	logger    *slog.Logger
	isFailing bool
	// syncFile is nil outside tests.
	syncFile func(*os.File) error
}

// readHeaders returns node.Config.MixedHeaders.
func (file *headerFile) readHeaders() (prefixes []relay.HeaderPrefix) {
	for _, path := range []string{file.path + previousFileSuffix, file.path} {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			file.logger.Warn("cannot read the history of mixed cells", "error", err)
		}
		for ; len(content) >= headerPrefixSize; content = content[headerPrefixSize:] {
			prefixes = append(prefixes, relay.HeaderPrefix(binary.BigEndian.Uint64(content)))
		}
	}
	return prefixes
}

// writeQueued appends the batches of queue until ctx has ended and queue is empty.
func (file *headerFile) writeQueued(ctx context.Context, queue <-chan []relay.HeaderPrefix) {
	for ctx.Err() == nil || len(queue) > 0 {
		select {
		case <-ctx.Done():
		case prefixes := <-queue:
			err := file.appendHeaders(prefixes, len(queue) == 0) // A slow disk gets one sync for all batches that wait.
			if err != nil && !file.isFailing {
				file.logger.Warn("cannot write the history of mixed cells", "error", err)
			}
			file.isFailing = err != nil
		}
	}
}

// appendHeaders overwrites a torn last entry, and rotates the file at maxHeaderFileSize. The file
// needs syncs, because a power failure is also the likeliest cause of a clock that has stepped back.
func (file *headerFile) appendHeaders(prefixes []relay.HeaderPrefix, needsSync bool) error {
	var content []byte
	for _, prefix := range prefixes {
		content = binary.BigEndian.AppendUint64(content, uint64(prefix))
	}
	output, err := os.OpenFile(file.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := output.Stat()
	if err == nil {
		_, err = output.WriteAt(content, info.Size()-info.Size()%headerPrefixSize)
	}
	isFull := err == nil && info.Size()+int64(len(content)) >= maxHeaderFileSize
	if err == nil && (needsSync || isFull || info.Size() == 0) {
		err = file.syncOutput(output, info.Size() == 0)
	}
	if err = errors.Join(err, output.Close()); err != nil || !isFull {
		return err
	}
	return diskio.RenameFile(file.path, file.path+previousFileSuffix)
}

func (file *headerFile) syncOutput(output *os.File, isNew bool) error {
	if file.syncFile != nil {
		return file.syncFile(output)
	}
	if err := output.Sync(); err != nil || !isNew {
		return err
	}
	return diskio.SyncDirectory(filepath.Dir(file.path))
}
