// Package releasetest provides files that the first release wrote, which every later
// build must open whole. testdata/generate.sh has made them; they are never regenerated
// with a later build. Their keys belong to no real network.
package releasetest

import (
	"embed"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"
)

const root = "testdata/release1"

//go:embed testdata/release1
var files embed.FS

// ReadFile returns one file, such as "desk/node.key" or "expected/tail.jsonl".
func ReadFile(t testing.TB, name string) []byte {
	t.Helper()
	data, err := files.ReadFile(path.Join(root, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// CopyDirectory returns the path of a temporary copy of "desk" or "operator", with the
// file modes that the program gave it.
func CopyDirectory(t testing.TB, name string) string {
	t.Helper()
	target := t.TempDir()
	source, err := fs.Sub(files, path.Join(root, name))
	if err == nil {
		err = os.CopyFS(target, source)
	}
	if err == nil {
		err = fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Chmod(filepath.Join(target, name), 0o600)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return target
}
