package cli

import "testing"

func TestForwardRefusesAnEmptyFilter(t *testing.T) {
	checkExitCode := func(expected int, flags ...string) {
		t.Helper()
		// The malformed URL ends a command whose flags are accepted.
		if code := Run(append([]string{"forward", "--url", "malformed", "--cursor-file", "cursor"}, flags...)); code != expected {
			t.Errorf("the flags %q gave the exit code %d; expected %d", flags, code, expected)
		}
	}
	checkExitCode(exitFailure)
	checkExitCode(exitFailure, "--match", "port", "--watch", "*")
	checkExitCode(exitUsage, "--match", "")
	checkExitCode(exitUsage, "--match", " ")
	checkExitCode(exitUsage, "--watch", "")
	t.Setenv("TREECAST_FORWARD_MATCH", "")
	checkExitCode(exitUsage)
	t.Setenv("TREECAST_FORWARD_MATCH", "port")
	checkExitCode(exitFailure)
}
