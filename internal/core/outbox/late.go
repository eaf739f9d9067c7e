package outbox

import (
	"cmp"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/follower"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A corrupt directory can release a checkpoint just as it takes effect, so that only some nodes have it in time.
// A burst's token or a channel's next submission then shows on which side of that split the sender was.

const (
	// evenSplitBits is the most that the side of a split reveals on average.
	evenSplitBits = 1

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

// reviewBitmap charges for a bitmap that has arrived after its activation, if its monitor may be corrupt. That one can vary
// its bitmaps, so that the routes of the trees under way show that their sender was among the nodes that got it late.
func (outbox *Outbox) reviewBitmap(now clock.Instant) {
	bitmap, previous := outbox.conditions.Bitmap, outbox.reviewedBitmap
	outbox.reviewedBitmap = reviewedBitmap{bitmap, now.Network}
	if bitmap == nil || previous.bitmap == nil || bitmap.Serial() == previous.bitmap.Serial() ||
		bitmap.GetActivation() > previous.at || bitmap.IsFromOperator(outbox.Roster) {
		return
	}
	outbox.chargeSplit(now.ToLocal(bitmap.GetActivation()).Add(-schedule.NewTimetable(outbox.Roster.Parameters).GetMaxTreeDuration()))
}

// reviewedBitmap is the bitmap that was in use at the latest reviewBitmap.
type reviewedBitmap struct {
	bitmap *availability.Bitmap
	at     clock.Network
}

// chargeTokenSplit charges the bursts that have started within a tokenSplit, once that has ended.
func (outbox *Outbox) chargeTokenSplit(now clock.Local) {
	split := outbox.tokenSplit
	if split.until == 0 || now < split.until {
		return
	}
	outbox.chargeSplit(split.from)
	outbox.tokenSplit = tokenSplit{}
}

// chargeSplit charges each channel that has started a burst since from.
func (outbox *Outbox) chargeSplit(from clock.Local) {
	isCharged := map[message.Tag]bool{}
	for _, sent := range outbox.entries {
		if tag := sent.Receipt.Tag; sent.burstStartedAt >= from && outbox.isAnonymous(sent) && !isCharged[tag] {
			outbox.chargeChannel(tag, evenSplitBits)
			isCharged[tag] = true
		}
	}
}
