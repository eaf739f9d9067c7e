package diskio

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/testutil/require"
	"treecast/internal/testutil/seedtest"
)

func TestUncachedWritesEqualOrdinaryOnesAtAnyAlignment(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file"), seedtest.NewRandom("writes")
	opened, err := OS{}.OpenFile(path, os.O_WRONLY|os.O_CREATE, FileMode)
	require.NoError(t, err)
	defer CloseQuietly(opened)
	var expected []byte
	buffer := make([]byte, 1<<20)
	for index, size := range []int{64 * PageSize, 200_001, 1, 300_000, 150_000, 1000, 131_072, 400_000, 250_000} {
		offset := len(expected)
		if index%4 == 3 { // as after a failed sync, over pages that the read has cached
			offset -= 100_000
		}
		data := buffer[offset%PageSize+index%3/2:][:size] // Every third address is misaligned.
		for position := range data {
			data[position] = byte(random.Uint32())
		}
		require.NoError(t, WriteUncached(opened, data, int64(offset)))
		expected = append(expected[:offset], data...)
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("after %d bytes at offset %d, the file has other content, or the error %v", size, offset, err)
		}
	}
}
