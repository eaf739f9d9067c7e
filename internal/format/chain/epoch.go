package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/signature"
)

// Limits on an Epoch.
const (
	MaxDirectoryCount = 6
	MaxEpochSize      = 64 << 10
)

var epochMagic = [8]byte{'T', 'C', 'E', 'P', 'O', 'C', 'H', 1}

// Directory is a relay that signs checkpoints.
type Directory struct {
	Member roster.Index
	Key    DirectoryKey
}

// Term is the part of the chain that one epoch has listed.
type Term struct {
	ID EpochID
	// Start is where it leaves the earlier terms.
	Start Fork
	// Directories is empty in an earlier term that lies below the floor.
	Directories []Directory
}

// Fork is the point up to which two branches of the chain are the same.
type Fork struct {
	// End is the first position at which they can differ. Neither has listed that one before Time.
	End  Position
	Time clock.Network
}

// The Start.Time of a handover ends in the bits of handoverMark. That time is only a lower bound, so it can carry
// a flag at a cost of about a millisecond, and nodes of every release can parse such an epoch.
const (
	handoverMask = 1<<20 - 1
	handoverMark = 0xc105d
)

func newFork(base *Header, isHandover bool) Fork {
	fork := Fork{base.Listed.End, base.ReplicatedTime}
	if isHandover {
		fork.Time = max(fork.Time-handoverMark, 0)&^handoverMask | handoverMark
	} else if fork.isHandover() {
		fork.Time--
	}
	return fork
}

func (fork Fork) isHandover() bool { return fork.Time&handoverMask == handoverMark }

// findFork returns the earliest Start of terms.
func findFork(terms []Term) Fork {
	fork := Fork{MaxPosition, math.MaxInt64}
	for _, term := range terms {
		fork = Fork{min(fork.End, term.Start.End), min(fork.Time, term.Start.Time)}
	}
	return fork
}

// GetQuorum returns the number of signatures that a checkpoint needs. Any two quorums
// of 4 or 6 directories share two of them, so one may be corrupt.
func (term Term) GetQuorum() int { return len(term.Directories)/2 + 1 }

// VerifySignature reports whether a directory of the term has signed the header with this hash.
func (term Term) VerifySignature(network keys.NetworkID, hash Hash, signature Signature) bool {
	return int(signature.Signer) < len(term.Directories) &&
		term.Directories[signature.Signer].Key.Verify(getSignatureInput(network, hash), signature.Value[:])
}

// IndexSource says where an epoch's directories get the index of the earlier listings.
type IndexSource uint8

// The values of IndexSource.
const (
	// IndexInherited: from a directory of the previous epoch. It must match the base's IndexHash.
	IndexInherited IndexSource = iota
	// IndexFromFloor: all copies are lost, and they rebuild it from the checkpoints above the base's floor.
	// The hours before the base's BarHour are closed, and the channels that end below the floor cannot continue.
	IndexFromFloor
)

// Epoch is the operator's appointment of the directories. It is immutable and safe for concurrent use.
type Epoch struct {
	// Base is the last checkpoint of the earlier epochs that stays valid. Their later ones are void.
	Base        Header
	IndexSource IndexSource
	// Gap spans the times in which this or an earlier epoch may have lost accepted messages, or is zero.
	Gap struct{ From, Until clock.Network }
	// Terms has one element for each epoch from which this one descends, and its own, in ascending order of ID.
	Terms []Term

	hash    Hash
	encoded []byte
	// deputy is nil if the operator key has signed the epoch.
	deputy *roster.Delegation
}

// SignEpoch returns the epoch after previous. For the first, previous is nil and base lists nothing.
// Its ID is the lowest from minID on that exceeds that of previous.
func SignEpoch(operator EpochSigner, minID EpochID, previous *Epoch, base Header, source IndexSource, directories []Directory) (*Epoch, error) {
	return signEpoch(operator, minID, previous, base, source, directories, false)
}

// SignHandover is SignEpoch for an epoch that states that previous has declared nothing replicated after base. The caller
// must give it to the only directory of previous before any other node, and must discard it unless that one adopts it.
func SignHandover(operator EpochSigner, minID EpochID, previous *Epoch, base Header, source IndexSource, directories []Directory) (*Epoch, error) {
	return signEpoch(operator, minID, previous, base, source, directories, true)
}

