package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMissingStartOfAHostIsRefused(t *testing.T) {
	directory := t.TempDir()
	for _, startIndex := range []int{0, 2} {
		if err := os.WriteFile(filepath.Join(directory, getFileName(3, startIndex)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := listFiles(directory, 3); err == nil || !strings.Contains(err.Error(), getFileName(3, 1)) {
		t.Errorf("listFiles returned %v; expected an error that names the missing file", err)
	}
}
