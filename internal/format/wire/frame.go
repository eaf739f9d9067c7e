// Package wire defines what nodes send to each other, and its encoding: packets
// for the datagram transport and frames for gossip links. The core works on the
// structs, so a simulator may pass them on without encoding them.
package wire

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/extension"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Version is the version of the packet and frame encodings. The transport puts
// it in every datagram and every link's handshake, and refuses any other.
const Version = 4

// Limits on one Frame. ParseFrame enforces them.
const (
	MaxFrameSize = 832 << 10
	// OfferWindow bounds Offers, and also how far they may run ahead of the receiver's Status.SettledCount.
	OfferWindow = 4096
	// MaxRequestCount bounds Bodies, and the unanswered Requests with each value of IsHistory.
	MaxRequestCount = 48
	// MaxPushCount bounds Pushes.
	MaxPushCount = 64
	// MaxCheckpointCount bounds the checkpoints of one CheckpointReply.
	MaxCheckpointCount = 64
	// MaxDirectoryMessageSize bounds DirectoryMessage.
	MaxDirectoryMessageSize = 512 << 10
	// MaxBitmapSize holds one bit for each member of the largest roster.
	MaxBitmapSize = 129 << 10
	// MaxCertificateSize bounds RosterOffer.Certificate.
	MaxCertificateSize = roster.MaxCertificateSize
)

// LinkID identifies one gossip connection. The driver assigns it and never
// reuses it within a process.
type LinkID uint64

// Frame is everything that a node has for one neighbor at one moment, so that it
// all shares one write. It is immutable once it has been handed over.
type Frame struct {
	// Hello is set in the first frame in each direction.
	Hello *Hello
	// Status is set periodically, for each new checkpoint, and whenever Offers is not empty.
	Status *Status
	// Routes is set at most about once per round, if it has changed.
	Routes *Routes
	// Offers are numbered consecutively in each direction of a link, from 0.
	Offers   []Offer
	Requests []Request
	// Bodies answer the Requests with the same IsHistory in order. Nil means not available.
	Bodies    []*message.Message
	IsHistory bool
	// Pushes answer no request. The receiver's Status.PushLimit bounds them.
	Pushes []Push
	// HeadRequest asks for the recent checkpoints above a height, and Heads answers it.
	// One request of this kind may be unanswered at a time.
	HeadRequest *chain.Height
	Heads       *CheckpointReply
	// ListRequest and Lists are the same for the checkpoints that list a range of positions.
	ListRequest *chain.Range
	Lists       *CheckpointReply
	// Epoch is the encoding of a chain.Epoch, not yet verified. It goes to a neighbor with an older one.
	Epoch []byte
	// Loss is a void head whose replicated messages may not be listed again. It is not yet verified. Epoch is then its own.
	// Without Epoch, it is a head that may be of an abandoned branch, and Rival, if that is set, makes a chain.Conflict of it.
	Loss, Rival *chain.SignedHeader
	// DirectoryMessage passes between two directories.
	DirectoryMessage []byte
	// Bitmap is the next item of the link's availability.Stream, not yet verified.
	Bitmap []byte
	// RosterOffer goes to a neighbor with an older roster, which then pulls it.
	RosterOffer   *RosterOffer
	RosterRequest *RosterRequest
	RosterChunk   *RosterChunk
	// Addresses is the encoding of a roster.AddressList, not yet verified.
	Addresses []byte
	// Notices is the encoding of a roster.NoticeList, not yet verified.
	Notices []byte
	// UnknownFields are the optional extension fields of a later release, which this build skips.
	UnknownFields []extension.Field
}

// ListBodies returns Bodies and those of Pushes. The caller must not modify the result.
func (frame *Frame) ListBodies() []*message.Message {
	bodies := slices.Clip(frame.Bodies)
	for _, pushed := range frame.Pushes {
		bodies = append(bodies, pushed.Body)
	}
	return bodies
}

// RosterOffer says that the sender can serve a roster.
type RosterOffer struct {
	Serial uint64
	// Certificate is the encoding of a roster.Certificate, not yet verified.
	Certificate []byte
}

// RosterRequest asks for the chunk of roster Serial that starts at member First.
type RosterRequest struct {
	Serial uint64
	// BaseSerial names the roster whose entries the chunk may omit, or is 0.
	BaseSerial uint64
	First      roster.Index
}

// RosterChunk answers a RosterRequest.
type RosterChunk struct {
	Serial uint64
	roster.Chunk
}

// Hello tells a neighbor how to abbreviate the IDs that it offers.
type Hello struct{ Salt message.Salt }

// Status reports the sender's progress. None of it can be verified, so it only selects whom to ask.
type Status struct {
	// SettledCount: the sender will request none of the offers with a lower number.
	SettledCount uint64
	// PushLimit is the number of Pushes that the sender takes on this link, counted from its start.
	PushLimit uint64
	// Epoch and Height are those of the sender's head.
	Epoch  chain.EpochID
	Height chain.Height
	// Held has the oldest and the newest run of positions whose checkpoints and bodies the sender can serve.
	Held [2]chain.Range
	// HopSuccess is the sender's own estimate of the share of cells that survive a
	// hop, scaled to 1..255, or 0 if it has none.
	HopSuccess uint8
	// UplinkLoad is the share of the sender's uplink that it has recently used, scaled to 0..255.
	UplinkLoad uint8
	// RosterSerial identifies the newest roster that the sender holds.
	RosterSerial uint64
}

// Offer announces a message by its key under the receiver's salt.
type Offer struct {
	Short    message.ShortID
	Hour     message.Hour
	HasToken bool
	// IsPushed: the sender got the message in its stripe, so most nodes have it.
	IsPushed bool
}

// Key returns the receiver's key of the message.
func (offer Offer) Key() message.Key { return message.Key{Hour: offer.Hour, Short: offer.Short} }

// Request asks for a listed message by its Fingerprint or, if that is zero, for the offer with OfferNumber.
type Request struct {
	OfferNumber uint64
	Fingerprint message.Fingerprint
	// IsHistory lets later requests without it pass. It needs a Fingerprint.
	IsHistory bool
}

// IsForOffer reports whether OfferNumber applies.
func (request Request) IsForOffer() bool { return request.Fingerprint == message.Fingerprint{} }

// CheckpointReply has the first of the requested checkpoints, in ascending order and not yet
// verified. It is empty if the sender lacks them.
type CheckpointReply struct{ Checkpoints []*chain.Checkpoint }
