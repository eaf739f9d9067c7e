// Package require has assertions that end a test.
package require

import "errors"

// T is what testing.T and rapid.T have in common.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError requires err to be nil.
func NoError(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// Error requires err to wrap expected.
func Error(t T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v; expected %v", err, expected)
	}
}

// Equal requires actual, which name describes, to equal expected.
func Equal[Value comparable](t T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v; expected %v", name, actual, expected)
	}
}
