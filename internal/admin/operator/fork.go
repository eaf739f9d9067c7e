package operator

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/roster"
)

// A host that is cut off keeps signing rosters, which may reach no member or only a few. A restored registry must
// not reuse their serials, because members compare only serials, and such a roster would then undo later revocations.
// So a service signs a bounded number of rosters that do not spread, and a restored registry skips more serials than that.

const maxUnspreadRosterCount = roster.RestorationSerialGap / 2

var errRostersUnspread = fmt.Errorf("none of the last %d rosters has reached a majority of the relays; "+
	"check this host's connection, and see --no-network in \"treecast operator recover --help\"", maxUnspreadRosterCount)

// allocateSerial returns the next roster's serial. An isolated service postpones the gap,
// because its roster would otherwise replace the network's later ones.
func (network *Network) allocateSerial(isIsolated bool) uint64 {
	serial := network.Serial + 1
	if network.NeedsSerialGap && !isIsolated {
		serial, network.NeedsSerialGap = min(serial+roster.RestorationSerialGap, network.Delegation.MaxSerial), false
		network.NeedsRoster = true // A gap that waited until this host is cut off would exceed maxUnspreadRosterCount.
	}
	return max(serial, network.MinSerial)
}

// checkRostersSpread enforces maxUnspreadRosterCount.
func (state *publication) checkRostersSpread(contact contact) error {
	if contact.spreadSerial > state.spreadSerial {
		state.spreadSerial, state.unspreadCount = contact.spreadSerial, 0
	}
	if state.unspreadCount >= maxUnspreadRosterCount {
		return errRostersUnspread
	}
	return nil
}

// checkMayUseNewKey holds back the first roster of a new signing key while the directory node lacks a majority.
// That roster's serial exceeds any gap, so it would replace all rosters of a standby.
func (state *publication) checkMayUseNewKey(contact contact) error {
	if state.newest != nil && state.newest.Serial < state.network.MinSerial && !contact.isInNetwork && !state.isAlone {
		return errNoContact
	}
	return nil
}

// findUnknownSerials returns the serials that the next roster must not replace, or nil. Members thus check that none has
// a later roster of the retired key, until most relays have taken one of the new key. Only the chain can rule out a standby's
// roster, and only the operator can tell that from a thief's.
func (state *publication) findUnknownSerials(view chainView) *roster.SerialRange {
	mayHaveStandby := state.isAlone || !view.isIndependent() && !state.network.IsRetiredKeyStolen
	switch newest := state.newest; {
	case newest == nil:
	case newest.UnknownSerials != roster.SerialRange{} && state.spreadSerial < newest.Serial && newest.GetSigningKey() == state.network.Delegation.Key:
		return &newest.UnknownSerials
	case mayHaveStandby && newest.Serial+1 < state.network.MinSerial:
		return &roster.SerialRange{Start: newest.Serial + 1, End: state.network.MinSerial}
	}
	return nil
}

// recordSpreadIndexes advances FirstUnspreadIndex if the relays have the newest roster.
func (server *server) recordSpreadIndexes(state *publication) {
	newest, first := state.newest, state.network.FirstUnspreadIndex
	if newest == nil || newest.Serial != state.spreadSerial || first == 0 || !newest.Contains(first) {
		return
	}
	if err := server.operator.update(func(registry *registry) error {
		registry.FirstUnspreadIndex = roster.Index(newest.MemberCount())
		registry.JoinCount++
		return nil
	}); err != nil {
		server.Logger.Warn("cannot record that the roster has spread", "error", err)
	}
}

// listContestedDesks returns the desks whose index another copy of the registry has assigned to another
// desk in newest, or may have. In that case the desk may merely have a new key, which only Identify can tell.
func (registry *registry) listContestedDesks(newest *roster.Roster) ([]*Desk, error) {
	desks, err := registry.listDesks()
	desks = slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.Entry == nil })
	isContested := map[roster.Index]bool{}
	for _, desk := range desks {
		if desk.isKnownTo(newest) {
			continue // FindMember takes linear time.
		}
		isUnspread := registry.FirstUnspreadIndex != 0 && desk.Index >= registry.FirstUnspreadIndex && !desk.IsRecovered
		mayFollowGap := newest.Serial > desk.SerialBeforeEntry+roster.RestorationSerialGap-maxUnspreadRosterCount
		isLaterThanRestoration := desk.RevisionBeforeEntry > registry.RestoredRevision
		if newest.Contains(desk.Index) {
			identity := newest.Member(desk.Index).Keys.Identity
			claimant, findErr := registry.findClaimant(identity[:])
			if err = errors.Join(err, findErr); claimant != nil && claimant.Name != desk.Name {
				isContested[desk.Index] = true
			}
		}
		switch index, isListed := newest.FindMember(desk.Entry.Keys.Identity); {
		case isListed && index != desk.Index:
			isContested[desk.Index], isContested[index] = true, true
		case !isListed && isUnspread && (mayFollowGap || isLaterThanRestoration) && newest.Contains(desk.Index):
			isContested[desk.Index] = true
		}
	}
	return slices.DeleteFunc(desks, func(desk *Desk) bool { return !isContested[desk.Index] }), err
}

// releaseContestedIndexes assigns those indexes anew by their keys in newest, and returns the names that remain without one.
func (registry *registry) releaseContestedIndexes(newest *roster.Roster) (names []string, err error) {
	contested, err := registry.listContestedDesks(newest)
	for _, desk := range contested {
		released := *desk
		released.Entry, released.Index, released.AdoptedDomain = nil, 0, nil
		err = errors.Join(err, registry.putDesk(&released))
	}
	for _, desk := range contested {
		if !newest.Contains(desk.Index) {
			err = errors.Join(err, registry.putSpareEntry(desk.Index, newest.Serial))
			continue
		}
		err = errors.Join(err, registry.addRecoveredDesk(newest, desk.Index, true))
		if _, isListed := newest.FindMember(desk.Entry.Keys.Identity); isListed {
			continue
		}
		names = append(names, desk.Name)
		// The placeholder may be that desk, so its unpublished revocation applies.
		placeholder, findErr := registry.findDesk(fmt.Sprintf(placeholderFormat, desk.Index, newest.Serial))
		if err = errors.Join(err, findErr); placeholder != nil && desk.IsNewlyRevoked {
			placeholder.IsRevoked, placeholder.IsNewlyRevoked = true, true
			err = errors.Join(err, registry.putDesk(placeholder))
		}
	}
	return names, err
}
