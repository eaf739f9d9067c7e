package outbox

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A public channel is a feed. Its messages enter gossip at this node, so the neighbors know
// the sender. It shares no tree, queue or token with the node's other broadcasts, because any
// delay or refusal that one caused the other would link them (journal/busy-desks.md).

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
	outbox.feedLimiter.advanceRound(outbox.conditions, roster.ToDuration(outbox.Roster.Parameters.RoundMs))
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
