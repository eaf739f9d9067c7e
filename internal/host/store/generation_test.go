package store

import (
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/host/diskio"
)

func TestOutboxGenerationChangesOnlyWithALossOrRestoration(t *testing.T) {
	directory, nonceFile := t.TempDir(), filepath.Join(t.TempDir(), "nonce")
	var generation uint64
	checkStart := func(description string, expectsChange bool) {
		store := openStore(t, directory, Options{OutboxNonceFile: nonceFile})
		snapshot, err := store.ReadOutbox()
		requireNoError(t, err)
		requireEqual(t, description+" changes the generation", store.OutboxGeneration() != generation, expectsChange)
		generation = store.OutboxGeneration()
		requireNoError(t, store.WriteOutbox(&snapshot))
		requireNoError(t, store.Close())
	}
	checkStart("the first start", true)
	path := filepath.Join(directory, outboxName)
	backup, err := os.ReadFile(path)
	requireNoError(t, err)
	checkStart("a restart", false)
	for range 2 {
		requireNoError(t, os.WriteFile(path, backup, diskio.FileMode))
		checkStart("a restoration", true)
		checkStart("a restart", false)
	}
	requireNoError(t, os.Remove(path))
	checkStart("a loss", true)
}
