package outbox

import (
	"math"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// exposurePerBroadcast is a channel's budget for each of its max_channel_length
// broadcasts, in the unit of schedule.Sampler.GetExposure. Evidence adds up per
// attempt, so a channel ends early if attacks or a corrupt directory make its attempts
// many or its pools small. A broadcast spends about 21 while a fifth of the relays are
// excluded and a tenth offline, and 15 while nobody is left out and they all drop.
const exposurePerBroadcast = 30

const (
	// splitSmoothingCount is the time constant of meanSplitShare, in trees.
	splitSmoothingCount = 4
	// minSplitShare is more than late bitmaps of an honest directory cost.
	minSplitShare = 0.25
	// unreviewedSplitBits come from the windows that open before an earlier one has been charged.
	unreviewedSplitBits = 2.5
	// minWithheldSplitBits is more than the return of an honest directory from a partition costs.
	minWithheldSplitBits = 3
)

// addExposure charges an attempt to the anonymous channel with tag, if there is one.
func (outbox *Outbox) addExposure(tag message.Tag, exposure float64) {
	outbox.amendChannel(tag, func(charged *Channel) {
		if !charged.IsUnlimited {
			charged.Exposure += float32(exposure)
		}
	})
}

// ChargeSplit spends a share of the whole budget of the channel with tag, for an attempt
// that may show which of two availability bitmaps this node had. One that surely does
// halves the suspects, which is all that P4 leaves to spare. The channel's queued broadcasts are
// withheld once they would leave too few suspects.
func (outbox *Outbox) ChargeSplit(tag message.Tag, share float64) {
	outbox.addExposure(tag, share*outbox.getBudget())
	bits := share / float64(max(outbox.Roster.Parameters.GetMinCopyCount(), 1)) // a window's copies share their leaves
	maxBits := math.Log2(float64(outbox.Roster.GetAnonymitySetSize())*roster.MaxNamedShare) - unreviewedSplitBits
	for _, queued := range outbox.entries {
		if queued.Receipt.Tag == tag && !queued.isFinal() && queued.burstCount == 0 && queued.isInAnonymousChannel() {
			queued.splitBits += bits
			queued.IsWithheld = queued.IsWithheld || queued.splitBits > max(maxBits, minWithheldSplitBits)
			outbox.writer.isDirty = outbox.writer.isDirty || queued.IsWithheld
		}
	}
}

func (outbox *Outbox) getBudget() float64 {
	return exposurePerBroadcast * float64(outbox.Roster.GetChannelLimit())
}

// RecordSplit takes the share that ChargeSplit would spend for each tree, cover included.
func (outbox *Outbox) RecordSplit(share float64) {
	outbox.meanSplitShare += (share - outbox.meanSplitShare) / splitSmoothingCount
}

// chargeUnreviewedAttempts stands in for the charges of an earlier process's last attempts. It takes
// their rounds to have been split like those of the channels' check.
func (outbox *Outbox) chargeUnreviewedAttempts() {
	if outbox.meanSplitShare >= minSplitShare {
		for tag := range outbox.check.pendingTags {
			outbox.ChargeSplit(tag, outbox.meanSplitShare)
		}
	}
}

// checkSplits returns a *BusyError if the channel's pending broadcasts will probably spend
// its budget. Charges come seconds after an attempt, too late for what has been queued by then.
func (outbox *Outbox) checkSplits(channel Channel) error {
	attemptCount := 0
	for _, queued := range outbox.entries {
		if !queued.isFinal() && queued.phase != phaseReturned && queued.Receipt.Tag == channel.Tag {
			attemptCount += outbox.getBurstSize(queued)
		}
	}
	if expected := float64(attemptCount) * outbox.meanSplitShare; !channel.IsUnlimited && expected >= minSplitShare && expected >= 1-float64(channel.Exposure)/outbox.getBudget() {
		return &BusyError{"the directory's lists of relays arrive late, so this channel sends one broadcast at a time", busyRetryDelay}
	}
	return nil
}

// countAffordable returns the broadcasts that remain in an anonymous channel's budget after
// sequence. Outages add to whichever has spent more, the broadcasts or their attempts.
func (outbox *Outbox) countAffordable(channel Channel, sequence int) int {
	parameters := outbox.Roster.Parameters
	spentCount := max(float64(sequence), float64(channel.Exposure)/exposurePerBroadcast) + float64(channel.linkedCount)
	if channel.OutageBits > 0 {
		leak := parameters.ComputeLeak(1)
		spentCount += float64(channel.OutageBits) / (leak.DropBits + leak.ThinningBits + leak.UptimeBits)
	}
	return int(max(float64(outbox.Roster.GetChannelLimit())-math.Ceil(spentCount), 0))
}

// updateRemaining lowers a receipt's count by what its channel's attempts have spent since.
func (outbox *Outbox) updateRemaining(receipt *Receipt) {
	if index := findTag(outbox.channels, receipt.Tag); index >= 0 && receipt.Remaining > 0 {
		receipt.Remaining = min(receipt.Remaining, outbox.countAffordable(outbox.channels[index], int(receipt.Sequence)))
	}
}
