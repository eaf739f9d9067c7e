package availability

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// A directory that gave each node a bitmap of its own could tell from a route who drew
// it. Every bitmap crosses every link, so two different ones of one second meet. Their
// certificates are a proof that spreads like a bitmap and makes every node ignore that directory.
// It never expires, because the directory chooses the serial, and so would choose the expiry.
//
//	marker(1) twice { serial(8) SHA-256 of the bitmap before its signature(32) signature(64) }
const (
	conflictMarker  = 2
	claimSize       = 8 + sha256.Size
	certificateSize = claimSize + ed25519.SignatureSize
	conflictSize    = 1 + 2*certificateSize
)

// certificate is the directory's signature of a claim: a serial and a bitmap's digest.
type certificate [certificateSize]byte

// buildClaim takes a bitmap's encoding without its signature.
func buildClaim(unsigned []byte) []byte {
	digest := sha256.Sum256(unsigned)
	return slices.Concat(unsigned[1:hopSuccessOffset], digest[:])
}

func buildSignedInput(members *roster.Roster, claim []byte) []byte {
	network := members.NetworkID()
	return slices.Concat([]byte("treecast availability"), network[:], claim)
}

func (bitmap *Bitmap) buildCertificate() certificate {
	signedSize := len(bitmap.encoded) - ed25519.SignatureSize
	return certificate(append(buildClaim(bitmap.encoded[:signedSize]), bitmap.encoded[signedSize:]...))
}

func (signed *certificate) getSerial() uint64 { return binary.BigEndian.Uint64(signed[:]) }

func (signed *certificate) conflictsWith(other *certificate) bool {
	return signed.getSerial() == other.getSerial() && !slices.Equal(signed[:claimSize], other[:claimSize])
}

func (signed *certificate) verify(members *roster.Roster) error {
	key, exists := getDirectoryKey(members)
	if !exists {
		return errors.New("the roster has no directory")
	}
	if !ed25519.Verify(key[:], buildSignedInput(members, signed[:claimSize]), signed[claimSize:]) {
		return errors.New("availability bitmap signature is invalid")
	}
	return nil
}

func getDirectoryKey(members *roster.Roster) (keys.IdentityPublic, bool) {
	directory, exists := members.Directory()
	if !exists {
		return keys.IdentityPublic{}, false
	}
	return members.Member(directory).Keys.Identity, true
}

// conflict is a proof against the roster's directory.
type conflict struct{ first, second certificate }

// HasConflict reports whether the present directory has been caught.
func (tracker *Tracker) HasConflict() bool { return tracker.conflict != nil }

func (found *conflict) encode() []byte {
	return slices.Concat([]byte{conflictMarker}, found.first[:], found.second[:])
}

func parseConflict(encoded []byte) (conflict, error) {
	if len(encoded) != conflictSize {
		return conflict{}, fmt.Errorf("%d bytes are not a proof of conflicting availability bitmaps", len(encoded))
	}
	return conflict{first: certificate(encoded[1:]), second: certificate(encoded[1+certificateSize:])}, nil
}

// addConflict keeps found if it is a proof.
func (tracker *Tracker) addConflict(now clock.Network, found conflict) error {
	if !found.first.conflictsWith(&found.second) {
		return errors.New("the two availability certificates do not conflict")
	}
	if err := errors.Join(found.first.verify(tracker.Roster), found.second.verify(tracker.Roster)); err != nil {
		return err
	}
	if len(tracker.held) > 0 && !tracker.isUnready {
		tracker.incompleteUntil = now
	}
	tracker.conflict, tracker.held = &found, nil
	tracker.addedCount++
	return nil
}