func signEpoch(operator EpochSigner, minID EpochID, previous *Epoch, base Header, source IndexSource, directories []Directory, isHandover bool) (*Epoch, error) {
	previous = cmp.Or(previous, &Epoch{})
	if base.Floor < previous.Base.Floor {
		return nil, fmt.Errorf("the base has floor %d, but epoch %d has retired the keys of the positions before %d", base.Floor, previous.Number(), previous.Base.Floor)
	}
	if base.Epoch < previous.ID() { // Only a checkpoint of previous has the hash of a rebuilt index.
		source = max(source, previous.IndexSource)
	}
	gap := previous.Gap
	if base.FloorTime > max(base.Time, gap.Until) {
		if gap.Until == 0 || base.ReplicatedTime < gap.From {
			gap.From = base.ReplicatedTime
		}
		gap.Until = base.FloorTime
	}
	terms := append(slices.Clip(previous.Terms), Term{max(minID, previous.ID()+1), newFork(&base, isHandover), directories})
	encoded := codec.Append(nil, epochMagic, &base, source, gap, uint32(len(terms)))
	for _, term := range terms {
		// The last term's directories hold the index. Retired keys must not verify anything else for ever.
		if term.ID < previous.ID() && previous.GetValidEnd(term.ID) <= base.Floor {
			term.Directories = nil
		}
		encoded = codec.AppendList(codec.Append(encoded, term.ID, term.Start), term.Directories)
	}
	return ParseEpoch(append(encoded, operator.Sign(sha256.Sum256(encoded))...), operator.Public())
}

// ParseEpoch is the inverse of Epoch.Bytes. It verifies the operator's signature, and copies encoded.
func ParseEpoch(encoded []byte, operator keys.OperatorPublic) (*Epoch, error) {
	epoch, err := ParseTrustedEpoch(encoded)
	if err == nil && !epoch.isSignedFor(operator) {
		return nil, errors.New("the epoch is not signed by this network's operator key")
	}
	return epoch, err
}

// ParseTrustedEpoch is ParseEpoch for checksummed bytes that this node verified before it stored them.
func ParseTrustedEpoch(encoded []byte) (*Epoch, error) {
	if len(encoded) > MaxEpochSize || !bytes.HasPrefix(encoded, epochMagic[:]) {
		return nil, fmt.Errorf("not an epoch of version 1 with at most %d bytes", MaxEpochSize)
	}
	var termCount uint32
	epoch := &Epoch{}
	reader := codec.NewReader(encoded[len(epochMagic):], &epoch.Base, &epoch.IndexSource, &epoch.Gap, &termCount)
	for reader.Err == nil && epoch.Number() < termCount {
		var term Term
		reader.ReadValues(&term.ID, &term.Start)
		term.Directories = codec.ReadList[Directory](reader)
		epoch.Terms = append(epoch.Terms, term)
	}
	signedSize := len(encoded) - len(reader.Remaining)
	if len(reader.Remaining) > ed25519.SignatureSize {
		epoch.deputy = &roster.Delegation{}
		reader.ReadValues(epoch.deputy)
	}
	reader.ReadValues(new([ed25519.SignatureSize]byte))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("malformed epoch: %w", err)
	}
	if err := epoch.validate(); err != nil {
		return nil, err
	}
	epoch.hash, epoch.encoded = sha256.Sum256(encoded[:signedSize]), bytes.Clone(encoded)
	return epoch, nil
}

func (epoch *Epoch) validate() error {
	var previousID EpochID
	for _, term := range epoch.Terms {
		if term.ID <= previousID {
			return fmt.Errorf("a term has the ID %d; expected more than %d", term.ID, previousID)
		}
		previousID = term.ID
	}
	if epoch.Base.Epoch >= epoch.ID() || epoch.GetTerm().Start.End != epoch.Base.Listed.End || epoch.IndexSource > IndexFromFloor {
		return fmt.Errorf("epoch %d does not follow its base of epoch %d, or has the unknown index source %d", epoch.ID(), epoch.Base.Epoch, epoch.IndexSource)
	}
	if validEnd := epoch.GetValidEnd(epoch.Base.Epoch); epoch.Base.Listed.End > validEnd {
		return fmt.Errorf("the base lists up to position %d, but its epoch %d is void from %d on", epoch.Base.Listed.End, epoch.Base.Epoch, validEnd)
	}
	directories := epoch.GetTerm().Directories
	if !slices.Contains([]int{1, 4, 6}, len(directories)) {
		return fmt.Errorf("epoch has %d directories; expected 4 or 6, which tolerate a corrupt one, or 1", len(directories))
	}
	for index, directory := range directories {
		if slices.ContainsFunc(directories[:index], func(other Directory) bool { return other.Member == directory.Member || other.Key == directory.Key }) {
			return fmt.Errorf("epoch names member %d or its key twice", directory.Member)
		}
	}
	return epoch.Base.Validate()
}

// Bytes returns the signed encoding, or nil for a nil Epoch. The caller must not modify it.
func (epoch *Epoch) Bytes() []byte {
	if epoch == nil {
		return nil
	}
	return epoch.encoded
}

// ID returns 0 for a nil Epoch.
func (epoch *Epoch) ID() EpochID {
	if epoch.Number() == 0 {
		return 0
	}
	return epoch.GetTerm().ID
}

