package token_test

import (
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// Member 0 is the roster's directory. Of the grantees 1, 2 and 3, only 2 is still a directory.
func TestSubstituteIssuerIsAPresentHolderOfTheKey(t *testing.T) {
	members := rostertest.NewRosterWithTokens(t, 8, fasttoken.NewKey(1, 1, 2, 3), func(*roster.Parameters) {})
	epoch := &chain.Epoch{Terms: []chain.Term{{Directories: []chain.Directory{{Member: 2}, {Member: 5}}}}}
	for absentMask, expected := range map[byte]roster.Index{0b0000: 0, 0b1110: 0, 0b0001: 2, 0b0101: 1, 0b0111: 3, 0b1111: 0} {
		if actual := token.SelectSubstituteIssuer(members, epoch, schedule.Absence{absentMask}); actual != expected {
			t.Errorf("without the members %04b, the issuer is %d; expected %d", absentMask, actual, expected)
		}
	}
}
