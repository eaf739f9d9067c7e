package outbox

import (
	"cmp"
	"math"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A corrupt directory can release a bitmap or a checkpoint just as it takes effect, so that only some nodes have it in time.
// A tree's route, a burst's token or a channel's next submission then shows on which side of that split the sender was.

const (
	// evenSplitBits is the most that the side of a split reveals on average.
	evenSplitBits = 1
	// splitSmoothingCount is the time constant of meanSplitShare, in trees.
	splitSmoothingCount = 4
	// minSplitShare is more than late bitmaps of an honest directory cost.
	minSplitShare = 0.25
	// unreviewedSplitBits come from the windows that open before an earlier one has been charged.
	unreviewedSplitBits = 2.5

	// minTimelyMargin is about how long a checkpoint needs from a typical node to nearly all others.
	minTimelyMargin = 250 * time.Millisecond
	// A channel's acceptance waits for the sum of two uniform times of up to half of maxAcceptanceJitter. Two groups of nodes that get a
	// late checkpoint minTimelyMargin apart then accept at nearly the same times, which reveal lateAcceptanceBits instead of evenSplitBits.
	maxAcceptanceJitter = 2 * time.Second
	lateAcceptanceBits  = 0.08
	// A node that has missed that time checks again every follower.EffectDelay. The jitter puts a check between the
	// arrivals at the two groups with a probability of at most a quarter.
	missedAcceptanceBits = 0.25
)

// ChargeSplit charges the channel with tag for a tree that shows the side of splitCount splits by a late bitmap.
// Its queued broadcasts are withheld once such splits alone would leave too few suspects.
func (outbox *Outbox) ChargeSplit(tag message.Tag, splitCount float64) {
	outbox.chargeChannel(tag, splitCount*evenSplitBits)
	maxBits := math.Log2(float64(outbox.Roster.GetAnonymitySetSize())*roster.MaxNamedShare) - unreviewedSplitBits
	for _, queued := range outbox.entries {
		if queued.Receipt.Tag == tag && !queued.isFinal() && queued.burstCount == 0 && queued.isInAnonymousChannel() {
			// The account of a closed channel is erased, and its broadcasts remain.
			queued.splitBits += splitCount * evenSplitBits / float64(max(outbox.Roster.Parameters.GetMinCopyCount(), 1)) // A window's copies share their leaves.
			queued.IsWithheld = queued.IsWithheld || queued.splitBits > maxBits
			outbox.writer.isDirty = outbox.writer.isDirty || queued.IsWithheld
		}
	}
}

// RecordSplit takes the splitCount of each tree, cover included.
func (outbox *Outbox) RecordSplit(splitCount float64) {
	outbox.meanSplitShare += (splitCount - outbox.meanSplitShare) / splitSmoothingCount
}

// estimateSplitBits returns what the trees of one attempt will probably be charged. The tree that opens a window counts too.
func (outbox *Outbox) estimateSplitBits() float64 {
	return outbox.meanSplitShare * evenSplitBits * float64(1+outbox.Roster.Parameters.GetMaxCopyCount())
}

// chargeUnreviewedAttempts stands in for the charges of an earlier process's last attempts. It takes
// their rounds to have been split like those of the channels' check.
func (outbox *Outbox) chargeUnreviewedAttempts() {
	if outbox.meanSplitShare >= minSplitShare {
		for tag := range outbox.check.pendingTags {
			outbox.ChargeSplit(tag, outbox.estimateSplitBits()/evenSplitBits)
		}
	}
}

// checkSplits returns a *BusyError if the channel's pending broadcasts will probably spend
// its budget. Charges come seconds after an attempt, too late for what has been queued by then.
func (outbox *Outbox) checkSplits(channel Channel) error {
	attemptCount := 0.0
	for _, queued := range outbox.entries {
		if !queued.isFinal() && queued.phase != phaseReturned && queued.Receipt.Tag == channel.Tag {
			attemptCount += float64(outbox.getBurstSize(queued))
		}
	}
	if !channel.IsUnlimited && attemptCount*outbox.meanSplitShare >= minSplitShare && attemptCount*outbox.estimateSplitBits() >= outbox.getBalance(channel) {
		return &BusyError{Reason: "the directory's lists of relays arrive late, so this channel sends few broadcasts at a time", RetryAfter: busyRetryDelay}
	}
	return nil
}

// tokenSplit is an interval in which nodes may have disagreed on whether bursts need tokens.
type tokenSplit struct{ from, until clock.Local }

// concealArrival takes the time until acceptance.At, and returns the time until pending is accepted. A one-shot broadcast
// has no jitter. After a late checkpoint it waits for a whole number of EffectDelay, so that the nodes fall into two groups at most.
func (outbox *Outbox) concealArrival(pending *entry, acceptance follower.Acceptance, delay time.Duration) time.Duration {
	if !pending.isInAnonymousChannel() {
		if delay < 0 {
			return delay%follower.EffectDelay + follower.EffectDelay
		}
		return delay
	}
	if cmp.Or(acceptance.Margin, delay) < minTimelyMargin {
		outbox.chargeAcceptance(pending, lateAcceptanceBits)
	}
	return max(delay, 0) + time.Duration((outbox.random.Float64()+outbox.random.Float64())*float64(maxAcceptanceJitter/2))
}

// chargeAcceptance leaves to chargeOutages an acceptance that this node's own outage has delayed.
func (outbox *Outbox) chargeAcceptance(pending *entry, bits float64) {
	if outbox.wasReady && pending.burstStartedAt >= outbox.resumedAt {
		outbox.chargeChannel(pending.Receipt.Tag, bits)
	}
}

// reviewTokenMode opens a tokenSplit if a late head starts or ends the need for tokens.
func (outbox *Outbox) reviewTokenMode(now clock.Instant, previous, head *chain.Header) {
	effectAt := now.ToLocal(head.Time.Add(follower.EffectDelay))
	isChange := previous.Height > 0 && (previous.TokenMode == chain.TokensOff) != (head.TokenMode == chain.TokensOff)
	if isChange && effectAt.Sub(now.Local) < minTimelyMargin {
		outbox.tokenSplit = tokenSplit{cmp.Or(outbox.tokenSplit.from, effectAt), max(effectAt, now.Local).Add(2 * minTimelyMargin)}
	}
}

// chargeTokenSplit charges the bursts that have started within a tokenSplit, once that has ended.
func (outbox *Outbox) chargeTokenSplit(now clock.Local) {
	split := outbox.tokenSplit
	if split.until == 0 || now < split.until {
		return
	}
	isCharged := map[message.Tag]bool{}
	for _, sent := range outbox.entries {
		if tag := sent.Receipt.Tag; sent.burstStartedAt >= split.from && outbox.isAnonymous(sent) && !isCharged[tag] {
			outbox.chargeChannel(tag, evenSplitBits)
			isCharged[tag] = true
		}
	}
	outbox.tokenSplit = tokenSplit{}
}
