package gossip

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// The vote shows only that most relays have removed something since this node was last complete. Others
// may have supplied all of it. So each neighbor with a claim lists what it has removed, and its claim
// is cleared if the log has all of that. A liar can clear only its own claim
// (journal/bug-complete-log-gets-gap-and-loses-channel.md).

// A neighbor that was absent too repeats the claim until it has decided. Its claim is cleared if it is still
// undecided undecidedTimeout after this node's proof, by when it would have recorded a gap, and minDecidedCount
// others have been cleared. Without those, it is confirmed after twice that time, by when it would have been cleared.
const (
	undecidedTimeout = 20 * time.Second
	minDecidedCount  = 2
)

// removalListingTimeout follows the catch-up and the proof. Later pages renew no deadline, because a liar's never end.
const removalListingTimeout = 2 * undecidedTimeout

// claimCheck compares the entries that one neighbor has removed with this node's log.
type claimCheck struct {
	// from is the start of the possible gap, for which the other fields hold.
	from clock.Network
	// clearedUntil is the highest claim whose entries the log has. requestedUntil is the claim at the last request.
	clearedUntil, requestedUntil clock.Network
	// isConfirmed: the log lacks a removed entry, or the neighbor does not list what it lacks.
	isConfirmed bool
	// unlistedUntil, unless it is 0, limits the confirmed claim. The rest is checked after the gap.
	unlistedUntil clock.Network
	// wasLimited: an earlier verdict had that limit. A liar could otherwise add a gap for each second.
	wasLimited bool
	// keys are those of the last page that have not been found yet, from position next on.
	keys                    []message.Key
	next                    uint64
	isRequested, isLastPage bool
	// isUndecided is that of the last page. The next request then waits until requestAt.
	isUndecided bool
	requestAt   clock.Local
	// deadline is witnessTimeout after the last progress, or 0 while no claim is open.
	deadline clock.Local
	// The neighbor logged the entries before removedEnd until removedUntil.
	removedEnd   uint64
	removedUntil clock.Network
	// listedEnd: the neighbor has removed no entry of this node's log from here on, as of clearedUntil.
	listedEnd inbox.Position
	nearby    nearbyKeys
}

// getOpenClaim returns the neighbor's claim up to the end of the catch-up, or 0 if it is cleared.
func (gossip *Gossip) getOpenClaim(neighbor *link) clock.Network {
	if claim := min(neighbor.receiver.missedUntil, gossip.gapCheck.catchingUpAt); claim > neighbor.claimCheck.clearedUntil {
		return claim
	}
	return 0
}

// getConfirmedClaim is getOpenClaim, but returns 0 until the check has ended.
func (gossip *Gossip) getConfirmedClaim(neighbor *link) clock.Network {
	if !neighbor.claimCheck.isConfirmed {
		return 0
	}
	claim := gossip.getOpenClaim(neighbor)
	return min(claim, cmp.Or(neighbor.claimCheck.unlistedUntil, claim))
}

// checkClaims runs once per sweep after a proof. It reports whether any check has not ended.
func (gossip *Gossip) checkClaims(now clock.Local) (isPending bool) {
	from := gossip.getGapStart()
	for _, neighbor := range gossip.links {
		c := &neighbor.claimCheck
		if c.from != from && !c.isRequested {
			c.moveStart(from, gossip.Log.Progress().MissedUntil)
		}
		if neighbor.isEvidence() && !c.isConfirmed && gossip.getOpenClaim(neighbor) > from {
			gossip.advanceClaimCheck(now, neighbor)
			isPending = isPending || !c.isConfirmed && gossip.getOpenClaim(neighbor) > from
		}
	}
	// A neighbor's own removals count although it is undecided, because all relays can be so together.
	isCleared := func(l *link) bool {
		c := &l.claimCheck
		return c.clearedUntil > from && !c.isUndecided || c.removedUntil > from && len(c.keys) == 0 && !c.isConfirmed
	}
	gossip.gapCheck.hasClearedClaims = gossip.gapCheck.hasClearedClaims || gossip.countLinks(isCleared) >= minDecidedCount
	return isPending
}

// moveStart discards the verdict, because what the log lacked may precede from.
func (c *claimCheck) moveStart(from, missedUntil clock.Network) {
	moved := claimCheck{from: from, removedEnd: c.removedEnd, removedUntil: c.removedUntil, wasLimited: c.wasLimited || c.unlistedUntil != 0}
	if from > c.from { // otherwise network time has stepped back
		moved.clearedUntil, moved.next, moved.listedEnd = c.clearedUntil, c.next, c.listedEnd
	}
	if c.removedUntil != 0 && c.removedUntil <= missedUntil {
		moved.next = max(moved.next, c.removedEnd) // the time in a request is too coarse to leave those out
	}
	*c = moved
}

func (gossip *Gossip) advanceClaimCheck(now clock.Local, neighbor *link) {
	c := &neighbor.claimCheck
	if c.deadline == 0 {
		c.deadline = now.Add(witnessTimeout)
	}
	keyCount := len(c.keys)
	c.isConfirmed = gossip.skipLoggedKeys(c) && !gossip.mayBeSupplied(c.keys[0])
	isUndecided, sinceProof := len(c.keys) == 0 && c.isLastPage && c.isUndecided, now.Sub(gossip.gapCheck.provenAt)
	if len(c.keys) < keyCount && min(sinceProof, gossip.getNetworkTime(now).Sub(gossip.gapCheck.catchingUpAt)) < removalListingTimeout {
		c.deadline = now.Add(witnessTimeout)
	}
	switch {
	case isUndecided && !gossip.gapCheck.hasClearedClaims && sinceProof >= 2*undecidedTimeout:
		c.isConfirmed = true
	case isUndecided && (!gossip.gapCheck.hasClearedClaims || sinceProof < undecidedTimeout):
		c.isLastPage, c.requestAt, c.deadline = false, now.Add(keepaliveInterval), now.Add(witnessTimeout)
	case len(c.keys) == 0 && c.isLastPage:
		c.clearedUntil, c.isLastPage, c.deadline, c.keys, c.nearby = c.requestedUntil, false, 0, nil, nearbyKeys{}
	case now >= c.deadline:
		c.isConfirmed = true
	case len(c.keys) == 0 && !neighbor.isListingRequested && now >= c.requestAt:
		c.listedEnd = max(c.listedEnd, gossip.findUnlistedEnd(c.from))
		gossip.requestRemovedKeys(neighbor, c, gossip.Log.Progress().CompleteUntil.Add(-historyMargin))
	}
}

