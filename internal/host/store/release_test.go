package store

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/config"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/releasetest"
)

// A build that reads a format differently from how it was written, or writes it
// differently, fails here.
func TestLogOfTheFirstReleaseDecodesAndEncodesToTheSameBytes(t *testing.T) {
	settings, err := config.Load(filepath.Join(releasetest.CopyDirectory(t, "desk"), "node.toml"))
	requireNoError(t, err)
	network := settings.OperatorKey.NetworkID()
	readLogFile := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(settings.DataDir, logDirectoryName, name))
		requireNoError(t, err)
		return data
	}
	root, err := decodeManifest(network, readLogFile(manifestName))
	requireNoError(t, err)
	if migrated := root.progress.Migrated; migrated.MissedUntil == 0 || migrated.MissedUntil >= migrated.CompleteUntil {
		t.Errorf("the migrated state is %+v; expected a time gap before CompleteUntil", migrated)
	}

	listed := root.segments[0]
	records := byteOrder.AppendUint32(diskformat.AppendHeader(nil, diskformat.Format{Magic: segmentFormat.Magic, Version: 1}), listed.Seed)
	index := diskformat.AppendHeader(nil, indexFormat)
	for data := readLogFile(listed.getName(segmentSuffix)); len(records) < len(data); {
		stored, size := decodeRecord(network, data[len(records):], listed.Seed)
		requireEqual(t, "validity of a record", size > 0, true)
		if stored.message != nil {
			requireNoError(t, message.Verify(stored.message))
		}
		index = newIndexEntry(stored.logEntry, int64(len(records)), size).appendTo(index, listed.Seed+uint32(stored.position))
		records = stored.appendTo(records, listed.Seed)
	}
	requireEqual(t, "equality of the segment", bytes.Equal(records, readLogFile(listed.getName(segmentSuffix))), true)
	requireEqual(t, "equality of the index", bytes.Equal(index, readLogFile(listed.getName(indexSuffix))), true)

	store, err := Open(settings.DataDir, Options{Network: network})
	requireNoError(t, err)
	endCursor, progress := store.EndCursor(), store.Log().StoredProgress()
	requireNoError(t, store.Close())
	requireEqual(t, "version of the new manifest", diskformat.ReadVersion(readLogFile(manifestName)), 4)
	obsoletePath := store.log.getPath("1.keys" + keyMirrorSuffixV1)
	requireNoError(t, os.WriteFile(obsoletePath, nil, diskio.FileMode))

	store, err = Open(settings.DataDir, Options{Network: network})
	requireNoError(t, err)
	defer func() { requireNoError(t, store.Close()) }()
	_, err = os.Stat(obsoletePath)
	requireError(t, err, os.ErrNotExist)
	requireEqual(t, "EndCursor", store.EndCursor(), endCursor)
	requireEqual(t, "equality of the Progress in both versions", reflect.DeepEqual(store.Log().StoredProgress(), progress), true)
	log := store.Log()
	requireEqual(t, "channel gap count", len(progress.Migrated.ChannelGaps), 1)
	requireEqual(t, "LogEnd", progress.LogEnd, log.End())
	requireEqual(t, "Migrated.LogEnd", progress.Migrated.LogEnd, log.End())
	// Only the key file knows the channel's first message, which retention has removed.
	second := readMessage(t, log, log.Start()+3)
	requireEqual(t, "payload", string(second.Payload()), "second")
	position, isLogged := findKey(t, log, second.PredecessorFingerprint().Key(log.Salt()))
	requireEqual(t, "presence of a removed message", isLogged && position < log.Start(), true)
}

// testdata/generate.sh has written the files with the program of d30afc45. The power fails at each step of the first run after the upgrade.
func TestDataOfAKilledRelayOfThePreviousReleaseOpensWhole(t *testing.T) {
	original, source := disktest.NewFileSystem(), os.DirFS("testdata/d30afc45")
	requireNoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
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
			if store, err := Open(testDirectory, Options{Network: network, files: files}); err == nil {
				if snapshot, err := store.ReadOutbox(); err == nil {
					_ = store.WriteOutbox(&snapshot)
				}
				store.Log().AppendGap(inbox.Gap{}, 0)
				advanceTime(time.Second)
				isComplete = store.Close() == nil
			}
			files.SetFault(nil)
			files.LosePower(uint64(haltIndex))
			store, err := Open(testDirectory, Options{Network: network, files: files})
			requireNoError(t, err)
			defer func() { requireNoError(t, store.Close()) }()
			requireTailAndPendingTip(t, store, readOriginal("tail.jsonl"))
		})
	}
}

func requireTailAndPendingTip(t *testing.T, store *Store, tail []byte) {
	after, position := "", chain.Position(0)
	for line := range bytes.Lines(tail) {
		var expected client.Entry
		requireNoError(t, json.Unmarshal(line, &expected))
		entries, _, err := store.ReadEntries(after, 1)
		requireNoError(t, err)
		requireEqual(t, "cursor", entries[0].Cursor, expected.Cursor)
		requireEqual(t, "payload", string(entries[0].Message.Payload()), string(expected.Payload))
		requireEqual(t, "listed ID", readCheckpoint(t, store.Log(), position).GetListing(position).ID, entries[0].Message.ID())
		after, position = expected.Cursor, position+1
	}
	requireEqual(t, "tip count", position, 6)
	snapshot, err := store.ReadOutbox()
	requireNoError(t, err)
	requireEqual(t, "channel", snapshot.Channels[0].Name, "story")
	requireEqual(t, "pending tip", string(snapshot.Records[len(snapshot.Records)-1].Message.Payload()), "pending")
}
