package appointment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/directorydb"
	"treecast/internal/host/diskio"
)

// Names in the directory that holds a network's roster file.
const (
	// RecordFileName holds the epoch that was signed last. It is written before any relay gets that
	// epoch, so the next one supersedes it even after a crash and a step of the clock.
	RecordFileName = "signed-epoch.bin"
	// firstEpochFileName is read by a node at its start. A later epoch must never be: one that was
	// signed but not published would void all checkpoints since.
	firstEpochFileName = "first-epoch.bin"
	lockFileName       = "epoch.lock"
)

// Record is the directory with RecordFileName.
type Record string

func (record Record) getPath(name string) string { return filepath.Join(string(record), name) }

// Read returns the epoch that was signed last, or nil.
func (record Record) Read(operator keys.OperatorPublic) (*chain.Epoch, error) {
	return readEpoch(record.getPath(RecordFileName), operator)
}

// ReadFirstEpoch returns the epoch of CreateFirstEpoch, or nil.
func (record Record) ReadFirstEpoch(operator keys.OperatorPublic) (*chain.Epoch, error) {
	return readEpoch(record.getPath(firstEpochFileName), operator)
}

func readEpoch(path string, operator keys.OperatorPublic) (*chain.Epoch, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	epoch, err := chain.ParseEpoch(encoded, operator)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, and can be removed once the relays have its epoch: %w", path, err)
	}
	return epoch, nil
}

func (record Record) write(epoch *chain.Epoch) error {
	return diskio.WriteFileAtomically(record.getPath(RecordFileName), epoch.Bytes(), config.SecretFileMode)
}

func (record Record) lock() (io.Closer, error) {
	lock, err := diskio.LockFile(record.getPath(lockFileName))
	if err != nil {
		return nil, fmt.Errorf("another command is appointing directories: %w", err)
	}
	return lock, nil
}

// FirstDirectory is a directory of a network that has never run.
type FirstDirectory struct {
	Member  roster.Index
	KeySeed [keys.Size]byte
	// DataDir receives the database. It is empty for a member on another host.
	DataDir string
}

// firstEpochClockTolerance is how far this host's clock may be ahead of the network's. A network starts
// with all earlier hours closed, because each hour with a message costs every node a file and a lookup.
const firstEpochClockTolerance = 7 * 24 * time.Hour

// CreateFirstEpoch creates the directories' databases, and signs and stores epoch 1.
func (record Record) CreateFirstEpoch(operator keys.OperatorPrivate, members []FirstDirectory) error {
	var directories []chain.Directory
	for _, member := range members {
		if member.DataDir != "" {
			if err := directorydb.Create(member.DataDir, member.KeySeed); err != nil {
				return err
			}
		}
		public := ed25519.NewKeyFromSeed(member.KeySeed[:]).Public().(ed25519.PublicKey)
		directories = append(directories, chain.Directory{Member: member.Member, Key: chain.DirectoryKey(public)})
	}
	base := chain.Header{FirstOpenHour: message.GetHour(clock.Network(time.Now().Add(-firstEpochClockTolerance).UnixNano()))}
	epoch, err := chain.SignEpoch(operator, 0, nil, base, chain.IndexInherited, directories)
	if err == nil {
		err = diskio.WriteFileAtomically(record.getPath(firstEpochFileName), epoch.Bytes(), config.SecretFileMode)
	}
	if err != nil {
		return err
	}
	return record.write(epoch)
}