// requestRemovedKeys asks for the next page of what neighbor logged from the time from on, and has removed.
func (gossip *Gossip) requestRemovedKeys(neighbor *link, c *claimCheck, from clock.Network) {
	c.isRequested, c.requestedUntil, neighbor.isListingRequested = true, neighbor.receiver.missedUntil, true
	gossip.getFrame(neighbor).ListingRequest = &wire.ListingRequest{From: max(from, gossip.Log.Progress().MissedUntil), First: c.next, IsForRemoved: true}
}

// skipLoggedKeys removes the leading keys of c that the log has. It returns true if the log lacks the next
// one, and false if none is left or its lookup has failed.
func (gossip *Gossip) skipLoggedKeys(c *claimCheck) (isMissing bool) {
	for ; len(c.keys) > 0; c.keys, c.next = c.keys[1:], c.next+1 {
		if c.keys[0] == (message.Key{}) {
			continue
		}
		position, isLogged, err := gossip.findNearby(&c.nearby, c.keys[0])
		if !isLogged {
			var versionErr error
			if position, isLogged, versionErr = gossip.findVersion(c.keys[0]); !isLogged {
				return err == nil && versionErr == nil
			}
		}
		c.listedEnd = max(c.listedEnd, position+1)
	}
	return false
}

// mayBeSupplied reports whether a link has offered the message with key, or has history left that may have it.
func (gossip *Gossip) mayBeSupplied(key message.Key) bool {
	return gossip.wants[key] != nil || slices.ContainsFunc(gossip.links, func(l *link) bool {
		return l.receiver.hasUnsettledHistory() && l.receiver.missedUntil <= gossip.getGapStart()
	})
}

// handlePage confirms the claim of an earlier release, which ignores wire.ListingRequest.IsForRemoved.
func (c *claimCheck) handlePage(page *wire.Listing) {
	report := page.Removal
	if c.isRequested = false; report == nil {
		c.isConfirmed = true
		return
	}
	c.removedEnd, c.removedUntil, c.isUndecided = report.End, report.RemovedUntil, report.IsUndecided
	switch {
	case c.isConfirmed:
	case report.UnlistedUntil > c.from:
		if c.isConfirmed = true; !c.wasLimited {
			c.unlistedUntil = report.UnlistedUntil
		}
	default:
		c.keys, c.next, c.isLastPage = page.Keys, page.First, len(page.Keys) < wire.MaxListingCount
		c.requestedUntil = max(c.requestedUntil, report.RemovedUntil)
	}
}

// readRemovedListing answers a request with IsForRemoved.
func (gossip *Gossip) readRemovedListing(from clock.Network, first inbox.Position, salt message.Salt) (*wire.Listing, error) {
	// Retention runs concurrently, so each of these reads must cover the one before.
	report := &wire.RemovalReport{End: uint64(gossip.Log.Start()), RemovedUntil: gossip.Log.RemovedUntil(), UnlistedUntil: gossip.getUnloggedUntil()}
	removed, err := gossip.Log.ListRemoved(from, first, wire.MaxListingCount)
	if err != nil {
		return nil, err
	}
	report.IsUndecided = gossip.getGapStart() < max(report.RemovedUntil, gossip.expiryCheck.claimedUntil, gossip.gapCheck.provenUntil)
	if removed == nil {
		report.UnlistedUntil = gossip.GetMissedUntil()
		return &wire.Listing{Removal: report}, nil
	}
	page := &wire.Listing{First: uint64(removed.First), Keys: listKeys(removed.Fingerprints, salt), Removal: report}
	if gossip.expiryCheck.claimedUntil > report.RemovedUntil { // otherwise the expired entries are among the removed ones
		err = gossip.appendExpiredKeys(page, from, first, salt)
	}
	return page, err
}

// appendExpiredKeys continues page with the retained entries that the node claims as expired.
func (gossip *Gossip) appendExpiredKeys(page *wire.Listing, from clock.Network, first inbox.Position, salt message.Salt) error {
	start, startErr := gossip.Log.FindFirstAfter(from)
	end, endErr := gossip.Log.FindFirstAfter(gossip.expiryCheck.claimedUntil + 1)
	if err := cmp.Or(startErr, endErr); err != nil {
		return err
	}
	if len(page.Keys) == 0 {
		page.First = uint64(max(start, first))
	}
	next := inbox.Position(page.First) + inbox.Position(len(page.Keys))
	fingerprints := make([]message.Fingerprint, min(inbox.Position(wire.MaxListingCount-len(page.Keys)), end-min(next, end)))
	if _, err := gossip.Log.ReadFingerprints(next, fingerprints); err != nil {
		return err
	}
	if uint64(gossip.Log.Start()) != page.Removal.End {
		return errors.New("retention has advanced during the listing")
	}
	page.Keys = append(page.Keys, listKeys(fingerprints, salt)...)
	page.Removal.End, page.Removal.RemovedUntil = uint64(end), gossip.expiryCheck.claimedUntil
	return nil
}
