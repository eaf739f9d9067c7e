package token

import (
	"slices"

	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

// SelectSubstituteIssuer returns who issues tokens while the monitor has no grant of the key: the roster's directory or, while
// absence has that one, a relay with a grant. A directory of epoch, which may be nil, precedes one that has been replaced.
func SelectSubstituteIssuer(members *roster.Roster, epoch *chain.Epoch, absence schedule.Absence) roster.Index {
	issuer, exists := members.Directory()
	if !exists || !absence.Contains(issuer) {
		return issuer
	}
	for _, grant := range slices.Backward(members.TokenKey.ListGrants()) {
		if _, isRelay := members.RelayRank(grant.Member); !isRelay || absence.Contains(grant.Member) {
			continue
		}
		if issuer = grant.Member; epoch != nil && slices.ContainsFunc(epoch.GetTerm().Directories, func(appointed chain.Directory) bool { return appointed.Member == issuer }) {
			break
		}
	}
	return issuer
}
