package networktest

import (
	"os/exec"
	"testing"
)

// getReleasePath returns a path beside scenarioDirectory, which the scenario's tmpfs does not hide.
func getReleasePath(scenarioDirectory string) string { return scenarioDirectory + "-treecast" }

// buildRelease builds the program of commit, and skips the test if the checkout lacks that commit.
func buildRelease(t *testing.T, commit, outputPath string) {
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("this checkout lacks the commit %s", commit)
	}
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"
		go build -C "$2" -trimpath -buildvcs=false -o "$3" ./cmd/treecast`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", commit, t.TempDir(), outputPath).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v: %s", commit, err, output)
	}
}
