package gossip

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Strict mode acknowledges what it refuses, so CompleteUntil passes it and no later
// link announces it. If too few of the present neighbors corroborate a message that the
// network holds, only a review recovers it. Progress.RefusedFrom records that one is
// due. The node then asks a fresh sample of relays, the voters, to list their logs from
// that time on, and pulls what a quarter of them hold, with or without a token.

const (
	// With 35% faulty, fewer than a quarter of 24 voters are honest with probability
	// 1e-5. Together with corroborationCount, about 5% of the members can force a message in.
	maxVoterCount = 24
	// A review starts at a random time within reviewJitter, once RefusedFrom is
	// reviewDelay old. That bounds the reviews of a long flood, and keeps the nodes from
	// filling the relays' inbound links together.
	reviewDelay  = time.Minute
	reviewJitter = 30 * time.Second
	// A review waits for slow voters until reviewTimeout after its start or its last
	// delivery, plus listingEntryTimeout for each log entry that it covers.
	reviewTimeout       = 20 * time.Second
	listingEntryTimeout = 500 * time.Microsecond
	// Each failed review doubles reviewJitter and the timeout, up to maxReviewBackoff times.
	maxReviewBackoff = 4
	// maxVoteCount unknown keys pause a voter's listing. One page can come on top.
	maxVoteCount = 4 * wire.MaxListingCount
	// maxLinkLag bounds how far before CompleteUntil an old link can move RefusedFrom, by
	// never reporting progress.
	maxLinkLag = 10 * time.Minute
)

// reviewer schedules the reviews.
type reviewer struct {
	current *review
	// dueAt is when the next review starts, or 0 if none is scheduled.
	dueAt        clock.Local
	lastStartAt  clock.Local
	failureCount int
	// isUrgent: one of nearMisses has stayed missing since the last start.
	isUrgent   bool
	nearMisses []nearMiss
	// reviewedUntil is when the last successful review of this process started.
	reviewedUntil clock.Network
	refusedAt     clock.Local
	// claimScore is like that of gapCheck, for the claim that the refused interval is removed.
	claimScore float64
}

// review is one comparison of the log with those of the voters.
type review struct {
	startedAt clock.Instant
	// activeAt is the start, or the last delivery of a message that the voters hold.
	activeAt clock.Local
	from     clock.Network
	voters   []voter
	// voterSets has, for each key in a voter's votes, one bit for each such voter.
	voterSets map[message.Key]uint32
}

type voterState uint8

const (
	voterUndialed voterState = iota
	// voterIdle: the next page has not been requested.
	voterIdle
	voterRequested
	voterListed
	// voterFailed: the dial failed, or the link was closed.
	voterFailed
)

type voter struct {
	peer  roster.Index
	link  *link
	state voterState
	next  uint64 // the position after the last listed one
	// votes are the listed entries that the log lacks, oldest first.
	votes []vote
	// isSupplying: some of the votes are for messages that enough voters hold.
	isSupplying bool
	// claimCheck compares what the voter has removed since the start of the review with the log.
	claimCheck claimCheck
}

type vote struct {
	key       message.Key
	position  uint64
	isOffered bool
}

// requireReview records that this node has refused a message that neighbor logged.
func (gossip *Gossip) requireReview(now clock.Local, neighbor *link) {
	completeUntil := gossip.getCompleteUntil()
	from := min(max(neighbor.receiver.historyFrom, neighbor.receiver.completeUntil), completeUntil)
	if now.Sub(neighbor.openedAt) > maxLinkLag {
		from = max(from, completeUntil.Add(-maxLinkLag))
	}
	from = max(from, min(gossip.reviewer.reviewedUntil, completeUntil), 1)
	gossip.reviewer.refusedAt = now
	if stored := gossip.Log.Progress(); stored.RefusedFrom == 0 || from < stored.RefusedFrom {
		stored.RefusedFrom = from
		gossip.Log.SetProgress(stored)
	}
}

