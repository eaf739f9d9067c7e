package operator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"treecast/internal/host/boltpage"
	"treecast/internal/host/config"
)

// errDamaged is wrapped by every error that the registry's content causes.
var errDamaged = errors.New(registryFileName + " is damaged; restore a backup")

// integrityCheckInterval is the time between two checks of all records of a file that no other
// process has written. A failing disk changes bytes without changing the modification time.
const integrityCheckInterval = time.Minute

// checksumField starts the last field of a record. bbolt has no checksums of its own.
const checksumField = `,"crc32":`

// encodeRecord returns JSON whose last field is the checksum of all that precedes it.
func encodeRecord[Record Network | Desk](record *Record) ([]byte, error) {
	encoded, err := json.Marshal(record)
	return appendChecksum(bytes.TrimSuffix(encoded, []byte("}"))), err
}

func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(fields, "%s%d}", checksumField, crc32.ChecksumIEEE(fields))
}

// decodeRecord also reads the records of the first release, which have no checksum.
func decodeRecord[Record Network | Desk](encoded []byte, record *Record) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if end := bytes.LastIndex(encoded, []byte(checksumField)); end < 0 {
		decoder.DisallowUnknownFields() // The damage may be in the name of the checksum.
	} else if !bytes.Equal(appendChecksum(encoded[:end:end]), encoded) {
		return fmt.Errorf("%w: a record has a wrong checksum", errDamaged)
	}
	if err := decoder.Decode(record); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

// crashRecord describes a file on which bbolt has panicked. Each panic leaks a
// mapping, so the file is not opened again until it changes.
type crashRecord struct {
	file fs.FileInfo
	err  error
}

// isUnchanged is false if earlier is nil.
func isUnchanged(earlier, present fs.FileInfo) bool {
	return earlier != nil && os.SameFile(earlier, present) && earlier.ModTime().Equal(present.ModTime())
}

// runTransaction opens the registry's file for one transaction, and calls afterCommit
// while it still has the lock. It reports damage before it calls run. bbolt reacts to a
// damaged or truncated file with a panic or a memory fault, which this function returns as an error.
func (operator *Operator) runTransaction(isWritable bool, run func(*registry) error, afterCommit func()) (err error) {
	path := operator.getPath(registryFileName)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s holds no network; create one with \"treecast operator init\", "+
			"restore a backup there, or name its directory with --state-dir", operator.path)
	case err != nil:
		return err
	case info.Size() == 0:
		return fmt.Errorf("%w: the file is empty", errDamaged)
	case isUnchanged(operator.crash.file, info):
		return operator.crash.err
	}
	var file *os.File
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			unlockAndClose(file) // bbolt's own Close could wait for a mutex that the panic left locked.
			err = fmt.Errorf("%w: %v", errDamaged, cause)
			operator.crash = crashRecord{info, err}
		}
	}()
	leaveQueue := enterLockQueue(operator.path)
	defer leaveQueue()
	database, err := bbolt.Open(path, config.SecretFileMode, &bbolt.Options{
		Timeout: lockTimeout, ReadOnly: !isWritable,
		OpenFile: func(name string, flag int, mode fs.FileMode) (_ *os.File, err error) {
			file, err = os.OpenFile(name, flag&^os.O_CREATE, mode)
			return file, err
		},
	})
	if leaveQueue(); err != nil {
		return describeOpenError(path, err, file != nil)
	}
	isCommitAttempted := false
	checkAndRun := func(transaction *bbolt.Tx) error {
		opened := &registry{transaction: transaction}
		err := operator.loadRegistry(opened, file)
		if err == nil {
			err = run(opened)
		}
		isCommitAttempted = err == nil
		return err
	}
	if !isWritable {
		err = database.View(checkAndRun)
	} else if err = database.Update(checkAndRun); err == nil {
		operator.checkedFile, _ = file.Stat() // After an error, the file is checked again.
		afterCommit()
	} else if isCommitAttempted {
		err = fmt.Errorf("the write of %s failed, so it is unknown whether the change is stored; "+
			"repair the disk and repeat the command, with --renew for invitations: %w", path, err)
	}
	_ = database.Close() // A commit is synced already.
	return err
}

// describeOpenError reports damage only if the file's content has caused err.
func describeOpenError(path string, err error, isFileOpened bool) error {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	if !isFileOpened || isSystemError && errno != syscall.EIO || errors.Is(err, bolterrors.ErrTimeout) {
		return fmt.Errorf("open %s: %w", path, err)
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// loadRegistry reads the network's record, and checks as much of file as is due.
func (operator *Operator) loadRegistry(opened *registry, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	isChecked := isUnchanged(operator.checkedFile, info) && time.Since(operator.checkedAt) < integrityCheckInterval
	if !isChecked || opened.transaction.Writable() {
		if err := boltpage.CheckFile(opened.transaction, file, boltpage.RefuseEmptyBuckets); err != nil {
			operator.checkedFile = nil
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	if err := opened.readNetwork(); err != nil || isChecked {
		return err
	}
	if err := opened.checkIntegrity(); err != nil {
		return err
	}
	operator.checkedFile, operator.checkedAt = info, time.Now()
	return nil
}

// checkIntegrity reads every desk, and looks it up by its name and by each claim that the join service uses.
func (registry *registry) checkIntegrity() error {
	desks, err := registry.listDesks()
	if err != nil {
		return err
	}
	records, claims := registry.transaction.Bucket(deskBucket), registry.transaction.Bucket(claimBucket)
	for _, desk := range desks {
		if records.Get(normalizeName(desk.Name)) == nil {
			return fmt.Errorf("%w: the desk %q cannot be found by its name", errDamaged, desk.Name)
		}
		values := desk.listInvitationDigests()
		if desk.isMember() {
			values = append(values, desk.Entry.Keys.Identity[:])
		}
		if desk.Joined != nil {
			values = append(values, desk.Joined.Keys.Identity[:])
		}
		for _, value := range values {
			if string(claims.Get(value)) != desk.Name {
				return fmt.Errorf("%w: the claims lack a key or invitation of the desk %q", errDamaged, desk.Name)
			}
		}
	}
	return nil
}

// checkMerge keeps a faulty merge from being stored, after which no command could open the registry.
func (registry *registry) checkMerge() error {
	if err := registry.checkIntegrity(); err != nil {
		return fmt.Errorf("the roster cannot be merged, and nothing was changed: %s", strings.TrimPrefix(err.Error(), errDamaged.Error()+": "))
	}
	return nil
}

// checkIndexes returns an error unless each roster index belongs to exactly one desk.
func (registry *registry) checkIndexes(desks []*Desk) error {
	isAssigned, assignedCount := make([]bool, registry.MemberCount), 0
	for _, desk := range desks {
		if desk.Entry == nil {
			continue
		}
		if int(desk.Index) >= len(isAssigned) || isAssigned[desk.Index] {
			return fmt.Errorf("%w: the index %d of the desk %q is invalid or repeated", errDamaged, desk.Index, desk.Name)
		}
		isAssigned[desk.Index] = true
		assignedCount++
	}
	if assignedCount != registry.MemberCount {
		return fmt.Errorf("%w: it has %d of %d members", errDamaged, assignedCount, registry.MemberCount)
	}
	return nil
}
