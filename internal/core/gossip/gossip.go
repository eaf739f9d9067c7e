// Package gossip spreads messages so that each body crosses into a node once.
//
// Each side of a link announces its log by salted short IDs (announce.go). The
// other side queues the ones that it lacks (offer.go), pulls each from one
// neighbor (pull.go, serve.go), and acknowledges cumulatively. Catch-up is the
// same exchange from an earlier position, which new messages do not wait for
// (ancestor.go, postpone.go). The acknowledgements are the
// evidence of spread on which acceptance rests (progress.go). During a flood,
// messages need rate-limit tokens (strict.go), and a later review recovers what was
// refused although the network holds it (review.go, listing.go). Whatever the streams
// have missed is recovered by a comparison with each neighbor's log (compare.go).
//
// Nothing here can tell which messages are the node's own.
package gossip

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/core/token"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Config connects Gossip to the rest of its node.
type Config struct {
	Roster       *roster.Roster
	Self         roster.Index
	Inbox        *inbox.Inbox
	Log          inbox.Log
	Availability *availability.Tracker
	Random       *rand.Rand
	Uplink       *uplink.Budget
	Output       *wire.Output
	Counters     *counter.Set
	// RecordLiveMessage is called for each new message, history excluded.
	RecordLiveMessage func(message.ID)
	Limiter           *admission.Limiter
	Verifier          *token.Verifier
}

// Environment is what the rest of the node has observed.
type Environment struct {
	IsClockSynchronized bool
	HasMajority         bool
	// The probes sent since MajorityProvenAt prove a majority.
	MajorityProvenAt clock.Local
	// HopSuccess is passed to neighbors as wire.Status.HopSuccess.
	HopSuccess uint8
}

// Gossip is the gossip side of a node.
type Gossip struct {
	Config
	// Rosters is shared with the node, which adds and activates them.
	Rosters     *roster.History
	environment Environment
	startedAt   clock.Local
	// networkStartedAt is startedAt in network time, as of the last sweep.
	networkStartedAt clock.Network

	links        []*link
	pendingLinks []*link // the links that have a frame under construction
	dialer       dialer
	progress     progress
	gapCheck     gapCheck
	removalCheck removalCheck
	recheck      recheck
	reviewer     reviewer
	download     rosterDownload
	readRetries  readRetries
	dialTest     dialTest
	expiryCheck  expiryCheck
	stall        stallAllowance
	declines     declineReport
	// blockedChannels has the time of each channel's latest gap for a declined orphan.
	blockedChannels recent.Map[message.Tag, clock.Local]

	comparisonCursors map[roster.Index]*comparisonCursor
	comparisonTurn    int
	// floodCooldownAt is floodCooldown after the last sweep with isFlooded or an unreviewed refusal.
	floodCooldownAt clock.Local
	// postponedAt is when each postponed channel last had an orphan or history. postponedTags are its keys, in ascending order.
	postponedAt   map[wire.TagPrefix]clock.Local
	postponedTags []wire.TagPrefix
	// hasLostPostponedBody: since postponedAt was last empty, the inbox has dropped the body of a postponed orphan.
	hasLostPostponedBody bool
	// prolongedAt is when the history last supplied a message of a postponed channel.
	prolongedAt     clock.Local
	searchedOrphans map[*inbox.Orphan]*searchedOrphan
	// recentBodyCount is about the number of bodies received in the last requestHorizon.
	recentBodyCount float64

	wants map[message.Key]*want
	// hasHeldWants spares the sweep a scan of all offers during a backlog.
	hasHeldWants   bool
	repairs        []*repair
	repairRetry    repairRetry
	repairsByKey   map[message.Key]*repair
	tracedKeys     map[message.Key]message.Fingerprint // the results of findMissingAncestor in this sweep
	replyLatency   time.Duration
	holders        holderTable
	isFlooded      bool // as of the last sweep
	refusedHolders recent.Map[message.Key, holderSet]
	// saturationExpiresAt is when a catch-up stops counting as the result of saturation.
	saturationExpiresAt clock.Local

	// Before denialDueAt, the vote may rest on probes that precede a neighbor's claim.
	denialDueAt clock.Local
	// delayedGapStarts has the result of getGapStart when each peer last moved denialDueAt.
	delayedGapStarts map[roster.Index]clock.Network
	// fetchedEnd is the end of the log after the latest catch-up that saturation did not cause.
	fetchedEnd inbox.Position
	// hasRewound: a recheck of this process has found entries that most neighbors lack.
	hasRewound bool
	// hasCheckedLog: this process has caught up once, and has decided whether that left a time gap.
	hasCheckedLog bool
	// provenLostUntil is Log.LostUntil once this process has recorded a gap for that loss. After a step
	// back it exceeds the gap's end, and nodes that were down during the step need that claim.
	provenLostUntil clock.Network

	nextSweepAt    clock.Local
	nextAnnounceAt clock.Local
	nextServeAt    clock.Local
	// activeUntil: until then, links may have announcements or acknowledgements.
	activeUntil  clock.Local
	fingerprints [64]message.Fingerprint

	historyMarker historyMarker
}

