package devnet

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/host/config"
)

func TestGenerateReplacesOnlyItsOwnOperatorKey(t *testing.T) {
	directory, spec := t.TempDir(), Spec{NodeCount: MinNodeCount}
	for range 2 {
		network, err := Generate(directory, spec)
		if err != nil {
			t.Fatal(err)
		}
		network.Close()
		// An interrupted generation lacks the roster.
		if err := os.Remove(filepath.Join(directory, "roster.bin")); err != nil {
			t.Fatal(err)
		}
	}
	path, seed := filepath.Join(directory, "operator.key"), [keys.Size]byte{1}
	if err := config.WriteOperatorKey(path, seed); err != nil {
		t.Fatal(err)
	}
	_, err := Generate(directory, spec)
	if content, _ := os.ReadFile(path); err == nil || !bytes.Equal(content, config.FormatOperatorKey(seed)) {
		t.Errorf("another network's key was not protected; the error is %v", err)
	}
}
