package sender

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
func (a *account) concealArrival(pending *tip, acceptance follower.Acceptance, delay time.Duration) time.Duration {
	if !pending.isInAnonymousChannel() {
		if delay < 0 {
			return delay%follower.EffectDelay + follower.EffectDelay
		}
		return delay
	}
	if cmp.Or(acceptance.Margin, delay) < minTimelyMargin {
		a.chargeAcceptance(pending, lateAcceptanceBits)
	}
	return max(delay, 0) + time.Duration((a.random.Float64()+a.random.Float64())*float64(maxAcceptanceJitter/2))
}

// chargeAcceptance leaves to chargeOutages an acceptance that this node's own outage has delayed.
func (a *account) chargeAcceptance(pending *tip, bits float64) {
	if a.uptime.isAvailable() && pending.burstStartedAt >= a.uptime.resumedAt {
		a.chargeChannel(pending.Receipt.Tag, bits)
	}
}

// reviewTokenMode opens a tokenSplit if a late head starts or ends the need for tokens.
func (a *account) reviewTokenMode(now clock.Instant, previous, head *chain.Header) {
	effectAt := now.ToLocal(head.Time.Add(follower.EffectDelay))
	isChange := previous.Height > 0 && (previous.TokenMode == chain.TokensOff) != (head.TokenMode == chain.TokensOff)
	if isChange && effectAt.Sub(now.Local) < minTimelyMargin {
		a.tokenSplit = tokenSplit{cmp.Or(a.tokenSplit.from, effectAt), max(effectAt, now.Local).Add(2 * minTimelyMargin)}
	}
}

// reviewBitmap charges for a bitmap that has arrived after its activation, if its monitor may be corrupt. That one can vary
// its bitmaps, so that the routes of the trees under way show that their sender was among the nodes that got it late.
func (a *account) reviewBitmap(now clock.Instant) {
	bitmap, previous := a.conditions.Bitmap, a.reviewedBitmap
	a.reviewedBitmap = reviewedBitmap{bitmap, now.Network}
	if bitmap == nil || previous.bitmap == nil || bitmap.Serial() == previous.bitmap.Serial() ||
		bitmap.GetActivation() > previous.at || bitmap.IsFromOperator(a.Roster) {
		return
	}
	a.chargeSplit(now.ToLocal(bitmap.GetActivation()).Add(-schedule.NewTimetable(a.Roster.Parameters).GetMaxTreeDuration()))
}

// reviewedBitmap is the bitmap that was in use at the latest reviewBitmap.
type reviewedBitmap struct {
	bitmap *availability.Bitmap
	at     clock.Network
}

// chargeTokenSplit charges the bursts that have started within a tokenSplit, once that has ended.
func (a *account) chargeTokenSplit(now clock.Local) {
	split := a.tokenSplit
	if split.until == 0 || now < split.until {
		return
	}
	a.chargeSplit(split.from)
	a.tokenSplit = tokenSplit{}
}

// chargeSplit charges each channel that has started a burst since from, and the run if one of its tips has.
func (a *account) chargeSplit(from clock.Local) {
	if run := &a.series.run; run.tipCount > 0 && run.chargedAt >= from {
		run.bits += evenSplitBits
	}
	isCharged := map[message.Tag]bool{}
	for _, sent := range a.store.List() {
		if tag := sent.Receipt.Tag; sent.burstStartedAt >= from && sent.isAnonymous() && !isCharged[tag] {
			a.chargeChannel(tag, evenSplitBits)
			isCharged[tag] = true
		}
	}
}
