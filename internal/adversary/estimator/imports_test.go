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
		"treecast/internal/scenario", "treecast/internal/sim", "treecast/internal/runner", "treecast/internal/checker",
		"treecast/internal/adversary", "treecast/internal/adversary/control", "treecast/internal/adversary/experiment",
		"os", "os/exec", "net", "reflect", "unsafe",
	}
	visited := map[string]bool{}
	for queue := []string{"adversary/estimator"}; len(queue) > 0; queue = queue[1:] {
		found, err := build.ImportDir(filepath.Join("../..", queue[0]), 0)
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
	if !visited["adversary/observation"] {
		t.Error("the import graph lacks package observation")
	}
}
