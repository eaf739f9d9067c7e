package store

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// RemoveFile durably removes the file at path, if it exists.
func RemoveFile(path string) error {
	files := osFileSystem{}
	if err := removeIfExists(files, path); err != nil {
		return err
	}
	if err := files.syncDirectory(filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
