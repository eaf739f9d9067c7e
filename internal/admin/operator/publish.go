package operator

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
)

const (
	// MinActivationDelay lets an update spread and a joining desk fetch it.
	MinActivationDelay = 3 * time.Second
	// maxTimeError is how far network time may move back before a pending roster is replaced.
	maxTimeError = 2 * time.Second
)

// The prefix lengths of the subnet that is a relay's default failure domain.
const (
	ipv4DomainBits = 24
	ipv6DomainBits = 48
)

var (
	errUnchanged  = errors.New("the newest roster matches the registry")
	errKeyRetired = errors.New("the signing key is retired or used up; run \"treecast operator rotate-signing-key\"")
)

// listMembers returns the entries of the next roster.
func (registry *registry) listMembers() ([]roster.Member, error) {
	desks, err := registry.listDesks()
	if err != nil {
		return nil, err
	}
	return registry.convertDesks(desks), nil
}

func (registry *registry) convertDesks(desks []*Desk) []roster.Member {
	members := make([]roster.Member, registry.MemberCount)
	for _, desk := range desks {
		if desk.Entry == nil {
			continue
		}
		member := roster.Member{Keys: keys.MemberPublic(desk.Entry.Keys), IsRevoked: desk.IsRevoked, IsDirectory: desk.isDirectory()}
		if desk.IsRelay() {
			member.IsRelay, member.IsStandby = !desk.IsStandby, desk.IsStandby
			member.Address, member.Domain = desk.Entry.Address, desk.getDomain()
		}
		if !desk.IsRevoked {
			member.ExtraTreeRate = desk.ExtraTreeRate
		}
		members[desk.Index] = member
	}
	keepMinRelayCount(members)
	return members
}

// getDomain hashes the domain's name, so that its number does not depend on other desks.
func (desk *Desk) getDomain() roster.Domain {
	if desk.AdoptedDomain != nil {
		return *desk.AdoptedDomain
	}
	name := desk.DescribeDomain()
	if name == "" && desk.Entry != nil && desk.Entry.IsOutbound {
		name = fmt.Sprint("member ", desk.Index) // A hash of its subnet would publish that.
	}
	return roster.Domain(crc32.ChecksumIEEE([]byte(name)))
}

// DescribeDomain returns the normalized name of the desk's failure domain. It is empty if the desk has neither a Domain nor an address.
func (desk *Desk) DescribeDomain() string {
	if desk.AdoptedDomain != nil {
		return fmt.Sprintf("recovered %d", *desk.AdoptedDomain)
	}
	if name := normalizeName(desk.Domain); len(name) > 0 || desk.Entry == nil || desk.Entry.IsOutbound {
		return string(name)
	}
	ip, bitCount := desk.Entry.Address.Addr(), ipv6DomainBits
	if ip.Is4() {
		bitCount = ipv4DomainBits
	}
	subnet, _ := ip.Prefix(bitCount)
	return string(subnet.AppendTo(nil))
}

// IsInDomain reports whether name is a spelling of DescribeDomain.
func (desk *Desk) IsInDomain(name string) bool {
	return desk.DescribeDomain() == string(normalizeName(name))
}

func countMembers(members []roster.Member) (activeCount, relayCount int) {
	for _, member := range members {
		if !member.IsRevoked {
			activeCount++
		}
		if member.IsRelay {
			relayCount++
		}
	}
	return activeCount, relayCount
}

func countPublicRelays(members []roster.Member) (count int) {
	for _, member := range members {
		if member.IsPublicRelay() {
			count++
		}
	}
	return count
}

