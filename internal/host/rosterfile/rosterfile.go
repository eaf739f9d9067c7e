// Package rosterfile stores the rosters of a data directory.
package rosterfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskio"
)

const (
	rosterDirectoryName = "rosters"
	rosterSuffix        = ".roster"
	conflictFileName    = "conflicting.certificate"
)

// ReadRoster reads and verifies the roster at path. The result is a copy in memory, because a
// shared mapping would expose later damage unverified, and turn a read error into SIGBUS.
func ReadRoster(path string, operator keys.OperatorPublic) (*roster.Roster, error) {
	opened, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the roster: %w", err)
	}
	defer diskio.CloseQuietly(opened)
	encoded, err := io.ReadAll(io.LimitReader(opened, roster.MaxEncodedSize+1))
	if err != nil {
		return nil, fmt.Errorf("read the roster: %w", err)
	}
	parsed, err := roster.Parse(encoded, operator)
	if err != nil {
		return nil, fmt.Errorf("roster %s: %w", path, err)
	}
	return parsed, nil
}

// Directory holds the rosters of one data directory, a file per serial. Only
// the process that has locked the data directory may write to it.
type Directory struct {
	path     string
	operator keys.OperatorPublic
}

// NewDirectory does no I/O.
func NewDirectory(dataDirectory string, operator keys.OperatorPublic) Directory {
	return Directory{filepath.Join(dataDirectory, rosterDirectoryName), operator}
}

func formatRosterName(serial uint64) string { return fmt.Sprintf("%016x%s", serial, rosterSuffix) }

// GetRosterPath returns the file of the roster with serial.
func (directory Directory) GetRosterPath(serial uint64) string {
	return filepath.Join(directory.path, formatRosterName(serial))
}

// MapAll returns the stored rosters that are valid. Neighbors can replace the others.
func (directory Directory) MapAll() []*roster.Roster {
	var rosters []*roster.Roster
	names, _ := diskio.OS{}.ListDirectory(directory.path)
	for _, name := range names {
		if filepath.Ext(name) != rosterSuffix {
			continue
		}
		if mapped, err := ReadRoster(filepath.Join(directory.path, name), directory.operator); err == nil {
			rosters = append(rosters, mapped)
		}
	}
	return rosters
}

// RemoveOthers deletes every stored roster but those with the given serials.
func (directory Directory) RemoveOthers(serials ...uint64) error {
	names, err := diskio.OS{}.ListDirectory(directory.path)
	for _, name := range names {
		isRosterFile := filepath.Ext(name) == rosterSuffix || filepath.Ext(name) == diskio.TemporarySuffix
		if isRosterFile && !slices.ContainsFunc(serials, func(serial uint64) bool { return formatRosterName(serial) == name }) {
			err = errors.Join(err, os.Remove(filepath.Join(directory.path, name)))
		}
	}
	return err
}

// WriteRoster durably stores a roster under its serial.
func (directory Directory) WriteRoster(written *roster.Roster) error {
	if err := diskio.CreateDirectory(directory.path); err != nil {
		return err
	}
	return diskio.WriteFileAtomically(directory.GetRosterPath(written.Serial), written.Bytes(), diskio.FileMode)
}

// ReadConflict returns the certificate of WriteConflict, or nil if there is no valid one.
func (directory Directory) ReadConflict() *roster.Certificate {
	encoded, err := os.ReadFile(filepath.Join(directory.path, conflictFileName))
	if err != nil {
		return nil
	}
	certificate, _ := roster.ParseCertificate(encoded, directory.operator) // Neighbors offer it again.
	return certificate
}

// WriteConflict durably stores the certificate of a roster that the node must refuse. nil removes it.
func (directory Directory) WriteConflict(certificate *roster.Certificate) error {
	path := filepath.Join(directory.path, conflictFileName)
	if certificate == nil {
		return os.RemoveAll(path)
	}
	if err := diskio.CreateDirectory(directory.path); err != nil {
		return err
	}
	return diskio.WriteFileAtomically(path, certificate.Bytes(), diskio.FileMode)
}
