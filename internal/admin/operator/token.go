package operator

import (
	"slices"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/rsatoken"
)

// tokenKeyLifetime bounds the tokens that a member can save up. Each new key costs
// the directory one stock of tokens per member.
const tokenKeyLifetime = 7 * 24 * time.Hour

// chooseTokenKey returns the token key of the roster after newest, which may be nil.
// The first roster to take effect in each tokenKeyLifetime gets a new key, as does a new directory.
func chooseTokenKey(activation time.Time, newest *roster.Roster, members []roster.Member) (roster.TokenKey, error) {
	if newest != nil && newest.HasTokens() {
		directory, _ := newest.Directory()
		activatedAt := time.Unix(0, int64(newest.GetActivation()))
		isCurrent := activatedAt.Truncate(tokenKeyLifetime).Equal(activation.Truncate(tokenKeyLifetime))
		if isCurrent && slices.ContainsFunc(members, func(member roster.Member) bool {
			return member.IsDirectory && member.Keys.Transport == newest.Member(directory).Keys.Transport
		}) {
			return newest.TokenKey, nil
		}
	}
	return rsatoken.DeriveKey(drawSeed(), members)
}
