package test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"treecast/client"
)

func TestScripts(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("LONG_TEXT", strings.Repeat("x", client.MaxPayloadSize+1))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"check-exit":      checkExitCode,
			"wait-for-file":   waitForFile,
			"wait-for-stdout": waitForStdout,
			"capture-stdout":  captureStdout,
			"set-unquoted":    setUnquoted,
		},
	})
}

// checkExitCode implements "check-exit CODE PROGRAM ARGUMENT...".
func checkExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitErr, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exitErr.ExitCode()) != arguments[0] {
		script.Fatalf("result is %v; expected exit code %s", err, arguments[0])
	}
}

// waitForFile implements "wait-for-file PATTERN", for a glob pattern.
func waitForFile(script *testscript.TestScript, _ bool, arguments []string) {
	waitInScript(script, func() bool {
		paths, err := filepath.Glob(script.MkAbs(arguments[0]))
		script.Check(err)
		return len(paths) > 0
	})
}

// waitForStdout implements "wait-for-stdout REGEXP PROGRAM ARGUMENT...", which
// repeats the program until it succeeds with matching output.
func waitForStdout(script *testscript.TestScript, _ bool, arguments []string) {
	waitInScript(script, func() bool {
		return script.Exec(arguments[1], arguments[2:]...) == nil && regexp.MustCompile(arguments[0]).MatchString(script.ReadFile("stdout"))
	})
}

func waitInScript(script *testscript.TestScript, condition func() bool) {
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			script.Fatalf("timed out after %s", testTimeout)
		}
	}
}

// captureStdout implements "capture-stdout VARIABLE REGEXP", which sets the variable
// to the first group of the first match.
func captureStdout(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("stdout does not match %s", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

// setUnquoted implements "set-unquoted VARIABLE LITERAL", for a Go string literal.
func setUnquoted(script *testscript.TestScript, _ bool, arguments []string) {
	value, err := strconv.Unquote(arguments[1])
	script.Check(err)
	script.Setenv(arguments[0], value)
}