// advanceReview runs once per sweep.
func (gossip *Gossip) advanceReview(now clock.Instant) {
	gossip.checkNearMisses(now.Local)
	r := gossip.reviewer.current
	if r == nil {
		gossip.startReviewIfDue(now)
		return
	}
	for index := range r.voters {
		gossip.connectVoter(now.Local, &r.voters[index])
	}
	// Voters that cannot be reached must not raise the share that the others need.
	reachedCount := r.countVoters(func(v *voter) bool { return v.state != voterFailed || v.link != nil })
	threshold := gossip.getVoteThreshold(reachedCount)
	for index := range r.voters {
		gossip.offerVotes(now.Local, r, index, threshold)
	}
	// A full voter waits for the others to reach the same messages.
	areMostStopped := 2*r.countVoters(func(v *voter) bool { return v.state >= voterListed || v.isFull() }) > len(r.voters)
	for index := range r.voters {
		if v := &r.voters[index]; areMostStopped && v.isFull() && !v.isSupplying {
			r.removeVotes(index, func(offset int, _ *vote) bool { return offset < maxVoteCount/2 })
		}
		gossip.requestListing(r, &r.voters[index])
	}
	entryCount := gossip.Log.End() - gossip.findLowerBound(r.from)
	timeout := reviewTimeout + time.Duration(entryCount)*listingEntryTimeout
	if !gossip.reviewer.isUrgent {
		timeout <<= gossip.reviewer.failureCount
	}
	finishedCount := r.countVoters(func(v *voter) bool { return v.isDone() && gossip.checkVoterClaim(r, v) || v.state == voterFailed })
	if finishedCount == len(r.voters) || now.Local.Sub(r.activeAt) > timeout {
		gossip.finishReview(now, r)
	}
}

// checkVoterClaim continues the claimCheck of a voter whose claim the probes have proven, and reports whether it has ended.
func (gossip *Gossip) checkVoterClaim(r *review, v *voter) bool {
	c := &v.claimCheck
	c.from = gossip.getReviewGapStart()
	if gossip.reviewer.claimScore < claimProofScore || !v.hasOpenClaim(c.from) || !slices.Contains(gossip.links, v.link) {
		return true
	}
	switch c.isConfirmed = c.isConfirmed || c.isUndecided || gossip.skipLoggedKeys(c); {
	case c.isConfirmed || len(c.keys) > 0:
	case c.isLastPage:
		c.clearedUntil, c.isLastPage, c.keys, c.nearby = c.requestedUntil, false, nil, nearbyKeys{}
	case !v.link.isListingRequested:
		gossip.requestRemovedKeys(v.link, c, r.from)
	}
	return c.isConfirmed || !v.hasOpenClaim(c.from)
}

// hasOpenClaim reports whether the voter may have removed or missed a message after gapStart that the log lacks.
func (v *voter) hasOpenClaim(gapStart clock.Network) bool {
	return v.link != nil && v.link.receiver.missedUntil > max(gapStart, v.claimCheck.clearedUntil)
}

func (gossip *Gossip) getVoteThreshold(voterCount int) int {
	return max((voterCount+3)/4, gossip.getCorroborationCount())
}

func (gossip *Gossip) startReviewIfDue(now clock.Instant) {
	state, refusedFrom := &gossip.reviewer, gossip.Log.Progress().RefusedFrom
	age := now.Network.Sub(refusedFrom)
	switch {
	case refusedFrom == 0 || age.Abs() < reviewDelay && !state.isUrgent || gossip.progress.isCatchingUp || !gossip.environment.HasMajority:
		return
	case state.dueAt == 0:
		state.dueAt = now.Local.Add(time.Duration(gossip.Random.Int64N(int64(reviewJitter << state.failureCount))))
	}
	if now.Local < state.dueAt {
		return
	}
	started := &review{startedAt: now, activeAt: now.Local, voterSets: map[message.Key]uint32{}}
	if age > 0 { // otherwise network time has stepped back, and append times are no bound
		started.from = max(refusedFrom.Add(-historyMargin), 0)
	}
	candidates := gossip.shuffleCandidates()
	for _, peer := range candidates[:min(len(candidates), maxVoterCount)] {
		started.voters = append(started.voters, voter{peer: peer})
	}
	state.current, state.dueAt, state.lastStartAt, state.isUrgent = started, 0, now.Local, false
}

