package gossip

import (
	"errors"
	"time"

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
		gossip.nextServeAt = min(gossip.nextServeAt, now.Add(serveRetryInterval))
		return
	}
	logEnd := uint64(gossip.Log.End())
	first := min(max(requested.First, uint64(gossip.Log.FindFirstAfter(requested.From-requested.From%listingTimeStep))), logEnd)
	end := min(first+wire.MaxListingCount, logEnd)
	page := &wire.Listing{First: first, Keys: make([]message.Key, 0, end-first)}
	for position := first; position < end; position = first + uint64(len(page.Keys)) {
		for _, fingerprint := range gossip.readFingerprints(wire.StreamHistory, position, end) {
			page.Keys = append(page.Keys, fingerprint.Key(neighbor.announcer.salt))
		}
	}
	neighbor.server.listingRequest, gossip.getFrame(neighbor).Listing = nil, page
	gossip.sendRange(neighbor) // retention may have removed the start
	gossip.addCredit(neighbor, wire.StreamHistory, len(page.Keys))
	gossip.Uplink.Spend(now, (&wire.Frame{Listing: page}).Size())
}
