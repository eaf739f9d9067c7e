package test

import (
	"os/exec"
	"slices"
	"testing"
)

func TestSendIgnoresNoFlag(t *testing.T) {
	ctx := startParallelTest(t)
	desk := startCluster(ctx, t, 5).Nodes[1]
	submission := newTip("story", "a tip")
	submission.IdempotencyKey = "key"
	payloadSet{}.storeTips(ctx, t, desk, submission)
	for _, test := range []struct {
		flags        []string
		expectedCode int
	}{
		{[]string{"--last"}, 1},
		{[]string{"--public"}, 1},
		{[]string{"--channel", "other"}, 2},
		{[]string{"--idempotency-key", "other"}, 2},
		{[]string{"--channel", "story"}, 0},
		{nil, 0},
	} {
		command := exec.CommandContext(ctx, "treecast",
			slices.Concat([]string{"send"}, test.flags, []string{"--config", desk.ConfigFile, "--channel", "story", "--idempotency-key", "key", "a tip"})...)
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != test.expectedCode {
			t.Errorf("with %q, send exited with %d; expected %d: %s", test.flags, code, test.expectedCode, output)
		}
	}
}