// connectVoter finds or dials the voter's link, and notices its loss.
func (gossip *Gossip) connectVoter(now clock.Local, v *voter) {
	outbound := gossip.findOutboundLink(v.peer)
	switch {
	case v.state == voterFailed:
	case v.link != nil:
		if !slices.Contains(gossip.links, v.link) && !v.isDone() {
			v.state = voterFailed
		}
	case outbound != nil:
		v.link, v.state = outbound, voterIdle
	case gossip.dialer.hasDialed(v.peer):
	case v.state == voterUndialed:
		gossip.startDial(dial{peer: v.peer, startedAt: now, isSpare: true, isQuiet: true})
		v.state = voterIdle
	default:
		v.state = voterFailed
	}
}

func (gossip *Gossip) requestListing(r *review, v *voter) {
	if v.state == voterIdle && v.link != nil && v.link.receiver.isPeerCaughtUp && !v.link.isListingRequested && !v.isFull() {
		v.state, v.link.isListingRequested = voterRequested, true
		gossip.getFrame(v.link).ListingRequest = &wire.ListingRequest{From: r.from, First: v.next}
	}
}

func (gossip *Gossip) handleListing(now clock.Instant, neighbor *link, page *wire.Listing) error {
	if page == nil {
		return nil
	}
	if !neighbor.isListingRequested {
		return errors.New("a listing was not requested")
	}
	neighbor.isListingRequested = false
	if neighbor.removedListing.isRequested {
		neighbor.removedListing.handlePage(page)
		return nil
	}
	if neighbor.claimCheck.isRequested {
		neighbor.claimCheck.handlePage(page)
		return nil
	}
	if neighbor.comparison.isRequested {
		neighbor.comparison.handlePage(now.Local, page)
		return nil
	}
	r := gossip.reviewer.current
	if r == nil {
		return nil
	}
	index := slices.IndexFunc(r.voters, func(v voter) bool {
		return v.link == neighbor && (v.state == voterRequested || v.claimCheck.isRequested)
	})
	if index < 0 {
		return nil // it answers an earlier review
	}
	v := &r.voters[index]
	if v.claimCheck.isRequested {
		v.claimCheck.handlePage(page)
		return nil
	}
	for offset, key := range page.Keys {
		// After an error the key gets a vote, and offerVotes repeats the lookup.
		if _, isLogged, _ := gossip.Log.Find(key); !isLogged && !gossip.Inbox.IsExpired(now.Network, key.Hour) && r.voterSets[key]&(1<<index) == 0 {
			r.voterSets[key] |= 1 << index
			v.votes = append(v.votes, vote{key: key, position: page.First + uint64(offset)})
		}
	}
	if v.next, v.state = page.First+uint64(len(page.Keys)), voterIdle; len(page.Keys) < wire.MaxListingCount {
		v.state = voterListed
	}
	gossip.requestListing(r, v)
	return nil
}

// offerVotes turns a voter's votes for messages that threshold voters hold into offers,
// and removes each such vote once its message is logged or cannot be obtained.
func (gossip *Gossip) offerVotes(now clock.Local, r *review, index, threshold int) {
	v := &r.voters[index]
	v.isSupplying = false
	r.removeVotes(index, func(_ int, cast *vote) bool {
		if bits.OnesCount32(r.voterSets[cast.key]) < threshold {
			return false
		}
		_, isLogged, err := gossip.Log.Find(cast.key)
		if err != nil {
			v.isSupplying = true
			return false
		}
		if isLogged || cast.isOffered && gossip.wants[cast.key] == nil && slices.Contains(gossip.links, v.link) {
			return true
		}
		v.isSupplying = true
		if queue := &v.link.receiver.queues[repairQueue]; !cast.isOffered && len(queue.getOffers()) < streamWindow/2 && slices.Contains(gossip.links, v.link) {
			wanted, _ := gossip.findOrAddWant(now, cast.key)
			wanted.isVouched, cast.isOffered = true, true
			queue.addOffer(cast.position, wanted)
		}
		return false
	})
}

