package message

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"treecast/internal/format/clock"
)

// ID identifies a message. It commits to every field except the signature and those that Message.Renew changes.
type ID [32]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, fmt.Errorf("a broadcast ID has %d hexadecimal digits", 2*len(ID{}))
	}
	return ID(decoded), nil
}

// Tag names a channel. It commits to the channel's key and first message.
type Tag [32]byte

// String returns the tag in hexadecimal.
func (tag Tag) String() string { return hex.EncodeToString(tag[:]) }

// Hour counts whole hours of network time since the Unix epoch. It is the only
// time that a message carries.
type Hour uint32

// GetHour returns the hour that contains t.
func GetHour(t clock.Network) Hour { return Hour(max(t, 0) / clock.Network(time.Hour)) }

// Start returns the first instant of the hour.
func (hour Hour) Start() clock.Network { return clock.Network(hour) * clock.Network(time.Hour) }

// Fingerprint is a message's hour and the first 128 bits of its ID: all that is
// needed to compute the message's Key for any salt.
type Fingerprint struct {
	Hour      Hour
	High, Low uint64
}

// NewFingerprint returns the fingerprint of the message with this hour and ID.
func NewFingerprint(hour Hour, id ID) Fingerprint {
	return Fingerprint{hour, binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(id[8:])}
}

// Salt is a random value that each node chooses for its own ShortIDs, so that a
// collision found for one node is useless against any other.
type Salt uint64

// ShortID is the salted 64-bit abbreviation of an ID that is announced.
type ShortID uint64

// Key is how one node identifies a message. Two messages of one hour share a
// Key with probability 2^-64.
type Key struct {
	Hour  Hour
	Short ShortID
}

// Key returns the message's key at the node that chose salt. The ID is already
// a SHA-256 output, so a linear universal hash is enough to apply the salt.
func (fingerprint Fingerprint) Key(salt Salt) Key {
	return Key{fingerprint.Hour, ShortID(fingerprint.High + (uint64(salt)|1)*fingerprint.Low)}
}
