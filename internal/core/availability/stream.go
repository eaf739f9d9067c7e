package availability

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"treecast/internal/format/clock"
)

// rejectionPause is how long a Stream is not verified after an invalid item. It stays
// open, because an honest neighbor may know of another directory for a moment.
const rejectionPause = time.Second

// Stream is the exchange of bitmaps on one link. Each side forwards every bitmap that it
// keeps, once and well before its activation. So whatever one honest node uses, all get in time, and
// no neighbor can prevent that by withholding.
type Stream struct {
	// IsBetweenDirectories: the link also carries the monitor's proposals.
	IsBetweenDirectories bool
	sentProposal         *Bitmap
	// sent and received are the bases of the next deltas. received may be unverified.
	sent, received []byte
	// The bitmaps up to sentNumber are not sent.
	sentNumber  uint64
	pausedUntil clock.Local
	// received is tried again once its serial is no longer early or, if it was rejected, once the
	// Tracker's keyChangeCount differs from this one.
	isEarly, isRejected bool
	keyChangeCount      uint64
}

// TakeUnsent returns the next item for the neighbor, or nil.
func (tracker *Tracker) TakeUnsent(now clock.Network, stream *Stream) []byte {
	tracker.retryRejected(now, stream)
	next := tracker.proposal
	if stream.IsBetweenDirectories && next != stream.sentProposal && now < next.GetActivation() {
		stream.sentProposal = next
	} else if next = tracker.takeUnsentBitmap(now, stream); next == nil {
		return nil
	}
	encoded := encodeDelta(stream.sent, next.encoded)
	stream.sent = next.encoded
	return encoded
}

func (tracker *Tracker) takeUnsentBitmap(now clock.Network, stream *Stream) *Bitmap {
	if stream.sentNumber == tracker.addedCount {
		return nil
	}
	next := tracker.findUnsent(now, stream)
	stream.sentNumber = next.number
	return next.Bitmap
}

// FindUnsent returns the first bitmap that the neighbor may lack, or nil.
func (tracker *Tracker) FindUnsent(now clock.Network, stream *Stream) *Bitmap {
	if tracker.retryRejected(now, stream); stream.sentNumber == tracker.addedCount {
		return nil
	}
	next := tracker.findUnsent(now, stream)
	if next.Bitmap == nil {
		stream.sentNumber = next.number
	}
	return next.Bitmap
}

// CountAdded returns the number of bitmaps that the Tracker has kept so far.
func (tracker *Tracker) CountAdded() uint64 { return tracker.addedCount }

func (tracker *Tracker) findUnsent(now clock.Network, stream *Stream) heldBitmap {
	next, active := heldBitmap{number: tracker.addedCount}, tracker.GetActive(now)
	for _, held := range tracker.held {
		if held.number > stream.sentNumber && held.number <= next.number && !bytes.Equal(held.encoded, stream.received) && (active == nil || held.compareRank(active) >= 0) {
			next = held
		}
	}
	return next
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
	encoded, err := expandDelta(stream.received, encoded)
	if err != nil {
		return err
	}
	claimed, err := ParseUnverified(encoded)
	if err != nil {
		return err
	}
	if stream.received = encoded; now.Local < stream.pausedUntil {
		return nil
	}
	return tracker.installBitmap(now.Network, stream, claimed)
}

// retryRejected installs a bitmap that arrived while this node's clock, roster or epoch was behind. No
// neighbor sends it again, and the routes of a node that kept the older one would stand out.
func (tracker *Tracker) retryRejected(now clock.Network, stream *Stream) {
	hasNewKeys := stream.keyChangeCount != tracker.keyChangeCount
	stream.keyChangeCount = tracker.keyChangeCount
	if stream.isEarly && isAlive(now, (&Bitmap{stream.received}).Serial()) || stream.isRejected && hasNewKeys {
		_ = tracker.installBitmap(now, stream, &Bitmap{stream.received}) // It stays rejected.
	}
}

func (tracker *Tracker) installBitmap(now clock.Network, stream *Stream, claimed *Bitmap) error {
	encoded := claimed.encoded
	stream.isEarly, stream.isRejected = claimed.Serial() > getSecond(now)+maxLeadSeconds, false
	// The slack allows for a newer roster with more members.
	if memberCount := tracker.Roster.MemberCount(); len(claimed.Absence()) > memberCount/4+128 {
		return fmt.Errorf("an availability bitmap of %d bytes is too large for %d members", len(encoded), memberCount)
	}
	if tracker.isProposal(claimed) {
		return tracker.countersignProposal(now, claimed)
	}
	if index, isHeld := tracker.findRank(claimed); isHeld {
		stream.received = tracker.held[index].encoded // A delta does not depend on the signatures of its base.
		return nil
	}
	if !tracker.isNeeded(now, claimed) {
		return nil
	}
	if err := tracker.VerifyBitmap(claimed); err != nil {
		stream.isRejected = true
		return err
	}
	tracker.Add(now, claimed)
	return nil
}
