// Package availability lets senders avoid relays that are offline. Relays send
// heartbeats to the roster's directory member, which signs a short-lived bitmap
// of the absent ones. The bitmap spreads by gossip.
//
// The bitmap only steers a sender's own sampling. Relays check cells against the
// schedule alone, so nodes with different bitmaps, or none, still work together.
package availability

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/roster"
)

// FormatVersion is the version of the bitmap encoding:
//
//	version(1) serial(8) one bit per member, lowest bit first signature(64)
const FormatVersion = 1

const prefixSize = 1 + 8

// Bitmap is a verified list of absent relays. It is immutable.
type Bitmap struct{ encoded []byte }

// SignBitmap returns the bitmap of the relays for which isAbsent holds.
func SignBitmap(members *roster.Roster, key ed25519.PrivateKey, issuedAt clock.Network, isAbsent func(roster.Index) bool) *Bitmap {
	encoded := binary.BigEndian.AppendUint64([]byte{FormatVersion}, uint64(issuedAt)/uint64(time.Second))
	encoded = append(encoded, make([]byte, (members.MemberCount()+7)/8)...)
	for rank := range members.RelayCount() {
		if relay := members.Relay(rank); isAbsent(relay) {
			encoded[prefixSize+relay/8] |= 1 << (relay % 8)
		}
	}
	return &Bitmap{append(encoded, ed25519.Sign(key, buildSignedInput(members, encoded))...)}
}

// ParseBitmap verifies that the roster's directory signed encoded. The Bitmap
// refers to encoded, which must not change afterwards.
func ParseBitmap(members *roster.Roster, encoded []byte) (*Bitmap, error) {
	signedSize := len(encoded) - ed25519.SignatureSize
	if signedSize < prefixSize || encoded[0] != FormatVersion {
		return nil, fmt.Errorf("%d bytes are not an availability bitmap of format version %d", len(encoded), FormatVersion)
	}
	directory, exists := members.Directory()
	if !exists {
		return nil, errors.New("the roster has no directory")
	}
	key := members.Member(directory).Keys.Identity
	if !ed25519.Verify(key[:], buildSignedInput(members, encoded[:signedSize]), encoded[signedSize:]) {
		return nil, errors.New("availability bitmap signature is invalid")
	}
	return &Bitmap{encoded}, nil
}

func buildSignedInput(members *roster.Roster, signed []byte) []byte {
	network := members.NetworkID()
	return slices.Concat([]byte("treecast availability"), network[:], signed)
}

// Serial returns the second of network time in which the bitmap was issued.
func (bitmap *Bitmap) Serial() uint64 { return binary.BigEndian.Uint64(bitmap.encoded[1:]) }

// Bytes returns the encoding. The caller must not modify it.
func (bitmap *Bitmap) Bytes() []byte { return bitmap.encoded }

// IsAbsent reports whether the directory has not heard from member.
func (bitmap *Bitmap) IsAbsent(member roster.Index) bool {
	bits := bitmap.encoded[prefixSize : len(bitmap.encoded)-ed25519.SignatureSize]
	return int(member/8) < len(bits) && bits[member/8]&(1<<(member%8)) != 0
}
