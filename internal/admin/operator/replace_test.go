package operator

import (
	"slices"
	"testing"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

func TestOnlyAnInterruptedReplacementCanBeRepeated(t *testing.T) {
	epoch, published := &chain.Epoch{}, []roster.Index{0, 4, 2, 3}
	for _, members := range [][]roster.Index{{0, 5, 2, 3}, {0, 1, 2, 3}, published, published} {
		var term chain.Term
		for _, member := range members {
			term.Directories = append(term.Directories, chain.Directory{Member: member})
		}
		epoch.Terms = append(epoch.Terms, term)
	}
	change, previous := DirectoryChange{Replaced: "A", Successor: "D"}, appointment.ListPreviousMembers(epoch)
	next, err := change.applyTo(slices.Clone(published), previous, []roster.Index{1, 4})
	if checkNoError(t, err); !slices.Equal(next, published) {
		t.Errorf("the directories are %v; expected %v", next, published)
	}
	for _, members := range [][]roster.Index{{1, 5}, {5, 4}, {6, 4}, {1, 2}} {
		_, err = change.applyTo(published, previous, members)
		checkError(t, err, "is not a directory")
	}
}
