// Package gossip spreads messages and checkpoints so that each crosses into a node about once.
//
// A released message is pushed along the trees of its stripe (stripe.go).
// Each side of a link then offers its new messages by salted short IDs (announce.go). The other side
// queues those that it lacks (offer.go), and pulls each from one neighbor (pull.go, balance.go, serve.go).
// Checkpoints are pulled likewise (checkpoint.go, list.go). They name what the offers have
// missed, and catch-up is the download of that (history.go).
//
// What a neighbor says only selects whom to ask: no promise rests on it. Nothing here can tell
// which messages are the node's own.
package gossip

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/recent"
	"treecast/internal/core/token"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Config connects Gossip to the rest of its node.
type Config struct {
	Roster       *roster.Roster
	Self         roster.Index
	Inbox        Inbox
	Availability *availability.Tracker
	Verifier     *token.Verifier
	Random       *rand.Rand
	Uplink       *uplink.Budget
	Output       *wire.Output
	Counters     *counter.Set
	// HandleDirectoryMessage takes a payload that one of the directory peers has sent.
	HandleDirectoryMessage func(now clock.Instant, from roster.Index, payload []byte)
}

// Environment is what the rest of the node has observed.
type Environment struct {
	// CanLink: the node has network time, and its inbox takes messages.
	CanLink     bool
	HasMajority bool
	// HopSuccess is passed to neighbors as wire.Status.HopSuccess.
	HopSuccess uint8
}

// Gossip is the gossip side of a node.
type Gossip struct {
	Config
	// addressList may be nil or outdated. GetAddressList reads it.
	addressList *roster.AddressList
	// noticeList may be nil or outdated. GetNoticeList reads it.
	noticeList *roster.NoticeList
	// Rosters is shared with the node, which adds and activates them.
	Rosters     *roster.History
	environment Environment
	startedAt   clock.Local

	links          []*link
	pendingLinks   []*link // the links that have a frame under construction
	dialer         dialer
	directoryPeers []roster.Index
	download       rosterDownload
	// isRosterOutdated: a roster that the node lacks may revoke a neighbor, so it passes on no messages.
	isRosterOutdated bool
	// earlierSerial is that of the roster in force before the start, until the neighbors have shown that they lack it.
	earlierSerial uint64
	heads         headState
	bitmaps       bitmapState
	intake        intake
	loads         loadMeter
	stripeState
	// inboundRefilledAt is when each member may open maxInboundBurstCount links again.
	inboundRefilledAt recent.Map[roster.Index, clock.Local]

	wants        map[message.ShortID]*want
	replyLatency time.Duration
	// recentBodyCount is about the number of bodies received in the last requestHorizon.
	recentBodyCount float64
	// These are as of the last sweep. isBehind is isBacklogged without history.
	lag                                 time.Duration
	isBacklogged, isBehind, isSaturated bool

	nextSweepAt    clock.Local
	nextAnnounceAt clock.Local
	nextServeAt    clock.Local
	// areRequestsFirst alternates, so that neither the repair of one round nor the pushes of the next can hold up the other.
	areRequestsFirst bool
	// historyDueAt is when history may next precede new messages in a saturated uplink.
	historyDueAt clock.Local
	nextRepeatAt clock.Local
	// flushedSerial is the inbox's last serial at the last Flush.
	flushedSerial uint64
}

// New returns a Gossip without links.
func New(config Config, now clock.Local) *Gossip {
	gossip := &Gossip{
		Config: config, Rosters: roster.NewHistory(config.Roster, config.Self), startedAt: now, nextServeAt: clock.Never,
		dialer: newDialer(config, now), wants: map[message.ShortID]*want{}, heads: headState{retryAt: clock.Never}, bitmaps: bitmapState{floodAt: clock.Never}, loads: loadMeter{reference: 1},
		stripeState:       stripeState{syncs: syncSchedule{delay: minDeadline * 7 / 8}},
		earlierSerial:     config.Inbox.Log.StoredProgress().RosterSerial,
		inboundRefilledAt: recent.Map[roster.Index, clock.Local]{Capacity: inboundPeerCapacity},
	}
	gossip.resetStripes()
	return gossip
}

// NextTick returns when Tick and Flush are next due.
func (gossip *Gossip) NextTick() clock.Local { return min(gossip.nextServeAt, gossip.NextFullTick()) }

// NextFullTick is NextTick without the times at which only Flush is due.
func (gossip *Gossip) NextFullTick() clock.Local {
	return min(gossip.nextSweepAt, gossip.heads.retryAt, gossip.bitmaps.floodAt, gossip.nextAnnounceAt, gossip.nextUpdateAt, gossip.getGatherEnd())
}

