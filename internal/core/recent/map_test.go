package recent_test

import (
	"testing"

	"treecast/internal/core/recent"
)

func TestMapKeepsBetweenOneAndTwoCapacities(t *testing.T) {
	const capacity = 5
	squares := recent.Map[int, int]{Capacity: capacity}
	for newest := range 40 {
		squares.Set(newest, newest*newest)
		for key := range newest + 1 {
			value, exists := squares.Get(key)
			if age := newest - key; age < capacity && (!exists || value != key*key) || age >= 2*capacity && exists {
				t.Fatalf("after key %d, key %d has value %d (exists: %t)", newest, key, value, exists)
			}
		}
	}
}
