package sender

import (
	"fmt"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// findEndCause reports whether channel is exhausted, and why. An unchecked channel is not: until a starting node has
// caught up, its roster may be an earlier one, with a lower max_channel_length than the one in force.
func (sender *Sender) findEndCause(channel outbox.Channel) (cause outbox.EndCause, isExhausted bool) {
	switch {
	case !channel.HasKey():
		return channel.EndCause, true
	case sender.account.canContinue(channel) || sender.scanner.isUnchecked(channel):
		return 0, false
	case sender.isUnindexed(channel):
		return outbox.EndUnlisted, true
	case channel.Last.Sequence >= sender.Roster.GetChannelLimit():
		return outbox.EndFull, true
	}
	return outbox.EndBudget, true
}

// isUnindexed reports whether the directories have lost the listing that the channel's next broadcast would follow.
func (env *environment) isUnindexed(channel outbox.Channel) bool {
	return env.isListedBeforeIndex(channel, channel.Last.Sequence)
}

// followsUnindexed reports whether they have lost the listing of the predecessor of t.
func (t *tip) followsUnindexed() bool {
	channel, _ := t.store.Channels.Find(t.Receipt.Tag)
	return t.isListedBeforeIndex(channel, t.Receipt.Sequence-1)
}

func (env *environment) isListedBeforeIndex(channel outbox.Channel, sequence uint32) bool {
	return sequence > 0 && channel.Listed.Sequence == sequence && channel.Listed.Position < env.Inbox.Chain.Head().IndexStart
}

// openChannel returns the submission's channel, or a new one that is not saved
// yet. A submission without a channel name always gets a new one.
func (sender *Sender) openChannel(submission outbox.Submission) (outbox.Channel, error) {
	if submission.Channel != "" {
		channel, exists := sender.store.Channels.FindNamed(submission.Channel)
		if err := sender.checkChannel(submission, channel, exists); err != nil {
			return outbox.Channel{}, sender.confirmRefusal(submission, err)
		}
		if sender.scanner.isUnchecked(channel) {
			return outbox.Channel{}, sender.newUnreadyError(CheckingChannelsReason)
		}
		if exists {
			return channel, nil
		}
		if err := sender.store.CheckChannelCount(); err != nil {
			return outbox.Channel{}, err
		}
	}
	channel := outbox.Channel{
		Name: submission.Channel, IsUnlimited: submission.IsUnlimited || submission.IsPublic, IsPublic: submission.IsPublic,
	}
	_, _ = sender.Random.Read(channel.Key[:]) // Source.Read never fails
	return channel, nil
}

// checkChannel returns why submission does not fit a result of findNamedChannel, or nil.
func (sender *Sender) checkChannel(submission outbox.Submission, channel outbox.Channel, exists bool) error {
	switch cause, isExhausted := sender.findEndCause(channel); {
	case exists && submission.IsNewChannel:
		return fmt.Errorf("%w: the name %q is in use; choose another", outbox.ErrChannelExists, submission.Channel)
	case channel.EndCause == outbox.EndRestored && sender.scanner.mayRepeatLostRequest(submission):
		return outbox.ErrUnknownKey
	case exists && isExhausted:
		return cause.NewError()
	case exists && channel.IsPublic != submission.IsPublic:
		return fmt.Errorf("%w: public is %t; expected %t, with which the channel %q was opened",
			outbox.ErrInvalidSubmission, submission.IsPublic, channel.IsPublic, submission.Channel)
	case submission.ExpectedTag != message.Tag{} && submission.ExpectedTag != channel.Tag:
		return fmt.Errorf("%w: the channel %q that had the expected tag is closed", outbox.ErrChannelChanged, submission.Channel)
	}
	return nil
}

// confirmRefusal returns a *BusyError in place of a refusal that a failed write would make false.
func (sender *Sender) confirmRefusal(submission outbox.Submission, refusal error) error {
	stored, exists := sender.store.Channels.FindStored(submission.Channel)
	if sender.checkChannel(submission, stored, exists) == nil {
		return &outbox.BusyError{Reason: "an earlier request for this channel is still being stored", RetryAfter: outbox.WriteInterval}
	}
	return refusal
}

// ListChannels returns the stored channels in the order in which they were opened. It omits
// those that were exhausted before this process started, whose names are erased.
func (sender *Sender) ListChannels() []outbox.ChannelSummary {
	summaries := make([]outbox.ChannelSummary, 0, len(sender.store.Channels.List()))
	for _, channel := range sender.store.Channels.ListStored() {
		if channel.Name != "" {
			summary := outbox.ChannelSummary{Name: channel.Name, Tag: channel.Tag, Sequence: channel.Last.Sequence, Remaining: sender.account.countRemaining(channel)}
			if _, isExhausted := sender.findEndCause(channel); summary.Remaining == 0 && !isExhausted {
				summary.Remaining = 1 // the roster may be outdated until the channel is checked
			}
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// CloseChannel is outbox.Store.CloseChannel.
func (sender *Sender) CloseChannel(name string) (outbox.ClosureID, error) {
	return sender.store.CloseChannel(name)
}

// TakeClosures is outbox.Store.TakeClosures.
func (sender *Sender) TakeClosures() []outbox.Closure { return sender.store.TakeClosures() }
