package relay_test

import (
	"bytes"
	"slices"
	"testing"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
)

func TestFullEdgesDisplaceNoFirstCellOfAnother(t *testing.T) {
	// Layer 1 expects 4 cells here, so it holds 22. Eight parents send 4 cells each, and ten send one.
	f := newFixture(t)
	f.network = rostertest.NewNetwork(t, 23, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.TreesPerRound, parameters.MinPoolSize = shape.Fanout{1, 1}, 4, 23
	})
	f.restart()
	f.runUntil(f.Schedule.GetRoundStart(round))
	for index := range roster.Index(8 * 4) {
		f.handle(1+index/4, f.buildCell(round, 1, nil))
	}
	var expectedBodies [][]byte
	for index := range roster.Index(10) {
		cell := f.buildCell(round, 1, nil)
		f.handle(10+index, cell)
		peeled, _ := onion.NewCodec(f.Roster, f.HeaderCipher).Peel(cell)
		expectedBodies = append(expectedBodies, peeled.Children[0].Packet.Cell.Body)
	}
	f.runUntil(f.Schedule.GetRoundStart(round + 2))
	forwarded := f.getSent(leafLayer)
	for index, body := range expectedBodies {
		if len(forwarded) != 22 || !slices.ContainsFunc(forwarded, func(sent sentCell) bool { return bytes.Equal(sent.Body, body) }) {
			t.Errorf("forwarded %d cells; expected 22, with the only one of parent %d", len(forwarded), 10+index)
		}
	}
}
