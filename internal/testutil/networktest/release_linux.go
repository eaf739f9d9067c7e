package networktest

import (
	"os/exec"
	"strings"
	"testing"

	"treecast/internal/testutil/environment"
)

// getReleasePath returns a path beside scenarioDirectory, which the scenario's tmpfs does not hide.
func getReleasePath(scenarioDirectory string) string { return scenarioDirectory + "-treecast" }

// IsUploadRefusal reports whether join has failed with output because of the measured upload. An earlier release measures once,
// for a few milliseconds, so that any other load on the host can fail it. Only the present one repeats the test by itself.
func IsUploadRefusal(output string) bool { return strings.Contains(output, "; a relay needs ") }

// buildRelease builds the program of commit. A shallow clone cannot have that, and skips the test.
func buildRelease(t *testing.T, commit, outputPath string) {
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		if output, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(output) == "true\n" {
			t.Skipf("this shallow clone lacks the commit %s", commit)
		}
		environment.SkipOrFail(t, "this checkout lacks the commit %s", commit)
	}
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"
		go build -C "$2" -trimpath -buildvcs=false -o "$3" ./cmd/treecast`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", commit, t.TempDir(), outputPath).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v: %s", commit, err, output)
	}
}
