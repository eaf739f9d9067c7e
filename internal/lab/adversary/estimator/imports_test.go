package estimator

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestEstimatorsCannotReachTheTruth checks the whole import graph, which includes
// package observation. A file or a process would be another way to the truth.
func TestEstimatorsCannotReachTheTruth(t *testing.T) {
	forbidden := []string{
		"treecast/internal/lab/scenario", "treecast/internal/lab/sim", "treecast/internal/lab/runner", "treecast/internal/lab/checker",
		"treecast/internal/lab/adversary", "treecast/internal/lab/adversary/control", "treecast/internal/lab/adversary/experiment",
		"os", "os/exec", "net", "reflect", "unsafe",
	}
	visited := map[string]bool{}
	for queue := []string{"lab/adversary/estimator"}; len(queue) > 0; queue = queue[1:] {
		found, err := build.ImportDir(filepath.Join("../../..", queue[0]), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range found.Imports {
			if slices.Contains(forbidden, path) {
				t.Errorf("package %s imports %s", queue[0], path)
			} else if name, isInternal := strings.CutPrefix(path, "treecast/internal/"); isInternal && !visited[name] {
				queue, visited[name] = append(queue, name), true
			}
		}
	}
	if !visited["lab/adversary/observation"] {
		t.Error("the import graph lacks package observation")
	}
}
