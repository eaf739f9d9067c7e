//go:build unix

package record

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRecordDirectoryMayBeASymbolicLink(t *testing.T) {
	target, link := t.TempDir(), filepath.Join(t.TempDir(), "records")
	if err := errors.Join(os.Symlink(target, link), os.WriteFile(filepath.Join(target, getFileName(0, 0)), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if !HasFiles(link, 0) {
		t.Error("HasFiles found no record behind the link")
	}
}
