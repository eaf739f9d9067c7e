package gossip

import (
	"errors"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// listingTimeStep is the resolution of ListingRequest.From, so that a series of
// requests cannot measure when this node logged a message.
const listingTimeStep = clock.Network(5 * time.Second)

func (neighbor *link) handleListingRequest(requested *wire.ListingRequest) error {
	if requested == nil {
		return nil
	}
	if neighbor.server.listingRequest != nil || neighbor.pending != nil && neighbor.pending.Listing != nil {
		return errors.New("a listing request precedes the answer to the previous one")
	}
	neighbor.server.listingRequest = requested
	return nil
}

// serveListing answers the link's listing request. Like history, it waits for the
// uplink's budget.
func (gossip *Gossip) serveListing(now clock.Local, neighbor *link) {
	requested := neighbor.server.listingRequest
	if requested == nil {
		return
	}
	if !gossip.Uplink.HasSpare(now) {
		gossip.scheduleServeRetry(now)
		return
	}
	page, err := gossip.readListing(requested, neighbor.announcer.salt)
	if err != nil {
		gossip.scheduleServeRetry(now)
		return
	}
	neighbor.server.listingRequest, gossip.getFrame(neighbor).Listing = nil, page
	gossip.sendRange(neighbor) // retention may have removed the start
	gossip.addCredit(neighbor, wire.StreamHistory, len(page.Keys))
	gossip.Uplink.Spend(now, (&wire.Frame{Listing: page}).Size())
}

// readListing returns a whole page or none, because a short page ends the listing.
func (gossip *Gossip) readListing(requested *wire.ListingRequest, salt message.Salt) (*wire.Listing, error) {
	from := requested.From - requested.From%listingTimeStep
	if requested.IsForRemoved {
		return gossip.readRemovedListing(from, inbox.Position(requested.First), salt)
	}
	first, err := gossip.Log.FindFirstAfter(from)
	if err != nil {
		return nil, err
	}
	first = min(max(inbox.Position(requested.First), first), gossip.Log.End())
	fingerprints := make([]message.Fingerprint, min(wire.MaxListingCount, gossip.Log.End()-first))
	if _, err := gossip.Log.ReadFingerprints(first, fingerprints); err != nil {
		return nil, err
	}
	return &wire.Listing{First: uint64(first), Keys: listKeys(fingerprints, salt)}, nil
}

func listKeys(fingerprints []message.Fingerprint, salt message.Salt) []message.Key {
	keys := make([]message.Key, len(fingerprints))
	for index, fingerprint := range fingerprints {
		keys[index] = fingerprint.Key(salt)
	}
	return keys
}
