package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// Limits on one Checkpoint.
const (
	// MaxVerdictCount bounds the listings and rejections together.
	MaxVerdictCount   = 2048
	MaxCheckpointSize = 112 << 10
)

// TokenPrefix is the start of a token's key, or 0 for a message without a token. A verdict spends the token.
type TokenPrefix uint64

// GetTokenPrefix returns the TokenPrefix of a message.
func GetTokenPrefix(carrier *message.Message) TokenPrefix {
	if !carrier.HasToken() {
		return 0
	}
	key := carrier.Token().Key
	return TokenPrefix(binary.BigEndian.Uint64(key[:]) | 1)
}

// Listing is the verdict that gives a message its position.
type Listing struct {
	ID message.ID
	// Hour and Form are those of the version that the directories received. Any version fills the position.
	Hour message.Hour
	Form message.Form
	// PredecessorDistance is this position minus the predecessor's, or 0 if the message awaits none.
	PredecessorDistance Position
	Token               TokenPrefix
	// SizeClass and ClaimsAmendment let a desk with a download budget rank the message without trusting a neighbor.
	SizeClass       uint8
	ClaimsAmendment bool
}

// sizeClassWidth is the number of payload sizes that share a Listing.SizeClass.
const sizeClassWidth = 64

// NewListing returns the listing of a message, without PredecessorDistance.
func NewListing(listed *message.Message) Listing {
	return Listing{
		ID: listed.ID(), Hour: listed.Hour(), Form: listed.Form(), Token: GetTokenPrefix(listed),
		SizeClass: uint8((len(listed.Payload()) - 1) / sizeClassWidth), ClaimsAmendment: listed.ClaimsAmendment(),
	}
}

// GetMaxPayloadSize returns the largest payload size of the listing's SizeClass.
func (listing *Listing) GetMaxPayloadSize() int { return (int(listing.SizeClass) + 1) * sizeClassWidth }

// Fingerprint returns the fingerprint of the listed version.
func (listing *Listing) Fingerprint() message.Fingerprint {
	return message.NewFingerprint(listing.Hour, listing.ID)
}

// readListings is codec.ReadList without reflection, because every node decodes one listing per delivery.
func readListings(reader *codec.Reader) []Listing {
	const listingSize = 32 + 4 + 1 + 8 + 8 + 1 + 1
	encoded := reader.ReadItems(listingSize)
	listings := slices.Grow([]Listing(nil), len(encoded)/listingSize)
	for item := range slices.Chunk(encoded, listingSize) {
		listings = append(listings, Listing{
			message.ID(item), message.Hour(binary.BigEndian.Uint32(item[32:])), message.Form(item[36]),
			Position(binary.BigEndian.Uint64(item[37:])), TokenPrefix(binary.BigEndian.Uint64(item[45:])), item[53], item[54] != 0,
		})
	}
	return listings
}

// Reason says why a message was set aside.
type Reason uint8

// The values of Reason.
const (
	// ReasonOrphan: its predecessor is not listed. It is listed too if that happens within OrphanLifetime.
	ReasonOrphan Reason = iota + 1
	// ReasonSequenceTaken: its predecessor has another successor. It is never listed.
	ReasonSequenceTaken
	// ReasonHour: its hour is closed, or over one hour ahead of the checkpoint's time.
	ReasonHour
	// ReasonListed: a version of it is listed below the floor, where no node can look that up.
	ReasonListed
)

// Rejection is the verdict that sets a message aside.
type Rejection struct {
	ID     message.ID
	Hour   message.Hour
	Reason Reason
	Token  TokenPrefix
}

// AppliesTo reports whether the verdict holds for the message's version with this hour. Anyone can replay a version whose hour has closed.
func (rejection *Rejection) AppliesTo(hour message.Hour) bool {
	return hour == rejection.Hour || rejection.Reason == ReasonListed
}

// Signature is one directory's signature of a header.
type Signature struct {
	// Signer is an index into Term.Directories.
	Signer uint8
	Value  [ed25519.SignatureSize]byte
}

