package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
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
	// First is the Listed.End of that epoch's base, or MaxPosition if the chain went on without that epoch.
	First Position
	// Directories is empty in such a term, and in an earlier one that lies below the floor.
	Directories []Directory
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
	// Terms has one element for each epoch up to this one.
	Terms []Term

	hash    Hash
	encoded []byte
}

// SignEpoch returns the epoch after previous. For the first, previous is nil and base lists nothing.
func SignEpoch(operator keys.OperatorPrivate, previous *Epoch, base Header, source IndexSource, directories []Directory) (*Epoch, error) {
	previous = cmp.Or(previous, &Epoch{})
	if base.Floor < previous.Base.Floor {
		return nil, fmt.Errorf("the base has floor %d, but epoch %d has retired the keys of the positions before %d", base.Floor, previous.Number(), previous.Base.Floor)
	}
	gap := previous.Gap
	if base.FloorTime > max(base.Time, gap.Until) {
		if gap.Until == 0 || base.ReplicatedTime < gap.From {
			gap.From = base.ReplicatedTime
		}
		gap.Until = base.FloorTime
	}
	encoded := codec.Append(nil, epochMagic, &base, source, gap, previous.Number()+1)
	for index := range previous.Number() {
		term := previous.Terms[index]
		// The last term's directories hold the index. Retired keys must not verify anything else for ever.
		if previous.GetValidEnd(index+1) <= base.Floor {
			term.Directories = nil
		}
		encoded = codec.AppendList(codec.Append(encoded, term.First), term.Directories)
	}
	encoded = codec.AppendList(codec.Append(encoded, base.Listed.End), directories)
	return ParseEpoch(append(encoded, operator.Sign(sha256.Sum256(encoded))...), operator.Public())
}

// ParseEpoch is the inverse of Epoch.Bytes. It verifies the operator's signature, and copies encoded.
func ParseEpoch(encoded []byte, operator keys.OperatorPublic) (*Epoch, error) {
	epoch, err := ParseTrustedEpoch(encoded)
	if err == nil && !operator.Verify(epoch.hash, encoded[len(encoded)-ed25519.SignatureSize:]) {
		return nil, errors.New("the epoch is not signed by this network's operator key")
	}
	return epoch, err
}

// ParseTrustedEpoch is ParseEpoch for checksummed bytes that this node verified before it stored them.
func ParseTrustedEpoch(encoded []byte) (*Epoch, error) {
	if len(encoded) > MaxEpochSize || !bytes.HasPrefix(encoded, epochMagic[:]) {
		return nil, fmt.Errorf("not an epoch of version 1 with at most %d bytes", MaxEpochSize)
	}
	var number EpochNumber
	epoch := &Epoch{}
	reader := codec.NewReader(encoded[len(epochMagic):], &epoch.Base, &epoch.IndexSource, &epoch.Gap, &number)
	for reader.Err == nil && epoch.Number() < number {
		var term Term
		reader.ReadValues(&term.First)
		term.Directories = codec.ReadList[Directory](reader)
		epoch.Terms = append(epoch.Terms, term)
	}
	reader.ReadValues(new([ed25519.SignatureSize]byte))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("malformed epoch: %w", err)
	}
	if err := epoch.validate(); err != nil {
		return nil, err
	}
	epoch.hash, epoch.encoded = sha256.Sum256(encoded[:len(encoded)-ed25519.SignatureSize]), bytes.Clone(encoded)
	return epoch, nil
}

func (epoch *Epoch) validate() error {
	if epoch.Base.Epoch >= epoch.Number() || epoch.GetTerm().First != epoch.Base.Listed.End || epoch.IndexSource > IndexFromFloor {
		return fmt.Errorf("epoch %d does not follow its base of epoch %d, or has the unknown index source %d", epoch.Number(), epoch.Base.Epoch, epoch.IndexSource)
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

// Bytes returns the signed encoding. The caller must not modify it.
func (epoch *Epoch) Bytes() []byte { return epoch.encoded }

// Number returns 0 for a nil Epoch.
func (epoch *Epoch) Number() EpochNumber {
	if epoch == nil {
		return 0
	}
	return EpochNumber(len(epoch.Terms))
}

// EpochDigest tells apart the epochs that an operator has signed under one number.
type EpochDigest uint32

// Digest returns 0 for a nil epoch.
func (epoch *Epoch) Digest() EpochDigest {
	if epoch == nil {
		return 0
	}
	return EpochDigest(binary.BigEndian.Uint32(epoch.hash[:]))
}

// GetTerm returns the epoch's own term.
func (epoch *Epoch) GetTerm() Term { return epoch.Terms[len(epoch.Terms)-1] }

// GetValidEnd returns the position from which the listings of the epoch with this number are void.
func (epoch *Epoch) GetValidEnd(number EpochNumber) Position {
	if number > epoch.Number() {
		return 0
	}
	end := Position(MaxPosition)
	for _, later := range epoch.Terms[number:] {
		end = min(end, later.First)
	}
	return end
}

// Contains reports whether a header of this or an earlier epoch is not void.
func (epoch *Epoch) Contains(header *Header) bool {
	return header.Epoch > 0 && header.Epoch <= epoch.Number() && header.Listed.End <= epoch.GetValidEnd(header.Epoch)
}

// VerifyCheckpoint checks that the epoch contains checkpoint, and that a quorum has signed it.
func (epoch *Epoch) VerifyCheckpoint(network keys.NetworkID, checkpoint *Checkpoint) error {
	if !epoch.Contains(&checkpoint.Header) {
		return fmt.Errorf("checkpoint %d of epoch %d is not part of epoch %d", checkpoint.Height, checkpoint.Epoch, epoch.Number())
	}
	return epoch.verifyQuorum(network, checkpoint)
}

func (epoch *Epoch) verifyQuorum(network keys.NetworkID, checkpoint *Checkpoint) error {
	if verified := checkpoint.verifiedEpoch.Load(); verified != nil && *verified == epoch.hash {
		return nil
	}
	term := epoch.Terms[checkpoint.Epoch-1]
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
	if err := checkpoint.Validate(); err != nil {
		return err
	}
	checkpoint.verifiedEpoch.Store(&epoch.hash)
	return nil
}
