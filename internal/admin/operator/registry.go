package operator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"go.etcd.io/bbolt"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

const (
	registryVersion = 1
	// lockTimeout is how long a transaction waits for another process's.
	lockTimeout = time.Minute
)

// The registry's buckets.
var (
	networkBucket = []byte("network") // one Network in JSON, under the bucket's own name
	deskBucket    = []byte("desks")   // Desk in JSON, by normalized name
	// claimBucket maps an invitation's digest, a public key or a relay's address to
	// the name of the desk that last had it. Nothing is removed, so no key is ever listed twice.
	claimBucket = []byte("claims")
	bucketNames = [][]byte{networkBucket, deskBucket, claimBucket}
)

// Network is the registry's record of the network as a whole.
type Network struct {
	Version int `json:"version"`
	// Revision counts the changes of the registry.
	Revision uint64 `json:"revision"`
	// JoinCount counts the revisions that only stored a join, Listing or FirstUnspreadIndex, which changes no roster.
	JoinCount uint64              `json:"join_count,omitempty"`
	Addresses Addresses           `json:"addresses"`
	Operator  keys.OperatorPublic `json:"operator"`

	// The signing key may sign the serials from MinSerial to Delegation.MaxSerial.
	SigningSeed [keys.Size]byte   `json:"signing_seed"`
	Delegation  roster.Delegation `json:"delegation"`
	MinSerial   uint64            `json:"min_serial"`
	// IsRangeShared: another key may sign these serials too, so the signing key must be replaced.
	IsRangeShared bool `json:"range_shared,omitempty"`
	// PreviousSigningSeed and EarlierSigningSeeds certify names while a roster of their key is in force.
	PreviousSigningSeed [keys.Size]byte   `json:"previous_signing_seed,omitzero"`
	EarlierSigningSeeds [][keys.Size]byte `json:"earlier_signing_seeds,omitempty"`
	// IsRetiredKeyStolen: unknown rosters below MinSerial are a thief's, and not those of a standby.
	IsRetiredKeyStolen bool `json:"retired_key_stolen,omitempty"`
	// Serial is the highest one used. It is stored before its roster is written, so
	// that no crash makes two rosters share a serial.
	Serial uint64 `json:"serial"`
	// RosterDigest identifies the roster with Serial. It is empty if that is unknown.
	RosterDigest string `json:"roster_digest,omitempty"`
	// PublishedAt is when that roster was signed, or the zero value if that is unknown.
	PublishedAt time.Time `json:"published_at,omitzero"`
	// RelayCount is the number of relays in that roster, or 0 if that is unknown.
	RelayCount int `json:"relay_count,omitempty"`
	// RelayCounts are those of the earlier rosters, of which the directory node keeps only the last.
	RelayCounts appointment.RelayCounts `json:"relay_counts,omitempty"`
	// RelayCountsSerial is that of a roster before which RelayCounts is complete.
	RelayCountsSerial uint64 `json:"relay_counts_serial,omitempty"`
	// NeedsRoster: a roster is due even if its content is unchanged. Its serial shows an
	// earlier copy of the registry that it lacks a change, such as a cancelled invitation.
	NeedsRoster bool `json:"needs_roster,omitempty"`
	// Listing has the versions by which the chain orders the changes.
	Listing Listing `json:"listing,omitzero"`
	// Revocations are those that the desks include.
	Revocations roster.RevocationLog `json:"revocations,omitzero"`
	// EarlierBranches are those of all earlier values of Revocations.
	EarlierBranches []roster.RevocationBranch `json:"earlier_branches,omitempty"`
	// NameKey hides the names in Revocations. It follows from the signing key at the first read, so that copies of an earlier release agree.
	NameKey [sha256.Size]byte `json:"name_key,omitzero"`
	// PendingCancellations are the arguments of the next roster's calls to roster.RevocationLog.AddCancellation.
	PendingCancellations [][]byte `json:"pending_cancellations,omitempty"`
	// IsAlone: the operator has confirmed that no majority of the relays runs. The service clears it,
	// and ignores it after AloneExpiry, because it may then come from a snapshot.
	IsAlone     bool      `json:"alone,omitempty"`
	AloneExpiry time.Time `json:"alone_expiry,omitzero"`

	// IsRestored: the registry may lack later changes, and Recover has not run since.
	IsRestored bool `json:"restored,omitempty"`
	// RestoredRevision is the Revision at which the registry was last recovered, or found to be a backup or a copy.
	RestoredRevision uint64 `json:"restored_revision,omitempty"`
	// NeedsSerialGap: another copy of the registry may have used the serials after Serial.
	NeedsSerialGap bool `json:"needs_serial_gap,omitempty"`
	// FirstSkippedSerial starts the serials that a rotation has skipped while IsRestored, or that Recover
	// has adopted from another key, or is 0. A key that is newer than the backup may have signed them.
	FirstSkippedSerial uint64 `json:"first_skipped_serial,omitempty"`
	// HeldGenerations are the ranges above FirstSkippedSerial whose keys this registry has held and retired.
	HeldGenerations []uint64 `json:"held_generations,omitempty"`
	// Readmission describes the last Recover, if members refused the directory node then.
	Readmission Readmission `json:"readmission,omitzero"`
	// UndoActivation is when the last roster that followed a stolen key's takes effect.
	UndoActivation time.Time `json:"undo_activation,omitzero"`
	// AwaitsReadmittedRelays: an undo has left too few relays, and no later roster has spread. Readmitted ones
	// know only the directory node's present key, so RotateDirectoryKey only sets IsDirectoryKeyDue.
	AwaitsReadmittedRelays bool `json:"awaits_readmitted_relays,omitempty"`
	IsDirectoryKeyDue      bool `json:"directory_key_due,omitempty"`
	// HasUnconfirmedInvitations: a desk may have IsInvitationUnconfirmed.
	HasUnconfirmedInvitations bool `json:"unconfirmed_invitations,omitempty"`

	// ServiceBootID is the host's boot ID from the start of the service until its clean stop, and otherwise empty.
	ServiceBootID string `json:"service_boot_id,omitempty"`
	// ActivationDelay is that of the service's last start.
	ActivationDelay time.Duration `json:"activation_delay_ns,omitempty"`

	// MemberCount is the number of roster indexes that are assigned.
	MemberCount int `json:"member_count"`
	// FirstUnspreadIndex starts the indexes that the relays are not known to have, or is 0 until one is assigned after the first roster.
	FirstUnspreadIndex roster.Index `json:"first_unspread_index,omitempty"`
	// MoveCount counts the changes of a member's address.
	MoveCount uint64 `json:"move_count,omitempty"`
	// FounderNames are those of the first FounderCount desks that were invited.
	FounderNames []string `json:"founder_names,omitempty"`
	// Board has the operator's notices.
	Board NoticeBoard `json:"notice_board,omitzero"`
	// Overrides are the parameters that do not follow the defaults.
	Overrides []Override `json:"overrides"`
	// NewlySetNames are the parameters that were set while the registry awaited Recover, which keeps their values.
	NewlySetNames []string `json:"newly_set_names,omitempty"`
	// CheckedOverrides is digestOverrides at the last time that they passed checkAnonymity.
	CheckedOverrides string `json:"checked_overrides,omitempty"`
}

