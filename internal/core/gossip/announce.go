package gossip

import (
	"fmt"
	"sort"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// announcer is the sending side of a link's streams.
type announcer struct {
	hasHello bool
	salt     message.Salt
	// next is the first position not yet announced, and settled the first that the
	// neighbor has not acknowledged.
	next, settled [wire.StreamCount]uint64
	historyEnd    uint64
	// openedEnd is the end of the log when the streams started.
	openedEnd      uint64
	held           heldSet
	settledAt      clock.Local
	dueAt          clock.Local
	announcedUntil clock.Network
	lastStatus     wire.Status
	lastStatusAt   clock.Local
	// postponedTags name the channels that the neighbor takes from the history stream alone.
	postponedTags map[wire.TagPrefix]bool
}

func (a *announcer) hasUnsettled() bool { return a.next != a.settled }

func (a *announcer) hasUnsettledHistory() bool { return a.settled[wire.StreamHistory] < a.historyEnd }

// isHistory reports whether a position of stream was logged before the link was opened,
// or is announced as history. Its body then has no priority over history.
func (a *announcer) isHistory(stream wire.Stream, position uint64) bool {
	return stream == wire.StreamHistory || stream == wire.StreamLive && position < a.openedEnd
}

// getHeldEnd returns the position before which the neighbor holds this node's log.
func (a *announcer) getHeldEnd() inbox.Position {
	if a.hasUnsettledHistory() {
		return inbox.Position(a.settled[wire.StreamHistory])
	}
	return inbox.Position(a.settled[wire.StreamLive])
}

// handleHello starts the streams. History covers what the neighbor may lack, and
// also all that this node does not yet know to have spread. If that is long, the live
// stream takes over its most recent part.
func (gossip *Gossip) handleHello(now clock.Instant, neighbor *link, hello *wire.Hello) {
	log, a := gossip.Log, &neighbor.announcer
	a.hasHello, a.salt, a.historyEnd, a.settledAt = true, hello.Salt, uint64(log.End()), now.Local
	a.openedEnd = a.historyEnd
	a.next[wire.StreamHistory] = uint64(min(gossip.findLowerBound(hello.CompleteUntil), max(log.Progress().SpreadEnd, log.Start())))
	_, a.next[wire.StreamOrphan] = gossip.Inbox.GetOrphanNumbers()
	if neighbor.isQuiet = neighbor.isQuiet || hello.IsQuiet && !neighbor.isOutbound; neighbor.isQuiet {
		a.next[wire.StreamHistory] = a.historyEnd
	}
	// A message that spread just before the link was opened may be accepted just after it.
	recentStart := uint64(gossip.findLowerBound(now.Network.Add(-historyMargin)))
	if recentStart > a.next[wire.StreamHistory]+catchUpWindow {
		a.historyEnd = recentStart
	}
	a.next[wire.StreamLive] = a.historyEnd
	a.settled = a.next
	neighbor.server.logStart = log.Start()
	gossip.sendRange(neighbor)
	gossip.announce(now, neighbor)
}

// sendRange tells the neighbor where the streams start and what the log lacks.
func (gossip *Gossip) sendRange(neighbor *link) {
	frame := gossip.getFrame(neighbor)
	if frame.Range == nil {
		frame.Range = &wire.Range{First: neighbor.announcer.next}
	}
	frame.Range.MissedUntil = gossip.GetMissedUntil()
}

// GetProbeClaim returns wire.ProbeReply.MissedUntil. A node with a new log
// cannot deny a gap before it has decided on its own.
func (gossip *Gossip) GetProbeClaim() clock.Network {
	claim := gossip.GetMissedUntil()
	if claim == 0 && !gossip.hasCheckedLog && gossip.Log.Progress().CompleteUntil == 0 {
		return wire.UnknownMissedUntil
	}
	// A proof that ends long before this process started is that of a removal.
	if gossip.getLostUntil() != 0 && (!gossip.gapCheck.isClaimProven || gossip.gapCheck.provenUntil < gossip.networkStartedAt.Add(-catchUpLag)) {
		return claim | wire.LostLogBits
	}
	return claim &^ 1
}

// GetMissedUntil returns the time before which this node's log lacks messages.
func (gossip *Gossip) GetMissedUntil() clock.Network {
	return max(gossip.Log.RemovedUntil(), gossip.expiryCheck.claimedUntil, gossip.getUnloggedUntil(), gossip.getSuspectedUntil())
}

// getUnloggedUntil is GetMissedUntil for all causes but retention, expiry and the claims of others.
func (gossip *Gossip) getUnloggedUntil() clock.Network {
	return max(gossip.Log.Progress().MissedUntil, gossip.provenLostUntil, gossip.getLostUntil())
}

// announceIfDue starts a frame if the link has announced nothing for announceInterval.
func (gossip *Gossip) announceIfDue(now clock.Instant, neighbor *link) {
	if neighbor.canAnnounce() && now.Local >= neighbor.announcer.dueAt {
		gossip.announce(now, neighbor)
	}
}

// piggybackAnnouncement adds an announcement to a frame that leaves anyway.
func (gossip *Gossip) piggybackAnnouncement(now clock.Instant, neighbor *link) {
	sinceStatus := now.Local.Sub(neighbor.announcer.lastStatusAt)
	if neighbor.pending != nil && neighbor.canAnnounce() && sinceStatus >= announceTickInterval {
		gossip.announce(now, neighbor)
	}
}

// canAnnounce is false while the frame under construction has an announcement,
// because it has capacity for only one.
func (neighbor *link) canAnnounce() bool {
	return neighbor.announcer.hasHello && (neighbor.pending == nil || neighbor.pending.Status == nil)
}

// isKeepaliveDue is true half a sweep early, because ticks are a sweep apart on an idle node.
func (a *announcer) isKeepaliveDue(now clock.Local) bool {
	return now.Sub(a.lastStatusAt) > keepaliveInterval-sweepInterval/2
}

// isStatusDue reports whether an acknowledgement or a skip gets a frame of its own. Those of
// the dialer are no evidence, so they wait for its keepalive.
func (neighbor *link) isStatusDue(now clock.Local) bool {
	if neighbor.isOutbound {
		return neighbor.announcer.isKeepaliveDue(now)
	}
	return now.Sub(neighbor.announcer.lastStatusAt) >= acknowledgeDelay
}

// isUrgent reports whether the neighbor is waiting for something that a frame with
// status and the streams up to ends would tell it.
func (a *announcer) isUrgent(status *wire.Status, ends [wire.StreamCount]uint64) bool {
	for stream := range wire.StreamCount {
		unannouncedCount := ends[stream] - min(a.next[stream], ends[stream])
		if unannouncedCount > 0 && (stream != wire.StreamLive || !a.holdsAllBefore(ends[stream])) ||
			max(unannouncedCount, status.Settled[stream]-a.lastStatus.Settled[stream]) > streamWindow/4 {
			return true
		}
	}
	return status.IsCaughtUp != a.lastStatus.IsCaughtUp
}

// announce sends new runs and the link's Status, if there is anything to say.
func (gossip *Gossip) announce(now clock.Instant, neighbor *link) {
	a := &neighbor.announcer
	_, orphanEnd := gossip.Inbox.GetOrphanNumbers()
	ends := [wire.StreamCount]uint64{
		wire.StreamLive: uint64(gossip.Log.End()), wire.StreamOrphan: orphanEnd, wire.StreamHistory: a.historyEnd,
	}
	if neighbor.isQuiet {
		ends = a.next
	}
	status := wire.Status{
		Settled:      gossip.getDurableSettled(neighbor), // which also marks what the neighbor holds
		HopSuccess:   gossip.environment.HopSuccess,
		IsCaughtUp:   gossip.environment.HasMajority && !gossip.progress.isCatchingUp && !gossip.isPartitionSuspected(),
		RosterSerial: gossip.Rosters.GetNewest().Serial,
	}
	if neighbor.pending == nil && !neighbor.isStatusDue(now.Local) && !a.isUrgent(&status, ends) {
		return
	}
	previous, room := a.next, maxFrameAnnouncedCount
	for stream := range wire.StreamCount {
		room -= gossip.announceStream(neighbor, stream, ends[stream], room)
	}
	if a.next == previous && status.Settled == a.lastStatus.Settled && status.IsCaughtUp == a.lastStatus.IsCaughtUp &&
		!a.isKeepaliveDue(now.Local) {
		return
	}
	if a.next != previous {
		a.dueAt = now.Local.Add(announceInterval)
	}
	switch {
	case a.next[wire.StreamHistory] < a.historyEnd:
		a.announcedUntil = gossip.findTimeBefore(a.next[wire.StreamHistory], a.announcedUntil, now.Network)
	case a.next[wire.StreamLive] < ends[wire.StreamLive]:
		a.announcedUntil = gossip.findTimeBefore(a.next[wire.StreamLive], a.announcedUntil, now.Network)
	default:
		a.announcedUntil = now.Network
	}
	status.AnnouncedUntil = a.announcedUntil
	a.lastStatus, a.lastStatusAt = status, now.Local
	sent := status
	gossip.getFrame(neighbor).Status = &sent
}

func getWindow(stream wire.Stream, hasReceiverDialed bool) int {
	if stream == wire.StreamHistory && hasReceiverDialed {
		return catchUpWindow
	}
	return streamWindow
}

// announceStream announces up to room positions before end, as far as the
// stream's window allows, and returns their number.
func (gossip *Gossip) announceStream(neighbor *link, stream wire.Stream, end uint64, room int) int {
	a := &neighbor.announcer
	if a.next[stream] >= end {
		return 0
	}
	first, _ := gossip.Inbox.GetOrphanNumbers()
	if stream != wire.StreamOrphan {
		if first = uint64(gossip.Log.Start()); first > a.next[stream] {
			gossip.sendRange(neighbor) // retention has overtaken the stream
		}
	}
	first = min(max(first, a.next[stream]), end)
	end = max(first, min(end, a.settled[stream]+uint64(getWindow(stream, !neighbor.isOutbound)), first+uint64(room)))
	if end == a.next[stream] {
		return 0
	}
	if stream == wire.StreamLive && first > a.next[stream] {
		a.held = heldSet{} // the bits of the removed positions would apply to later ones
	}
	var runs []wire.Run
	shortIDs := make([]message.ShortID, 0, end-first)
	runEnd := a.next[stream] // the position after the last run
	var run *wire.Run
	for position := first; position < end; {
		fingerprints, err := gossip.readFingerprints(stream, position, end)
		if err != nil {
			end = position + uint64(len(fingerprints)) // a later announcement continues from there
		}
		for _, fingerprint := range fingerprints {
			isHeld := stream == wire.StreamLive && a.takeHeld(position) && neighbor.isOutbound
			if fingerprint == (message.Fingerprint{}) {
				gossip.recordRefusal(neighbor, wire.Request{Stream: stream, Position: position}) // it may become readable again
			} else if !isHeld && !gossip.skipIfPostponed(neighbor, stream, position) {
				if run == nil || position != runEnd || fingerprint.Hour != run.Hour {
					runs = append(runs, wire.Run{Stream: stream, First: position, Hour: fingerprint.Hour})
					run, shortIDs = &runs[len(runs)-1], shortIDs[len(shortIDs):]
				}
				shortIDs = append(shortIDs, fingerprint.Key(a.salt).Short)
				run.ShortIDs, runEnd = shortIDs, position+1
			}
			position++
		}
	}
	if runEnd != end {
		skip := wire.Run{Stream: stream, First: end}
		if run != nil {
			skip.Hour = run.Hour // the shorter encoding
		}
		runs = append(runs, skip)
	}
	if len(runs) > 0 {
		frame := gossip.getFrame(neighbor)
		frame.Runs = append(frame.Runs, runs...)
	}
	a.next[stream] = end
	gossip.addCredit(neighbor, stream, int(end-first))
	return int(end - first)
}

// readFingerprints returns at least one fingerprint from first on, or an error, and none
// from end on. The result is valid until the next call.
func (gossip *Gossip) readFingerprints(stream wire.Stream, first, end uint64) ([]message.Fingerprint, error) {
	fingerprints := gossip.fingerprints[:min(end-first, uint64(len(gossip.fingerprints)))]
	if stream != wire.StreamOrphan {
		count, err := gossip.Log.ReadFingerprints(inbox.Position(first), fingerprints)
		return fingerprints[:count], err
	}
	for index := range fingerprints {
		fingerprints[index] = gossip.Inbox.GetOrphanFingerprint(first + uint64(index))
	}
	return fingerprints, nil
}

// findTimeBefore returns the latest time, in whole seconds from earliest and at
// most latest, such that every entry logged earlier is before position. After a
// failed read, the result may be earlier.
func (gossip *Gossip) findTimeBefore(position uint64, earliest, latest clock.Network) clock.Network {
	secondCount := sort.Search(int(max(latest.Sub(earliest), 0)/time.Second), func(seconds int) bool {
		first, err := gossip.Log.FindFirstAfter(earliest.Add(time.Duration(seconds+1) * time.Second))
		return err != nil || uint64(first) > position
	})
	return earliest.Add(time.Duration(secondCount) * time.Second)
}

func (gossip *Gossip) handleStatus(now clock.Instant, neighbor *link, status *wire.Status) error {
	if status == nil {
		return nil
	}
	a := &neighbor.announcer
	for stream, settled := range status.Settled {
		if settled > a.next[stream] {
			return fmt.Errorf("stream %d is settled to %d but announced only to %d", stream, settled, a.next[stream])
		}
		if settled > a.settled[stream] {
			if a.next[stream]-a.settled[stream] > streamWindow/2 {
				gossip.markActive(now.Local) // the stream may be waiting for this
			}
			a.settled[stream], a.settledAt = settled, now.Local
		}
	}
	neighbor.hopSuccess = status.HopSuccess
	neighbor.receiver.addMark(min(status.AnnouncedUntil, now.Network), status.IsCaughtUp)
	return nil
}
