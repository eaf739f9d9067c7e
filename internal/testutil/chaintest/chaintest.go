// Package chaintest signs scripted checkpoints for the tests of the nodes that follow them.
package chaintest

import (
	"crypto/ed25519"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// Signer is a single directory that lists whatever it is told to.
type Signer struct {
	Epoch *chain.Epoch
	// Checkpoints are the valid ones, oldest first, and Listed has the message of each position.
	Checkpoints []*chain.Checkpoint
	Listed      []*message.Message
	// Next has the fields that the next checkpoint inherits.
	Next chain.Header
	// MinEpochID bounds the ID of the next epoch.
	MinEpochID chain.EpochID

	network   keys.NetworkID
	operator  keys.OperatorPrivate
	key       ed25519.PrivateKey
	positions map[message.ID]chain.Position
}

// NewSigner returns a Signer at the start of epoch 1.
func NewSigner(network keys.NetworkID, operator keys.OperatorPrivate) *Signer {
	signer := &Signer{network: network, operator: operator, key: ed25519.NewKeyFromSeed(network[:]), positions: map[message.ID]chain.Position{}}
	signer.StartEpoch(0)
	return signer
}

// StartEpoch signs the next epoch, in which the first keptCount checkpoints stay valid.
func (signer *Signer) StartEpoch(keptCount int) *chain.Epoch {
	signer.Checkpoints, signer.Next = slices.Clone(signer.Checkpoints[:keptCount]), chain.Header{}
	if keptCount > 0 {
		signer.Next = signer.Checkpoints[keptCount-1].Header
	}
	for _, void := range signer.Listed[signer.Next.Listed.End:] {
		delete(signer.positions, void.ID())
	}
	signer.Listed = slices.Clone(signer.Listed[:signer.Next.Listed.End])
	directories := []chain.Directory{{Key: chain.DirectoryKey(signer.key[ed25519.SeedSize:])}}
	epoch, err := chain.SignEpoch(signer.operator, signer.MinEpochID, signer.Epoch, signer.Next, chain.IndexInherited, directories)
	if err != nil {
		panic(err)
	}
	signer.Epoch, signer.Next.Previous = epoch, signer.Next.ComputeHash()
	return epoch
}

// LoseIndex forgets the listings below the floor, as chain.IndexFromFloor does.
func (signer *Signer) LoseIndex() {
	signer.Next.IndexStart = signer.Next.Floor
	for _, forgotten := range signer.Listed[:signer.Next.Floor] {
		delete(signer.positions, forgotten.ID())
	}
}

// CanList reports whether candidate is not listed, and its predecessor is.
func (signer *Signer) CanList(candidate *message.Message) bool {
	_, isListed := signer.positions[candidate.ID()]
	_, hasPredecessor := signer.positions[candidate.PredecessorID()]
	return !isListed && (hasPredecessor || !candidate.HasPredecessor())
}

// List returns the next checkpoint, which lists those of messages that it can.
func (signer *Signer) List(now clock.Network, messages ...*message.Message) *chain.Checkpoint {
	var listings []chain.Listing
	for _, listed := range messages {
		if !signer.CanList(listed) {
			continue
		}
		position := chain.Position(len(signer.Listed))
		listing := chain.NewListing(listed)
		if listed.HasPredecessor() {
			listing.PredecessorDistance = position - signer.positions[listed.PredecessorID()]
		}
		signer.positions[listed.ID()], signer.Listed, listings = position, append(signer.Listed, listed), append(listings, listing)
	}
	return signer.sign(now, listings, nil)
}

// Reject returns the next checkpoint, which sets one message aside.
func (signer *Signer) Reject(now clock.Network, rejected *message.Message, reason chain.Reason) *chain.Checkpoint {
	return signer.sign(now, nil, []chain.Rejection{{ID: rejected.ID(), Hour: rejected.Hour(), Reason: reason, Token: chain.GetTokenPrefix(rejected)}})
}

func (signer *Signer) sign(now clock.Network, listings []chain.Listing, rejections []chain.Rejection) *chain.Checkpoint {
	if signer.Next.Height == signer.Next.ReplicatedHeight+chain.MaxUnreplicatedCount {
		signer.Replicate()
	}
	header := signer.Next
	header.HistoryHash = header.ExtendHistoryHash()
	header.Epoch, header.Height, header.Time, header.Listed.First = signer.Epoch.ID(), header.Height+1, now, header.Listed.End
	unsigned := chain.NewCheckpoint(header, listings, rejections)
	signed := unsigned.WithSignatures([]chain.Signature{unsigned.Sign(signer.network, 0, signer.key)})
	signer.Checkpoints, signer.Next = append(signer.Checkpoints, signed), signed.Header
	signer.Next.Previous = signed.Hash()
	return signed
}

// Replicate makes the next checkpoint call all earlier ones replicated.
func (signer *Signer) Replicate() {
	next := &signer.Next
	next.ReplicatedHeight, next.ReplicatedEnd, next.ReplicatedTime, next.ReplicatedHash = next.Height, next.Listed.End, next.Time, next.ExtendHistoryHash()
}

// RaiseFloor is Replicate, and puts the first count checkpoints below the next one's floor.
func (signer *Signer) RaiseFloor(count int) {
	signer.Replicate()
	next := &signer.Next
	for _, checkpoint := range signer.Checkpoints[:count] {
		next.Floor, next.FloorTime = max(next.Floor, checkpoint.Listed.End), max(next.FloorTime, checkpoint.Time)
		for _, listing := range checkpoint.Listings {
			next.BarHour = max(next.BarHour, listing.Hour+1)
		}
	}
}
