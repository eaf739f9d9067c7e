// Package observation records what colluders see, and reads and writes it in the
// export format of file.go. It knows nothing else about a run.
//
// A log takes 32 bytes per cell, 24 to 48 per child, and 4 per message and peer.
package observation

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Log is the pooled knowledge of all colluders. Its order is canonical, so equal
// runs give equal logs.
type Log struct {
	// Roster is the first roster, and Updates are the later ones in ascending order of serial.
	// They have the same members and parameters.
	Roster    *roster.Roster
	Updates   []*roster.Roster
	Colluders PeerSet
	// Rounds are in ascending order, and Messages in the order of tag and sequence.
	Rounds   []*Round
	Messages []*Message
}

// GetRoster returns the roster from which the pools of round follow.
func (log *Log) GetRoster(round uint64) *roster.Roster {
	for _, update := range slices.Backward(log.Updates) {
		if update.ActivationRound <= round {
			return update
		}
	}
	return log.Roster
}

// Digest is the first 64 bits of a ciphertext or of a message ID. An export has it as a decimal string.
type Digest uint64

func getDigest(data []byte) Digest { return Digest(binary.BigEndian.Uint64(data)) }

// Round is what colluders saw of one round.
type Round struct {
	// Number is network time divided by round_ms.
	Number uint64 `json:"number"`
	Cells  []Cell `json:"cells"`
	Hops   []Hop  `json:"hops"`
	// Present holds the peers from which some colluder got a packet or a frame.
	Present PeerSet `json:"present"`
	// SlotExtensionMs is the highest that a colluder had when the round began.
	SlotExtensionMs int32 `json:"slot_extension_ms,omitempty"`
	// Early holds the peers to which colluders sent this round's availability bitmap just
	// before it began. Absence and EarlyExtensionMs are those of that bitmap. Only the simulator records them.
	Early            PeerSet          `json:"early,omitempty"`
	Absence          schedule.Absence `json:"absence,omitempty"`
	EarlyExtensionMs int32            `json:"early_extension_ms,omitempty"`
	// Marks are aimed at the first acceptance check of this round's attempts. Only the simulator records them.
	Marks []Mark `json:"marks,omitempty"`
}

// ListCells returns the cells of layer, in the order of their inputs.
func (round *Round) ListCells(layer int) []Cell {
	findStart := func(layer int) int {
		return sort.Search(len(round.Cells), func(index int) bool { return int(round.Cells[index].Layer) >= layer })
	}
	return round.Cells[findStart(layer):findStart(layer+1)]
}

// ListHops returns the hops of body to layer.
func (round *Round) ListHops(layer int, body Digest) []Hop {
	start, _ := slices.BinarySearchFunc(round.Hops, Hop{Layer: uint8(layer), Body: body}, compareHops)
	end := start
	for end < len(round.Hops) && round.Hops[end].Body == body {
		end++
	}
	return round.Hops[start:end]
}

// Mark says that the colluder Relay tried to make an acceptance check of Peer fail.
type Mark struct {
	Peer  roster.Index `json:"peer"`
	Relay roster.Index `json:"relay"`
	// IsNeighbor: it did so on a link that Peer had dialed, and otherwise by ignoring a probe.
	IsNeighbor bool `json:"is_neighbor"`
}

// Marker is a colluder's core that reports its marks.
type Marker interface {
	SetMarkRecorder(record func(round uint64, mark Mark))
}

// Cell is a cell that the colluder Relay received and peeled.
type Cell struct {
	// Input is the body as received, and Output the body after peeling. At a leaf,
	// Output is the message's Digest. It is 0 for cover that ends here.
	Input  Digest       `json:"input,string"`
	Output Digest       `json:"output,string"`
	Parent roster.Index `json:"parent"`
	Relay  roster.Index `json:"relay"`
	// ReceivedMs counts from the start of the round.
	ReceivedMs int32 `json:"received_ms"`
	Layer      uint8 `json:"layer"`
	// RepeatCount is how often the parent sent it again, as when it carries two copies that merge.
	RepeatCount uint8 `json:"repeats,omitempty"`
}

