package inboxlog

import (
	"syscall"
	"testing"
	"time"

	"treecast/internal/host/diskformat"
	"treecast/internal/testutil/require"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
)

func (disk *faultyDisk) requireRetentionOnAFullDisk(messages []*message.Message) {
	t := disk.t
	getUsedSize := func() (size int) {
		for _, node := range disk.files.Cached {
			size += len(node.Cached)
		}
		return size
	}
	capacity := getUsedSize()
	disk.files.SetFault(func(called disktest.Operation, _ string) error {
		if called == disktest.OperationWrite && getUsedSize() >= capacity {
			return syscall.ENOSPC
		}
		return nil
	})
	allowRetention(disk.Log(), clock.Network(2*time.Hour))
	advanceTime(time.Minute)
	require.NoError(t, disk.Err())
	require.Equal(t, "segment count", len(disk.files.FindPaths(segmentSuffix)), 0)
	disk.reopenStore()
	requireKeys(t, disk.Log(), messages)
}

func TestRetentionFreesAFullDisk(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(_ *testing.T, disk *faultyDisk) {
		messages := appendMessages(disk.Log(), 500, 4096)
		for hour := range message.Hour(24) {
			messages = append(messages, newMessage(len(messages), hour, 10))
			disk.Log().AppendMessage(messages[len(messages)-1], clock.Network(len(messages)))
		}
		advanceTime(time.Second)
		disk.requireRetentionOnAFullDisk(messages)
	})
}

func TestRetentionFreesAFullDiskWithADamagedKeyFile(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		messages := appendMessages(disk.Log(), disk.log.options.keyFlushCount, 10)
		advanceTime(time.Second)
		// The reserve is built anew, without the space that the unflushed keys needed.
		require.NoError(t, disk.files.Remove(disk.log.getPath(reserveName)))
		disk.reopenStore()
		disk.files.ModifyFile(disk.files.FindPaths(keyFileSuffix)[0], func(data []byte) []byte { return make([]byte, len(data)) })
		disk.requireRetentionOnAFullDisk(messages)
	})
}

func TestReserveGrowsWithTheLogOnlyForSegmentsOfEarlierReleases(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 400, message.MaxPayloadSize)
		disk.reopenStore()
		require.Equal(t, "the archive's part of the reserve", disk.log.getArchiveReserveSize(nil), 0)
		disk.files.ModifyFile(disk.files.FindPaths(segmentSuffix)[0], func(data []byte) []byte { data[diskformat.HeaderSize-1] = 1; return data })
		appendMessages(disk.Log(), 400, message.MaxPayloadSize)
		disk.reopenStore()
		require.Equal(t, "that part with a segment of version 1", disk.log.getArchiveReserveSize(nil), disk.log.findSegment(0).Size/retentionGranularity)
	})
}
