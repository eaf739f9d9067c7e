package outboxfile

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// newUpgradedDisk returns files whose outbox has no reserve, and the snapshot that erases all that is named "secret".
// The padding has room for a copy of at most 3 pending tips.
func newUpgradedDisk(t *testing.T, pendingCount int) (*disktest.FileSystem, outbox.Snapshot) {
	pending, err := message.Sign(testNetwork, message.ChannelKey{1}, message.Reference{}, 1, bytes.Repeat([]byte("pending "), 512))
	require.NoError(t, err)
	snapshot := outbox.Snapshot{
		Channels: []outbox.Channel{{Name: "secret name"}, {Name: "kept"}},
		Records: []outbox.Record{
			{Receipt: outbox.Receipt{ID: message.ID(bytes.Repeat([]byte("secret"), 6)), State: outbox.StateAccepted}},
			{Receipt: outbox.Receipt{ID: pending.ID(), State: outbox.StatePending}, Message: pending},
		},
		Sealed: make([]outbox.SealedReceipt, 128),
	}
	secret, err := message.Sign(testNetwork, message.ChannelKey{2}, message.Reference{}, 1, bytes.Repeat([]byte("secret"), 256))
	require.NoError(t, err)
	snapshot.Records = append(snapshot.Records[:1], slices.Repeat(snapshot.Records[1:], pendingCount)...)
	snapshot.Records = append(snapshot.Records, outbox.Record{Receipt: outbox.Receipt{ID: secret.ID(), State: outbox.StatePending}, Message: secret})
	files := disktest.NewFileSystem()
	require.NoError(t, diskio.ReplaceFile(files, testPath, encodeSnapshot(testNetwork, &snapshot, noncePair{}), diskio.FileMode))
	return files, outbox.Snapshot{Channels: snapshot.Channels[1:], Records: snapshot.Records[1 : 1+pendingCount]}
}

// fillDisk lets no empty file get content, and fails every operation after the first successCount.
func fillDisk(files *disktest.FileSystem, successCount int) {
	files.SetFault(func(called disktest.Operation, path string) error {
		if successCount--; successCount < 0 {
			return disktest.ErrHalted
		}
		if called == disktest.OperationWrite && len(files.Cached[path].Cached) == 0 {
			return syscall.EDQUOT // With ENOSPC, half of the data would be written.
		}
		return nil
	})
}

func TestErasureAfterAnUpgradeWithManyPendingTips(t *testing.T) {
	files, erased := newUpgradedDisk(t, 6)
	file, _ := openOutbox(t, files)
	for ; len(erased.Records) > 0; erased.Records = erased.Records[1:] {
		fillDisk(files, 1000)
		require.NoError(t, file.Write(&erased))
		files.SetFault(nil)
		files.LosePower(0)
		var stored outbox.Snapshot
		file, stored = openOutbox(t, files)
		if strings.Contains(string(files.Durable[testPath].Durable), "secret") || len(stored.Records) < len(erased.Records) || len(stored.Channels) != 1 {
			t.Fatalf("the outbox has an erased value, or only %d of %d pending tips", len(stored.Records), len(erased.Records))
		}
	}
}

func TestErasureAfterAnUpgradeNeedsNoFreeSpace(t *testing.T) {
	files, erased := newUpgradedDisk(t, 1)
	originalSize := len(files.Cached[testPath].Cached)
	for range 3 {
		file, stored := openOutbox(t, files)
		require.Equal(t, "IsRestored", stored.IsRestored, false)
		fillDisk(files, 1000)
		require.NoError(t, file.Write(&erased))
		files.SetFault(nil)
		files.LosePower(0)
		for path, node := range files.Durable {
			if strings.Contains(string(node.Durable), "secret") || path == testPath && len(node.Durable) > originalSize {
				t.Fatalf("%s has grown, or still has the erased name or ID", path)
			}
		}
	}
}

func TestPowerFailuresDuringAnOverwriteLoseNoPendingTip(t *testing.T) {
	checkPowerFailuresLoseNoPendingTip(t, 1)
	checkPowerFailuresLoseNoPendingTip(t, 6)
}

func checkPowerFailuresLoseNoPendingTip(t *testing.T, pendingCount int) {
	const maxOperationCount = 70
	original, erased := newUpgradedDisk(t, pendingCount)
	recoveryCount := 0
	for seed := range maxOperationCount * 10 {
		files := original.Clone()
		file, _ := openOutbox(t, files)
		for round := range 3 {
			fillDisk(files, seed%maxOperationCount+round*(seed/maxOperationCount-5))
			_ = file.Write(&erased)
			files.SetFault(nil)
			files.LosePower(uint64(seed + round))
			var stored outbox.Snapshot
			if file, stored = openOutbox(t, files); stored.IsRestored {
				recoveryCount++
			}
			if len(stored.Records) < pendingCount || !slices.ContainsFunc(stored.Records, func(record outbox.Record) bool {
				return bytes.Equal(getMessageBytes(record), erased.Records[0].Message.Bytes())
			}) {
				t.Fatalf("seed %d, round %d: the pending tip is lost or altered", seed, round)
			}
		}
	}
	if recoveryCount == 0 {
		t.Error("no power failure has interrupted an overwrite")
	}
}

func FuzzRecoverOutbox(f *testing.F) {
	f.Add(encodeRescueDocument(testNetwork, newSnapshot(2, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := recoverOutbox(testNetwork, data); err == nil && !snapshot.IsRestored {
			t.Error("a recovered outbox is not marked as restored")
		}
	})
}
