package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// RenameFile durably renames a file within its directory, and replaces newPath if
// that exists. After an error that wraps ErrOutcomeUnknown, a power loss can undo it.
func RenameFile(oldPath, newPath string) error { return renameFile(osFileSystem{}, oldPath, newPath) }

func renameFile(files fileSystem, oldPath, newPath string) error {
	if err := files.rename(oldPath, newPath); err != nil {
		return err
	}
	if err := files.syncDirectory(filepath.Dir(newPath)); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}

// SyncDirectory makes the names of the files in the directory at path durable.
func SyncDirectory(path string) error { return osFileSystem{}.syncDirectory(path) }

// CreateDirectory durably creates the directory at path and its missing ancestors,
// for the owner alone. A file that is synced in a directory whose own entry is not
// can vanish in a power loss.
func CreateDirectory(path string) error { return createDirectory(osFileSystem{}, filepath.Clean(path)) }

func createDirectory(files fileSystem, path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(files, parent); err != nil {
		return err
	}
	if err := files.makeDirectory(path); err != nil {
		return err
	}
	return files.syncDirectory(parent)
}