// registry is one transaction. Changes to Network are stored when it commits.
type registry struct {
	Network
	transaction *bbolt.Tx
	// isSnapshot: the files may be an earlier state, and no stored change has recorded that yet.
	isSnapshot bool
	// keyByFoldedName indexes deskBucket. It is nil until findDeskByName needs it.
	keyByFoldedName map[string]string
	// namesBySkeleton is nil until reserveName needs it.
	namesBySkeleton map[string]string
}

// createRegistry builds the file under another name, so that it never exists empty.
func (operator *Operator) createRegistry(network Network, fill func(*registry) error) error {
	draftFile := operator.getPath(registryFileName + ".draft")
	_ = os.Remove(draftFile)
	defer os.Remove(draftFile)
	database, err := bbolt.Open(draftFile, config.SecretFileMode, nil)
	if err != nil {
		return err
	}
	err = errors.Join(database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range bucketNames {
			if _, err := transaction.CreateBucket(name); err != nil {
				return err
			}
		}
		return (&registry{Network: network, transaction: transaction}).applyChange(fill)
	}), database.Close())
	if err != nil {
		return err
	}
	content, err := os.ReadFile(draftFile)
	if err != nil {
		return err
	}
	operator.renewStamp()
	return diskio.WriteFileAtomically(operator.getPath(registryFileName), content, config.SecretFileMode)
}

// view runs read on a consistent state.
func (operator *Operator) view(read func(*registry) error) error {
	return operator.transact(false, read)
}

// update stores all that change does durably, or nothing if it returns an error.
func (operator *Operator) update(change func(*registry) error) error {
	if err := operator.checkOwner(); err != nil {
		return err
	}
	return operator.transact(true, func(registry *registry) error { return registry.applyChange(change) })
}

func (registry *registry) applyChange(change func(*registry) error) error {
	if err := change(registry); err != nil {
		return err
	}
	registry.Revision++
	encoded, err := encodeRecord(&registry.Network)
	if err != nil {
		return err
	}
	return registry.transaction.Bucket(networkBucket).Put(networkBucket, encoded)
}

