// Package propertytest runs property-based tests reproducibly.
package propertytest

import (
	"flag"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// setDefaults keeps any value that the command line has set.
var setDefaults = sync.OnceFunc(func() {
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.nofailfile": "true"} {
		if setting := flag.Lookup(name); setting.Value.String() == setting.DefValue {
			_ = setting.Value.Set(value) // the values are valid constants
		}
	}
})

// Check is rapid.Check with a fixed seed, which -rapid.seed overrides.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	setDefaults()
	rapid.Check(t, property)
}
