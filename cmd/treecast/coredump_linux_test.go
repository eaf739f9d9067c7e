package main

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestCommandClearsTheDumpableFlag(t *testing.T) {
	if exitCode := runCommand([]string{"version"}); exitCode != 0 {
		t.Errorf("the exit code is %d; expected 0", exitCode)
	}
	if flag, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); flag != 0 || err != nil {
		t.Errorf("the dumpable flag is %d, with the error %v; expected 0", flag, err)
	}
}
