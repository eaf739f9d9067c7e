package gossip

import (
	"fmt"
	"math"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// announcer is the offering side of a link.
type announcer struct {
	hasHello bool
	salt     message.Salt
	// The inbox's entries up to lastSerial have been offered or skipped. Those up to
	// helloSerial are older than the link, so their HolderBits are not about it.
	lastSerial, helloSerial uint64
	// unsettled has the entry of each offer from number settledCount on, or nil once that is requested.
	unsettled    []*inbox.Entry
	settledCount uint64
	// repeats are the entries that have yet to be offered again. The links share the slice.
	repeats []*inbox.Entry
	// held are the entries up to lastSerial that await their deadline. heldSince is their earliest ReleasedAt.
	held      []*inbox.Entry
	heldSince clock.Local
	// dueAt is the earliest time for a frame that has only other offers. lastOfferAt is that of the latest offer.
	dueAt, lastOfferAt clock.Local
	lastStatus         wire.Status
	lastStatusAt       clock.Local
}

func (gossip *Gossip) handleHello(now clock.Local, neighbor *link, hello *wire.Hello) {
	neighbor.announcer = announcer{hasHello: true, salt: hello.Salt, helloSerial: gossip.Inbox.GetLastSerial()}
	gossip.announce(now, neighbor)
}

func (gossip *Gossip) handleStatus(now clock.Local, neighbor *link, status *wire.Status) error {
	if status == nil {
		return nil
	}
	a := &neighbor.announcer
	count := status.SettledCount - a.settledCount
	if count > uint64(len(a.unsettled)) {
		return fmt.Errorf("%d offers are settled; expected %d to %d", status.SettledCount, a.settledCount, a.settledCount+uint64(len(a.unsettled)))
	}
	if count > 0 && len(a.unsettled) == wire.OfferWindow {
		a.dueAt = now
		gossip.scheduleAnnounce(now)
	}
	a.unsettled, a.settledCount = slices.Delete(a.unsettled, 0, int(count)), status.SettledCount
	if !neighbor.hasStatus {
		neighbor.heads.firstStatusAt, neighbor.minLatency = now, min(neighbor.minLatency, now.Sub(neighbor.openedAt))
	}
	if !neighbor.hasStatus || status.Epoch != neighbor.status.Epoch || status.Height < neighbor.heads.firstHeight {
		neighbor.heads.firstHeight, neighbor.heads.comparedHeight = status.Height, status.Height
	}
	neighbor.status, neighbor.hasStatus = *status, true
	return nil
}

func (gossip *Gossip) hasOffersFor(a *announcer) bool {
	return !gossip.isRosterOutdated && (a.lastSerial < gossip.Inbox.GetLastSerial() || len(a.held)+len(a.repeats) > 0) && len(a.unsettled) < wire.OfferWindow
}

// repeatOffers offers the stalled entries again while checkpoints arrive, because a neighbor may have
// refused them. It omits the links that have yet to send earlier offers.
func (gossip *Gossip) repeatOffers(now clock.Local) {
	if now < gossip.nextRepeatAt || gossip.isSaturated || !gossip.Inbox.Chain.IsFresh(now) {
		return
	}
	gossip.nextRepeatAt = now.Add(repeatInterval)
	stalled := gossip.Inbox.ListStalled()
	for _, neighbor := range gossip.links {
		if a := &neighbor.announcer; len(stalled) > 0 && a.hasHello && len(a.repeats) == 0 && a.lastSerial >= stalled[len(stalled)-1].Serial {
			a.repeats = stalled
			gossip.scheduleAnnounce(now)
		}
	}
}

// isStatusDue reports whether the neighbor needs a keepalive, new subscriptions, or room in its window. It is
// true half a sweep early, because ticks are a sweep apart on an idle node.
func (neighbor *link) isStatusDue(now clock.Local) bool {
	a := &neighbor.announcer
	return now.Sub(a.lastStatusAt) > keepaliveInterval-sweepInterval/2 || neighbor.routes.isChanged() ||
		neighbor.receiver.countSettled()-a.lastStatus.SettledCount > wire.OfferWindow/4
}

// scheduleNewOffers schedules an announcement for what the inbox has gained since the last call.
func (gossip *Gossip) scheduleNewOffers(now clock.Local) {
	if gossip.flushedSerial == gossip.Inbox.GetLastSerial() {
		return
	}
	releasedAt := clock.Never
	for _, entry := range gossip.Inbox.ListEntries(gossip.flushedSerial) {
		releasedAt = min(releasedAt, entry.ReleasedAt)
	}
	gossip.flushedSerial = gossip.Inbox.GetLastSerial()
	gossip.scheduleAnnounce(max(min(releasedAt, now).Add(gossip.deadline), now+1))
}

// announceIfDue also schedules the link's next announcement.
func (gossip *Gossip) announceIfDue(now clock.Local, neighbor *link) {
	a := &neighbor.announcer
	if !a.hasHello {
		return
	}
	if dueAt := gossip.getOfferTime(now, neighbor); now >= dueAt && gossip.addOffers(now, neighbor) || neighbor.isStatusDue(now) {
		gossip.announce(now, neighbor)
	}
	gossip.scheduleAnnounce(max(gossip.getOfferTime(now, neighbor), now+1))
}

// getOfferTime returns when the link's offers justify a frame. The first offers after a deadline do
// not await the link's turn, because the neighbor has no other way to notice a failed parent.
func (gossip *Gossip) getOfferTime(now clock.Local, neighbor *link) clock.Local {
	a, dueAt := &neighbor.announcer, clock.Never
	if !gossip.hasOffersFor(a) {
		return dueAt
	}
	if len(a.repeats) > 0 {
		dueAt = a.dueAt
	}
	isDeferred := neighbor.routes.received.DefersOffers && !gossip.isRepairing(now)
	addEntry := func(releasedAt clock.Local) {
		switch deadline := releasedAt.Add(gossip.deadline); {
		case releasedAt != 0 && isDeferred:
		case releasedAt != 0 && deadline > a.lastOfferAt:
			dueAt = min(dueAt, deadline)
		default:
			dueAt = min(dueAt, a.dueAt)
		}
	}
	if len(a.held) > 0 {
		addEntry(a.heldSince)
	}
	entries := gossip.Inbox.ListEntries(a.lastSerial)
	for _, entry := range entries[:min(len(entries), wire.OfferWindow)] {
		addEntry(entry.ReleasedAt)
	}
	return dueAt
}

// piggybackAnnouncement adds an announcement to a frame that leaves anyway.
func (gossip *Gossip) piggybackAnnouncement(now clock.Local, neighbor *link) {
	a := &neighbor.announcer
	if neighbor.pending != nil && a.hasHello && now.Sub(a.lastStatusAt) >= announceTickInterval && (gossip.addOffers(now, neighbor) || neighbor.isStatusDue(now) ||
		now.Sub(a.lastStatusAt) > keepaliveInterval/3 || max(neighbor.status.Height, a.lastStatus.Height) < gossip.Inbox.Chain.Head().Height) {
		gossip.announce(now, neighbor)
	}
}

// announce sends the new offers and the link's Status.
func (gossip *Gossip) announce(now clock.Local, neighbor *link) {
	a := &neighbor.announcer
	gossip.addOffers(now, neighbor)
	a.lastStatusAt, a.lastStatus = now, wire.Status{
		SettledCount: neighbor.receiver.countSettled(),
		PushLimit:    gossip.renewPushLimit(now, neighbor),
		Epoch:        gossip.Inbox.Chain.Epoch().ID(),
		Height:       gossip.Inbox.Chain.Head().Height,
		UplinkLoad:   uint8(gossip.loads.own * math.MaxUint8),
		HopSuccess:   gossip.environment.HopSuccess,
		RosterSerial: gossip.Rosters.GetNewest().Serial,
	}
	if !gossip.isRosterOutdated {
		a.lastStatus.Held = gossip.Inbox.GetHeldRanges()
	}
	gossip.getFrame(neighbor).Status = new(a.lastStatus)
	gossip.addRoutes(now, neighbor)
}

// addOffers offers the entries that are due as far as the window allows, and reports whether there were any. The
// dialer skips what the acceptor has offered, unless it was pushed. The acceptor skips nothing, so that the dialer can audit it.
func (gossip *Gossip) addOffers(now clock.Local, neighbor *link) bool {
	a := &neighbor.announcer
	if !gossip.hasOffersFor(a) || gossip.hasRequestBacklog() {
		return false
	}
	previousCount, dueUntil, held := len(a.unsettled), now.Add(-gossip.deadline), a.held
	addEntry := func(entry *inbox.Entry) {
		switch {
		case entry.ReleasedAt > dueUntil || len(a.unsettled) == wire.OfferWindow:
			a.held, a.heldSince = append(a.held, entry), min(a.heldSince, entry.ReleasedAt)
		case entry.IsOffered() && (entry.HolderBits&neighbor.holderBit == 0 || entry.Serial <= a.helloSerial || entry.ReleasedAt != 0):
			a.unsettled = append(a.unsettled, entry)
		}
	}
	if len(held) == 0 || a.heldSince <= dueUntil {
		a.held, a.heldSince = held[:0], clock.Never
		for _, entry := range held {
			addEntry(entry)
		}
		clear(held[len(a.held):])
	}
	entries := gossip.Inbox.ListEntries(a.lastSerial)
	a.lastSerial = gossip.Inbox.GetLastSerial()
	for _, entry := range entries {
		if len(a.unsettled) == wire.OfferWindow {
			a.lastSerial = entry.Serial - 1
			break
		}
		addEntry(entry)
	}
	for ; len(a.repeats) > 0 && len(a.unsettled) < wire.OfferWindow; a.repeats = a.repeats[1:] {
		if a.repeats[0].IsPooled() {
			a.unsettled = append(a.unsettled, a.repeats[0])
		}
	}
	if len(a.repeats) == 0 {
		a.repeats = nil
	}
	offered := a.unsettled[previousCount:]
	if len(offered) == 0 {
		return false
	}
	frame := gossip.getFrame(neighbor)
	frame.Offers = slices.Grow(frame.Offers, len(offered))
	for _, entry := range offered {
		key := entry.Fingerprint.Key(a.salt)
		frame.Offers = append(frame.Offers, wire.Offer{Short: key.Short, Hour: key.Hour, HasToken: entry.Token != 0, IsPushed: entry.IsPushed})
	}
	neighbor.server.addLiveAllowance(liveShareFactor / float64(max(gossip.dialer.target, 1)) * float64(len(offered)))
	if a.lastOfferAt = now; offered[len(offered)-1].ReleasedAt == 0 {
		a.dueAt = now.Add(announceInterval)
	}
	return true
}
