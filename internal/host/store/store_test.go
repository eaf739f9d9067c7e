package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/readcache"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/require"
)

const testDirectory = "data"

var testNetwork = keys.NetworkID{1}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openStore(t *testing.T, directory string, options inboxlog.Options) *Store {
	t.Helper()
	options.Network = testNetwork
	store, err := Open(directory, options)
	require.NoError(t, err)
	return store
}

// advanceTime runs the store's goroutines for duration. It needs a synctest bubble.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// killStore ends a store as a killed process does, with no further I/O.
func killStore(store *Store, files *disktest.FileSystem) {
	files.HaltAfter(0)
	_ = store.Close()
	files.SetFault(nil)
}

func TestRestoredOutboxAndPinsSurvivePowerLoss(t *testing.T) {
	original := disktest.NewFileSystem()
	store := openStore(t, testDirectory, inboxlog.Options{Files: original})
	_, err := store.ReadOutbox("")
	require.NoError(t, errors.Join(err, store.WriteOutbox(&outbox.Snapshot{Channels: []outbox.Channel{{Name: "desk"}}}), store.AddPin(newPin(1)), store.Close()))
	require.Error(t, store.WriteOutbox(&outbox.Snapshot{}), inboxlog.ErrClosed)
	for seed := range uint64(10) {
		restored := original.CopyWithoutSync()
		killStore(openStore(t, testDirectory, inboxlog.Options{Files: restored}), restored)
		restored.LosePower(seed)
		store = openStore(t, testDirectory, inboxlog.Options{Files: restored})
		snapshot, outboxErr := store.ReadOutbox("")
		pins, pinErr := store.ListPins()
		require.NoError(t, errors.Join(outboxErr, pinErr, store.Close()))
		require.Equal(t, "count of channels and pins", len(snapshot.Channels)+len(pins), 2)
	}
}

func TestOpenGuardsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	store := openStore(t, directory, inboxlog.Options{})
	info, err := os.Stat(directory)
	require.NoError(t, err)
	if runtime.GOOS != "windows" {
		require.Equal(t, "directory mode", info.Mode().Perm(), diskio.DirectoryMode)
	}
	_, err = Open(directory, inboxlog.Options{Network: testNetwork})
	require.Error(t, err, diskio.ErrLocked)
	require.NoError(t, store.Close())

	_, err = Open(directory, inboxlog.Options{Network: keys.NetworkID{2}})
	require.Error(t, err, diskformat.ErrWrongNetwork)
	require.NoError(t, openStore(t, directory, inboxlog.Options{}).Close())
}

// testdata/generate.sh has written the files with the program of d30afc45. The power fails at each step of the first run after the upgrade.
func TestDataOfAKilledRelayOfThePreviousReleaseOpensWhole(t *testing.T) {
	original, source := disktest.NewFileSystem(), os.DirFS("testdata/d30afc45")
	require.NoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = fs.ReadFile(source, name)
			original.Cached[filepath.Join(testDirectory, name)] = disktest.NewSyncedInode(data)
		}
		return err
	}))
	readOriginal := func(name string) []byte { return original.Cached[filepath.Join(testDirectory, name)].Cached }
	network := keys.NetworkID(readOriginal(outboxName)[diskformat.HeaderSize:])
	for haltIndex, isComplete := 0, false; !isComplete; haltIndex++ {
		synctest.Test(t, func(t *testing.T) {
			files := original.Clone()
			files.HaltAfter(haltIndex)
			if store, err := Open(testDirectory, inboxlog.Options{Network: network, Files: files}); err == nil {
				if snapshot, err := store.ReadOutbox(""); err == nil {
					_ = store.WriteOutbox(&snapshot)
				}
				store.Log().AppendGap(inbox.Gap{}, 0)
				advanceTime(time.Second)
				isComplete = store.Close() == nil
			}
			files.SetFault(nil)
			files.LosePower(uint64(haltIndex))
			store, err := Open(testDirectory, inboxlog.Options{Network: network, Files: files})
			require.NoError(t, err)
			defer func() { require.NoError(t, store.Close()) }()
			requireTailAndPendingTip(t, store, readOriginal("tail.jsonl"))
		})
	}
}

func requireTailAndPendingTip(t *testing.T, store *Store, tail []byte) {
	after, position := "", chain.Position(0)
	for line := range bytes.Lines(tail) {
		var expected client.Entry
		require.NoError(t, json.Unmarshal(line, &expected))
		entries, _, err := store.ReadEntries(after, 1)
		require.NoError(t, err)
		require.Equal(t, "cursor", entries[0].Cursor, expected.Cursor)
		require.Equal(t, "payload", string(entries[0].Message.Payload()), string(expected.Payload))
		checkpoint, err := store.Log().ReadCheckpoint(position)
		for ; errors.Is(err, readcache.ErrPending); checkpoint, err = store.Log().ReadCheckpoint(position) {
			advanceTime(time.Millisecond)
		}
		require.NoError(t, err)
		require.Equal(t, "listed ID", checkpoint.GetListing(position).ID, entries[0].Message.ID())
		after, position = expected.Cursor, position+1
	}
	require.Equal(t, "tip count", position, 6)
	snapshot, err := store.ReadOutbox("")
	require.NoError(t, err)
	require.Equal(t, "channel", snapshot.Channels[0].Name, "story")
	require.Equal(t, "pending tip", string(snapshot.Records[len(snapshot.Records)-1].Message.Payload()), "pending")
}
