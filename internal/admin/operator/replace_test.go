package operator

import (
	"slices"
	"testing"

	"treecast/internal/format/roster"
)

func TestInterruptedReplacementCanBeRepeated(t *testing.T) {
	change, published := DirectoryChange{Replaced: "A", Successor: "D"}, []roster.Index{0, 4, 2, 3}
	next, err := change.applyTo(slices.Clone(published), []roster.Index{1, 4})
	if checkNoError(t, err); !slices.Equal(next, published) {
		t.Errorf("the directories are %v; expected %v", next, published)
	}
	_, err = change.applyTo(published, []roster.Index{1, 5})
	checkError(t, err, "is not a directory")
}
