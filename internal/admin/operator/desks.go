package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
)

const maxFieldLength = 100

// Desk is the registry's record of one desk.
type Desk struct {
	Name  string `json:"name"`
	Email string `json:"email,omitempty"`
	// Domain names a failure domain. If it is empty, the relay's subnet is one.
	Domain        string `json:"domain,omitempty"`
	IsRelayBarred bool   `json:"relay_barred,omitempty"`
	// ExtraTreeRate is that of its roster.Member.
	ExtraTreeRate uint8 `json:"extra_tree_rate,omitempty"`
	// AdoptedDomain, if not nil, applies in place of Domain. It is from a roster, which has no names.
	AdoptedDomain *roster.Domain `json:"adopted_domain,omitempty"`

	// InvitationDigest is the SHA-256 of the latest invitation's secret, or nil.
	// EarlierDigests belong to the invitations that it repeats. All admit one key in total.
	InvitationDigest []byte    `json:"invitation_digest,omitempty"`
	EarlierDigests   [][]byte  `json:"earlier_digests,omitempty"`
	InvitationExpiry time.Time `json:"invitation_expiry,omitzero"`
	IsRedeemed       bool      `json:"redeemed,omitempty"`
	// InvitationRevision is the revision of the registry that issued the first of these invitations.
	InvitationRevision uint64 `json:"invitation_revision,omitempty"`
	// IsUnprinted: no import has confirmed that its output had one of these invitations.
	IsUnprinted bool `json:"unprinted,omitempty"`
	// IsInvitationUnconfirmed: a state that a snapshot has replaced may have cancelled these invitations and Joined.
	IsInvitationUnconfirmed bool `json:"invitation_unconfirmed,omitempty"`

	// Joined becomes Entry when its node first runs. Listing a relay before that would
	// count against the fault bound.
	Joined *Entry `json:"joined,omitempty"`
	// Entry is what rosters list at Index, or nil if the desk has no index yet.
	Entry     *Entry       `json:"entry,omitempty"`
	Index     roster.Index `json:"index,omitempty"`
	IsRevoked bool         `json:"revoked,omitempty"`
	// IsStandby: the service has demoted the relay, which rosters list as a standby.
	IsStandby bool `json:"standby,omitempty"`
	// AddressSerial is the least serial of a roster with Entry's address if the desk has moved, and otherwise 0.
	AddressSerial uint64 `json:"address_serial,omitempty"`
	// RetiredKeys are the identities of earlier entries, which no recovery lists again.
	RetiredKeys []keys.IdentityPublic `json:"retired_keys,omitempty"`
	// SerialBeforeEntry is the last serial that was used before Entry got its identity, or 0 if that is unknown.
	SerialBeforeEntry uint64 `json:"serial_before_entry,omitempty"`
	// RevisionBeforeEntry is Network.Revision at that time, or 0 if that is unknown.
	RevisionBeforeEntry uint64 `json:"revision_before_entry,omitempty"`
	// RelayCountBeforeEntry is Network.RelayCount at that time.
	RelayCountBeforeEntry int `json:"relay_count_before_entry,omitempty"`
	// WasRelayBeforeEntry: the desk was a relay at that time, with another key.
	WasRelayBeforeEntry bool `json:"relay_before_entry,omitempty"`
	// IsRoleUnknown: Entry is from a roster that revokes the desk, so its missing address says nothing.
	IsRoleUnknown bool `json:"role_unknown,omitempty"`
	// IsNewlyRevoked: the revocation is neither published nor from a backup, so it applies to any later key.
	IsNewlyRevoked bool `json:"newly_revoked,omitempty"`
	// IsRecovered: the desk got Index from a roster that the registry did not sign.
	IsRecovered bool `json:"recovered,omitempty"`
	// WasRevoked: Revoke has named the desk, which may have returned since.
	WasRevoked bool `json:"was_revoked,omitempty"`
	// IsCancellationLogged: the last Revoke of the desk has given it an ID in Network.Revocations.
	IsCancellationLogged bool `json:"cancellation_logged,omitempty"`
	// IsFromFork: the desk joined only at another copy of the registry, and may be one that this copy has revoked.
	IsFromFork bool `json:"from_fork,omitempty"`
	// IsUnconfirmed: Recover has left the desk revoked, and the operator has yet to decide on it. A
	// placeholder lacks its name, and any other desk differs from its entry in a roster that was undone.
	// A desk without Entry is not revoked here, but the roster may have evicted its revocation.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// IsContested accompanies IsUnconfirmed if another copy of the registry may have revoked the desk or retired its key.
	IsContested bool `json:"contested,omitempty"`
}

