package outboxfile

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

const testPath, testNoncePath = "data/outbox", "/keys/node.key.nonce"

var testNetwork = keys.NetworkID{1}

func openPath(t testing.TB, files diskio.FileSystem, path, noncePath string) (*File, outbox.Snapshot) {
	t.Helper()
	file, snapshot, err := Open(Options{files, testNetwork, path, noncePath})
	require.NoError(t, err)
	t.Cleanup(file.Close)
	file.decoyRates = decoyRates{} // They would make the sequence of operations random.
	return file, snapshot
}

func openOutbox(t testing.TB, files diskio.FileSystem) (*File, outbox.Snapshot) {
	t.Helper()
	return openPath(t, files, testPath, testNoncePath)
}

// reopenAfterPowerLoss ends all faults.
func reopenAfterPowerLoss(t testing.TB, files *disktest.FileSystem, seed int) (*File, outbox.Snapshot) {
	t.Helper()
	files.SetFault(nil)
	files.LosePower(uint64(seed))
	return openOutbox(t, files)
}

func newSealedReceipt() (sealed outbox.SealedReceipt) {
	_, _ = rand.Read(sealed.Label[:])
	_, _ = rand.Read(sealed.Ciphertext[:])
	return sealed
}

func newPendingRecord(serial, payloadSize int) outbox.Record {
	pending, err := message.Sign(testNetwork, message.ChannelKey{byte(serial), byte(serial >> 8), 1}, message.Reference{}, 1, bytes.Repeat([]byte("tip "), payloadSize/4))
	if err != nil {
		panic(err)
	}
	return outbox.Record{Receipt: outbox.Receipt{ID: pending.ID(), Tag: pending.Tag(), Sequence: 1, State: outbox.StatePending}, Message: pending, Sealed: newSealedReceipt()}
}

// newSnapshot returns the write of a request, with a channel, a sealed receipt and pendingCount tips of the largest size.
func newSnapshot(serial, pendingCount int) outbox.Snapshot {
	snapshot := outbox.Snapshot{
		Channels: []outbox.Channel{{Name: "tips", Key: message.ChannelKey{byte(serial)}}}, Sealed: []outbox.SealedReceipt{newSealedReceipt()}, IsRequested: true,
	}
	for index := range pendingCount {
		snapshot.Records = append(snapshot.Records, newPendingRecord(100*serial+index, message.MaxPayloadSize))
	}
	return snapshot
}

// isSameSnapshot permits padding among the sealed receipts of stored.
func isSameSnapshot(stored, written outbox.Snapshot) bool {
	if slices.ContainsFunc(written.Sealed, func(sealed outbox.SealedReceipt) bool { return !slices.Contains(stored.Sealed, sealed) }) {
		return false
	}
	stored.Sealed, written.Sealed, written.IsRequested = nil, nil, false
	return reflect.DeepEqual(stored, written)
}

func requireStored(t testing.TB, files diskio.FileSystem, expected outbox.Snapshot) outbox.Snapshot {
	t.Helper()
	_, stored := openOutbox(t, files)
	if !isSameSnapshot(stored, expected) {
		t.Fatalf("%d records are stored, and IsRestored is %t; expected another snapshot with %d and %t", len(stored.Records), stored.IsRestored, len(expected.Records), expected.IsRestored)
	}
	return stored
}

// hookedFileSystem lets hooks observe or fail the reads and writes of its files.
type hookedFileSystem struct {
	diskio.FileSystem
	beforeRead, beforeWrite func(opened diskio.File, path string, offset int64, size int) error
}

type hookedFile struct {
	diskio.File
	files *hookedFileSystem
	path  string
}

func (files *hookedFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	return hookedFile{opened, files, path}, err
}

func (opened hookedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if hook := opened.files.beforeRead; hook != nil {
		if err := hook(opened.File, opened.path, offset, len(buffer)); err != nil {
			return 0, err
		}
	}
	return opened.File.ReadAt(buffer, offset)
}

func (opened hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if hook := opened.files.beforeWrite; hook != nil {
		if err := hook(opened.File, opened.path, offset, len(data)); err != nil {
			return 0, err
		}
	}
	return opened.File.WriteAt(data, offset)
}

// refuseGrowth is a full disk on which another program takes every freed block.
func refuseGrowth(opened diskio.File, path string, offset int64, size int) error {
	if fileSize, _ := opened.GetSize(); offset+int64(size) > fileSize && path != testNoncePath {
		return syscall.ENOSPC
	}
	return nil
}
