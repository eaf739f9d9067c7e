package inboxlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

func TestRelayServesARemovedMessageFromAReplicaThatNoReaderGets(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		early, before, after := signChannel("early")[0], signChannel("before")[0], signChannel("after")[0]
		d.addMessages(early)
		cursor := d.EndCursor()
		d.applyCheckpoint(d.signCheckpoint([]chain.Rejection{{ID: early.ID(), Hour: deskHour, Reason: chain.ReasonHour}}))
		d.removeEntries()
		d.listMessages(before, early, after)
		for range 2 { // before and after a restart
			d.requireEntries(cursor, "before after")
			var served *message.Message
			completeRead(t, func() (err error) {
				served, err = d.inbox.ReadLogged(early.Fingerprint())
				return err
			})
			require.Equal(t, "the replica is served", served != nil && served.ID() == early.ID(), true)
			var visited []inbox.Position
			_, err := d.ScanMessages(context.Background(), 1, func(message.Tag, []byte) bool { return true }, func(position inbox.Position, _ Entry) {
				visited = append(visited, position)
			})
			_, exists, findErr := d.FindEntry(early.ID())
			if err != nil || findErr != nil || exists || !slices.Equal(visited, []inbox.Position{3, 1}) {
				t.Fatalf("a scan visits %v with error %v, and FindEntry returns %t with error %v; expected no replica", visited, err, exists, findErr)
			}
			d.reopenStore()
			d.startInbox()
		}
	})
}

func TestKeyFilesKeepTheNewestPositionOfAKey(t *testing.T) {
	for _, fillCount := range []int{4, 100} { // The files are merged, or stay apart.
		runOnFaultyDisk(t, Options{keyFlushCount: 4}, func(t *testing.T, disk *faultyDisk) {
			first := appendMessages(disk.Log(), fillCount, 1)[0]
			advanceTime(time.Second)
			disk.Log().AppendReplica(first, 0)
			appendMessages(disk.Log(), 4, 1)
			advanceTime(time.Second)
			disk.reopenStore()
			position, _ := findKey(t, disk.Log(), getKey(disk.Log(), first))
			require.Equal(t, "position", position, inbox.Position(fillCount))
		})
	}
}

func TestEvictedKeysOutlastARestart(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		evicted := chain.RangeSet{{First: 1, End: 3}}
		disk.Log().SetProgress(&inbox.Progress{EvictedKeys: evicted}, true)
		disk.reopenStore()
		require.Equal(t, "EvictedKeys is restored", slices.Equal(disk.Log().StoredProgress().EvictedKeys, evicted), true)
	})
}

func TestManifestsOfVersions2And3AreRead(t *testing.T) {
	addedSize := 3*diskformat.ListCountSize + 2*binary.Size(chain.Conflict{}) + 2*8
	for version, absentSize := range map[uint32]int{2: diskformat.ListCountSize + addedSize, 3: addedSize} {
		root := manifest{epochs: []epoch{{}}, progress: &inbox.Progress{SkipEnd: 7}}
		encoded, progress := root.encode(testNetwork), appendProgress(nil, root.progress)
		encoded = encoded[:bytes.Index(encoded, progress)+len(progress)-absentSize]
		byteOrder.PutUint32(encoded[diskformat.MagicSize:], version)
		decoded, err := decodeManifest(testNetwork, diskformat.AppendChecksum(encoded, 0, 0))
		require.NoError(t, err)
		require.Equal(t, "SkipEnd", decoded.progress.SkipEnd, 7)
	}
}

func TestKeyFilesOfManyHoursTakeFewDescriptors(t *testing.T) {
	const hourCount = 2 * maxOpenHourCount
	countDescriptors := func() int {
		descriptors, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Skip(err)
		}
		return len(descriptors)
	}
	directory, options, initialCount := t.TempDir(), Options{keyFlushCount: hourCount}, countDescriptors()
	store := openStore(t, directory, options)
	for hour := range message.Hour(hourCount) {
		store.Log().AppendMessage(newMessage(int(hour), hour+1, 1), 0)
	}
	for isFlushed := false; !isFlushed; time.Sleep(10 * time.Millisecond) {
		store.log.mutex.Lock()
		isFlushed = store.log.saved.IndexedEnd == hourCount
		store.log.mutex.Unlock()
	}
	for range 2 { // before and after a restart
		for hour := range message.Hour(hourCount) {
			_, isLogged := findKey(t, store.Log(), getKey(store.Log(), newMessage(int(hour), hour+1, 1)))
			require.Equal(t, "isLogged", isLogged, true)
		}
		if count := countDescriptors() - initialCount; count > maxOpenHourCount+32 {
			t.Errorf("the store holds %d descriptors for %d hours", count, hourCount)
		}
		require.NoError(t, store.Close())
		store = openStore(t, directory, options)
	}
	require.NoError(t, store.Close())
}