// Entry is a desk's public keys and, if it is a public relay, its verified address.
type Entry struct {
	Keys    enrollment.MemberKeys `json:"keys"`
	Address netip.AddrPort        `json:"address,omitzero"`
	// IsOutbound marks a relay without an address.
	IsOutbound bool `json:"outbound,omitempty"`
}

// State is a desk's stage.
type State string

// The stages of a desk.
const (
	StateInvited  State = "invited"
	StateExpired  State = "expired"
	StateJoined   State = "joined" // its node has not run yet
	StateMember   State = "member"
	StateRotating State = "rotating" // a member with an open invitation or a joined key
	StateRevoked  State = "revoked"
	// StateUnconfirmed is StateRevoked or StateExpired with Desk.IsUnconfirmed, or StateInvited or StateJoined with Desk.IsInvitationUnconfirmed.
	StateUnconfirmed State = "unconfirmed"
)

// GetState returns the desk's stage at now.
func (desk *Desk) GetState(now time.Time) State {
	isMember, isInvited := desk.isMember(), desk.hasOpenInvitation(now)
	switch {
	case isMember && (isInvited || desk.Joined != nil):
		return StateRotating
	case isMember:
		return StateMember
	case desk.hasUnconfirmedInvitation(now):
		return StateUnconfirmed
	case desk.Joined != nil:
		return StateJoined
	case isInvited:
		return StateInvited
	case desk.IsUnconfirmed:
		return StateUnconfirmed
	case desk.IsRevoked:
		return StateRevoked
	}
	return StateExpired
}

func (desk *Desk) hasOpenInvitation(now time.Time) bool {
	return desk.InvitationDigest != nil && !desk.IsRedeemed && now.Before(desk.InvitationExpiry)
}

// canBeAdmitted reports whether cancelInvitations would keep a key out.
func (desk *Desk) canBeAdmitted(now time.Time) bool {
	return desk.hasOpenInvitation(now) || desk.Joined != nil
}

func (desk *Desk) hasUnconfirmedInvitation(now time.Time) bool {
	return desk.IsInvitationUnconfirmed && desk.canBeAdmitted(now)
}

func (desk *Desk) listInvitationDigests() [][]byte {
	if desk.InvitationDigest == nil {
		return nil
	}
	return append(slices.Clone(desk.EarlierDigests), desk.InvitationDigest)
}

func (desk *Desk) hasInvitation(digest []byte) bool {
	return slices.ContainsFunc(desk.listInvitationDigests(), func(valid []byte) bool { return bytes.Equal(valid, digest) })
}

// cancelInvitations also cancels a join whose node has not run.
func (desk *Desk) cancelInvitations() {
	desk.InvitationDigest, desk.EarlierDigests, desk.Joined = nil, nil, nil
	desk.IsInvitationUnconfirmed = false
}

func (desk *Desk) isMember() bool { return desk.Entry != nil && !desk.IsRevoked }

// IsRelay reports whether rosters list the desk as a relay or a standby.
func (desk *Desk) IsRelay() bool {
	return desk.IsPublicRelay() || desk.isMember() && desk.Entry.IsOutbound
}

// IsPublicRelay is IsRelay for the relays with an address.
func (desk *Desk) IsPublicRelay() bool { return desk.isMember() && desk.Entry.Address.IsValid() }

func (desk *Desk) isDirectory() bool { return desk.Name == directoryName }

// normalizeName returns the key of a name in deskBucket, so its results must not change.
func normalizeName(name string) []byte {
	return norm.NFC.Bytes(bytes.ToLower([]byte(collapseSpaces(name))))
}

