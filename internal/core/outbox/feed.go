package outbox

import (
	"math"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A public channel is a feed. Its messages enter gossip at this node, so the neighbors know
// the sender. It shares no tree, queue or token with the node's other broadcasts, because any
// delay or refusal that one caused the other would link them (journal/busy-desks.md).

const (
	// After tokens were required, feeds aim at a ThresholdLoad of feedTargetLoad. Otherwise the
	// backlog of their pause would cause the next one.
	feedTargetLoad = 0.75
	// That target rises to maxFeedTargetLoad during the second feedRampInterval. After feedBackoffTimeout the
	// backoff ends, so that no steady load below the threshold keeps the feeds limited.
	maxFeedTargetLoad  = 0.95
	feedRampInterval   = 30 * time.Second
	feedBackoffTimeout = 15 * time.Minute
	// feedGainPerSecond is low enough for a feedback lag of 5 s not to overshoot the threshold.
	feedGainPerSecond = 0.2
)

func (outbox *Outbox) getPublicPendingLimit() int {
	return int(math.Round(maxPublicPendingCount * math.Exp(-outbox.feedBackoff)))
}

// updateFeedBackoff runs once per round. The limit restarts from 1, and follows the load until it is at its maximum again.
func (outbox *Outbox) updateFeedBackoff() {
	if maxBackoff := math.Log(maxPublicPendingCount); outbox.conditions.AreTokensRequired {
		outbox.feedBackoff, outbox.feedBackoffAge = maxBackoff, 0
	} else if outbox.feedBackoffAge >= feedBackoffTimeout {
		outbox.feedBackoff = 0
	} else if outbox.feedBackoff > 0 {
		round := roster.ToDuration(outbox.Roster.Parameters.RoundMs)
		outbox.feedBackoffAge += round
		ramp := min(max(outbox.feedBackoffAge.Seconds()/feedRampInterval.Seconds()-1, 0), 1)
		step := feedGainPerSecond * round.Seconds() * (outbox.conditions.ThresholdLoad - feedTargetLoad - ramp*(maxFeedTargetLoad-feedTargetLoad))
		outbox.feedBackoff = min(max(outbox.feedBackoff+step, 0), maxBackoff)
	}
}

// isDirect reports whether the burst that is due needs no tree. Gossip spreads a message
// only once, so one that this node has already taken is repeated through trees.
func (outbox *Outbox) isDirect(due *entry) bool {
	return due.IsPublic && !due.isFinal() && !due.hasReturned && !due.wasUnconfirmable && !outbox.conditions.AreTokensRequired
}

// TakeReleases returns the public messages to hand to gossip. It does so once per round,
// so that their timing does not show how long a write has taken.
func (outbox *Outbox) TakeReleases(now clock.Instant) (released []*message.Message) {
	round := now.Network / clock.Network(roster.ToDuration(outbox.Roster.Parameters.RoundMs))
	if round == outbox.releasedRound || outbox.conditions.NotReadyReason != "" {
		return nil
	}
	outbox.releasedRound = round
	outbox.updateFeedBackoff()
	for _, due := range outbox.entries {
		if due.isBurstDue && !due.isStoring() && outbox.isDirect(due) {
			due.hasTokenBurst = false
			outbox.startBurst(due, 0)
			outbox.setDeadlines(due, now.Local)
			released = append(released, due.Message)
		}
	}
	return released
}
