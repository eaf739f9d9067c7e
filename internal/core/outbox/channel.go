package outbox

import (
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// endCause says why a channel has no key.
type endCause uint8

const (
	endBeforeStart endCause = iota
	endFull
	endLast
	endBudget
	endOutage
	endFailure
	endRestored
	endUnlisted
	endCancelled
	endUnlocated
)

func (cause endCause) newError() error {
	return fmt.Errorf("%w: %s; open another channel", ErrChannelExhausted, [...]string{
		endBeforeStart: "it ended before this node's last start",
		endFull:        "it is full, because more broadcasts than the network's max_channel_length would endanger its sender",
		endLast:        "one of its broadcasts was submitted as the last",
		endBudget:      "its broadcasts, their retries and the members that went offline meanwhile have spent its anonymity budget, so more broadcasts would endanger its sender",
		endOutage:      "this node has been down since the channel's last broadcast, and another one would show that",
		endFailure:     "one of its broadcasts has failed",
		endRestored:    "this node was restored from a backup, which may lack the channel's latest broadcasts",
		endCancelled:   "one of its broadcasts was cancelled",
		endUnlocated:   "this node was away for longer than the network's history, and has missed the listings of its broadcasts",
		endUnlisted:    "the network's directories have no record of its last broadcast",
	}[cause])
}

// eraseKey ends the channel, unless it has ended already.
func (channel *Channel) eraseKey(cause endCause) {
	if channel.hasKey() {
		channel.Key, channel.endCause = message.ChannelKey{}, cause
	}
}

// getEndCause applies to an exhausted channel.
func (outbox *Outbox) getEndCause(channel Channel) endCause {
	switch {
	case !channel.hasKey():
		return channel.endCause
	case outbox.isUnindexed(channel):
		return endUnlisted
	case channel.Last.Sequence >= outbox.Roster.GetChannelLimit():
		return endFull
	}
	return endBudget
}

// isUnindexed reports whether the directories have lost the listing that the channel's next broadcast would follow.
func (outbox *Outbox) isUnindexed(channel Channel) bool {
	return outbox.isListedBeforeIndex(channel, channel.Last.Sequence)
}

// followsUnindexed reports whether they have lost the listing of the predecessor of pending.
func (outbox *Outbox) followsUnindexed(pending *entry) bool {
	index := findTag(outbox.channels, pending.Receipt.Tag)
	return index >= 0 && outbox.isListedBeforeIndex(outbox.channels[index], pending.Receipt.Sequence-1)
}

func (outbox *Outbox) isListedBeforeIndex(channel Channel, sequence uint32) bool {
	return sequence > 0 && channel.Listed.Sequence == sequence && channel.Listed.Position < outbox.Inbox.Chain.Head().IndexStart
}

func (channel Channel) hasKey() bool { return channel.Key != message.ChannelKey{} }

func (channel Channel) hasName(name string) bool {
	if channel.Name != "" {
		return channel.Name == name
	}
	return computeNameDigest(channel.NameDigest.Salt, name) == channel.NameDigest
}

// openChannel returns the submission's channel, or a new one that is not saved
// yet. A submission without a channel name always gets a new one.
func (outbox *Outbox) openChannel(submission Submission) (Channel, error) {
	if submission.Channel != "" {
		channel, exists := outbox.findNamedChannel(submission.Channel)
		if err := outbox.checkChannel(submission, channel, exists); err != nil {
			return Channel{}, outbox.confirmRefusal(submission, err)
		}
		if outbox.isUnchecked(channel) {
			return Channel{}, outbox.newUnreadyError(CheckingChannelsReason)
		}
		if exists {
			return channel, nil
		}
		if err := outbox.checkChannelCount(); err != nil {
			return Channel{}, err
		}
	}
	channel := Channel{
		Name: submission.Channel, IsUnlimited: submission.IsUnlimited || submission.IsPublic, IsPublic: submission.IsPublic,
	}
	_, _ = outbox.Random.Read(channel.Key[:]) // Source.Read never fails
	return channel, nil
}

// checkChannel returns why submission does not fit a result of findNamedChannel, or nil.
func (outbox *Outbox) checkChannel(submission Submission, channel Channel, exists bool) error {
	switch {
	case exists && submission.IsNewChannel:
		return fmt.Errorf("%w: the name %q is in use; choose another", ErrChannelExists, submission.Channel)
	case channel.endCause == endRestored && outbox.mayRepeatLostRequest(submission):
		return ErrUnknownKey
	case exists && outbox.isExhausted(channel):
		return outbox.getEndCause(channel).newError()
	case exists && channel.IsPublic != submission.IsPublic:
		return fmt.Errorf("%w: public is %t; expected %t, with which the channel %q was opened",
			ErrInvalidSubmission, submission.IsPublic, channel.IsPublic, submission.Channel)
	case submission.ExpectedTag != message.Tag{} && submission.ExpectedTag != channel.Tag:
		return fmt.Errorf("%w: the channel %q that had the expected tag is closed", ErrChannelChanged, submission.Channel)
	}
	return nil
}

// confirmRefusal returns a *BusyError in place of a refusal that a failed write would make false.
func (outbox *Outbox) confirmRefusal(submission Submission, refusal error) error {
	stored, exists := outbox.writer.stored.findNamedChannel(submission.Channel)
	if outbox.checkChannel(submission, stored, exists) == nil {
		return &BusyError{Reason: "an earlier request for this channel is still being stored", RetryAfter: WriteInterval}
	}
	return refusal
}

// saveChannel stages a channel's state after a submission. A failed write undoes that.
func (outbox *Outbox) saveChannel(channel Channel) {
	if index := outbox.findChannel(channel.Name); index >= 0 {
		outbox.channels[index] = channel
		return
	}
	if len(outbox.channels) >= MaxChannelCount {
		outbox.evictChannel()
	}
	outbox.channels = append(outbox.channels, channel)
}

// amendChannel records a fact about the channel with tag, if there is one. The next write
// stores it, and no failed write undoes it.
func (outbox *Outbox) amendChannel(tag message.Tag, change func(*Channel)) {
	w := &outbox.writer
	for _, channels := range [][]Channel{outbox.channels, w.stored.channels, w.outstanding.channels} {
		if index := findTag(channels, tag); index >= 0 {
			change(&channels[index])
		}
	}
}

func (outbox *Outbox) endChannel(tag message.Tag, cause endCause) {
	outbox.amendChannel(tag, func(channel *Channel) { channel.eraseKey(cause) })
}

// eraseExhaustedChannels drops the key of each exhausted channel, and its tag once none
// of its broadcasts has a record.
func (outbox *Outbox) eraseExhaustedChannels() {
	recordedTags := outbox.listRecordedTags()
	for index := range outbox.channels {
		channel := &outbox.channels[index]
		if !outbox.isExhausted(*channel) {
			continue
		}
		channel.eraseKey(outbox.getEndCause(*channel))
		channel.Listed, channel.Last = ChannelListing{}, message.Reference{Sequence: channel.Last.Sequence}
		channel.NameDigest = outbox.getNameDigest(*channel)
		if !recordedTags[channel.Tag] {
			channel.Tag = message.Tag{}
		}
	}
}

func (outbox *Outbox) listRecordedTags() map[message.Tag]bool {
	tags := make(map[message.Tag]bool, len(outbox.entries))
	for _, recorded := range outbox.entries {
		tags[recorded.Receipt.Tag] = true
	}
	return tags
}

// listDurableChannels returns Snapshot.Channels. It follows eraseExhaustedChannels.
func (outbox *Outbox) listDurableChannels() []Channel {
	durable := slices.Clone(outbox.channels)
	for index, channel := range durable {
		if durable[index].meter, durable[index].lastUptimeBits = nil, 0; !channel.hasKey() {
			durable[index] = Channel{NameDigest: channel.NameDigest, Tag: channel.Tag}
		}
	}
	return durable
}

// isExhausted is false for an unchecked channel. Until a starting node has caught up, its
// roster may be an earlier one, with a lower max_channel_length than the one in force.
func (outbox *Outbox) isExhausted(channel Channel) bool {
	return !outbox.canContinue(channel) && !outbox.isUnchecked(channel)
}

func findTag(channels []Channel, tag message.Tag) int {
	return slices.IndexFunc(channels, func(channel Channel) bool { return channel.Tag == tag })
}
