package main

import (
	"slices"
	"testing"

	"treecast/internal/format/shape"
	"treecast/internal/lab/scenario"
)

func TestFanoutFlagListsTheMergeAndThinningThatItRemoves(t *testing.T) {
	const path = "../../scenarios/peak.toml"
	unchanged, err := scenario.Load(path, scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	changed, err := scenario.Load(path, scenario.Overrides{Fanout: shape.Fanout{2, 2}})
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{"fanout from [12,1,1,1,1,1,1,1,1,1,1,1] to [2,2]", "merge_layer from 12 to 0", "thinning_layer from 5 to 0"}
	if changes := listParameterChanges(unchanged.Parameters, changed.Parameters); !slices.Equal(changes, expected) {
		t.Errorf("the changes are %q; expected %q", changes, expected)
	}
}