// Tick runs the periodic work that is due.
func (gossip *Gossip) Tick(now clock.Instant, environment Environment) {
	gossip.environment = environment
	gossip.checkRoster(now)
	if now.Local >= gossip.nextSweepAt {
		gossip.nextSweepAt = getNextMultiple(now.Local, gossip.startedAt, sweepInterval)
		gossip.nextAnnounceAt = now.Local
		gossip.auditLinks(now.Local)
		gossip.expireRequests(now.Local)
		gossip.measureLoads(now.Local)
		gossip.pullFromAll(now.Local)
		gossip.pullHead(now.Local)
		gossip.updateCurrent(now)
		gossip.pullLists(now.Local)
		gossip.pullRoster(now.Local)
		gossip.renewAllowances(now.Local)
		gossip.measureBacklog(now.Local)
		gossip.repeatOffers(now.Local)
		gossip.dialNeighbors(now.Local)
	}
	if now.Local >= gossip.heads.retryAt {
		gossip.pullHead(now.Local)
	}
	gossip.forwardBitmaps(now)
	gossip.pushGathered(now.Local)
	if now.Local >= gossip.nextUpdateAt {
		gossip.updateRoutes(now)
	}
	if now.Local >= gossip.nextAnnounceAt {
		gossip.nextAnnounceAt = gossip.nextSweepAt
		gossip.renewIntake(now.Local)
		for _, neighbor := range gossip.links {
			gossip.announceIfDue(now.Local, neighbor)
		}
	}
}

// HandleFrame processes a frame, and closes the link if it breaks the protocol.
func (gossip *Gossip) HandleFrame(now clock.Instant, id wire.LinkID, frame *wire.Frame) {
	neighbor := gossip.findLink(id)
	if neighbor == nil {
		return
	}
	neighbor.heardAt = now.Local
	gossip.chargeFrame(now.Local, neighbor, frame)
	if !gossip.chargeWork(neighbor, frame) || gossip.applyFrame(now, neighbor, frame) != nil {
		gossip.closeLink(neighbor, counter.LinkClosedProtocolError)
		return
	}
	if gossip.checkRoster(now); neighbor.work.allowsPull() {
		gossip.pull(now.Local, neighbor, wire.MaxRequestCount)
	}
	gossip.exchangeBitmaps(now, neighbor, frame)
	if frame.DirectoryMessage != nil && gossip.isDirectoryPeer(neighbor.peer) {
		gossip.HandleDirectoryMessage(now, neighbor.peer, frame.DirectoryMessage)
	}
	gossip.exchangeAddressLists(neighbor, frame)
	gossip.exchangeNoticeLists(neighbor, frame)
}

func (gossip *Gossip) applyFrame(now clock.Instant, neighbor *link, frame *wire.Frame) error {
	if (frame.Hello != nil) == neighbor.announcer.hasHello {
		return errors.New("the first frame, and no other, must have a Hello")
	}
	if frame.Hello != nil {
		gossip.handleHello(now.Local, neighbor, frame.Hello)
	}
	// Requests precede the Status that settles their offers, and checkpoints the offers that they decide.
	return errors.Join(
		gossip.handleRequests(now.Local, neighbor, frame.Requests),
		gossip.handleStatus(now.Local, neighbor, frame.Status),
		gossip.handleRoutes(neighbor, frame.Routes),
		gossip.handleBodies(now, neighbor, frame),
		gossip.handlePushes(now, neighbor, frame.Pushes),
		gossip.exchangeHeads(now, neighbor, frame),
		gossip.exchangeLists(now, neighbor, frame),
		gossip.handleOffers(now.Local, neighbor, frame.Offers),
		gossip.exchangeRoster(now.Local, neighbor, frame),
	)
}

// ScreenReleases removes invalid tokens from the messages that this node has received as a leaf,
// and omits those that lack a token while one is needed.
func (gossip *Gossip) ScreenReleases(now clock.Instant, messages []*message.Message) (screened []*message.Message) {
	for _, released := range messages {
		if released = gossip.Verifier.RemoveInvalidToken(released); released.HasToken() || gossip.Inbox.GetTokenMode(now) != chain.TokensEnforced {
			screened = append(screened, released)
		}
	}
	return screened
}

