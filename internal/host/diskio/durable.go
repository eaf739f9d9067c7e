package diskio

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// RenameFile durably renames a file within its directory, and replaces newPath if
// that exists. After an error that wraps ErrOutcomeUnknown, a power loss can undo it.
func RenameFile(oldPath, newPath string) error { return renameFile(OS{}, oldPath, newPath) }

func renameFile(files FileSystem, oldPath, newPath string) error {
	if err := files.Rename(oldPath, newPath); err != nil {
		return err
	}
	if err := files.SyncDirectory(filepath.Dir(newPath)); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}

// SyncDirectory makes the names of the files in the directory at path durable.
func SyncDirectory(path string) error { return OS{}.SyncDirectory(path) }

// CreateDirectory durably creates the directory at path and its missing ancestors,
// for the owner alone. A file that is synced in a directory whose own entry is not
// can vanish in a power loss.
func CreateDirectory(path string) error { return createDirectory(OS{}, filepath.Clean(path)) }

func createDirectory(files FileSystem, path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(files, parent); err != nil {
		return err
	}
	if err := files.MakeDirectory(path); err != nil {
		return err
	}
	return files.SyncDirectory(parent)
}

// RemoveFile durably removes the file at path, if it exists.
func RemoveFile(path string) error {
	files := OS{}
	if err := RemoveIfExists(files, path); err != nil {
		return err
	}
	if err := files.SyncDirectory(filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SyncExistingFiles makes the files with names durable, because a tool such as cp leaves a restored copy in the page
// cache. It only logs a failure, since a full or partly damaged disk must not prevent a start.
func SyncExistingFiles(files FileSystem, logger *slog.Logger, directory string, names []string) {
	for _, name := range names {
		opened, err := files.OpenFile(filepath.Join(directory, name), os.O_RDWR, 0) // Windows syncs only a file that is open for writing.
		if err == nil {
			err = errors.Join(opened.SyncData(), opened.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("cannot sync an existing file", "file", name, "error", err)
		}
	}
}