// foldName makes names equal that differ only in case, spacing or composition. Unlike normalizeName,
// it covers letters with two lower-case forms, such as the final sigma, the dotless i and the sharp s.
func foldName(name string) string {
	return string(norm.NFD.Bytes(cases.Fold().Bytes(bytes.ToUpper(normalizeName(name)))))
}

func collapseSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

func newEncodingError(field, text string) error {
	return fmt.Errorf("the %s %.100q is not UTF-8; set the encoding of the terminal or script to UTF-8", field, text)
}

// checkField keeps text from controlling a terminal or a spreadsheet.
func checkField(field, text string) error {
	isHidden := func(character rune) bool {
		return !unicode.IsGraphic(character) && !unicode.Is(unicode.Join_Control, character)
	}
	switch {
	case !utf8.ValidString(text):
		return newEncodingError(field, text)
	case utf8.RuneCountInString(text) > maxFieldLength:
		return fmt.Errorf("the %s %.20q... has more than %d characters", field, text, maxFieldLength)
	case strings.ContainsFunc(text, isHidden):
		return fmt.Errorf("the %s %q has a control character", field, text)
	case strings.IndexAny(text, "=+-@") == 0:
		return fmt.Errorf("the %s %q starts with %q, which a spreadsheet would run as a formula", field, text, text[:1])
	}
	return nil
}

// activateEntry makes entry the one that rosters list for desk.
func (registry *registry) activateEntry(desk *Desk, entry Entry) error {
	if desk.Entry == nil {
		if registry.MemberCount == roster.MaxMemberCount {
			return enrollment.NewRefusal("the network is full, with %d members", roster.MaxMemberCount)
		}
		desk.Index = roster.Index(registry.MemberCount)
		if registry.MemberCount++; registry.Serial != 0 {
			registry.FirstUnspreadIndex = cmp.Or(registry.FirstUnspreadIndex, desk.Index)
		}
	}
	registry.recordReplacement(desk)
	desk.retireKey(entry.Keys.Identity)
	desk.WasRelayBeforeEntry, desk.IsRoleUnknown = desk.IsRelay() && !desk.IsStandby, false
	desk.IsStandby, desk.AddressSerial = false, 0
	desk.Entry, desk.Joined, desk.SerialBeforeEntry = &entry, nil, registry.Serial
	desk.RevisionBeforeEntry, desk.RelayCountBeforeEntry = registry.Revision, registry.RelayCount
	desk.IsRevoked, desk.IsNewlyRevoked, desk.IsUnconfirmed = false, false, false
	return errors.Join(registry.claimEntry(desk, entry), registry.putDesk(desk))
}

// listClaims returns the values of an entry that no other desk may have.
func (entry Entry) listClaims() [][]byte {
	claims := [][]byte{entry.Keys.Identity[:], entry.Keys.Transport[:], entry.Keys.Onion[:]}
	if entry.Address.IsValid() {
		claims = append(claims, []byte(entry.Address.String()))
	}
	return claims
}

// claimEntry takes no other desk's claim for a transport or onion key. A relay can offer any
// bytes as its onion key, such as another member's identity key.
func (registry *registry) claimEntry(desk *Desk, entry Entry) error {
	err := registry.putClaim(entry.Keys.Identity[:], desk)
	for _, claim := range entry.listClaims() {
		if string(claim) == entry.Address.String() || registry.transaction.Bucket(claimBucket).Get(claim) == nil {
			err = errors.Join(err, registry.putClaim(claim, desk))
		}
	}
	return err
}

// ListDesks returns all desks in the order of their names.
func (operator *Operator) ListDesks() (desks []*Desk, err error) {
	err = operator.view(func(registry *registry) (err error) {
		desks, err = registry.listDesks()
		for _, desk := range desks {
			desk.IsInvitationUnconfirmed = desk.IsInvitationUnconfirmed || registry.isSnapshot
		}
		return err
	})
	return desks, err
}

// errRevocationIncomplete is wrapped by the one error after which Revoke has stored its change.
var errRevocationIncomplete = errors.New("the revocation is stored, but may be incomplete")

