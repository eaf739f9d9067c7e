package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// Colluders hold 4 of the 8 uniform links of about a tenth of the nodes. They could deny
// those the quorum whenever they like, and see which channel then pauses. So a node whose
// quorum is denied draws a new sample. It replaces the responsive links too, because
// keeping them would favor neighbors that fake their progress (journal/acceptance-timing.md).

const (
	// If minCurrentLinkCount links are within currentLag, the delay is not this node's own,
	// as it would be in an overload.
	minCurrentLinkCount = 3
	currentLag          = 2500 * time.Millisecond
	// A new link has settleTimeout to exchange its history.
	settleTimeout = 2500 * time.Millisecond
	// Until hedgeDuration after a new sample, a dial that takes hedgeDelay gets a substitute.
	// Colluders could otherwise deny the quorum with fewer links while dials to offline relays time out.
	hedgeDelay    = time.Second
	hedgeDuration = 5 * time.Second
	// A node draws at most resampleBurstCount samples at once, and one per resampleInterval in the long run.
	resampleBurstCount = 4
	resampleInterval   = time.Minute
)

// resampleIfDenied closes all regular links if the lagging ones leave no quorum.
func (gossip *Gossip) resampleIfDenied(now clock.Instant) {
	d := &gossip.dialer
	// A node that catches up lags behind every honest neighbor.
	if now.Local < d.resampleAt || gossip.progress.isCatchingUp || !gossip.isQuorumDenied(now) {
		return
	}
	if !gossip.Roster.IsLarge() {
		gossip.progress.isBlocked = true // it cannot hide a sender anyway, so faster rotation suffices
		return
	}
	d.resampleAt = max(d.resampleAt, now.Local.Add(-(resampleBurstCount-1)*resampleInterval)).Add(resampleInterval)
	d.resampledAt = now.Local
	gossip.Counters.Increment(counter.QuorumDenied)
	for index, holders := range gossip.holders.entries {
		if holders.count() < d.getQuorum() {
			gossip.holders.entries[index] = 0 // the liars of two samples must not add up
		}
	}
	for _, neighbor := range slices.Clone(gossip.links) {
		if neighbor.isRegular() {
			if now.Local.Sub(neighbor.heardAt) > lossTimeout {
				gossip.recordLinkLoss(now.Local, neighbor)
			}
			gossip.closeLink(neighbor, counter.LinkReplaced)
			// The other candidates are independent of this sample.
			d.dials = append(d.dials, dial{peer: neighbor.peer, startedAt: now.Local})
		}
	}
}

func (d *dialer) countOverdueDials(now clock.Local) (count int) {
	for _, started := range d.dials {
		if started.isInProgress && !started.isSpare && !started.isSample && now.Sub(started.startedAt) >= hedgeDelay && now.Sub(d.resampledAt) < hedgeDuration {
			count++
		}
	}
	return count
}

func (gossip *Gossip) isQuorumDenied(now clock.Instant) bool {
	isTimely, holders := gossip.newLagTest(now.Network.Add(-backlogLag)), gossip.findOverdueHolders(now.Network)
	laggingCount := gossip.countLinks(func(l *link) bool {
		return l.isEvidence() && now.Local.Sub(l.openedAt) > settleTimeout && (!isTimely(l) || holders&l.holderBit == 0)
	})
	return gossip.dialer.target-laggingCount < gossip.dialer.getQuorum() &&
		gossip.countLinks(gossip.newLagTest(now.Network.Add(-currentLag))) >= minCurrentLinkCount
}

// findOverdueHolders returns the holders of a recent entry that needs a quorum of them and
// lacks it, although every honest neighbor would take it. Without one it returns the full set.
func (gossip *Gossip) findOverdueHolders(now clock.Network) holderSet {
	next := &gossip.holders.auditedEnd
	end := min(gossip.Log.Progress().FloodEnd, gossip.findLowerBound(now.Add(-backlogLag)))
	if *next < end {
		first, err := gossip.Log.FindFirstAfter(now.Add(-catchUpLag))
		if err != nil {
			return ^holderSet(0)
		}
		*next = max(*next, first)
	}
	for ; *next < end; *next++ {
		if gossip.RateSpread(*next) != inbox.SpreadCorroborated {
			continue
		}
		logged, err := gossip.Log.ReadMessage(*next)
		if err != nil {
			break
		}
		if logged != nil && (logged.HasToken() || !gossip.Limiter.AreTokensRequired()) {
			return gossip.holders.get(*next)
		}
	}
	return ^holderSet(0)
}

// newLagTest returns a test for a witness that has announced all that it logged before
// since, and has acknowledged all that this node did.
func (gossip *Gossip) newLagTest(since clock.Network) func(*link) bool {
	end := gossip.findLowerBound(since)
	return func(l *link) bool {
		return l.isWitness() && l.receiver.completeUntil >= since && l.announcer.getHeldEnd() >= end
	}
}
