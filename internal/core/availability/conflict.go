package availability

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// A directory that gave each node a bitmap of its own could tell from a route who drew
// it. Every bitmap crosses every link, so two different ones of one rank meet. Their
// certificates are a proof that spreads like a bitmap and makes every node ignore that directory.
// It never expires, because the directory chooses the serial, and so would choose the expiry.
//
//	marker(1) twice { rank(24) SHA-256 of the bitmap before its signature(32) signature(64) }
const (
	conflictMarker  = 2
	claimSize       = rankSize + sha256.Size
	certificateSize = claimSize + ed25519.SignatureSize
	conflictSize    = 1 + 2*certificateSize
)

// certificate is the directory's signature of a claim: a rank and a bitmap's digest.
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

func (signed *certificate) getRank() rank { return rank(signed[:]) }

func (signed *certificate) conflictsWith(other *certificate) bool {
	return signed.getRank() == other.getRank() && !slices.Equal(signed[:claimSize], other[:claimSize])
}

func (tracker *Tracker) verifyCertificate(signed *certificate) error {
	signer := signed.getRank().getSigner()
	if !tracker.isDirectory(signer) {
		return errUnknownDirectory
	}
	key := tracker.Roster.Member(signer).Keys.Identity
	if !ed25519.Verify(key[:], buildSignedInput(tracker.Roster, signed[:claimSize]), signed[claimSize:]) {
		return errors.New("availability bitmap signature is invalid")
	}
	return nil
}

// conflict is a proof against one directory.
type conflict struct {
	first, second certificate
	// number is that of heldBitmap.
	number uint64
}

func (found *conflict) getSigner() roster.Index { return found.first.getRank().getSigner() }

func (tracker *Tracker) hasConflictOf(member roster.Index) bool {
	return slices.ContainsFunc(tracker.conflicts, func(held conflict) bool { return held.getSigner() == member })
}

// ListConflictingSigners returns the present directories that have signed two bitmaps of one rank.
func (tracker *Tracker) ListConflictingSigners() (signers []roster.Index) {
	for _, held := range tracker.conflicts {
		if hasMember(tracker.Epoch.GetTerm(), held.getSigner()) {
			signers = append(signers, held.getSigner())
		}
	}
	return signers
}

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
	if tracker.hasConflictOf(found.getSigner()) {
		return nil
	}
	if err := errors.Join(tracker.verifyCertificate(&found.first), tracker.verifyCertificate(&found.second)); err != nil {
		return err
	}
	// Other nodes may have used a bitmap that this one has not got yet, and now refuses.
	if len(tracker.held) > 0 && !tracker.isUnready {
		tracker.incompleteUntil = now
	}
	tracker.addedCount++
	found.number = tracker.addedCount
	tracker.conflicts = append(tracker.conflicts, found)
	tracker.discardBitmaps(func(held heldBitmap) bool { return held.Signer() == found.getSigner() })
	return nil
}
