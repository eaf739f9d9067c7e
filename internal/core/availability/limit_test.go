package availability_test

import (
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestOnlyTheOperatorsNodeMayExceedTheFaultBound(t *testing.T) {
	network := rostertest.NewNetwork(t, 1000, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			members[index].IsDirectory, members[index].IsRelay = index == 0, index < 500
		}
	})
	for _, test := range []struct {
		signer, absentCount roster.Index
		isUsed              bool
	}{{0, 250, true}, {1, 175, true}, {1, 190, false}} {
		var absent []roster.Index
		for index := range test.absentCount {
			absent = append(absent, 10+index)
		}
		tracker := newTracker(network)
		installBitmap(t, at(10), signAsMonitor(network, test.signer, 10, absent...), tracker)
		if isUsed := tracker.DrawAbsence(at(14), nil) != nil; isUsed != test.isUsed {
			t.Errorf("%+v: senders use the list: %t", test, isUsed)
		}
	}
}
