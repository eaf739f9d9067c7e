package runner

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"treecast/internal/lab/scenario"
)

const (
	copySuffix = ".copy"
	// segmentPattern matches the inbox log's files, whose names sort in log order.
	segmentPattern = "inbox/*.segment"
	tornWriteSize  = 700
)

// prepareDisk puts the data directory of a stopped node into the given state.
func prepareDisk(dataDirectory string, disk scenario.Disk) error {
	if disk == scenario.DiskTorn {
		return appendTornWrite(dataDirectory)
	}
	if !disk.LosesData() {
		return nil
	}
	if err := os.RemoveAll(dataDirectory); err != nil || disk == scenario.DiskEmpty {
		return err
	}
	return copyDirectory(dataDirectory, dataDirectory+copySuffix)
}

// copyDataDirectory saves the state that scenario.DiskRolledBack restores. The copy
// is synced, so that a power loss before the restore does not empty its files.
func copyDataDirectory(dataDirectory string) error {
	if err := os.RemoveAll(dataDirectory + copySuffix); err != nil {
		return err
	}
	if err := copyDirectory(dataDirectory+copySuffix, dataDirectory); err != nil {
		return err
	}
	return filepath.WalkDir(dataDirectory+copySuffix, syncEntry)
}

func syncEntry(path string, entry fs.DirEntry, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || !entry.Type().IsRegular():
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// copyDirectory copies nothing if source does not exist, as for a node that has never run.
func copyDirectory(destination, source string) error {
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// appendTornWrite leaves bytes that are no valid record at the end of the log.
// A node that has logged nothing has no segment to tear.
func appendTornWrite(dataDirectory string) error {
	segments, err := fs.Glob(os.DirFS(dataDirectory), segmentPattern)
	if err != nil || len(segments) == 0 {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dataDirectory, segments[len(segments)-1]), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Repeat([]byte{0xa5}, tornWriteSize))
	return errors.Join(err, file.Close())
}
