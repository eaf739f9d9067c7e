// Package availability lets senders avoid relays that are offline or drop cells.
// The directory that the chain names as the monitor measures the relays (package monitor) and signs a
// bitmap of those to leave out, which spreads by gossip.
//
// The bitmap only steers a sender's own sampling. Relays check cells against the
// schedule alone, so nodes with different bitmaps, or none, still work together.
package availability

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// FormatVersion is the version of the bitmap encoding:
//
//	version(1) rank(28) hop success(1) quiet flag(1) excluded count(4) Credential, one bit per member, lowest bit first signature(64)
const FormatVersion = 3

const (
	hopSuccessOffset    = 1 + rankSize
	quietOffset         = hopSuccessOffset + 1
	excludedCountOffset = quietOffset + 1
	credentialOffset    = excludedCountOffset + 4
)

var prefixSize = credentialOffset + credentialSize

// Bitmap is a verified list of absent relays. It is immutable.
type Bitmap struct{ encoded []byte }

// Findings are the contents of a Bitmap.
type Findings struct {
	Credential Credential
	IssuedAt   clock.Network
	// Absent lists the relays to leave out. ExcludedCount of them are online but failed
	// path probes.
	Absent        []roster.Index
	ExcludedCount int
	// HopSuccess is that of the path probes, in the scale of wire.Status.
	HopSuccess uint8
	// IsQuiet: the network carries so few broadcasts that it skips rounds.
	IsQuiet bool
}

// SignBitmap returns the bitmap of findings.
func SignBitmap(members *roster.Roster, key ed25519.PrivateKey, findings Findings) *Bitmap {
	signedRank := findings.Credential.buildRank(getSecond(findings.IssuedAt))
	encoded := append(append([]byte{FormatVersion}, signedRank[:]...), findings.HopSuccess, 0)
	if findings.IsQuiet {
		encoded[quietOffset] = 1
	}
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(findings.ExcludedCount))
	encoded, _ = binary.Append(encoded, binary.BigEndian, &findings.Credential) // Its size is fixed.
	encoded = append(encoded, make([]byte, (members.MemberCount()+7)/8)...)
	for _, relay := range findings.Absent {
		encoded[prefixSize+int(relay/8)] |= 1 << (relay % 8)
	}
	return &Bitmap{append(encoded, ed25519.Sign(key, buildSignedInput(members, buildClaim(encoded)))...)}
}

// VerifyBitmap checks that a monitor has signed bitmap.
func (tracker *Tracker) VerifyBitmap(bitmap *Bitmap) error {
	var credential Credential
	_, _ = binary.Decode(bitmap.encoded[credentialOffset:], binary.BigEndian, &credential) // ParseUnverified has checked the size.
	if credential.buildRank(bitmap.Serial()) != bitmap.getRank() {
		return errors.New("the availability bitmap's epoch, height or signer differs from its checkpoint's")
	}
	if !tracker.isDirectory(bitmap.Signer()) {
		return errUnknownDirectory
	}
	if err := credential.verify(tracker.Roster.NetworkID(), tracker.Epoch); err != nil {
		return err
	}
	return tracker.verifyCertificate(new(bitmap.buildCertificate()))
}

// ParseUnverified checks no signature. The Bitmap refers to encoded, which must not change afterwards.
func ParseUnverified(encoded []byte) (*Bitmap, error) {
	if len(encoded) < prefixSize+ed25519.SignatureSize || encoded[0] != FormatVersion {
		return nil, fmt.Errorf("%d bytes are not an availability bitmap of format version %d", len(encoded), FormatVersion)
	}
	return &Bitmap{encoded}, nil
}

// Serial returns the second of network time in which the bitmap was issued.
func (bitmap *Bitmap) Serial() uint64 {
	return binary.BigEndian.Uint64(bitmap.encoded[1+rankSerialOffset:])
}

// Signer returns the monitor that issued the bitmap.
func (bitmap *Bitmap) Signer() roster.Index { return bitmap.getRank().getSigner() }

func (bitmap *Bitmap) getRank() rank { return rank(bitmap.encoded[1:]) }

// GetActivation returns the time from which senders use the bitmap.
func (bitmap *Bitmap) GetActivation() clock.Network {
	return clock.Network(bitmap.Serial() * uint64(time.Second)).Add(ActivationDelay)
}

// Bytes returns the encoding. The caller must not modify it.
func (bitmap *Bitmap) Bytes() []byte { return bitmap.encoded }

// HopSuccess returns Findings.HopSuccess.
func (bitmap *Bitmap) HopSuccess() uint8 { return bitmap.encoded[hopSuccessOffset] }

// IsQuiet reports whether bitmap is current at now and has Findings.IsQuiet. So the network
// returns to its full pace when the directory is down.
func (bitmap *Bitmap) IsQuiet(now clock.Network) bool {
	return bitmap.IsCurrent(now) && bitmap.encoded[quietOffset] != 0
}

// ExcludedCount returns Findings.ExcludedCount.
func (bitmap *Bitmap) ExcludedCount() int {
	return int(min(binary.BigEndian.Uint32(bitmap.encoded[excludedCountOffset:]), roster.MaxMemberCount))
}

// Absence returns the relays to leave out, which is none if bitmap is nil.
func (bitmap *Bitmap) Absence() schedule.Absence {
	if bitmap == nil {
		return nil
	}
	return bitmap.encoded[prefixSize : len(bitmap.encoded)-ed25519.SignatureSize]
}
