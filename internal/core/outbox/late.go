package outbox

import (
	"cmp"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A directory can release a checkpoint just as it takes effect, so that only some nodes have it in time.
// A channel's next submission, or the token of a burst, then shows on which side its sender was.

const (
	// minTimelyMargin is about how long a checkpoint needs from a typical node to nearly all others.
	minTimelyMargin = 250 * time.Millisecond
	// lateCheckpointBits is what an even split reveals.
	lateCheckpointBits = 1
)

// tokenSplit is an interval in which nodes may have disagreed on whether bursts need tokens.
type tokenSplit struct{ from, until clock.Local }

// concealArrival takes the time until acceptance.At, and returns the time until pending is accepted. After
// a late checkpoint, that is a whole number of EffectDelay later, so that the nodes fall into two groups at most.
func (outbox *Outbox) concealArrival(pending *entry, acceptance follower.Acceptance, delay time.Duration) time.Duration {
	// chargeOutages covers a checkpoint that this node's own outage has delayed.
	if cmp.Or(acceptance.Margin, delay) < minTimelyMargin && outbox.wasReady && pending.burstStartedAt >= outbox.resumedAt {
		outbox.chargeLateCheckpoint(pending.Receipt.Tag, acceptance.At)
	}
	if delay < 0 {
		return delay%follower.EffectDelay + follower.EffectDelay
	}
	return delay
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
	for _, sent := range outbox.entries {
		if sent.burstStartedAt >= split.from && outbox.isAnonymous(sent) {
			outbox.chargeLateCheckpoint(sent.Receipt.Tag, outbox.scanner.head.Time)
		}
	}
	outbox.tokenSplit = tokenSplit{}
}

// chargeLateCheckpoint charges a channel once for all its broadcasts that the split at splitAt concerns.
func (outbox *Outbox) chargeLateCheckpoint(tag message.Tag, splitAt clock.Network) {
	outbox.amendChannel(tag, func(charged *Channel) {
		if charged.chargedSplitAt != splitAt {
			charged.OutageBits, charged.chargedSplitAt = charged.OutageBits+lateCheckpointBits, splitAt
		}
	})
}
