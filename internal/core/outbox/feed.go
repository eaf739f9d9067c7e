package outbox

import (
	"cmp"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A public channel is a feed. Its messages enter gossip at this node, so the neighbors know
// the sender. It shares no tree, queue or saved token with the node's other broadcasts, because any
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
		if due.IsPublic && outbox.isSendable(due) && outbox.prepareRelease(due) {
			outbox.startBurst(due, 0)
			outbox.scheduleDecision(due, now.Local)
			outbox.markSent(now.Local, due)
			released = append(released, due.getContent())
		}
	}
	return released
}

// prepareRelease is prepareToken for a public message. Without tokens, feedLimiter sets the rate.
func (outbox *Outbox) prepareRelease(due *entry) bool {
	if due.hasTokenBurst = false; !outbox.conditions.areTokensRequired() {
		return outbox.feedLimiter.admitRelease()
	}
	due.withToken = outbox.Wallet.AttachPublicToken(cmp.Or(due.withToken, due.Message))
	due.hasTokenBurst = due.withToken != nil
	return due.hasTokenBurst
}

// countDuePublic returns the number of public messages that await their release.
func (outbox *Outbox) countDuePublic() (count int) {
	for _, e := range outbox.entries {
		if e.IsPublic && e.phase == phaseDue && !e.isFinal() {
			count++
		}
	}
	return count
}
