package store

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/disktest"
)

func TestFrameTableEqualsAMapAndReusesExpiredSlots(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		const keyCount = 20_000
		table, random := disk.GetFrameTable(), rand.New(rand.NewPCG(1, 1))
		for round := range uint64(8) {
			appendMessages(disk.Log(), 1, 10)
			advanceTime(time.Second)
			if round == 1 {
				disk.files.FailOperation(disktest.OperationWrite, syscall.ENOSPC)
			}
			expected, firstKey := map[uint64]FrameRecord{}, round*keyCount*3/4
			for range keyCount {
				key := firstKey + random.Uint64N(keyCount)
				expected[key] = FrameRecord{inbox.Position(round), random.Uint64()}
				requireNoError(t, table.PutRecord(byteOrder.AppendUint64(nil, key), expected[key]))
			}
			for key := firstKey; key < firstKey+keyCount; key++ {
				record, _, err := table.GetRecord(byteOrder.AppendUint64(nil, key))
				requireNoError(t, err)
				requireEqual(t, "record", record, expected[key])
			}
			disk.files.SetFault(nil)
			allowRetention(disk.Log(), clock.Network(time.Duration(2*round+2)*time.Hour))
			advanceTime(time.Minute)
		}
		if len(table.resident) > residentPageCount || len(table.checksums) > 5*residentPageCount {
			t.Errorf("%d pages are in memory, and %d in all; expected one level and two", len(table.resident), len(table.checksums))
		}
	})
}
