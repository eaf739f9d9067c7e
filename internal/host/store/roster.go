package store

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

const (
	rosterDirectoryName = "rosters"
	rosterSuffix        = ".roster"
)

// MapRoster maps and verifies the roster at path, which must not be modified in
// place afterwards. The mapping lasts for as long as the Roster is reachable.
func MapRoster(path string, operator keys.OperatorPublic) (*roster.Roster, error) {
	encoded, unmap, err := MapFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the roster: %w", err)
	}
	mapped, err := roster.Parse(encoded, operator)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("roster %s: %w", path, err), unmap())
	}
	runtime.AddCleanup(mapped, func(unmap func() error) { _ = unmap() }, unmap)
	return mapped, nil
}

// RosterDirectory holds the rosters of one data directory, a file per serial. Only
// the process that has the Store open may write to it.
type RosterDirectory struct {
	path     string
	operator keys.OperatorPublic
}

// NewRosterDirectory does no I/O.
func NewRosterDirectory(dataDirectory string, operator keys.OperatorPublic) RosterDirectory {
	return RosterDirectory{filepath.Join(dataDirectory, rosterDirectoryName), operator}
}

func formatRosterName(serial uint64) string { return fmt.Sprintf("%016x%s", serial, rosterSuffix) }

// MapAll returns the stored rosters that are valid. Neighbors can replace the others.
func (directory RosterDirectory) MapAll() []*roster.Roster {
	var rosters []*roster.Roster
	names, _ := osFileSystem{}.listDirectory(directory.path)
	for _, name := range names {
		if filepath.Ext(name) != rosterSuffix {
			continue
		}
		if mapped, err := MapRoster(filepath.Join(directory.path, name), directory.operator); err == nil {
			rosters = append(rosters, mapped)
		}
	}
	return rosters
}

// RemoveOthers deletes every stored roster but those with the given serials.
func (directory RosterDirectory) RemoveOthers(serials ...uint64) error {
	names, err := osFileSystem{}.listDirectory(directory.path)
	for _, name := range names {
		if filepath.Ext(name) == rosterSuffix && !slices.ContainsFunc(serials, func(serial uint64) bool { return formatRosterName(serial) == name }) {
			err = errors.Join(err, os.Remove(filepath.Join(directory.path, name)))
		}
	}
	return err
}

// RosterDraft is a roster file that is being written.
type RosterDraft struct {
	*bufio.Writer
	directory RosterDirectory
	file      *os.File
}

// CreateDraft starts an empty draft. Drafts that exist at once need different names.
func (directory RosterDirectory) CreateDraft(name string) (*RosterDraft, error) {
	files, path := osFileSystem{}, filepath.Join(directory.path, name+temporarySuffix)
	// An earlier draft of this name may still be mapped, so it must not be truncated.
	if err := errors.Join(files.makeDirectory(directory.path), removeIfExists(files, path)); err != nil {
		return nil, err
	}
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return nil, err
	}
	return &RosterDraft{bufio.NewWriterSize(created, 64<<10), directory, created}, nil
}

// Finish syncs, maps and verifies the draft.
func (draft *RosterDraft) Finish() (*roster.Roster, error) {
	if err := errors.Join(draft.Flush(), draft.file.Sync(), draft.file.Close()); err != nil {
		return nil, fmt.Errorf("write the roster: %w", err)
	}
	return MapRoster(draft.file.Name(), draft.directory.operator)
}

// Commit durably stores a finished draft under its serial.
func (draft *RosterDraft) Commit(serial uint64) error {
	files, path := osFileSystem{}, draft.directory.path
	if err := files.rename(draft.file.Name(), filepath.Join(path, formatRosterName(serial))); err != nil {
		return err
	}
	return errors.Join(files.syncDirectory(path), files.syncDirectory(filepath.Dir(path)))
}

// Discard deletes the draft unless it was committed. Its Roster stays valid.
func (draft *RosterDraft) Discard() {
	closeQuietly(draft.file)
	_ = os.Remove(draft.file.Name())
}
