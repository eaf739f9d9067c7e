// Package rotation replaces the onion keys of relays, so that a seized relay cannot
// open the cells that were recorded earlier.
//
// A relay draws its next key at random and offers the public half to the operator
// (keyring.go), who lists it in a roster update (queue.go). When that roster is in
// force the relay erases the previous key. The roster is the only source of keys,
// so all senders use the same ones.
package rotation

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// updatesPerLifetime is the most roster updates that rotation causes in one key lifetime.
const updatesPerLifetime = 24

// GetUpdateInterval returns the least time between two rotation updates.
func GetUpdateInterval(parameters roster.Parameters) time.Duration {
	return GetLifetime(parameters) / updatesPerLifetime
}

// GetLifetime returns the age by which a relay has offered its next key.
func GetLifetime(parameters roster.Parameters) time.Duration {
	return time.Duration(parameters.OnionKeyLifetimeS) * time.Second
}

// Offer asks the operator to list Next in place of Listed. Naming Listed makes an
// offer from an outdated roster or an old disk void.
type Offer struct {
	Listed keys.OnionPublic `json:"listed"`
	Next   keys.OnionPublic `json:"next"`
	// IsKeyMissing: the relay forwards no cells until Next is in force.
	IsKeyMissing bool `json:"key_missing"`
}

// Keyring is a member's durable onion keys. A zero private key is absent.
type Keyring struct {
	// Listed is the member's key in the newest roster that it has seen in force. It
	// first saw that key at ListedAt, in the roster with ListedSerial, or never if that is 0.
	Listed       keys.OnionPublic
	ListedSerial uint64
	ListedAt     clock.Network
	// Current is the private half of Listed. A restored key file may lack it.
	Current keys.OnionPrivate
	// Next is drawn when a rotation is due, and stored before it is offered.
	Next keys.OnionPrivate
}

// NewKeyring returns the Keyring of a new member.
func NewKeyring(first keys.OnionPrivate) Keyring {
	return Keyring{Listed: first.Public(), Current: first}
}

// FindPrivate returns the private half of public, or the zero key.
func (keyring Keyring) FindPrivate(public keys.OnionPublic) keys.OnionPrivate {
	for _, private := range []keys.OnionPrivate{keyring.Current, keyring.Next} {
		if private.Public() == public {
			return private
		}
	}
	return keys.OnionPrivate{}
}

// Follow returns the Keyring once the roster with this serial is in force and lists
// the key listed. That erases every other key, unless the roster is outdated, as
// roster_file is for a node that has lost its data directory.
func (keyring Keyring) Follow(now clock.Network, serial uint64, listed keys.OnionPublic) Keyring {
	if serial <= keyring.ListedSerial || listed == keyring.Listed && keyring.ListedSerial != 0 {
		return keyring
	}
	return Keyring{Listed: listed, ListedSerial: serial, ListedAt: now, Current: keyring.FindPrivate(listed)}
}

// IsMissingKey reports whether the member cannot open the cells that are sealed to it.
func (keyring Keyring) IsMissingKey() bool { return keyring.Current == keys.OnionPrivate{} }

// IsDue reports whether a relay should offer its next key. The age at which it does
// is uniform from half of lifetime to all of it, so that relays that were admitted
// together spread over many updates. A clock that was far ahead does not delay it.
func (keyring Keyring) IsDue(now clock.Network, lifetime time.Duration) bool {
	dueAge := lifetime/2 + lifetime/2/256*time.Duration(keyring.Listed[1])
	return keyring.IsMissingKey() || now.Sub(keyring.ListedAt).Abs() >= dueAge
}

// GetOffer returns the offer of Next.
func (keyring Keyring) GetOffer() Offer {
	return Offer{keyring.Listed, keyring.Next.Public(), keyring.IsMissingKey()}
}
