package outbox

import (
	"fmt"
	"math"

	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Everything that an anonymous channel reveals of its sender is charged to Channel.SpentBits: its broadcasts and their retries,
// uptime (meter.go), missed ticks (outage.go), and late checkpoints (late.go). The channel ends when its
// roster.ChannelBudget cannot pay for another broadcast. One that has been stored is retried whatever that costs.
// One late round can name a desk, so each attempt pays in advance for the desk's share of such rounds.

// chargeChannel charges the anonymous channel with tag, if there is one.
func (outbox *Outbox) chargeChannel(tag message.Tag, bits float64) {
	outbox.amendChannel(tag, func(charged *Channel) {
		if !charged.IsUnlimited {
			charged.SpentBits += float32(bits)
		}
	})
}

// chargeUptime takes a channel that sends a tree at now.
func (outbox *Outbox) chargeUptime(now clock.Network, channel *Channel) {
	next, bits := channel.meter.addObservation(now, outbox.Roster, outbox.conditions.Bitmap)
	channel.meter, channel.lastUptimeBits = next, min(bits, roster.SlowUptimeBits)
	channel.SpentBits += float32(bits)
}

// chargeSubmission returns channel as it is after a submission at now, and the bits that are prepaid for the first attempt.
// If the channel cannot pay, it ends the channel and returns ErrChannelExhausted.
func (outbox *Outbox) chargeSubmission(now clock.Network, channel Channel) (Channel, float64, error) {
	if channel.IsUnlimited || !outbox.Roster.IsLarge() {
		return channel, 0, nil
	}
	cause, cost := endBudget, outbox.getPresentCost()
	if channel.Name == "" {
		channel.SpentBits = float32(cost.MeanBits + roster.SlowUptimeBits) // Submission.EncodePayload charges that to an answer's tip.
		return channel, 0, nil
	}
	if outbox.chargeOutages(now, &channel) {
		cause = endOutage
	}
	// countAffordable has required MeanBits, so a small charge since the last receipt causes no refusal.
	if outbox.chargeUptime(now, &channel); channel.Last.Sequence > 0 && outbox.getBalance(channel) < cost.FirstBits {
		outbox.endChannel(channel.Tag, cause)
		return Channel{}, 0, cause.newError()
	}
	channel.SpentBits += float32(cost.FirstBits)
	return channel, cost.FirstBits, nil
}

// chargeAttempt charges the channel of sent for the tree of offer.
func (outbox *Outbox) chargeAttempt(sent *entry, offer relay.Offer) {
	if !outbox.isAnonymous(sent) || !sent.isInAnonymousChannel() {
		return
	}
	cost := outbox.Roster.GetChannelBudget().GetCost(outbox.conditions.Bitmap.AuditLevel().Credit(offer.EligibleShare), outbox.conditions.LateShare)
	bits := cost.RetryBits + outbox.conditions.ArrivalProbability*cost.ArrivalBits
	if sent.prepaidBits != 0 { // A corrupt monitor can leave out more of this round's pools than of all relays.
		bits, sent.prepaidBits = cost.FirstBits-sent.prepaidBits, 0
	}
	outbox.chargeChannel(sent.Receipt.Tag, bits)
	outbox.amendChannel(sent.Receipt.Tag, func(charged *Channel) {
		if now := outbox.readyAt.Network; charged.meter == nil || now.Sub(charged.meter.observedAt).Abs() >= meterInterval {
			outbox.chargeUptime(now, charged)
		}
	})
}

// chargeUnstoredAttempts follows a crash, which loses what was charged since the last write. A channel has one tree per round.
func (outbox *Outbox) chargeUnstoredAttempts() {
	isCharged, cost := map[message.Tag]bool{}, outbox.Roster.GetChannelBudget().PromisedCost
	for _, e := range outbox.entries {
		if tag := e.Receipt.Tag; !e.isFinal() && e.Search.Result != SearchListed && !isCharged[tag] {
			outbox.chargeChannel(tag, cost.RetryBits+cost.ArrivalBits)
			isCharged[tag] = true
		}
	}
}

// getPresentCost returns the cost of a broadcast under the bitmap in use.
func (outbox *Outbox) getPresentCost() roster.Cost {
	return outbox.Roster.GetChannelBudget().GetCost(1-outbox.getAbsentShare(), outbox.conditions.LateShare) // chargeAttempt corrects this estimate.
}

// getAbsentShare returns the share of the relays that the bitmap in use leaves out, less the credit for its audit.
// Senders ignore a list that is much longer than the limit.
func (outbox *Outbox) getAbsentShare() float64 {
	absentShare := float64(outbox.conditions.Bitmap.Absence().CountAbsent()) / float64(outbox.Roster.RelayCount())
	return 1 - outbox.conditions.Bitmap.AuditLevel().Credit(1-min(absentShare, schedule.ComputeAbsenceLimit(outbox.Roster)))
}

func (outbox *Outbox) countReserved(channel Channel) int {
	if !channel.HasReplyReserve {
		return 0
	}
	return outbox.Roster.GetChannelBudget().GetReplyReserve()
}

// reserveReplies returns an error if channel cannot pay for both a broadcast and its replies. It can then continue without those.
func (outbox *Outbox) reserveReplies(channel *Channel) error {
	channel.HasReplyReserve = true
	if channel.Last.Sequence > 0 && !outbox.canContinue(*channel) {
		return fmt.Errorf("%w: a tip with a secret reserves %d answers and amendments, and the anonymity budget of this channel cannot pay for them; "+
			"send it without a secret, or in another channel", ErrInvalidSubmission, outbox.countReserved(*channel))
	}
	return nil
}

// getBalance returns the bits that channel has left.
func (outbox *Outbox) getBalance(channel Channel) float64 {
	budget := outbox.Roster.GetChannelBudget()
	return budget.Bits - float64(channel.SpentBits) - float64(int(channel.UnmeteredCount)+outbox.countReserved(channel))*budget.GetSlowBits()
}

// countAffordable returns the broadcasts that an anonymous channel could add at once. It reserves the latest charge for
// uptime, so that a slower channel does not report a broadcast that it will refuse.
func (outbox *Outbox) countAffordable(channel Channel, cost roster.Cost) int {
	maxCount := int(outbox.Roster.GetChannelLimit()) - int(channel.Last.Sequence) - outbox.countReserved(channel)
	return int(max(math.Min((outbox.getBalance(channel)-channel.lastUptimeBits)/cost.MeanBits, float64(maxCount)), 0))
}

// canContinue ignores the present exclusions, which may be over by the channel's next broadcast.
func (outbox *Outbox) canContinue(channel Channel) bool {
	cost := outbox.Roster.GetChannelBudget().GetCost(roster.PromisedEligibleShare, outbox.conditions.LateShare)
	return channel.hasKey() && !outbox.isUnindexed(channel) &&
		(channel.IsUnlimited || outbox.countAffordable(channel, cost) > 0)
}

func (outbox *Outbox) countRemaining(channel Channel) int {
	switch {
	case !outbox.canContinue(channel):
		return 0
	case channel.IsUnlimited:
		return UnlimitedRemaining
	}
	return max(outbox.countAffordable(channel, outbox.getPresentCost()), 1)
}

// updateRemaining lowers a receipt's count by what its channel has spent since.
func (outbox *Outbox) updateRemaining(receipt *Receipt) {
	if index := findTag(outbox.channels, receipt.Tag); index >= 0 && receipt.Remaining > 0 {
		channel := outbox.channels[index]
		if channel.Last.Sequence >= receipt.Sequence { // An exhausted channel has no sequence after a restart.
			receipt.Remaining = min(receipt.Remaining, int(channel.Last.Sequence-receipt.Sequence)+outbox.countRemaining(channel))
		}
	}
}
