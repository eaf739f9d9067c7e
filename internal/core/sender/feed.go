package sender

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
func (sender *Sender) TakeReleases(now clock.Instant) (released []*message.Message) {
	round := now.Network / clock.Network(roster.ToDuration(sender.Roster.Parameters.RoundMs))
	if round == sender.releasedRound || !sender.conditions.isReady() {
		return nil
	}
	sender.releasedRound = round
	sender.feedLimiter.advanceRound(sender.conditions, &sender.Roster.Parameters)
	for _, due := range sender.store.List() {
		if due.IsPublic && due.isSendable() && sender.prepareRelease(due) {
			due.startBurst(0)
			due.scheduleDecision(now.Local)
			due.markSent(now.Local)
			released = append(released, due.getContent())
		}
	}
	return released
}

// prepareRelease is prepareToken for a public message. Without tokens, feedLimiter sets the rate.
func (sender *Sender) prepareRelease(due *tip) bool {
	if due.hasTokenBurst = false; !sender.conditions.areTokensRequired() {
		return sender.feedLimiter.admitRelease()
	}
	due.withToken = sender.Wallet.AttachPublicToken(cmp.Or(due.withToken, due.Message))
	due.hasTokenBurst = due.withToken != nil
	return due.hasTokenBurst
}

// countDuePublic returns the number of public messages that await their release.
func (sender *Sender) countDuePublic() (count int) {
	for e := range sender.store.Pending {
		if e.IsPublic && e.phase == phaseDue {
			count++
		}
	}
	return count
}