// Hop is a child of a Cell.
type Hop struct {
	Body  Digest       `json:"body,string"`
	Relay roster.Index `json:"relay"`
	Child roster.Index `json:"child"`
	// Layer is the child's.
	Layer uint8 `json:"layer"`
	// IsSent is false if the colluder dropped the cell.
	IsSent bool `json:"is_sent"`
}

// Message is what colluders saw of one message.
type Message struct {
	// ID and Tag are in hexadecimal.
	ID          string `json:"id"`
	Digest      Digest `json:"digest,string"`
	Tag         string `json:"tag"`
	Sequence    uint32 `json:"sequence"`
	PayloadSize int    `json:"payload_size"`
	// SignedHour can be an hour ahead of the announcements. Hour is the hour before it in
	// that case and until the log is built, and otherwise the same.
	SignedHour message.Hour `json:"signed_hour"`
	Hour       message.Hour `json:"hour"`
	// IsRenewed: the version that was seen first has message.FormRenewed.
	IsRenewed bool `json:"renewed,omitempty"`
	// AnnouncedMs holds, by peer, the time of its first announcement to any colluder,
	// from the start of Hour. It is 0 for none.
	AnnouncedMs []uint32 `json:"announced_ms"`
	// Requesters holds the peers that asked a colluder for the body.
	Requesters PeerSet `json:"requesters"`

	// In a colluder's own process the two fields above are nil, and their updates go
	// to unwritten. That is nil too if the message is not observed.
	unwritten *messageUpdate
}

// ToMs converts a time to the scale of AnnouncedMs.
func (seen *Message) ToMs(t clock.Network) int64 {
	return int64(t.Sub(seen.Hour.Start()) / time.Millisecond)
}

func (seen *Message) setSignedHour(hour message.Hour) {
	seen.SignedHour, seen.Hour = hour, max(hour, 1)-1
}

// normalize moves Hour to SignedHour unless an announcement is earlier.
func (seen *Message) normalize() {
	shiftMs := uint32(seen.ToMs(seen.SignedHour.Start()))
	if slices.ContainsFunc(seen.AnnouncedMs, func(ms uint32) bool { return ms != 0 && ms <= shiftMs }) {
		return
	}
	seen.Hour = seen.SignedHour
	for peer, announcedMs := range seen.AnnouncedMs {
		if announcedMs != 0 {
			seen.AnnouncedMs[peer] -= shiftMs
		}
	}
}

// addAnnouncement keeps the earliest time. It is safe for concurrent use.
func (seen *Message) addAnnouncement(peer roster.Index, milliseconds int64) {
	candidate := uint32(min(max(milliseconds, 1), math.MaxUint32))
	if update := seen.unwritten; update != nil {
		update.Announcers, update.AnnouncedMs = append(update.Announcers, uint32(peer)), append(update.AnnouncedMs, candidate)
	}
	if seen.AnnouncedMs == nil {
		return
	}
	for slot := &seen.AnnouncedMs[peer]; ; {
		current := atomic.LoadUint32(slot)
		if current != 0 && current <= candidate || atomic.CompareAndSwapUint32(slot, current, candidate) {
			return
		}
	}
}

func (seen *Message) addRequester(peer roster.Index) {
	if update := seen.unwritten; update != nil {
		update.Requesters = append(update.Requesters, uint32(peer))
	}
	if seen.Requesters != nil {
		seen.Requesters.Add(peer)
	}
}

// PeerSet is a bitmap: peer i is bit i%32 of word i/32.
type PeerSet []uint32

// NewPeerSet returns an empty set for a roster of memberCount members.
func NewPeerSet(memberCount int) PeerSet { return make(PeerSet, (memberCount+31)/32) }

// Contains reports whether peer is in the set.
func (set PeerSet) Contains(peer roster.Index) bool {
	return atomic.LoadUint32(&set[peer/32])&(1<<(peer%32)) != 0
}

// Add inserts peer. It is safe for concurrent use.
func (set PeerSet) Add(peer roster.Index) {
	if !set.Contains(peer) { // a write would take the cache line from other cores
		atomic.OrUint32(&set[peer/32], 1<<(peer%32))
	}
}

// AddAll inserts the peers of a set of the same size. It is not safe for concurrent use.
func (set PeerSet) AddAll(other PeerSet) {
	for index, word := range other {
		set[index] |= word
	}
}
