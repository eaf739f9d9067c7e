// Package environment handles the tests that need root, a system program or an earlier commit.
package environment

import (
	"os"
	"testing"
)

// RequiredVariable is set by .ci/run, so that no test passes by being skipped.
const RequiredVariable = "TREECAST_REQUIRE_ENVIRONMENT"

// SkipOrFail ends a test whose host lacks what the message names. It fails the test if RequiredVariable is set.
func SkipOrFail(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv(RequiredVariable) != "" {
		t.Fatalf(RequiredVariable+" is set, but "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}
