// Package knownbug marks the tests of the open bugs that docs/known-issues.md lists as expected to fail.
package knownbug

import "testing"

// ExpectFailure takes the result of a deterministic check that the open bug name violates;
// journal/bugs/NAME.md describes the bug. It fails the test if the check has passed.
func ExpectFailure(t testing.TB, name string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the open bug %s no longer shows; make this an ordinary test, and update docs/known-issues.md", name)
		return
	}
	t.Logf("expected failure (journal/bugs/%s.md): %v", name, violation)
}
