// Package propertytest runs property-based tests reproducibly.
package propertytest

import (
	"flag"
	"strconv"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/testutil/seedtest"
)

// setDefaults keeps any value that the command line has set.
var setDefaults = sync.OnceFunc(func() {
	for name, value := range map[string]string{"rapid.seed": strconv.FormatUint(1+seedtest.Get(), 10), "rapid.nofailfile": "true"} {
		if setting := flag.Lookup(name); setting.Value.String() == setting.DefValue {
			_ = setting.Value.Set(value) // the values are valid
		}
	}
})

// Check is rapid.Check with the seed of seedtest, which -rapid.seed overrides.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	setDefaults()
	rapid.Check(t, property)
}
