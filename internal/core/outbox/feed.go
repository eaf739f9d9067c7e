package outbox

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A public channel is a feed. Its messages enter gossip at this node, so the neighbors know
// the sender. It shares no tree, queue or token with the node's other broadcasts, because any
// delay or refusal that one caused the other would link them (journal/busy-desks.md).

// TakeReleases returns the public messages to hand to gossip. It does so once per round,
// so that their timing does not show how long a write has taken.
func (outbox *Outbox) TakeReleases(now clock.Instant) (released []*message.Message) {
	round := now.Network / clock.Network(roster.ToDuration(outbox.Roster.Parameters.RoundMs))
	if round == outbox.releasedRound || !outbox.conditions.isReady() {
		return nil
	}
	outbox.releasedRound = round
	outbox.feedLimiter.advanceRound(outbox.conditions, &outbox.Roster.Parameters)
	for _, due := range outbox.entries {
		if due.IsPublic && outbox.isSendable(due) && !outbox.conditions.areTokensRequired() && outbox.feedLimiter.admitRelease() {
			outbox.startBurst(due, 0)
			outbox.scheduleDecision(due, now.Local)
			outbox.markSent(now.Local, due)
			released = append(released, due.Message)
		}
	}
	return released
}
