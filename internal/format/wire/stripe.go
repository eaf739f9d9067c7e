package wire

import (
	"encoding/binary"
	"math/bits"

	"treecast/internal/format/message"
)

// StripeSet has one bit for each stripe.
type StripeSet uint64

// Contains reports whether stripe is in the set.
func (set StripeSet) Contains(stripe int) bool { return set>>stripe&1 != 0 }

// Count returns the number of stripes in the set.
func (set StripeSet) Count() int { return bits.OnesCount64(uint64(set)) }

// Routes is what the stripes' trees are built from.
type Routes struct {
	// Subscriptions are the stripes that the sender asks the receiver to push.
	Subscriptions StripeSet
	// DefersOffers: the receiver's offers of pushed messages may await its next frame.
	DefersOffers bool
	// Stripes has an element for each stripe, or none if the sender takes no pushes.
	Stripes []Route
}

// Route describes one stripe at the sender.
type Route struct {
	// Weight is the bit length of the number of nodes that get the stripe through the sender, itself included.
	Weight uint8
	// Departure is the time from a round's release until the sender expects to push the stripe on this link, or 0 if it cannot.
	Departure Delay
}

// Push is a message of a stripe, and the round of its release.
type Push struct {
	Body  *message.Message
	Round uint64
}

// Release passes a message from a leaf to an entry relay of its stripe.
type Release struct {
	Round uint64
	// Message is the encoding of a message.Message, not yet verified.
	Message []byte
}

const releasePrefixSize = 1 + 8

func appendRelease(encoded []byte, release *Release) []byte {
	return append(binary.BigEndian.AppendUint64(append(encoded, kindRelease), release.Round), release.Message...)
}

// parseRelease returns nil unless encoded is a Release, which then refers to it.
func parseRelease(encoded []byte) *Release {
	if size := len(encoded) - releasePrefixSize; size <= 0 || size > message.MaxEncodedSize || encoded[0] != kindRelease {
		return nil
	}
	return &Release{Round: binary.BigEndian.Uint64(encoded[1:]), Message: encoded[releasePrefixSize:]}
}