// Number returns the count of terms, by which people refer to the epoch, or 0 for a nil Epoch. It is not unique.
func (epoch *Epoch) Number() uint32 {
	if epoch == nil {
		return 0
	}
	return uint32(len(epoch.Terms))
}

// EpochDigest stands for an epoch in a probe reply.
type EpochDigest uint32

// Digest returns 0 for a nil epoch.
func (epoch *Epoch) Digest() EpochDigest {
	if epoch == nil {
		return 0
	}
	return EpochDigest(binary.BigEndian.Uint32(epoch.hash[:]))
}

// LacksHandover reports whether the epoch retires the key of a single directory, which has not handed over and can still sign a loss.
func (epoch *Epoch) LacksHandover() bool {
	if epoch.Number() < 2 {
		return false
	}
	previous, term := epoch.Terms[epoch.Number()-2].Directories, epoch.GetTerm()
	return len(previous) == 1 && !term.Start.isHandover() && !slices.Equal(previous, term.Directories)
}

// GetTerm returns the epoch's own term.
func (epoch *Epoch) GetTerm() Term { return epoch.Terms[len(epoch.Terms)-1] }

// ListTermsFrom returns the terms with an ID from id on. The caller must not modify them.
func (epoch *Epoch) ListTermsFrom(id EpochID) []Term {
	if epoch == nil {
		return nil
	}
	index, _ := slices.BinarySearchFunc(epoch.Terms, id, func(term Term, id EpochID) int { return cmp.Compare(term.ID, id) })
	return epoch.Terms[index:]
}

// FindTerm returns the zero Term unless the epoch has id, or descends from the one with id.
func (epoch *Epoch) FindTerm(id EpochID) Term {
	if terms := epoch.ListTermsFrom(id); len(terms) > 0 && terms[0].ID == id {
		return terms[0]
	}
	return Term{}
}

// GetValidEnd returns the position from which the listings of the epoch with id are void.
func (epoch *Epoch) GetValidEnd(id EpochID) Position {
	if epoch.FindTerm(id).ID == 0 {
		return 0
	}
	return findFork(epoch.ListTermsFrom(id + 1)).End
}

// FindFork returns where the chains of two epochs part. Neither needs to descend from the other, and other may be nil.
func (epoch *Epoch) FindFork(other *Epoch) Fork {
	own, others := epoch.Terms, other.ListTermsFrom(0)
	for len(own) > 0 && len(others) > 0 && own[0].ID == others[0].ID {
		own, others = own[1:], others[1:]
	}
	return findFork(slices.Concat(own, others))
}

// Contains reports whether a header is of one of the terms, and not void.
func (epoch *Epoch) Contains(header *Header) bool {
	return epoch.FindTerm(header.Epoch).ID > 0 && header.Listed.End <= epoch.GetValidEnd(header.Epoch)
}

// VerifyCheckpoint checks that the epoch contains checkpoint, and that a quorum has signed it.
func (epoch *Epoch) VerifyCheckpoint(network keys.NetworkID, checkpoint *Checkpoint) error {
	if !epoch.Contains(&checkpoint.Header) {
		return fmt.Errorf("checkpoint %d of epoch %d is not part of epoch %d", checkpoint.Height, checkpoint.Epoch, epoch.ID())
	}
	return epoch.verifyQuorum(network, checkpoint)
}

func (epoch *Epoch) verifyQuorum(network keys.NetworkID, checkpoint *Checkpoint) error {
	if verified := checkpoint.verifiedEpoch.Load(); verified != nil && *verified == epoch.hash {
		return nil
	}
	if err := epoch.FindTerm(checkpoint.Epoch).verifyQuorum(network, checkpoint); err != nil {
		return err
	}
	checkpoint.verifiedEpoch.Store(&epoch.hash)
	return nil
}

func (term Term) verifyQuorum(network keys.NetworkID, checkpoint *Checkpoint) error {
	if len(checkpoint.Signatures) != term.GetQuorum() {
		return fmt.Errorf("checkpoint %d has %d signatures; expected %d", checkpoint.Height, len(checkpoint.Signatures), term.GetQuorum())
	}
	claims, input := make([]signature.Claim, len(checkpoint.Signatures)), getSignatureInput(network, checkpoint.hash)
	for index, signed := range checkpoint.Signatures {
		if index > 0 && signed.Signer <= checkpoint.Signatures[index-1].Signer || int(signed.Signer) >= len(term.Directories) {
			return fmt.Errorf("checkpoint %d has the unknown or repeated signer %d", checkpoint.Height, signed.Signer)
		}
		claims[index] = term.Directories[signed.Signer].Key.newClaim(input, signed.Value)
	}
	if !verifyClaims(claims...) {
		return fmt.Errorf("checkpoint %d has an invalid signature", checkpoint.Height)
	}
	return checkpoint.Validate()
}
