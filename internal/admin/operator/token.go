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

// chooseTokenKey returns the token key of the roster after newest, which may be nil and was published at
// publishedAt. The first roster of each tokenKeyLifetime gets a new key, as does a new directory.
func chooseTokenKey(now, publishedAt time.Time, newest *roster.Roster, members []roster.Member) (roster.TokenKey, error) {
	if newest != nil && newest.HasTokens() {
		directory, _ := newest.Directory()
		isCurrent := publishedAt.Truncate(tokenKeyLifetime).Equal(now.Truncate(tokenKeyLifetime))
		if isCurrent && slices.ContainsFunc(members, func(member roster.Member) bool {
			return member.IsDirectory && member.Keys.Transport == newest.Member(directory).Keys.Transport
		}) {
			return newest.TokenKey, nil
		}
	}
	return rsatoken.DeriveKey(drawSeed(), members)
}