// transact holds the file, and so its lock, for one transaction only.
func (operator *Operator) transact(isWritable bool, run func(*registry) error) error {
	operator.mutex.Lock()
	defer operator.mutex.Unlock()
	var changed Network
	return operator.runTransaction(isWritable, func(opened *registry) error {
		isRolledBack, err := operator.isRolledBack(opened.Revision)
		if err == nil && isRolledBack && isWritable {
			err = opened.markRestored()
		}
		if err == nil && operator.mayBeSnapshot(opened.Network) {
			err = opened.markSnapshot()
		}
		if err != nil {
			return err
		}
		opened.IsRestored = opened.IsRestored || isRolledBack
		operator.loadedNetwork.Store(new(opened.Network))
		if err := run(opened); err != nil || !isWritable {
			return err
		}
		changed = opened.Network
		return operator.prepareRevision(opened.Revision)
	}, func() {
		operator.loadedNetwork.Store(&changed)
		operator.recordRevision()
		operator.renewStamp()
	})
}

func (registry *registry) readNetwork() error {
	for _, name := range bucketNames {
		if registry.transaction.Bucket(name) == nil {
			return fmt.Errorf("%w: it has no bucket %q", errDamaged, name)
		}
	}
	if err := decodeRecord(registry.transaction.Bucket(networkBucket).Get(networkBucket), &registry.Network); err != nil {
		return err
	}
	registry.Revocations.IsPresent = true // An earlier release has stored none.
	if registry.NameKey == [sha256.Size]byte{} {
		registry.NameKey = sha256.Sum256(append([]byte("treecast name key"), registry.SigningSeed[:]...))
	}
	if registry.Version != registryVersion {
		return fmt.Errorf("%s has format version %d; this build reads version %d",
			registryFileName, registry.Version, registryVersion)
	}
	if registry.MemberCount < 0 || registry.MemberCount > roster.MaxMemberCount {
		return fmt.Errorf("%w: it has %d members", errDamaged, registry.MemberCount)
	}
	return nil
}

// ReadNetwork returns the network's record.
func (operator *Operator) ReadNetwork() (network Network, err error) {
	err = operator.view(func(registry *registry) error {
		network = registry.Network
		return nil
	})
	return network, err
}

// findDesk returns nil if no desk has this name.
func (registry *registry) findDesk(name string) (*Desk, error) {
	if !utf8.ValidString(name) {
		return nil, newEncodingError("name", name)
	}
	key := normalizeName(name)
	encoded := registry.transaction.Bucket(deskBucket).Get(key)
	if encoded == nil {
		return nil, nil
	}
	return decodeDesk(key, encoded)
}

// findDeskByName is findDesk for a user's input, which may differ from the stored key as foldName permits. An exact
// key has priority, because earlier releases stored such names as separate desks. It does not find a desk
// that this transaction has added under another spelling.
func (registry *registry) findDeskByName(name string) (*Desk, error) {
	if desk, err := registry.findDesk(name); err != nil || desk != nil {
		return desk, err
	}
	if registry.keyByFoldedName == nil {
		registry.keyByFoldedName = map[string]string{}
		cursor := registry.transaction.Bucket(deskBucket).Cursor()
		for key, _ := cursor.First(); key != nil; key, _ = cursor.Next() {
			registry.keyByFoldedName[foldName(string(key))] = string(key)
		}
	}
	return registry.findDesk(registry.keyByFoldedName[foldName(name)])
}

func (registry *registry) getDesk(name string) (*Desk, error) {
	desk, err := registry.findDeskByName(name)
	if err == nil && desk == nil {
		err = fmt.Errorf("no desk is named %q; \"treecast operator list\" shows them all", name)
	}
	return desk, err
}

// findClaimant returns the desk that last had a value, or nil.
func (registry *registry) findClaimant(value []byte) (*Desk, error) {
	return registry.findDesk(string(registry.transaction.Bucket(claimBucket).Get(value)))
}

func (registry *registry) putClaim(value []byte, desk *Desk) error {
	return registry.transaction.Bucket(claimBucket).Put(value, []byte(desk.Name))
}

func (registry *registry) putDesk(desk *Desk) error {
	desk.IsContested = desk.IsContested && desk.IsUnconfirmed
	encoded, err := encodeRecord(desk)
	if err != nil {
		return err
	}
	return registry.transaction.Bucket(deskBucket).Put(normalizeName(desk.Name), encoded)
}

// listDesks returns all desks in the order of their names.
func (registry *registry) listDesks() (desks []*Desk, err error) {
	err = registry.transaction.Bucket(deskBucket).ForEach(func(key, encoded []byte) error {
		desk, err := decodeDesk(key, encoded)
		desks = append(desks, desk)
		return err
	})
	if err != nil {
		return nil, err
	}
	return desks, registry.checkIndexes(desks)
}

func decodeDesk(key, encoded []byte) (*Desk, error) {
	var desk Desk
	if err := decodeRecord(encoded, &desk); err != nil {
		return nil, err
	}
	if !bytes.Equal(normalizeName(desk.Name), key) {
		return nil, fmt.Errorf("%w: the desk %.100q is stored under another name", errDamaged, desk.Name)
	}
	return &desk, nil
}
