package outboxfile

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func readTestFile(t testing.TB, name string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return data
}

func newDisk(t *testing.T, content []byte) *disktest.FileSystem {
	files := disktest.NewFileSystem()
	require.NoError(t, diskio.ReplaceFile(files, testPath, content, diskio.FileMode))
	return files
}

func TestFirstWriteMigratesEachVersionWhole(t *testing.T) {
	for version := range snapshotFormat.Version {
		data := readTestFile(t, fmt.Sprint("outbox-version-", version+1))
		expected, nonces, err := decodeSnapshot(testNetwork, data)
		require.NoError(t, err)
		files := newDisk(t, data)
		require.NoError(t, diskio.ReplaceFile(files, testNoncePath, diskformat.EncodeDocument(nonceFormat, testNetwork, diskformat.AppendValue(nil, storedNonce{Nonce: nonces.Current})), diskio.FileMode))
		file, stored := openOutbox(t, files)
		require.NoError(t, file.Write(&stored))
		require.Equal(t, "the version", diskformat.ReadVersion(files.Cached[testPath].Durable), rootFormat.Version)
		requireStored(t, files, expected)
	}
}

func TestChannelOfAnEarlierReleasePaysOnceForItsWindows(t *testing.T) {
	snapshot := outbox.Snapshot{Channels: []outbox.Channel{{Name: "open", Last: message.Reference{Sequence: 24}, UnmeteredCount: 4, SpentBits: 3}}}
	files := newDisk(t, appendParity(encodeSnapshot(testNetwork, &snapshot, noncePair{})))
	for range 2 {
		file, stored := openOutbox(t, files)
		require.Equal(t, "UnmeteredCount", stored.Channels[0].UnmeteredCount, 14)
		require.NoError(t, file.Write(&stored))
	}
}

func TestParityOfVersion8RestoresAnyPage(t *testing.T) {
	snapshot := newSnapshot(1, 3)
	data := appendParity(encodeSnapshot(testNetwork, &snapshot, noncePair{}))
	for offset := 0; offset < len(data); offset += pageSize {
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1
		requireStored(t, newDisk(t, damaged), snapshot)
	}
}

// Release d30afc45 has written these files, while it erased a channel and two records on a full disk.
func TestPartlyOverwrittenFileKeepsItsPendingTips(t *testing.T) {
	for name, pendingCount := range map[string]int{"outbox-with-rescue-copy": 1, "outbox-with-tombstones": 6} {
		files := newDisk(t, readTestFile(t, name))
		require.NoError(t, diskio.ReplaceFile(files, testPath+markerSuffix, nil, diskio.FileMode))
		file, stored := openOutbox(t, files)
		if len(stored.Records) != pendingCount || len(stored.Channels) != 1 || stored.Channels[0].Name != "kept" || !stored.IsRestored ||
			!bytes.Equal(stored.Records[pendingCount-1].Message.Payload(), bytes.Repeat([]byte("pending "), 512)) {
			t.Fatalf("%s has %d records, the channels %v and IsRestored %t", name, len(stored.Records), stored.Channels, stored.IsRestored)
		}
		require.NoError(t, file.Write(&stored))
		requireStored(t, files, stored)
		require.Equal(t, "the number of markers", len(files.FindPaths(markerSuffix)), 0)
	}
}

func TestUpgradeOnAFullDiskErasesWithTheEarlierReserve(t *testing.T) {
	path, stages := filepath.Join(t.TempDir(), "outbox"), listTipStages(3)
	require.NoError(t, writeVersion8(Options{diskio.OS{}, testNetwork, path, ""}, &stages[0], noncePair{}, true))
	files := &hookedFileSystem{FileSystem: diskio.OS{}, beforeWrite: refuseGrowth}
	file, _ := openPath(t, files, path, "")
	for index, snapshot := range stages {
		expectedVersion := snapshotFormat.Version
		if index == len(stages)-1 {
			files.beforeWrite, expectedVersion = nil, rootFormat.Version
		}
		require.NoError(t, file.Write(&snapshot))
		_, stored := openPath(t, files, path, "")
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "the snapshot is stored", isSameSnapshot(stored, snapshot), true)
		require.Equal(t, "the version", diskformat.ReadVersion(data), expectedVersion)
	}
	names, err := files.ListDirectory(filepath.Dir(path))
	require.NoError(t, err)
	require.Equal(t, "the files", fmt.Sprint(names), "[outbox]")
}

func TestOutboxWithoutANonceIsRestoredIfItWasCreatedAfterItsLastChange(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "outbox")
		require.NoError(t, os.WriteFile(path, readTestFile(t, "outbox-version-2"), diskio.FileMode))
		if isCopy {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
		}
		_, stored := openPath(t, diskio.OS{}, path, filepath.Join(t.TempDir(), "nonce"))
		require.Equal(t, "IsRestored", stored.IsRestored, isCopy && diskio.ReadBirthTime(path) > time.Now().Add(-30*time.Second).UnixNano())
	}
}

func TestOutboxOfALaterVersionIsRefused(t *testing.T) {
	document := diskformat.EncodeDocument(diskformat.Format{Magic: rootFormat.Magic, Version: rootFormat.Version + 1}, testNetwork, nil)
	_, _, err := Open(Options{newDisk(t, document), testNetwork, testPath, ""})
	require.Error(t, err, diskformat.ErrUnknownVersion)
}
