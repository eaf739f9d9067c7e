package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
	"treecast/internal/host/rsatoken"
	"treecast/internal/host/wait"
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

// WaitForGrants waits up to contactTimeout until the relays have a roster that grants the token key to the
// directories of epoch. It returns that roster's activation time, or the zero time if it is in force.
// If a pending roster postpones it for longer, the result is estimateNextActivation.
func (operator *Operator) WaitForGrants(ctx context.Context, epoch *chain.Epoch) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	for {
		newest, err := operator.findNewestRoster()
		if err != nil || newest == nil || !newest.HasTokens() {
			return time.Time{}, err
		}
		isGranted := !slices.ContainsFunc(rsatoken.SelectGrantees(appointment.ListMembers(epoch), newest.MemberCount(), newest.Member),
			func(member roster.Index) bool { return !newest.TokenKey.IsGrantedTo(member) })
		activation := desk.GetActivationTime(newest.Header)
		health, err := operator.FetchHealth()
		hasSpread := health.PublishedSerial >= newest.Serial && health.HasSpread
		// Only the service knows whether a roster has spread.
		if isGranted && activation.Before(time.Now()) && (hasSpread || err != nil) {
			return time.Time{}, nil
		}
		if err != nil || isGranted && hasSpread {
			return activation, err
		}
		if _, isBlocked := health.findWarning("roster_unknown", "publication_blocked"); !isGranted && !isBlocked && health.HasSpread && time.Until(activation) > contactTimeout/2 {
			network, err := operator.ReadNetwork()
			return estimateNextActivation(newest, network.ActivationDelay), err
		}
		if wait.Sleep(ctx, registryPollInterval) != nil {
			return time.Time{}, errors.New("the relays lack the roster that grants it; see \"treecast operator status\"")
		}
	}
}

// estimateNextActivation returns a time by which the roster after pending is in force, if the service keeps running.
func estimateNextActivation(pending *roster.Roster, activationDelay time.Duration) time.Time {
	return desk.GetActivationTime(pending.Header).Add(chooseActivationDelay(activationDelay, pending.ActiveCount()) + contactTimeout)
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
