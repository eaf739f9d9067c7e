package gossip

import "time"

// keepaliveInterval is the longest time between two Status parts. A frame that leaves anyway has one after a third of it.
const keepaliveInterval = 2 * time.Second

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
	// helloTimeout, silenceTimeout and stallTimeout close a link that has not
	// answered Hello, has sent nothing, or has left a request unanswered.
	helloTimeout   = 3 * time.Second
	silenceTimeout = 8 * time.Second
	stallTimeout   = 10 * time.Second
	// redialDelay is the least time between two dials of one peer.
	redialDelay = 2 * time.Second
	// minorityDialDelay is how long a starting node waits for a majority before it
	// dials anyway. Links dialed without one must be replaced later.
	minorityDialDelay = 5 * time.Second
	// The oldest outbound link is replaced every rotationInterval, or every
	// stalledRotationInterval while the neighbors do not supply what the node needs. Age decides,
	// because a neighbor can fake any other merit.
	rotationInterval        = 2 * time.Minute
	stalledRotationInterval = 5 * time.Second
	// Each pooled message adds rotationDelayPerEntry to that, because a new link offers the whole pool.
	rotationDelayPerEntry = time.Millisecond
	// A node that has been backlogged for spareDialDelay dials spare links until it
	// has backloggedLinkTarget links in all. At 5% loss and 160 ms, a CUBIC connection
	// carries about 0.4 Mbit/s. Once the node has kept up for spareCloseDelay, it closes them.
	backloggedLinkTarget = candidateCount
	spareDialDelay       = 3 * time.Second
	spareCloseDelay      = time.Minute
)

// Local choices: announcing and pulling.
const (
	// A link announces with any frame that leaves, and otherwise as soon as announceInterval
	// has passed since it last did. That interval trades latency at peak against frames
	// (journal/gossip-latency.md). Links are checked every announceTickInterval.
	announceInterval     = 400 * time.Millisecond
	announceTickInterval = 50 * time.Millisecond
	// repeatInterval is the period of repeatOffers. A full buffer's offers then take about 10 KB/s of each link.
	repeatInterval = 5 * time.Second
	// sweepInterval is the period of timeouts, dialing and progress.
	sweepInterval = 250 * time.Millisecond
	// readRetryInterval is the period of serving while replies wait for the disk.
	readRetryInterval = 10 * time.Millisecond

	// A request times out after requestTimeoutFactor times the mean reply latency.
	requestTimeoutFactor = 4
	minRequestTimeout    = 600 * time.Millisecond
	maxRequestTimeout    = 5 * time.Second
	// minRepairTimeout allows for the retransmission of one lost packet of a request or its reply.
	minRepairTimeout = 200 * time.Millisecond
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
	// wantLifetime is how long the failures of a download are remembered. It exceeds the time for which they bar a peer.
	wantLifetime = 4 * maxRequestTimeout
	// A node counts as downloading while minDownloadLinkCount links have open requests.
	minDownloadLinkCount = 3
	// A node is backlogged once it has lacked a message for backlogLag.
	backlogLag = 4 * time.Second
	// maxUnsyncedCount stops pulling while the disk is behind, which bounds memory.
	maxUnsyncedCount = 2048
)
