package availability

import (
	"bytes"
	"fmt"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// rejectionPause is how long a Stream is not verified after an invalid item. It stays
// open, because an honest neighbor may know of another directory for a moment.
const rejectionPause = time.Second

// Stream is the exchange of bitmaps on one link. Each side forwards every bitmap that it
// keeps, once and at once. So whatever one honest node uses, all get a moment later, and
// no neighbor can delay that by withholding.
type Stream struct {
	// sent and received are the bases of the next deltas. received may be unverified.
	sent, received []byte
	// The bitmaps up to sentNumber, and those before firstSerial, are not sent.
	sentNumber, firstSerial uint64
	sentAt                  clock.Network
	pausedUntil             clock.Local
	// received is tried again once its serial is no longer early, or the roster is no longer rejectedUnder.
	isEarly       bool
	rejectedUnder *roster.Roster
}

// TakeUnsent returns the next item for the neighbor, or nil.
func (tracker *Tracker) TakeUnsent(now clock.Network, stream *Stream) []byte {
	tracker.retryRejected(now, stream)
	if stream.sentNumber == tracker.addedCount || now < tracker.incompleteUntil && now.Sub(stream.sentAt).Abs() < overflowSendInterval {
		return nil
	}
	if active := tracker.GetActive(now); stream.sentNumber == 0 && active != nil {
		stream.firstSerial = active.Serial()
	}
	var next *heldBitmap
	for index := range tracker.held {
		held := &tracker.held[index]
		if held.number > stream.sentNumber && held.Serial() >= stream.firstSerial && !isSameSlice(held.encoded, stream.received) &&
			(next == nil || held.number < next.number) {
			next = held
		}
	}
	if next == nil {
		if stream.sentNumber = tracker.addedCount; tracker.HasConflict() {
			return tracker.conflict.encode()
		}
		return nil
	}
	encoded := tracker.encodeDelta(stream.sent, next.encoded)
	stream.sent, stream.sentNumber, stream.sentAt = next.encoded, next.number, now
	return encoded
}

// Install keeps a neighbor's result of TakeUnsent if it is valid and needed.
func (tracker *Tracker) Install(now clock.Instant, stream *Stream, encoded []byte) error {
	err := tracker.installItem(now, stream, encoded)
	if err != nil {
		stream.pausedUntil = now.Local.Add(rejectionPause)
	}
	return err
}

func (tracker *Tracker) installItem(now clock.Instant, stream *Stream, encoded []byte) error {
	isIgnored := tracker.HasConflict() || now.Local < stream.pausedUntil
	if len(encoded) > 0 && encoded[0] == conflictMarker {
		found, err := parseConflict(encoded)
		if err != nil || isIgnored {
			return err
		}
		return tracker.addConflict(now.Network, found)
	}
	encoded, err := tracker.expandDelta(stream.received, encoded)
	if err != nil {
		return err
	}
	claimed, err := ParseUnverified(encoded)
	if err != nil {
		return err
	}
	if stream.received = encoded; isIgnored {
		return nil
	}
	return tracker.installBitmap(now.Network, stream, claimed)
}

// retryRejected installs a bitmap that arrived while this node's clock or roster was behind. No
// neighbor sends it again, and the routes of a node that kept the older one would stand out.
func (tracker *Tracker) retryRejected(now clock.Network, stream *Stream) {
	claimed := &Bitmap{stream.received}
	if stream.isEarly && isAlive(now, claimed.Serial()) || stream.rejectedUnder != nil && stream.rejectedUnder != tracker.Roster {
		_ = tracker.installBitmap(now, stream, claimed) // It stays rejected.
	}
}

func (tracker *Tracker) installBitmap(now clock.Network, stream *Stream, claimed *Bitmap) error {
	encoded := claimed.encoded
	stream.isEarly, stream.rejectedUnder = claimed.Serial() > getSecond(now)+maxLeadSeconds, nil
	// The slack allows for a newer roster with more members.
	if memberCount := tracker.Roster.MemberCount(); len(claimed.Absence()) > memberCount/4+128 {
		return fmt.Errorf("an availability bitmap of %d bytes is too large for %d members", len(encoded), memberCount)
	}
	if index, isHeld := tracker.findSerial(claimed.Serial()); isHeld {
		held := tracker.held[index]
		if !bytes.Equal(held.encoded, encoded) {
			return tracker.addConflict(now, conflict{held.buildCertificate(), claimed.buildCertificate()})
		}
		stream.received = held.encoded
		return nil
	}
	if _, isNeeded := tracker.findInsertionIndex(now, claimed.Serial()); !isNeeded {
		return nil
	}
	bitmap, err := ParseBitmap(tracker.Roster, encoded)
	if err != nil {
		stream.rejectedUnder = tracker.Roster
		return err
	}
	tracker.Add(now, bitmap)
	return nil
}
