package availability

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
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
	// The bitmaps up to sentNumber, and those before firstRank, are not sent.
	sentNumber  uint64
	firstRank   rank
	sentAt      clock.Network
	pausedUntil clock.Local
	// received is tried again once its serial is no longer early or, if it was rejected, once the
	// Tracker's keyChangeCount differs from this one. So are rejectedConflicts.
	isEarly, isRejected bool
	rejectedConflicts   []conflict
	keyChangeCount      uint64
}

// TakeUnsent returns the next item for the neighbor, or nil.
func (tracker *Tracker) TakeUnsent(now clock.Network, stream *Stream) []byte {
	tracker.retryRejected(now, stream)
	if stream.sentNumber == tracker.addedCount || now < tracker.incompleteUntil && now.Sub(stream.sentAt).Abs() < overflowSendInterval {
		return nil
	}
	if active := tracker.GetActive(now); stream.sentNumber == 0 && active != nil {
		stream.firstRank = active.getRank()
	}
	// A conflict renumbers the held bitmaps, so it precedes all of them.
	for _, held := range tracker.conflicts {
		if held.number > stream.sentNumber {
			stream.sentNumber, stream.firstRank = held.number, rank{}
			return held.encode()
		}
	}
	var next *heldBitmap
	for index := range tracker.held {
		held := &tracker.held[index]
		if held.number > stream.sentNumber && held.getRank().compare(stream.firstRank) >= 0 && !isSameSlice(held.encoded, stream.received) &&
			(next == nil || held.number < next.number) {
			next = held
		}
	}
	if next == nil {
		stream.sentNumber = tracker.addedCount
		return nil
	}
	encoded := tracker.encodeDelta(stream.sent, next.encoded)
	stream.sent, stream.sentNumber, stream.sentAt = next.encoded, next.number, now
	return encoded
}

// Install keeps a neighbor's result of TakeUnsent if it is valid and needed.
func (tracker *Tracker) Install(now clock.Instant, stream *Stream, encoded []byte) error {
	tracker.retryRejected(now.Network, stream)
	err := tracker.installItem(now, stream, encoded)
	if err != nil && !errors.Is(err, errUnknownDirectory) {
		stream.pausedUntil = now.Local.Add(rejectionPause)
	}
	return err
}

func (tracker *Tracker) installItem(now clock.Instant, stream *Stream, encoded []byte) error {
	isIgnored := now.Local < stream.pausedUntil
	if len(encoded) > 0 && encoded[0] == conflictMarker {
		found, err := parseConflict(encoded)
		if err != nil || isIgnored {
			return err
		}
		return tracker.installConflict(now.Network, stream, found)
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

// retryRejected installs a bitmap that arrived while this node's clock, roster or epoch was behind. No
// neighbor sends it again, and the routes of a node that kept the older one would stand out.
func (tracker *Tracker) retryRejected(now clock.Network, stream *Stream) {
	hasNewKeys := stream.keyChangeCount != tracker.keyChangeCount
	if rejected := stream.rejectedConflicts; hasNewKeys {
		stream.keyChangeCount, stream.rejectedConflicts = tracker.keyChangeCount, nil
		for _, found := range rejected {
			_ = tracker.installConflict(now, stream, found) // It stays rejected.
		}
	}
	if stream.isEarly && isAlive(now, (&Bitmap{stream.received}).Serial()) || stream.isRejected && hasNewKeys {
		_ = tracker.installBitmap(now, stream, &Bitmap{stream.received}) // It stays rejected.
	}
}

func (tracker *Tracker) installConflict(now clock.Network, stream *Stream, found conflict) error {
	err := tracker.addConflict(now, found)
	if err != nil && len(stream.rejectedConflicts) < chain.MaxDirectoryCount {
		stream.rejectedConflicts = append(stream.rejectedConflicts, found)
	}
	return err
}

func (tracker *Tracker) installBitmap(now clock.Network, stream *Stream, claimed *Bitmap) error {
	encoded := claimed.encoded
	stream.isEarly, stream.isRejected = claimed.Serial() > getSecond(now)+maxLeadSeconds, false
	// The slack allows for a newer roster with more members.
	if memberCount := tracker.Roster.MemberCount(); len(claimed.Absence()) > memberCount/4+128 {
		return fmt.Errorf("an availability bitmap of %d bytes is too large for %d members", len(encoded), memberCount)
	}
	if index, isHeld := tracker.findRank(claimed.getRank()); isHeld {
		held := tracker.held[index]
		if !bytes.Equal(held.encoded, encoded) {
			return tracker.addConflict(now, conflict{first: held.buildCertificate(), second: claimed.buildCertificate()})
		}
		stream.received = held.encoded
		return nil
	}
	if _, isNeeded := tracker.findInsertionIndex(now, claimed); !isNeeded {
		return nil
	}
	if err := tracker.VerifyBitmap(claimed); err != nil {
		stream.isRejected = true
		return err
	}
	tracker.Add(now, claimed)
	return nil
}