// publish signs a roster if the registry differs from the network's newest, and
// writes it to the directory node's roster_file once listChanges has succeeded. Otherwise it returns errUnchanged.
// An activationDelay of 0 selects the default for the network's size.
func (operator *Operator) publish(now time.Time, activationDelay time.Duration, offers *rotation.Queue, listChanges func() error) (signed *roster.Roster, err error) {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return nil, err
	}
	var readmission Readmission
	var batch rotation.Batch
	var ownBranch *roster.RevocationBranch
	err = operator.update(func(registry *registry) error {
		if err := operator.checkIsExamined(registry.Network, newest); err != nil {
			return err
		}
		desks, err := registry.listDesks()
		if err != nil {
			return err
		}
		registry.recordUnconfirmedInvitations(desks)
		members := registry.convertDesks(desks)
		activeCount, relayCount := countMembers(members)
		if err := registry.checkCanSign(countPublicRelays(members)); err != nil {
			return err
		}
		examinedRevision := operator.examinedRevision.Load()
		isIsolated := operator.isIsolated.Load() || examinedRevision != 0 && examinedRevision <= registry.RestoredRevision
		if !registry.IsRestored && !isIsolated {
			if err := registry.markRevocationsPublished(desks); err != nil {
				return err
			}
		}
		if newest != nil {
			batch = offers.TakeBatch(newest, time.Now())
			if err := registry.applyOffers(batch, members); err != nil {
				return err
			}
		}
		readmission = registry.Readmission
		mayLackRosters := registry.mayLackUnspreadRosters()
		ownBranch = registry.recordRevocations(newest, members, operator.ownBranch.Load())
		header := registry.startHeader(newest, isIsolated, operator.unknownSerials.Load())
		if header.Parameters, err = operator.chooseParameters(registry.Network, activeCount, relayCount, newest); err != nil {
			return err
		}
		operator.omittedTreeRateCount.Store(int64(omitExcessTreeRates(members, header, operator.listTokenIssuers(newest))))
		if newest != nil {
			if registry.isPublished(newest) && !operator.areGrantsOutdated(newest) && !isPostdated(newest, now, activationDelay) && hasContent(newest, header.Parameters, members) {
				return errUnchanged
			}
			registry.setActivation(&header, newest, now, chooseActivationDelay(activationDelay, activeCount))
		}
		if newest == nil || newest.Serial != registry.Serial {
			registry.PublishedAt = time.Time{} // That roster was never written.
		}
		if header.TokenKey, err = chooseTokenKey(now, registry.PublishedAt, newest, members, operator.listTokenIssuers(newest)); err != nil {
			return err
		}
		if signed, err = registry.getSigner().Sign(header, members); err == nil && newest != nil {
			err = newest.CheckUpdate(signed.Certificate())
		}
		if err != nil {
			return err
		}
		registry.Serial, registry.RosterDigest, registry.NeedsRoster = header.Serial, digestRoster(signed), false
		registry.RelayCount, registry.Listing.IsDue = relayCount, true
		operator.recordRelayCounts(registry, signed, newest, mayLackRosters)
		if registry.PublishedAt = now.UTC(); !registry.IsRestored {
			registry.FirstSkippedSerial, registry.HeldGenerations, registry.NewlySetNames = 0, nil, nil
		}
		return nil
	})
	if err != nil {
		offers.RestoreBatch(newest, batch)
		return nil, err
	}
	operator.ownBranch.Store(ownBranch)
	if err := listChanges(); err != nil {
		return nil, err
	}
	operator.signedSerial.Store(signed.Serial)
	if err = operator.writeRoster(signed); err != nil || readmission.Serial == 0 {
		return signed, err
	}
	return signed, operator.update(func(registry *registry) error {
		if registry.Readmission == readmission {
			registry.Readmission.Serial = 0
		}
		return nil
	})
}

// checkIsExamined returns an error if network lacks newest, or has a signing key that the next poll has yet to examine.
func (operator *Operator) checkIsExamined(network Network, newest *roster.Roster) error {
	if network.lacksRoster(newest) {
		return newUnknownRosterError(newest.Serial)
	}
	if examined := operator.examinedKey.Load(); examined != nil && examined.Key != network.Delegation.Key {
		return errUnchanged
	}
	return nil
}

