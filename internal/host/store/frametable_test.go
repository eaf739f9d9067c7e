package store

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/host/inboxlog"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/disktest"
)

func TestFrameTableEqualsAMapAndReusesExpiredSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, inboxlog.Options{Files: files, RetentionAge: time.Hour})
		defer func() { _ = store.Close() }()
		log := store.Log()
		const keyCount = 20_000
		table, random := store.GetFrameTable(), rand.New(rand.NewPCG(1, 1))
		for round := range uint64(8) {
			log.AppendMessage(messagetest.NewUnsigned(testNetwork, int(round), 1, 10), clock.Network(round))
			advanceTime(time.Second)
			if round == 1 {
				files.FailOperation(disktest.OperationWrite, syscall.ENOSPC)
			}
			expected, firstKey := map[uint64]FrameRecord{}, round*keyCount*3/4
			for range keyCount {
				key := firstKey + random.Uint64N(keyCount)
				expected[key] = FrameRecord{inbox.Position(round), random.Uint64()}
				require.NoError(t, table.PutRecord(binary.BigEndian.AppendUint64(nil, key), expected[key]))
			}
			for key := firstKey; key < firstKey+keyCount; key++ {
				record, _, err := table.GetRecord(binary.BigEndian.AppendUint64(nil, key))
				require.NoError(t, err)
				require.Equal(t, "record", record, expected[key])
			}
			files.SetFault(nil)
			log.SetProgress(&inbox.Progress{LogEnd: log.End()}, false)
			log.SetRetention(clock.Network(time.Duration(2*round+2)*time.Hour), log.End())
			advanceTime(time.Minute)
		}
		if len(table.resident) > residentPageCount || len(table.checksums) > 5*residentPageCount {
			t.Errorf("%d pages are in memory, and %d in all; expected one level and two", len(table.resident), len(table.checksums))
		}
	})
}
