package roster_test

import (
	"strings"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestTreeRatesAreSignedWithinTheirLimits(t *testing.T) {
	const memberCount = roster.MaxRaisedMemberCount + 2
	var members []roster.Member
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, edited []roster.Member) {
		members, parameters.TreesPerRound = edited, 2
		members[3].ExtraTreeRate, members[5].ExtraTreeRate, members[5].IsRevoked = 7, 1, true
	})
	signed := network.Roster
	if signed.GetTreeRate(3) != 8 || signed.Member(3) != members[3] || signed.GetTreeRate(4) != 1 || signed.CountTreesPerRound() != 2*(memberCount-1+7) {
		t.Errorf("members 3 and 4 have the rates %d and %d, of %d trees", signed.GetTreeRate(3), signed.GetTreeRate(4), signed.CountTreesPerRound())
	}
	assertRefused := func(expected string) {
		if _, err := roster.Sign(network.Operator, signed.Header, members); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("signing gave %v; expected %q", err, expected)
		}
	}
	members[3].ExtraTreeRate = roster.MaxTreeRate
	assertRefused("tree rate 9")
	for index := range members {
		members[index].ExtraTreeRate = 1
	}
	assertRefused("the limit is 160")
}
