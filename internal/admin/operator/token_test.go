package operator

import (
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestTokenKeyChangesWeeklyAndWithTheDirectory(t *testing.T) {
	network, start := rostertest.NewNetwork(t, 4, nil), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Truncate(tokenKeyLifetime)
	var members []roster.Member
	newest := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, listed []roster.Member) []roster.Member {
		members, listed[0].IsDirectory = listed, true
		header.ActivationRound = uint64(start.UnixMilli()) / uint64(header.Parameters.RoundMs)
		var err error
		header.TokenKey, err = chooseTokenKey(start, start, nil, members)
		checkNoError(t, err)
		return members
	})
	isKept := func(age time.Duration) bool {
		key, err := chooseTokenKey(start.Add(age), start, newest, members)
		checkNoError(t, err)
		return key == newest.TokenKey
	}
	if !newest.HasTokens() || !isKept(tokenKeyLifetime-time.Second) || isKept(tokenKeyLifetime) {
		t.Error("the token key is missing, or does not last for exactly one week")
	}
	if members[0].Keys = keys.NewMemberPrivate([keys.Size]byte{9}).Public(); isKept(0) {
		t.Error("a directory with new keys kept a token key that it cannot open")
	}
}