func (r *review) removeVotes(index int, isRemoved func(offset int, cast *vote) bool) {
	v := &r.voters[index]
	kept := v.votes[:0]
	for offset, cast := range v.votes {
		if !isRemoved(offset, &cast) {
			kept = append(kept, cast)
		} else if r.voterSets[cast.key] &^= 1 << index; r.voterSets[cast.key] == 0 {
			delete(r.voterSets, cast.key)
		}
	}
	v.votes = kept
}

// recordRecovery notes the arrival of a message that a review has found.
func (gossip *Gossip) recordRecovery(now clock.Local) {
	gossip.Counters.Increment(counter.MessageRecovered)
	if r := gossip.reviewer.current; r != nil {
		r.activeAt = now
	}
}

// getReviewGapStart returns the time from which the log may lack refused messages and has no gap.
func (gossip *Gossip) getReviewGapStart() clock.Network {
	stored := gossip.Log.Progress()
	return max(stored.RefusedFrom, stored.MissedUntil)
}

// finishReview advances RefusedFrom if most voters have listed and supplied everything.
// A voter whose retention has removed the start counts only if the probes have proven
// that claim, which gives a time gap unless every such claim is cleared.
func (gossip *Gossip) finishReview(now clock.Instant, r *review) {
	state, gapStart := &gossip.reviewer, gossip.getReviewGapStart()
	state.current = nil
	var missedUntil []clock.Network
	for index := range r.voters {
		if v := &r.voters[index]; v.isDone() && (v.link.receiver.missedUntil <= gapStart || state.claimScore >= claimProofScore) {
			missedUntil = append(missedUntil, v.link.receiver.missedUntil)
		}
	}
	if 2*len(missedUntil) <= len(r.voters) || !gossip.environment.HasMajority || gossip.hasUndecidedKey(r) {
		gossip.Counters.Increment(counter.ReviewFailed)
		state.failureCount = min(state.failureCount+1, maxReviewBackoff)
		return
	}
	gossip.Counters.Increment(counter.ReviewCompleted)
	slices.Sort(missedUntil)
	hasOpenClaim := r.countVoters(func(v *voter) bool { return v.hasOpenClaim(gapStart) }) > 0
	if until := min(missedUntil[len(missedUntil)/2], now.Network); until > gapStart && hasOpenClaim {
		gossip.recordTimeGap(now.Network, inbox.Gap{From: gapStart, Until: until})
	}
	stored := gossip.Log.Progress()
	state.failureCount, state.claimScore, state.reviewedUntil, stored.RefusedFrom = 0, 0, r.startedAt.Network, 0
	if state.refusedAt != 0 && r.startedAt.Local.Sub(state.refusedAt) < historyMargin {
		stored.RefusedFrom = state.reviewedUntil // that message may still have been spreading
	}
	gossip.Log.SetProgress(stored)
}

// hasUndecidedKey reports whether a message would have had enough votes without the voters
// that were reached and did not finish. Those may be the honest ones.
func (gossip *Gossip) hasUndecidedKey(r *review) bool {
	if r.countVoters(func(v *voter) bool { return v.link != nil && !v.isDone() }) == 0 {
		return false
	}
	threshold := gossip.getVoteThreshold(r.countVoters((*voter).isDone))
	for key, voterSet := range r.voterSets {
		if bits.OnesCount32(voterSet) < threshold {
			continue
		}
		if _, isLogged, err := gossip.Log.Find(key); !isLogged || err != nil {
			return true
		}
	}
	return false
}

func (r *review) countVoters(isCounted func(*voter) bool) (count int) {
	for index := range r.voters {
		if isCounted(&r.voters[index]) {
			count++
		}
	}
	return count
}

func (v *voter) isFull() bool { return v.state == voterIdle && len(v.votes) >= maxVoteCount }

func (v *voter) isDone() bool { return v.state == voterListed && !v.isSupplying }
