package rosterfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/host/diskio"
	"treecast/internal/testutil/rostertest"
)

func TestRosterDoesNotDependOnItsFileAfterTheRead(t *testing.T) {
	network, path := rostertest.NewNetwork(t, 10, nil), filepath.Join(t.TempDir(), "roster")
	encoded := network.Roster.Bytes()
	require.NoError(t, os.WriteFile(path, encoded, diskio.FileMode))
	read, err := ReadRoster(path, network.Operator.Public())
	require.NoError(t, err)
	// A mapping shows the zeros, and raises SIGBUS after the truncation as for a bad sector.
	for _, damaged := range [][]byte{make([]byte, len(encoded)), nil} {
		require.NoError(t, os.WriteFile(path, damaged, diskio.FileMode))
		require.Equal(t, "equality with the signed bytes", bytes.Equal(read.Bytes(), encoded), true)
	}
}
