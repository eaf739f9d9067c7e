package operator

import (
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestTokenKeyChangesWeeklyAndWithTheDirectories(t *testing.T) {
	network, start := rostertest.NewNetwork(t, 4, nil), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Truncate(tokenKeyLifetime)
	var members []roster.Member
	directories := []roster.Index{2, 0, 1}
	newest := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, listed []roster.Member) []roster.Member {
		members, listed[0].IsDirectory = listed, true
		header.ActivationRound = uint64(start.UnixMilli()) / uint64(header.Parameters.RoundMs)
		var err error
		header.TokenKey, err = chooseTokenKey(start, start, nil, members, directories)
		checkNoError(t, err)
		return members
	})
	isKept := func(age time.Duration) bool {
		key, err := chooseTokenKey(start.Add(age), start, newest, members, directories)
		checkNoError(t, err)
		return key == newest.TokenKey
	}
	if !newest.HasTokens() || !isKept(tokenKeyLifetime-time.Second) || isKept(tokenKeyLifetime) {
		t.Error("the token key is missing, or does not last for exactly one week")
	}
	if directories = []roster.Index{0, 1, 3}; isKept(0) {
		t.Error("a retired directory kept the token key")
	}
	if directories = []roster.Index{0, 1, 2}; !isKept(0) {
		t.Error("an epoch with the same directories voided all tokens")
	}
	if members[1].IsRevoked = true; isKept(0) {
		t.Error("a revoked directory kept the token key")
	}
	members[1].IsRevoked = false
	if members[0].Keys = keys.NewMemberPrivate([keys.Size]byte{9}).Public(); isKept(0) {
		t.Error("a directory with new keys kept a token key that it cannot open")
	}
}
