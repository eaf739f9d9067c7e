package gossip

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A claimCheck ends at a neighbor's own gap, or at the first key that the log lacks. Neither shows that
// the neighbor has removed the entries that this log has. So a separate listing bounds those. Every
// returning node requests it, whether or not it has a pending broadcast
// (journal/bug-refilled-logs-fail-delivered-tip.md).

// removedListing is what one neighbor has removed since the start of this node's latest absence.
type removedListing struct {
	// from is removalCheck.catchUpFrom, and claim is the neighbor's, at the last request.
	from, claim clock.Network
	isRequested bool
	// isIncomplete: one page does not list all of it.
	isIncomplete bool
	// removedUntil is that of the page, and keys are those of its keys that the log lacks.
	removedUntil clock.Network
	keys         []message.Key
	// If isChecked, the neighbor has removed no entry of this node's log in [listedEnd, checkedEnd).
	isChecked             bool
	listedEnd, checkedEnd inbox.Position
}

// advanceRemovedListings runs once per sweep, after recordCatchUp.
func (gossip *Gossip) advanceRemovedListings(now clock.Local) {
	check := &gossip.removalCheck
	if check.isCatchingUp {
		check.listingDeadline = now.Add(2 * removalListingTimeout)
	}
	if now >= check.listingDeadline || check.removedUntil <= check.catchUpFrom {
		return
	}
	for _, neighbor := range gossip.links {
		listing, claim := &neighbor.removedListing, neighbor.receiver.missedUntil
		switch isSameAbsence := listing.from == check.catchUpFrom; {
		case !neighbor.isEvidence() || claim <= check.catchUpFrom || listing.isRequested || isSameAbsence && listing.isIncomplete:
		case isSameAbsence && listing.claim >= claim:
			if !check.isCatchingUp && (!listing.isChecked || listing.checkedEnd < check.removedEnd) {
				gossip.findRemovedKeys(listing)
			}
		case !neighbor.isListingRequested:
			*listing, neighbor.isListingRequested = removedListing{from: check.catchUpFrom, claim: claim, isRequested: true}, true
			gossip.getFrame(neighbor).ListingRequest = &wire.ListingRequest{From: max(check.catchUpFrom.Add(-historyMargin), 0), IsForRemoved: true}
		}
	}
}

func (listing *removedListing) handlePage(page *wire.Listing) {
	listing.isRequested = false
	if listing.isIncomplete = page.Removal == nil || page.First+uint64(len(page.Keys)) < page.Removal.End; !listing.isIncomplete {
		listing.keys, listing.removedUntil = page.Keys, page.Removal.RemovedUntil
		listing.claim = max(listing.claim, listing.removedUntil)
	}
}

// findRemovedKeys sets listing.isChecked unless a lookup fails. The next sweep then repeats it.
func (gossip *Gossip) findRemovedKeys(listing *removedListing) {
	var missingKeys []message.Key
	listing.isChecked = false
	for index, key := range listing.keys {
		if key == (message.Key{}) {
			continue
		}
		position, isLogged, err := gossip.Log.Find(key)
		if !isLogged && err == nil {
			position, isLogged, err = gossip.findVersion(key)
		}
		switch {
		case err != nil:
			listing.keys = slices.Concat(missingKeys, listing.keys[index:])
			return
		case isLogged:
			listing.listedEnd = max(listing.listedEnd, position+1)
		default:
			missingKeys = append(missingKeys, key)
		}
	}
	unlistedEnd, err := gossip.Log.FindFirstAfter(listing.from)
	listing.keys, listing.listedEnd = missingKeys, max(listing.listedEnd, unlistedEnd)
	listing.isChecked, listing.checkedEnd = err == nil, gossip.Log.End()
}

// isCurrent reports whether listedEnd holds for check and for the neighbor's latest claim.
func (listing *removedListing) isCurrent(check *removalCheck, claim clock.Network) bool {
	return listing.isChecked && listing.from == check.catchUpFrom && listing.claim >= claim && listing.checkedEnd >= check.removedEnd
}
