package outboxfile

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"treecast/internal/testutil/require"

	"golang.org/x/sys/unix"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
)

// mountBtrfs returns the root of a new file system of 160 MiB.
func mountBtrfs(t *testing.T) string {
	image, root := filepath.Join(t.TempDir(), "image"), t.TempDir()
	require.NoError(t, os.WriteFile(image, nil, diskio.FileMode))
	require.NoError(t, os.Truncate(image, 160<<20))
	for _, command := range [][]string{{"mkfs.btrfs", image}, {"mount", "-o", "loop", image, root}} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("needs root, a loop device and Btrfs: %v: %s", err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(root, unix.MNT_DETACH)) })
	return root
}

func TestErasureSucceedsOnAFullBtrfs(t *testing.T) {
	root, marker := mountBtrfs(t), []byte("an accepted tip")
	path := filepath.Join(root, "outbox")
	file, _ := openPath(t, diskio.OS{}, path, filepath.Join(root, "nonce"))
	snapshot := outbox.Snapshot{Records: []outbox.Record{{Receipt: outbox.Receipt{State: outbox.StateAccepted}}}, Sealed: make([]outbox.SealedReceipt, 128)}
	copy(snapshot.Records[0].Receipt.ID[:], marker)
	require.NoError(t, file.Write(&snapshot))
	filler, err := os.Create(filepath.Join(root, "filler"))
	require.NoError(t, err)
	defer diskio.CloseQuietly(filler)
	for index := range 6 {
		for _, size := range []int{1 << 20, 4 << 10, 4 << 10} {
			for err = nil; err == nil; {
				_, err = filler.Write(make([]byte, size))
			}
			_ = filler.Sync() // It frees the blocks that the write has only reserved.
		}
		if snapshot.IsRequested = index%2 == 0; index == 3 {
			snapshot.Records = nil
		}
		require.NoError(t, file.Write(&snapshot))
	}
	if data, err := os.ReadFile(path); err != nil || bytes.Contains(data, marker) {
		t.Errorf("the outbox still has the record, or cannot be read: %v", err)
	}
}
