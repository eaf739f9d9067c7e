package gossip

import (
	"time"

	"treecast/internal/format/wire"
)

// Protocol constants. A neighbor that exceeds them is disconnected.
const (
	// streamWindow is how far a stream may run ahead of the receiver's Settled.
	streamWindow = 1024
	// catchUpWindow replaces it for the history stream toward the side that dialed. All
	// links announce the same history, so catch-up moves one window per half second.
	catchUpWindow = 4 * streamWindow
	// maxFrameAnnouncedCount is the positions that one frame announces over all
	// streams. Each may need a run of its own, and each stream one more to skip.
	maxFrameAnnouncedCount = wire.MaxAnnouncedCount - 2*int(wire.StreamCount)
	// creditPerAnnouncement is how often a neighbor may request one announced body.
	creditPerAnnouncement = 2
	// keepaliveInterval is the longest time between two Status parts.
	keepaliveInterval = time.Second
)

// Local choices: links.
const (
	// outboundLinkTarget uniformly chosen neighbors are all faulty with probability
	// 0.35^8 = 2e-4 at the fault bound. Inbound links double the mean degree.
	outboundLinkTarget = 8
	// maxInboundLinkCount applies unless under a quarter of the members relay.
	maxInboundLinkCount = 64
	// maxGuestLinkCount of those may come from members that do not have this node as
	// a candidate. An honest member with an outdated roster needs one to update it.
	maxGuestLinkCount = 4
	// A link that is closed after lossTimeout of silence counts as lost in an outage.
	lossTimeout = 2500 * time.Millisecond
	// helloTimeout, silenceTimeout and stallTimeout close a link that has not
	// answered Hello, has sent nothing, or has left requests or announcements
	// unanswered.
	helloTimeout   = 3 * time.Second
	silenceTimeout = 8 * time.Second
	stallTimeout   = 10 * time.Second
	// redialDelay is the least time between two dials of one peer.
	redialDelay = 2 * time.Second
	// minorityDialDelay is how long a starting node waits for a majority before it
	// dials anyway. Links dialed without one must be replaced later.
	minorityDialDelay = 5 * time.Second
	// The oldest outbound link is replaced every rotationInterval, or every
	// stalledRotationInterval while the neighbors give no evidence. Age decides,
	// because a neighbor can fake any other merit.
	rotationInterval        = 2 * time.Minute
	stalledRotationInterval = 5 * time.Second
	// A node that has been backlogged for spareDialDelay dials spare links until it
	// has backloggedLinkTarget links in all. At 5% loss and 160 ms, a CUBIC connection
	// carries about 0.4 Mbit/s. Once the node has kept up for spareCloseDelay, it
	// closes one per spareCloseInterval.
	backloggedLinkTarget = candidateCount
	spareDialDelay       = 3 * time.Second
	spareCloseDelay      = time.Minute
	spareCloseInterval   = 5 * time.Second
)

// Local choices: announcing and pulling.
const (
	// A link announces with each request or reply, and otherwise as soon as announceInterval
	// has passed since it last did. That interval trades latency at peak against frames
	// (journal/gossip-latency.md). Links are checked every announceTickInterval.
	announceInterval     = 400 * time.Millisecond
	announceTickInterval = 50 * time.Millisecond
	// acknowledgeDelay is how long after a Status the acceptor's acknowledgement waits
	// for a frame that it can share.
	acknowledgeDelay = 500 * time.Millisecond
	// sweepInterval is the period of timeouts, dialing and progress.
	sweepInterval = 250 * time.Millisecond
	// serveRetryInterval is the period of serving while bodies wait for the uplink.
	serveRetryInterval = 10 * time.Millisecond

	// A request times out after requestTimeoutFactor times the mean reply latency.
	requestTimeoutFactor = 4
	minRequestTimeout    = 600 * time.Millisecond
	maxRequestTimeout    = 5 * time.Second
	// A link's request window starts here, grows by one per prompt body, and halves
	// on a slow reply. Anyone can open an inbound link, so it starts small.
	initialOutboundWindow = 16
	initialInboundWindow  = 2
	// All links together have at most minRequestBudget requests open, plus the bodies of the last
	// requestHorizon. More would only queue up in a slow downlink, until the links time out.
	minRequestBudget = 32
	requestHorizon   = 2 * time.Second
	// A backlogged node with fewer than slowBodyCount such bodies has slowRequestBudget and half of them
	// instead, because the queue of its downlink may hold only a few.
	slowBodyCount     = 200
	slowRequestBudget = 8
	// A link that misses a request is a last resort for a penalty that doubles.
	minPenalty = 2 * time.Second
	maxPenalty = time.Minute
	// deferralDelay is the time before a deferred message is requested again.
	deferralDelay = 5 * time.Second
	// A history stream requests nothing past maxHistoryOrphanCount orphans. Its window is larger than
	// the inbox's orphan set, so the end of a long channel would otherwise keep evicting its start.
	maxHistoryOrphanCount = 256
	// maxUnsyncedCount stops pulling while the disk is behind, which bounds memory.
	maxUnsyncedCount = 2048
)

// Local choices: progress and repair.
const (
	// Lag is the age of the newest moment up to which this node has everything that
	// a quorum of neighbors had. Gossip is backlogged beyond backlogLag, and the
	// node is catching up from catchUpLag until it is back within backlogLag.
	backlogLag = 4 * time.Second
	catchUpLag = 10 * time.Second
	// historyMargin is how long before CompleteUntil a new link starts announcing.
	// It covers messages that were still spreading at that time.
	historyMargin = 30 * time.Second
	// witnessTimeout is how long the proof of a time gap awaits the claims of the neighbors.
	witnessTimeout = 10 * time.Second
	// historyActiveDuration is how long a link counts as supplying history.
	historyActiveDuration = time.Second
	// An orphan that a neighbor has delivered starts a repair after repairDelay.
	repairDelay   = 2 * time.Second
	repairTimeout = 4 * time.Second
	// The offers of one link can have maxRepairCount repairs at a time, or maxCorroboratedRepairCount
	// for orphans that several uniform neighbors have delivered.
	maxRepairCount             = 8
	maxCorroboratedRepairCount = 128
)