// New returns a Gossip without links.
func New(config Config, now clock.Local) *Gossip {
	return &Gossip{
		Config: config, Rosters: roster.NewHistory(config.Roster, config.Self), startedAt: now, nextServeAt: clock.Never,
		dialer:         newDialer(config, now),
		progress:       progress{isCatchingUp: true},
		historyMarker:  newHistoryMarker(config.Log),
		expiryCheck:    expiryCheck{storedCompleteUntil: config.Log.Progress().CompleteUntil},
		holders:        holderTable{first: config.Log.End() - min(config.Log.End(), floodHolderCapacity)},
		refusedHolders: recent.Map[message.Key, holderSet]{Capacity: refusedCapacity},
		wants:          map[message.Key]*want{}, tracedKeys: map[message.Key]message.Fingerprint{},
		repairsByKey: map[message.Key]*repair{}, comparisonCursors: map[roster.Index]*comparisonCursor{},
		postponedAt: map[wire.TagPrefix]clock.Local{}, delayedGapStarts: map[roster.Index]clock.Network{},
		searchedOrphans: map[*inbox.Orphan]*searchedOrphan{},
		blockedChannels: recent.Map[message.Tag, clock.Local]{Capacity: blockedChannelCapacity},
	}
}

// NextTick returns when Tick is next due.
func (gossip *Gossip) NextTick() clock.Local {
	due := min(gossip.nextSweepAt, gossip.nextServeAt)
	if gossip.nextAnnounceAt < gossip.activeUntil {
		return min(due, gossip.nextAnnounceAt)
	}
	return due
}

// Tick runs the periodic work that is due.
func (gossip *Gossip) Tick(now clock.Instant, environment Environment) {
	gossip.environment = environment
	gossip.environment.HasMajority = environment.HasMajority && !gossip.dialTest.isPartitioned
	if now.Local >= gossip.nextSweepAt {
		gossip.nextSweepAt = getNextMultiple(now.Local, gossip.startedAt, sweepInterval)
		gossip.auditLinks(now)
		gossip.expireRequests(now.Local)
		gossip.retryReads(now)
		gossip.finishRepairs(now)
		gossip.advanceChannelSearches(now.Local)
		gossip.reviewOffers(now)
		gossip.retryRepair(now.Local)
		gossip.advanceReview(now)
		gossip.advanceComparisons(now)
		gossip.pullFromAll(now.Local)
		gossip.recheckSpread(now)
		gossip.renewAllowances(now.Local)
		gossip.reviewFlood(now.Local)
		gossip.updateExpiryClaim(now.Network)
		gossip.updateProgress(now)
		gossip.recordCatchUp()
		gossip.advanceRemovedListings(now.Local)
		gossip.updateSaturation(now)
		gossip.updateStallAllowance()
		gossip.resampleIfDenied(now)
		gossip.pullRoster(now.Local)
		gossip.dialNeighbors(now.Local)
		gossip.advanceDialTest(now.Local, environment.HasMajority)
	}
	gossip.forwardBitmaps(now)
	if now.Local >= gossip.nextAnnounceAt {
		gossip.nextAnnounceAt = getNextMultiple(now.Local, gossip.startedAt, announceTickInterval)
		for _, neighbor := range gossip.links {
			gossip.announceIfDue(now, neighbor)
		}
	}
	if now.Local >= gossip.nextServeAt {
		gossip.nextServeAt = clock.Never
		gossip.serveAll(now.Local)
	}
}

// HandleFrame processes a frame, and closes the link if it breaks the protocol.
func (gossip *Gossip) HandleFrame(now clock.Instant, id wire.LinkID, frame *wire.Frame) {
	neighbor := gossip.findLink(id)
	if neighbor == nil {
		return
	}
	neighbor.heardAt = now.Local
	if err := gossip.applyFrame(now, neighbor, frame); err != nil {
		gossip.closeLink(neighbor, counter.LinkClosedProtocolError)
		return
	}
	gossip.serve(now.Local, neighbor, wire.MaxRequestCount)
	gossip.serveListing(now.Local, neighbor)
	gossip.serveAncestors(neighbor)
	gossip.serveChannelPage(neighbor)
	gossip.continueChannelSearches(now.Local, neighbor)
	gossip.pull(now.Local, neighbor)
	gossip.exchangeBitmaps(now, neighbor, frame)
	gossip.piggybackAnnouncement(now, neighbor)
}

