package adversary

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestOnlyTheLabLinksAdversaryCode(t *testing.T) {
	listLabPackages := func(command string) []string {
		output, err := exec.Command("go", "list", "-deps", "treecast/cmd/"+command).Output()
		if err != nil {
			t.Fatalf("list the dependencies of %s: %v", command, err)
		}
		return slices.DeleteFunc(strings.Fields(string(output)), func(path string) bool {
			return !strings.HasPrefix(path, "treecast/internal/lab/adversary") && !strings.HasPrefix(path, "treecast/internal/lab/defect")
		})
	}
	if linked := listLabPackages("treecast"); len(linked) > 0 {
		t.Errorf("treecast links %q", linked)
	}
	if linked := listLabPackages("treecast-lab"); !slices.Contains(linked, "treecast/internal/lab/adversary") {
		t.Errorf("treecast-lab links only %q; expected the adversary", linked)
	}
}
