package operator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/rosterfile"
)

// readRoster returns the roster that was published last. It returns nil if the file is missing
// or damaged, because the directory node and every member have a copy.
func (operator *Operator) readRoster(operatorKey keys.OperatorPublic) (*roster.Roster, error) {
	encoded, err := os.ReadFile(operator.GetRosterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	published, err := roster.Parse(encoded, operatorKey)
	if errors.Is(err, extension.ErrUpgradeRequired) {
		return nil, fmt.Errorf("%s: %w", operator.GetRosterFile(), err)
	} else if err != nil {
		return nil, nil
	}
	return published, nil
}

func (operator *Operator) writeRoster(signed *roster.Roster) error {
	defer runtime.KeepAlive(signed)
	return diskio.WriteFileAtomically(operator.GetRosterFile(), signed.Bytes(), config.SecretFileMode)
}

// repairRosterFile replaces a missing or damaged file with newest, unless that is nil.
func (operator *Operator) repairRosterFile(newest *roster.Roster) error {
	if newest == nil {
		return nil
	}
	if published, err := operator.readRoster(newest.Operator()); err != nil || published != nil {
		return err
	}
	return operator.writeRoster(newest)
}

// listRosters returns the valid rosters of the directory node, newest first.
func (operator *Operator) listRosters() ([]*roster.Roster, error) {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return nil, err
	}
	published, err := operator.readRoster(settings.OperatorKey)
	if err != nil {
		return nil, err
	}
	rosters := rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).MapAll()
	if published != nil {
		rosters = slices.Insert(rosters, 0, published)
	}
	slices.SortStableFunc(rosters, func(a, b *roster.Roster) int { return cmp.Compare(b.Serial, a.Serial) })
	return rosters, nil
}

// findNewestRoster returns the newest roster that the directory node has, or nil.
func (operator *Operator) findNewestRoster() (*roster.Roster, error) {
	rosters, err := operator.listRosters()
	if len(rosters) == 0 {
		return nil, err
	}
	return rosters[0], nil
}

// HasRoster reports whether the directory node has stored the roster with this serial, or a later one.
func (operator *Operator) HasRoster(serial uint64) bool {
	newest, _ := operator.findNewestRoster()
	return newest != nil && newest.Serial >= serial
}

// HasPresentRoster reports whether the directory node is ready, and has stored every roster of which its neighbors have told it.
func (operator *Operator) HasPresentRoster(health Health) bool {
	return health.IsReady && health.IsConnected && operator.HasRoster(max(health.KnownSerial, health.NeighborSerial))
}

// findOwnRoster returns a copy in memory of the newest roster that network has signed or adopted, or nil.
func (operator *Operator) findOwnRoster(network Network) (*roster.Roster, error) {
	rosters, err := operator.listRosters()
	if rosters = slices.DeleteFunc(rosters, network.lacksRoster); len(rosters) == 0 {
		return nil, err
	}
	defer runtime.KeepAlive(rosters[0])
	return roster.Parse(bytes.Clone(rosters[0].Bytes()), network.Operator)
}

func digestRoster(signed *roster.Roster) string {
	return fmt.Sprintf("%x", sha256.Sum256(signed.Certificate().Bytes()))
}