func (gossip *Gossip) applyFrame(now clock.Instant, neighbor *link, frame *wire.Frame) error {
	if (frame.Hello != nil) == neighbor.announcer.hasHello {
		return errors.New("the first frame, and no other, must have a Hello")
	}
	neighbor.announcer.updatePostponedTags(frame.Postponement)
	if frame.Hello != nil {
		gossip.handleHello(now, neighbor, frame.Hello)
	}
	if frame.Range != nil {
		gossip.recordNeighborClaim(now, neighbor, frame.Range.MissedUntil)
		neighbor.receiver.handleRange(frame.Range)
	}
	if frame.Postponement != nil && frame.Postponement.SkippedEnd > 0 {
		neighbor.receiver.extendHistory(frame.Postponement.SkippedEnd)
	}
	if frame.DeclinedEnd > 0 {
		gossip.distrustAcknowledgements(neighbor, inbox.Position(frame.DeclinedEnd))
	}
	neighbor.server.ancestors.addQueries(frame.AncestorQueries)
	gossip.handleAncestors(now, neighbor, gossip.handleChannelPage(now.Network, neighbor, frame.ChannelPage, frame.Ancestors))
	return errors.Join(
		neighbor.handleChannelQuery(frame.ChannelQuery),
		gossip.handleBodies(now, neighbor, frame.Bodies),
		gossip.handleRuns(now, neighbor, frame.Runs),
		gossip.handleHistoryEnd(now.Local, neighbor, frame.HistoryEnd),
		gossip.handleStatus(now, neighbor, frame.Status),
		gossip.handleRequests(neighbor, frame.Requests),
		gossip.handleQueries(now.Local, neighbor, frame.Queries),
		gossip.handleAnswers(now, neighbor, frame.Answers),
		neighbor.handleListingRequest(frame.ListingRequest),
		gossip.handleListing(now, neighbor, frame.Listing),
		gossip.exchangeRoster(now.Local, neighbor, frame),
	)
}

// Release adds a message that this node received as the leaf of a relay tree, and
// that ScreenReleases has passed.
func (gossip *Gossip) Release(now clock.Instant, released *message.Message) {
	if !gossip.isDiskBehind() && !gossip.Inbox.IsAppendTimeUnknown(now.Network) {
		gossip.receive(now, released, true)
	}
}

// Flush hands the frames under construction to the output.
func (gossip *Gossip) Flush() {
	for _, neighbor := range gossip.pendingLinks {
		if neighbor.pending != nil {
			gossip.Output.Frames = append(gossip.Output.Frames, wire.AddressedFrame{Link: neighbor.id, Frame: neighbor.pending})
			neighbor.pending = nil
		}
	}
	clear(gossip.pendingLinks)
	gossip.pendingLinks = gossip.pendingLinks[:0]
}

// GetHopSuccess returns the median of own and the outbound neighbors' hop
// success values, or 0 if there is none.
func (gossip *Gossip) GetHopSuccess(own uint8) uint8 {
	values := append(make([]uint8, 0, 1+outboundLinkTarget), own)
	for _, neighbor := range gossip.links {
		if neighbor.isRegular() {
			values = append(values, neighbor.hopSuccess)
		}
	}
	if values = slices.DeleteFunc(values, func(value uint8) bool { return value == 0 }); len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// getNetworkTime converts now with the clock offset of the last sweep.
func (gossip *Gossip) getNetworkTime(now clock.Local) clock.Network {
	return gossip.networkStartedAt.Add(now.Sub(gossip.startedAt))
}

// getFrame returns the frame under construction for a link.
func (gossip *Gossip) getFrame(neighbor *link) *wire.Frame {
	if neighbor.pending == nil {
		neighbor.pending = &wire.Frame{}
		gossip.pendingLinks = append(gossip.pendingLinks, neighbor)
	}
	return neighbor.pending
}

// markActive keeps the announcement ticks running for long enough to announce a
// change and to acknowledge it once it is synced.
func (gossip *Gossip) markActive(now clock.Local) { gossip.activeUntil = now.Add(4 * announceInterval) }

// getNextMultiple returns the first time after now that is origin plus a multiple
// of interval. Timers on one such grid share their wake-ups.
func getNextMultiple(now, origin clock.Local, interval time.Duration) clock.Local {
	return now.Add(interval - now.Sub(origin)%interval)
}