// isPublished reports whether newest is the registry's last roster, and no event has asked for another.
func (registry *registry) isPublished(newest *roster.Roster) bool {
	return newest.Serial == registry.Serial && newest.Serial >= registry.MinSerial && !registry.NeedsRoster && registry.Readmission.Serial == 0 &&
		newest.Revocations.GetHead() == registry.Revocations.GetHead()
}

// startHeader returns the next roster's header with its serials and seed. newest and unknownSerials may be nil.
func (registry *registry) startHeader(newest *roster.Roster, isIsolated bool, unknownSerials *roster.SerialRange) roster.Header {
	// The seed is drawn here, after the keys are fixed, so no key can be chosen for its pools.
	header := roster.Header{Serial: registry.allocateSerial(isIsolated), Seed: drawSeed(), Revocations: registry.Revocations}
	// A new signing key skips serials, which the network may have used since the roster of the recovery.
	if readmission := registry.Readmission; readmission.Serial == 0 {
		registry.Readmission.ReplacedSerials = roster.SerialRange{}
		if newest != nil && newest.Serial < registry.MinSerial {
			header.PreviousSerial = newest.Serial
		}
		if unknownSerials != nil {
			header.UnknownSerials = *unknownSerials
		}
	} else if readmission.Serial+1 < registry.MinSerial && readmission.ReplacedSerials == (roster.SerialRange{}) {
		header.UnknownSerials = roster.SerialRange{Start: readmission.Serial + 1, End: registry.MinSerial}
	}
	return header
}

// markRevocationsPublished clears IsNewlyRevoked, so that a snapshot does not apply it to a later key.
// The registry must be known to be current. It takes all desks, and sets NeedsRoster, without which publish would store nothing.
func (registry *registry) markRevocationsPublished(desks []*Desk) (err error) {
	hasUnnamedMembers := CountUnnamedMembers(desks) > 0
	for _, desk := range desks {
		if err == nil && desk.IsNewlyRevoked && (desk.Entry != nil || !hasUnnamedMembers) {
			desk.IsNewlyRevoked, registry.NeedsRoster = false, true
			err = registry.putDesk(desk)
		}
	}
	return err
}

// checkCanSign returns why no roster with relayCount public relays can be signed, or nil.
func (network Network) checkCanSign(relayCount int) error {
	switch {
	case network.Serial >= network.Delegation.MaxSerial, network.IsRangeShared:
		return errKeyRetired
	case relayCount < roster.MinRelayCount:
		return fmt.Errorf("the network needs %d relays and has %d; more desks must join as relays with an open port and start their nodes", roster.MinRelayCount, relayCount)
	}
	return nil
}

// isPostdated reports whether newest, which may be nil, takes effect later than a roster that is
// published at now would. A wrong clock or a longer delay has then set its time.
func isPostdated(newest *roster.Roster, now time.Time, activationDelay time.Duration) bool {
	return newest != nil && desk.GetActivationTime(newest.Header).Sub(now) >
		chooseActivationDelay(activationDelay, newest.ActiveCount())+roster.ToDuration(newest.Parameters.RoundMs)+maxTimeError
}

var errUnknownRoster = errors.New("it was restored from a backup, or its signing key was stolen; " +
	"see \"treecast operator recover --help\"")

func newUnknownRosterError(serial uint64) error {
	return fmt.Errorf("the network has roster %d, which this registry did not sign: %w", serial, errUnknownRoster)
}

func chooseActivationDelay(configured time.Duration, memberCount int) time.Duration {
	return cmp.Or(configured, roster.GetActivationDelay(memberCount))
}

func hasContent(signed *roster.Roster, parameters roster.Parameters, members []roster.Member) bool {
	if signed.MemberCount() != len(members) || !reflect.DeepEqual(signed.Parameters, parameters) {
		return false
	}
	for index, member := range members {
		if signed.Member(roster.Index(index)) != member {
			return false
		}
	}
	return true
}
