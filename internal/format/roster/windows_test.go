package roster_test

import (
	"os"
	"reflect"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// The file was signed by the release d30afc45, with its defaults for 50,000 members and the keys of rostertest.
func TestStoredRosterWithWindowsGetsTheDefaultTreeAndKeepsItsTimetable(t *testing.T) {
	encoded, err := os.ReadFile("testdata/windows.roster")
	if err != nil {
		t.Fatal(err)
	}
	operator := rostertest.NewNetwork(t, roster.MinRelayCount, nil).Operator
	stored, err := roster.Parse(encoded, operator.Public())
	if err != nil {
		t.Fatal(err)
	}
	listShape := func(parameters roster.Parameters) []any {
		return []any{parameters.Fanout, parameters.MergeLayer, parameters.ThinningLayer, parameters.MinCopyCount, parameters.MaxCopyCount}
	}
	if actual, expected := listShape(stored.Parameters), listShape(roster.NewDefaultParameters(50_000)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the tree is %v; expected %v", actual, expected)
	}
	if parameters := stored.Parameters; parameters.RoundMs != 550 || parameters.SlotMs != 200 || len(stored.UnknownFields) > 0 {
		t.Errorf("round_ms is %d and slot_ms is %d, with %d unknown fields; expected 550 and 200, with none", parameters.RoundMs, parameters.SlotMs, len(stored.UnknownFields))
	}
	if err := stored.CheckUpdate(rostertest.SignUpdate(t, operator, stored, nil).Certificate()); err != nil {
		t.Error(err)
	}
}
