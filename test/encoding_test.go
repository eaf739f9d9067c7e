package test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestCommandsNameTextThatIsNotUTF8(t *testing.T) {
	const windows1252Text, utf16Text = "B\xfcrgermeister", "\xff\xfet\x00i\x00p\x00"
	ctx := startParallelTest(t)
	configFlag := "--config=" + startCluster(ctx, t, 5).Nodes[1].ConfigFile
	for _, test := range []struct {
		arguments    []string
		input        string
		expectedCode int
		isUTF8       bool
	}{
		{[]string{"send", configFlag, "--timeout=0"}, "Bürgermeister", 3, true},
		{[]string{"send", configFlag, "--timeout=0"}, windows1252Text, 3, false},
		{[]string{"send", configFlag, "--strict"}, utf16Text, 1, false},
		{[]string{"send", configFlag, "--strict", windows1252Text}, "", 1, false},
		{[]string{"send", configFlag, "--channel", windows1252Text}, "tip", 1, false},
		{[]string{"channel", "close", configFlag, windows1252Text}, "", 1, false},
		{[]string{"join", "--config", filepath.Join(t.TempDir(), "node.toml")}, utf16Text, 1, false},
	} {
		command := exec.CommandContext(ctx, "treecast", test.arguments...)
		command.Stdin = strings.NewReader(test.input)
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != test.expectedCode || strings.Contains(string(output), "UTF-8") == test.isUTF8 {
			t.Errorf("%q with the input %q exited with %d and printed %q; expected %d", test.arguments, test.input, code, output, test.expectedCode)
		}
	}
}
