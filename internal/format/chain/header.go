// Package chain defines what the directories sign: a hash chain of checkpoints that gives each
// message a position, and the operator's epochs, which name the directories.
package chain

import (
	"crypto/sha256"
	"fmt"

	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Position numbers the listed messages of a network, starting at 0.
type Position uint64

// MaxPosition keeps arithmetic on positions and heights from overflowing.
const MaxPosition = 1 << 62

// Height numbers the checkpoints. The first of an epoch follows that epoch's base.
type Height uint64

// EpochID identifies and orders the epochs. After a network's first, it is the appointment's microsecond of network time,
// so that two hosts of the operator do not share one.
type EpochID uint64

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Protocol constants, in heights.
const (
	// MaxUnreplicatedCount bounds Height - ReplicatedHeight, so directories in a minority partition stop.
	MaxUnreplicatedCount = 32
	// OrphanLifetime is how long the directories keep a message that they have set aside with ReasonOrphan.
	OrphanLifetime = 128
	// HourClosingDelay is how long an hour stays open after Time has passed its expiry, so that an
	// outage of the directories expires nothing.
	HourClosingDelay = 6000
)

// TokenMode says whether messages need rate-limit tokens.
type TokenMode uint8

// The values of TokenMode, in ascending order of strictness.
const (
	// TokensOff: messages need no token.
	TokensOff TokenMode = iota
	// TokensAnnounced: senders attach tokens, and nodes still take the messages that were already in trees.
	TokensAnnounced
	// TokensEnforced: pools hold only messages with a token.
	TokensEnforced
)

// Header is a checkpoint without its verdicts. Its fields are encoded in this order.
type Header struct {
	Epoch  EpochID
	Height Height
	// Previous is the hash of the header at Height - 1.
	Previous Hash
	// Time is the second-highest of the directories' clocks.
	Time clock.Network
	// Listed has the positions that this checkpoint lists.
	Listed Range
	// VerdictHash covers the encoded listings and rejections.
	VerdictHash Hash
	// HistoryHash covers all positions before Listed.First, across empty checkpoints and epochs.
	HistoryHash Hash

	// Most relays have synced each message up to ReplicatedHeight. The other three
	// are that checkpoint's Listed.End, Time and result of ExtendHistoryHash.
	ReplicatedHeight Height
	ReplicatedEnd    Position
	ReplicatedTime   clock.Network
	ReplicatedHash   Hash

	// Relays keep every message from Floor on. Those before it were listed until FloorTime,
	// and have hours before BarHour.
	Floor     Position
	FloorTime clock.Network
	BarHour   message.Hour

	// FirstOpenHour is the earliest hour of a message that a later checkpoint can list.
	FirstOpenHour message.Hour
	// The directories' index has the listings from IndexStart to Listed.End. IndexHash is the result
	// of IndexRecord.ExtendHash over them and the expired ones, starting from zero.
	IndexStart Position
	IndexHash  Hash

	TokenMode TokenMode
	// Monitor is the directory that signs availability bitmaps and issues tokens.
	Monitor roster.Index
	// LiveDirectories has bit i set if the directory at index i of Term.Directories has reported within the last few seconds.
	LiveDirectories uint8
	// StateHash covers the rest of the directories' replicated state, so that one that lags can verify a snapshot.
	StateHash Hash
	Import    Import
	// Registry is the result of the latest RegistryChange.
	Registry RegistryVersion
}

// Import describes the messages that a release without checkpoints has delivered. It is zero in a network that has never run one.
type Import struct {
	// IsOpen: the next checkpoint lists only such messages. The operator sets it in the first epoch's base.
	IsOpen bool
	// End follows their positions.
	End Position
	// From is the time until which messages were delivered that the import lacks, or 0.
	From clock.Network
	// Until is the time until which the imported messages were delivered.
	Until clock.Network
}

// ComputeHash returns the hash of the header's encoding.
func (header *Header) ComputeHash() Hash { return sha256.Sum256(codec.Append(nil, header)) }

// ExtendHistoryHash returns the next checkpoint's HistoryHash.
func (header *Header) ExtendHistoryHash() Hash {
	if header.Listed.IsEmpty() {
		return header.HistoryHash
	}
	return sha256.Sum256(append(header.HistoryHash[:], header.VerdictHash[:]...))
}

// Validate checks the relations that hold within every header.
func (header *Header) Validate() error {
	listed := header.Listed
	switch {
	case listed.End > MaxPosition || listed.First > listed.End || header.ReplicatedEnd > listed.End ||
		header.Floor > header.ReplicatedEnd || header.IndexStart > listed.End:
		return fmt.Errorf("checkpoint has floor %d, replicated end %d and index start %d, and lists %d to %d",
			header.Floor, header.ReplicatedEnd, header.IndexStart, listed.First, listed.End)
	case header.Height > MaxPosition || header.ReplicatedHeight > header.Height || header.Height > header.ReplicatedHeight+MaxUnreplicatedCount:
		return fmt.Errorf("checkpoint has height %d; expected at most %d above its replicated height %d",
			header.Height, MaxUnreplicatedCount, header.ReplicatedHeight)
	case header.TokenMode > TokensEnforced:
		return fmt.Errorf("checkpoint has token mode %d; expected at most %d", header.TokenMode, TokensEnforced)
	}
	return nil
}
