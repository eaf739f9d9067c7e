package roster_test

import (
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestRevokedMembersDoNotMakeANetworkLarge(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		members := rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, func(_ *roster.Parameters, members []roster.Member) {
			members[len(members)-1].IsRevoked = isRevoked
		}).Roster
		if members.IsLarge() == isRevoked {
			t.Errorf("IsLarge is %t with %d active members", members.IsLarge(), members.ActiveCount())
		}
	}
}
