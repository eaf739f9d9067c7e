package sender

import (
	"fmt"
	"math"

	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Everything that an anonymous channel reveals of its sender is charged to Channel.SpentBits: its broadcasts and their retries,
// uptime (outbox.Channel.ChargeUptime), missed ticks (outagecost.go), and late checkpoints (late.go). The channel ends when its
// roster.ChannelBudget cannot pay for another broadcast. One that has been stored is retried whatever that costs.
// One late round can name a desk, so each attempt pays in advance for the desk's share of such rounds.

// account charges the channels.
type account struct {
	*environment
	tokenSplit     tokenSplit
	reviewedBitmap reviewedBitmap
	series         seriesAccount
}

// chargeChannel charges the anonymous channel with tag, if there is one.
func (a *account) chargeChannel(tag message.Tag, bits float64) {
	a.store.Channels.Amend(tag, func(charged *outbox.Channel) {
		if !charged.IsUnlimited {
			charged.SpentBits += float32(bits)
		}
	})
}

// chargeSubmission returns channel as it is after a submission at now, and the bits that are prepaid for the first attempt.
// If the channel cannot pay, it ends the channel and returns ErrChannelExhausted.
func (a *account) chargeSubmission(now clock.Network, channel outbox.Channel) (outbox.Channel, float64, error) {
	if channel.IsUnlimited || !a.Roster.IsLarge() {
		return channel, 0, nil
	}
	cause, cost := outbox.EndBudget, a.getPresentCost()
	if channel.Name == "" {
		channel.SpentBits = float32(cost.MeanBits + roster.SlowUptimeBits) // Submission.EncodePayload charges that to an answer's tip.
		return channel, 0, nil
	}
	if a.uptime.chargeOutages(now, &channel) {
		cause = outbox.EndOutage
	}
	channel.ChargeUptime(now, a.Roster, a.conditions.Bitmap)
	// countAffordable has required MeanBits, so a small charge since the last receipt causes no refusal.
	if channel.Last.Sequence > 0 && a.getBalance(channel) < cost.FirstBits {
		a.store.Channels.End(channel.Tag, cause)
		return outbox.Channel{}, 0, cause.NewError()
	}
	channel.SpentBits += float32(cost.FirstBits)
	return channel, cost.FirstBits, nil
}

// chargeAttempt charges the channel of sent for the tree of offer.
func (a *account) chargeAttempt(sent *tip, offer relay.Offer) {
	if !sent.isAnonymous() || !sent.isInAnonymousChannel() {
		return
	}
	cost := a.getAttemptCost(offer)
	bits := cost.RetryBits + a.conditions.ArrivalProbability*cost.ArrivalBits
	if sent.prepaidBits != 0 { // A corrupt monitor can leave out more of this round's pools than of all relays.
		bits, sent.prepaidBits = cost.FirstBits-sent.prepaidBits, 0
	}
	a.chargeChannel(sent.Receipt.Tag, bits)
	a.store.Channels.Amend(sent.Receipt.Tag, func(charged *outbox.Channel) {
		if now := a.readyAt.Network; charged.IsUptimeChargeDue(now) {
			charged.ChargeUptime(now, a.Roster, a.conditions.Bitmap)
		}
	})
}

func (a *account) getAttemptCost(offer relay.Offer) roster.Cost {
	return a.Roster.GetChannelBudget().GetCost(a.conditions.Bitmap.AuditLevel().Credit(offer.EligibleShare), a.conditions.LateShare)
}

// chargeUnstoredAttempts follows a crash, which loses what was charged since the last write. A channel has one tree per round.
func (a *account) chargeUnstoredAttempts() {
	isCharged, cost := map[message.Tag]bool{}, a.Roster.GetChannelBudget().PromisedCost
	for e := range a.store.Pending {
		if tag := e.Receipt.Tag; e.Search.Result != outbox.SearchListed && !isCharged[tag] {
			a.chargeChannel(tag, cost.RetryBits+cost.ArrivalBits)
			isCharged[tag] = true
		}
	}
}

// getPresentCost returns the cost of a broadcast under the bitmap in use.
func (a *account) getPresentCost() roster.Cost {
	return a.Roster.GetChannelBudget().GetCost(1-a.getAbsentShare(), a.conditions.LateShare) // chargeAttempt corrects this estimate.
}

func (a *account) countReserved(channel outbox.Channel) int {
	if !channel.HasReplyReserve {
		return 0
	}
	return a.Roster.GetChannelBudget().GetReplyReserve()
}

// reserveReplies returns an error if channel cannot pay for both a broadcast and its replies. It can then continue without those.
func (a *account) reserveReplies(channel *outbox.Channel) error {
	channel.HasReplyReserve = true
	if channel.Last.Sequence > 0 && !a.canContinue(*channel) {
		return fmt.Errorf("%w: a tip with a secret reserves %d answers and amendments, and the anonymity budget of this channel cannot pay for them; "+
			"send it without a secret, or in another channel", outbox.ErrInvalidSubmission, a.countReserved(*channel))
	}
	return nil
}

// getBalance returns the bits that channel has left.
func (a *account) getBalance(channel outbox.Channel) float64 {
	budget := a.Roster.GetChannelBudget()
	return budget.Bits - float64(channel.SpentBits) - float64(int(channel.UnmeteredCount)+a.countReserved(channel))*budget.GetSlowBits()
}

// countAffordable returns the broadcasts that an anonymous channel could add at once. It reserves the latest charge for
// uptime, so that a slower channel does not report a broadcast that it will refuse.
func (a *account) countAffordable(channel outbox.Channel, cost roster.Cost) int {
	maxCount := int(a.Roster.GetChannelLimit()) - int(channel.Last.Sequence) - a.countReserved(channel)
	return int(max(math.Min((a.getBalance(channel)-channel.EstimateUptimeBits())/cost.MeanBits, float64(maxCount)), 0))
}

// canContinue ignores the present exclusions, which may be over by the channel's next broadcast.
func (a *account) canContinue(channel outbox.Channel) bool {
	cost := a.Roster.GetChannelBudget().GetCost(roster.PromisedEligibleShare, a.conditions.LateShare)
	return channel.HasKey() && !a.isUnindexed(channel) &&
		(channel.IsUnlimited || a.countAffordable(channel, cost) > 0)
}

func (a *account) countRemaining(channel outbox.Channel) int {
	switch {
	case !a.canContinue(channel):
		return 0
	case channel.IsUnlimited:
		return outbox.UnlimitedRemaining
	}
	return max(a.countAffordable(channel, a.getPresentCost()), 1)
}

// updateRemaining lowers a receipt's count by what its channel has spent since.
func (a *account) updateRemaining(receipt *outbox.Receipt) {
	// An exhausted channel has no sequence after a restart.
	if channel, _ := a.store.Channels.Find(receipt.Tag); receipt.Remaining > 0 && channel.Last.Sequence >= receipt.Sequence {
		receipt.Remaining = min(receipt.Remaining, int(channel.Last.Sequence-receipt.Sequence)+a.countRemaining(channel))
	}
}