// Checkpoint is a header with its verdicts and signatures. It is immutable and safe for concurrent use.
type Checkpoint struct {
	Header
	// Listings are those of the positions in Listed.
	Listings   []Listing
	Rejections []Rejection
	// Signatures are in ascending order of Signer.
	Signatures []Signature

	hash    Hash
	encoded []byte
	// verifiedEpoch is the hash of the last Epoch under which the signatures were valid.
	verifiedEpoch atomic.Pointer[Hash]
}

// SetVerdicts sets Listed.End and VerdictHash.
func (header *Header) SetVerdicts(listings []Listing, rejections []Rejection) {
	header.Listed.End = header.Listed.First + Position(len(listings))
	header.VerdictHash = sha256.Sum256(codec.AppendList(codec.AppendList(nil, listings), rejections))
}

// NewCheckpoint returns an unsigned checkpoint. It calls SetVerdicts.
func NewCheckpoint(header Header, listings []Listing, rejections []Rejection) *Checkpoint {
	header.SetVerdicts(listings, rejections)
	return (&Checkpoint{Header: header, Listings: listings, Rejections: rejections}).WithSignatures(nil)
}

// WithSignatures returns the same checkpoint with signatures, in any order, in place of its own.
func (checkpoint *Checkpoint) WithSignatures(signatures []Signature) *Checkpoint {
	signed := &Checkpoint{
		Header: checkpoint.Header, Listings: checkpoint.Listings, Rejections: checkpoint.Rejections, hash: checkpoint.ComputeHash(),
		Signatures: slices.SortedFunc(slices.Values(signatures), func(a, b Signature) int { return int(a.Signer) - int(b.Signer) }),
	}
	signed.encoded = codec.AppendList(codec.AppendList(codec.AppendList(codec.Append(nil, &signed.Header), signed.Listings), signed.Rejections), signed.Signatures)
	return signed
}

// ParseCheckpoint is the inverse of Checkpoint.Bytes, and copies encoded. Epoch.VerifyCheckpoint checks the signatures.
func ParseCheckpoint(encoded []byte) (*Checkpoint, error) {
	checkpoint := &Checkpoint{}
	reader := codec.NewReader(encoded, &checkpoint.Header)
	verdicts := reader.Remaining
	checkpoint.Listings = readListings(reader)
	checkpoint.Rejections = codec.ReadList[Rejection](reader)
	verdicts = verdicts[:len(verdicts)-len(reader.Remaining)]
	checkpoint.Signatures = codec.ReadList[Signature](reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("malformed checkpoint: %w", err)
	}
	if count := len(checkpoint.Listings) + len(checkpoint.Rejections); count > MaxVerdictCount || len(checkpoint.Signatures) > MaxDirectoryCount {
		return nil, fmt.Errorf("checkpoint has %d verdicts and %d signatures; the limits are %d and %d", count, len(checkpoint.Signatures), MaxVerdictCount, MaxDirectoryCount)
	}
	if err := checkpoint.Validate(); err != nil {
		return nil, err
	}
	if checkpoint.VerdictHash != sha256.Sum256(verdicts) || checkpoint.Listed.Count() != uint64(len(checkpoint.Listings)) {
		return nil, errors.New("checkpoint's verdicts do not match its header")
	}
	checkpoint.hash, checkpoint.encoded = checkpoint.ComputeHash(), bytes.Clone(encoded)
	return checkpoint, nil
}

// Hash returns the hash of the header.
func (checkpoint *Checkpoint) Hash() Hash { return checkpoint.hash }

// Bytes returns the encoding. The caller must not modify it.
func (checkpoint *Checkpoint) Bytes() []byte { return checkpoint.encoded }

// GetListing returns the listing of a position in Listed.
func (checkpoint *Checkpoint) GetListing(position Position) *Listing {
	return &checkpoint.Listings[position-checkpoint.Listed.First]
}

// Sign returns the signature of the directory with the index signer.
func (checkpoint *Checkpoint) Sign(network keys.NetworkID, signer int, key ed25519.PrivateKey) Signature {
	return Signature{uint8(signer), Sign(key, getSignatureInput(network, checkpoint.hash))}
}

func getSignatureInput(network keys.NetworkID, hash Hash) []byte {
	return slices.Concat([]byte("treecast checkpoint"), network[:], hash[:])
}