// Flush reacts to what the inbox has gained since the last call, from whichever source, serves
// what the uplink has room for, and hands the frames under construction to the output.
func (gossip *Gossip) Flush(now clock.Local) {
	gossip.scheduleNewOffers(now)
	gossip.announceNewHead(now)
	gossip.serveWaiting(now)
	for _, neighbor := range gossip.pendingLinks {
		gossip.piggybackAnnouncement(now, neighbor)
		gossip.piggybackBitmap(now, neighbor)
		gossip.flushLink(now, neighbor)
	}
	clear(gossip.pendingLinks)
	gossip.pendingLinks = gossip.pendingLinks[:0]
}

// flushLink sends the history in a frame of its own, behind the new messages.
func (gossip *Gossip) flushLink(now clock.Local, neighbor *link) {
	if frame := neighbor.pending; frame != nil && !frame.IsEmpty() {
		gossip.sendFrame(now, neighbor, frame)
	}
	if len(neighbor.pendingHistory) > 0 {
		gossip.sendFrame(now, neighbor, &wire.Frame{Bodies: neighbor.pendingHistory, IsHistory: true})
	}
	neighbor.pending, neighbor.pendingHistory = nil, nil
}

// sendAlone sends a frame that is too large to share with other parts.
func (gossip *Gossip) sendAlone(now clock.Local, neighbor *link, frame *wire.Frame) {
	gossip.flushLink(now, neighbor)
	gossip.sendFrame(now, neighbor, frame)
}

// sendFrame charges the uplink with all but the replies, which are charged as they are built.
func (gossip *Gossip) sendFrame(now clock.Local, neighbor *link, frame *wire.Frame) {
	size := offerSize*(len(frame.Offers)+len(frame.Requests)) + len(frame.DirectoryMessage) + len(frame.Bitmap)
	gossip.Uplink.Spend(now, uplink.ClassControl, frameOverhead+addSegmentHeaders(size))
	neighbor.sentAt, gossip.Output.Frames = now, append(gossip.Output.Frames, wire.AddressedFrame{Link: neighbor.id, Frame: frame})
}

// GetHopSuccess returns the median of own and the outbound neighbors' hop
// success values, or 0 if there is none.
func (gossip *Gossip) GetHopSuccess(own uint8) uint8 {
	values := append(make([]uint8, 0, 1+outboundLinkTarget), own)
	for _, neighbor := range gossip.links {
		if neighbor.isRegular() {
			values = append(values, neighbor.status.HopSuccess)
		}
	}
	if values = slices.DeleteFunc(values, func(value uint8) bool { return value == 0 }); len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// getFrame returns the frame under construction for a link.
func (gossip *Gossip) getFrame(neighbor *link) *wire.Frame {
	if neighbor.pending == nil {
		neighbor.pending = &wire.Frame{}
		gossip.pendingLinks = append(gossip.pendingLinks, neighbor)
	}
	return neighbor.pending
}

// scheduleAnnounce makes the links announce what is due at the first announcement tick from at on.
func (gossip *Gossip) scheduleAnnounce(at clock.Local) {
	if at < gossip.nextAnnounceAt {
		gossip.nextAnnounceAt = min(gossip.nextAnnounceAt, gossip.roundUpToAnnounceTick(at))
	}
}

func (gossip *Gossip) roundUpToAnnounceTick(at clock.Local) clock.Local {
	return getNextMultiple(max(at-1, gossip.startedAt), gossip.startedAt, announceTickInterval)
}

// listLinksFromRandom yields each link once, from a random one on, so that no neighbor always has the first choice.
func (gossip *Gossip) listLinksFromRandom() iter.Seq[*link] {
	offset := gossip.Random.IntN(len(gossip.links) + 1)
	return func(yield func(*link) bool) {
		for index := range gossip.links {
			if !yield(gossip.links[(offset+index)%len(gossip.links)]) {
				return
			}
		}
	}
}

// takeTurns calls step for the links in turn, from a random one on, until it makes no progress for any.
func (gossip *Gossip) takeTurns(step func(*link) (hasProgressed bool)) {
	if len(gossip.links) == 0 {
		return
	}
	for index, idleCount := gossip.Random.IntN(len(gossip.links)), 0; idleCount < len(gossip.links); index++ {
		if idleCount++; step(gossip.links[index%len(gossip.links)]) {
			idleCount = 0
		}
	}
}

// getNextMultiple returns the first time after now that is origin plus a multiple
// of interval. Timers on one such grid share their wake-ups.
func getNextMultiple(now, origin clock.Local, interval time.Duration) clock.Local {
	return now.Add(interval - now.Sub(origin)%interval)
}
