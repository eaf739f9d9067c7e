package inboxlog

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/format/message"
	"treecast/internal/host/config"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/releasetest"
)

// A build that reads a format differently from how it was written, or writes it
// differently, fails here.
func TestLogOfTheFirstReleaseDecodesAndEncodesToTheSameBytes(t *testing.T) {
	settings, err := config.Load(filepath.Join(releasetest.CopyDirectory(t, "desk"), "node.toml"))
	require.NoError(t, err)
	network := settings.OperatorKey.NetworkID()
	readLogFile := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(settings.DataDir, logDirectoryName, name))
		require.NoError(t, err)
		return data
	}
	root, err := decodeManifest(network, readLogFile(manifestName))
	require.NoError(t, err)
	if migrated := root.progress.Migrated; migrated.MissedUntil == 0 || migrated.MissedUntil >= migrated.CompleteUntil {
		t.Errorf("the migrated state is %+v; expected a time gap before CompleteUntil", migrated)
	}

	listed := root.segments[0]
	records := byteOrder.AppendUint32(diskformat.AppendHeader(nil, diskformat.Format{Magic: segmentFormat.Magic, Version: 1}), listed.Seed)
	index := diskformat.AppendHeader(nil, indexFormat)
	for data := readLogFile(listed.getName(segmentSuffix)); len(records) < len(data); {
		stored, size := decodeRecord(network, data[len(records):], listed.Seed)
		require.Equal(t, "validity of a record", size > 0, true)
		if stored.message != nil {
			require.NoError(t, message.Verify(stored.message))
		}
		index = newIndexEntry(stored.logEntry, int64(len(records)), size).appendTo(index, listed.Seed+uint32(stored.position))
		records = stored.appendTo(records, listed.Seed)
	}
	require.Equal(t, "equality of the segment", bytes.Equal(records, readLogFile(listed.getName(segmentSuffix))), true)
	require.Equal(t, "equality of the index", bytes.Equal(index, readLogFile(listed.getName(indexSuffix))), true)

	store, err := Open(settings.DataDir, Options{Network: network})
	require.NoError(t, err)
	endCursor, progress := store.EndCursor(), store.Log().StoredProgress()
	require.NoError(t, store.Close())
	require.Equal(t, "version of the new manifest", diskformat.ReadVersion(readLogFile(manifestName)), 4)
	obsoletePath := store.log.getPath("1.keys" + keyMirrorSuffixV1)
	require.NoError(t, os.WriteFile(obsoletePath, nil, diskio.FileMode))

	store, err = Open(settings.DataDir, Options{Network: network})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	_, err = os.Stat(obsoletePath)
	require.Error(t, err, os.ErrNotExist)
	require.Equal(t, "EndCursor", store.EndCursor(), endCursor)
	require.Equal(t, "equality of the Progress in both versions", reflect.DeepEqual(store.Log().StoredProgress(), progress), true)
	log := store.Log()
	require.Equal(t, "channel gap count", len(progress.Migrated.ChannelGaps), 1)
	require.Equal(t, "LogEnd", progress.LogEnd, log.End())
	require.Equal(t, "Migrated.LogEnd", progress.Migrated.LogEnd, log.End())
	// Only the key file knows the channel's first message, which retention has removed.
	second := readMessage(t, log, log.Start()+3)
	require.Equal(t, "payload", string(second.Payload()), "second")
	position, isLogged := findKey(t, log, second.PredecessorFingerprint().Key(log.Salt()))
	require.Equal(t, "presence of a removed message", isLogged && position < log.Start(), true)
}
