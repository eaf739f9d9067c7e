package operator

import (
	"slices"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/roster"
	"treecast/internal/host/rsatoken"
)

// tokenKeyLifetime bounds the tokens that a member can save up. Each new key costs
// the monitor one stock of tokens per member.
const tokenKeyLifetime = 7 * 24 * time.Hour

// listTokenIssuers returns the directories of the epoch that the operator's node follows or, until
// that is known, those that newest names. The recorded epoch may be unpublished, or from a backup.
func (operator *Operator) listTokenIssuers(newest *roster.Roster) []roster.Index {
	if epoch := operator.followedEpoch.Load(); epoch != nil {
		return appointment.ListMembers(epoch)
	}
	return listGrantees(newest)
}

func listGrantees(signed *roster.Roster) (grantees []roster.Index) {
	if signed != nil {
		for _, grant := range signed.TokenKey.ListGrants() {
			grantees = append(grantees, grant.Member)
		}
	}
	return grantees
}

// areGrantsOutdated reports whether the token key of newest, which may be nil, is for other directories than the present ones.
func (operator *Operator) areGrantsOutdated(newest *roster.Roster) bool {
	return newest != nil && newest.HasTokens() &&
		!slices.Equal(listGrantees(newest), rsatoken.SelectGrantees(operator.listTokenIssuers(newest), newest.MemberCount(), newest.Member))
}

// chooseTokenKey returns the token key of the roster after newest, which may be nil and was published at publishedAt.
// The first roster of each tokenKeyLifetime gets a new key, as does one in which other transport keys must open it.
func chooseTokenKey(now, publishedAt time.Time, newest *roster.Roster, members []roster.Member, directories []roster.Index) (roster.TokenKey, error) {
	if newest != nil && newest.HasTokens() {
		directory, _ := newest.Directory()
		grantees := rsatoken.SelectGrantees(directories, len(members), func(index roster.Index) roster.Member { return members[index] })
		hasNewKey := func(index roster.Index) bool {
			return members[index].Keys.Transport != newest.Member(index).Keys.Transport
		}
		isCurrent := publishedAt.Truncate(tokenKeyLifetime).Equal(now.Truncate(tokenKeyLifetime))
		if isCurrent && members[directory].IsDirectory && slices.Equal(grantees, listGrantees(newest)) && !slices.ContainsFunc(append(grantees, directory), hasNewKey) {
			return newest.TokenKey, nil
		}
	}
	return rsatoken.DeriveKey(drawSeed(), members, directories)
}
