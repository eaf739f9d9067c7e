package diskio

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// syncRecorder records the names that each directory had at its latest sync.
type syncRecorder struct {
	OS
	namesByDirectory map[string][]string
}

func (recorder syncRecorder) SyncDirectory(path string) (err error) {
	recorder.namesByDirectory[path], err = recorder.ListDirectory(path)
	return err
}

func TestNewDirectoriesAndRenamesAreSynced(t *testing.T) {
	root, recorder := t.TempDir(), syncRecorder{namesByDirectory: map[string][]string{}}
	directory := filepath.Join(root, "outer", "inner")
	oldPath, newPath := filepath.Join(directory, "old"), filepath.Join(directory, "new")
	err := errors.Join(
		createDirectory(recorder, directory), os.WriteFile(oldPath, nil, FileMode), renameFile(recorder, oldPath, newPath))
	expected := map[string][]string{root: {"outer"}, filepath.Dir(directory): {"inner"}, directory: {"new"}}
	if err != nil || !maps.EqualFunc(recorder.namesByDirectory, expected, slices.Equal) {
		t.Errorf("the synced names are %q, with error %v; expected %q", recorder.namesByDirectory, err, expected)
	}
}