// Revoke shuts the named desks out and cancels their invitations, all or none.
func (operator *Operator) Revoke(names []string) error {
	var doubt error
	err := operator.update(func(registry *registry) error {
		var revoked []*Desk
		revokesRelay := false
		for _, name := range names {
			desk, err := registry.getDesk(name)
			if err != nil {
				return err
			}
			if desk.isDirectory() {
				return errors.New("the directory node cannot be revoked; replace its key with \"treecast operator rotate directory\"")
			}
			revoked, revokesRelay = append(revoked, desk), revokesRelay || desk.IsPublicRelay()
			registry.recordRevocation(desk)
			desk.IsRevoked, desk.WasRevoked, desk.IsNewlyRevoked, desk.IsUnconfirmed = true, true, true, false
			desk.cancelInvitations()
			if err := registry.putDesk(desk); err != nil {
				return err
			}
		}
		desks, err := registry.listDesks()
		if err != nil {
			return err
		}
		registry.recordUnconfirmedInvitations(desks)
		doubt = operator.checkRevocationIsComplete(registry.Network, revoked, desks)
		relayCount := countPublicRelays(registry.convertDesks(desks))
		if revokesRelay && registry.Serial != 0 && relayCount < roster.MinRelayCount {
			return fmt.Errorf("that would leave %d relays, and a network needs %d; admit another relay first",
				relayCount, roster.MinRelayCount)
		}
		return nil
	})
	if err == nil && doubt != nil {
		return fmt.Errorf("%w: %w", errRevocationIncomplete, doubt)
	}
	return err
}

// RotateDirectoryKey gives the directory node a new key from the next roster on. It refuses
// until the network has the previous rotation, because only a key that members accept can spread a roster.
func (operator *Operator) RotateDirectoryKey() error {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return err
	}
	hasCreatedKey := false
	err = operator.update(func(registry *registry) error {
		if err := operator.checkIsRecovered(registry, "recover would undo the new key"); err != nil {
			return err
		}
		directory, err := registry.getDesk(directoryName)
		if err != nil {
			return err
		}
		// The node saves the previous key before it renames the pending one.
		pending, err := config.ReadMemberKey(desk.GetPendingKeyFile(settings))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		_, previousErr := os.Stat(desk.GetPreviousSettings(settings).KeyFile)
		if err == nil && pending.Public().Identity == directory.Entry.Keys.Identity || !errors.Is(previousErr, fs.ErrNotExist) {
			return errors.New("the directory node's last new key is not in force in the network yet, and nothing was changed; " +
				"repeat the command once \"treecast operator status\" shows its roster in force")
		}
		if registry.IsDirectoryKeyDue = registry.AwaitsReadmittedRelays; registry.IsDirectoryKeyDue {
			return nil
		}
		hasCreatedKey = true
		return operator.replaceDirectoryKey(registry)
	})
	if err != nil && hasCreatedKey {
		operator.removeUnlistedDirectoryKey(settings)
	}
	return err
}

// removeUnlistedDirectoryKey removes a pending key that no transaction has stored, for which the node would wait forever.
func (operator *Operator) removeUnlistedDirectoryKey(settings config.Node) {
	_ = operator.view(func(registry *registry) error { // The next rotation replaces the file too.
		pending, err := config.ReadMemberKey(desk.GetPendingKeyFile(settings))
		if err != nil {
			return err
		}
		identity := pending.Public().Identity
		if claimant, err := registry.findClaimant(identity[:]); err != nil || claimant != nil {
			return err
		}
		return os.Remove(desk.GetPendingKeyFile(settings))
	})
}

func (operator *Operator) replaceDirectoryKey(registry *registry) error {
	directory, err := registry.getDesk(directoryName)
	if err != nil {
		return err
	}
	member, err := operator.createDirectoryKey()
	if err != nil {
		return err
	}
	return registry.activateEntry(directory, Entry{Keys: enrollment.MemberKeys(member.Public()), Address: registry.Addresses.Directory})
}

// IsDirectoryName reports whether name is the directory node's.
func IsDirectoryName(name string) bool { return foldName(name) == directoryName }
