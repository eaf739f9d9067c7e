package outbox

import (
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// openChannel returns the submission's channel, or a new one that is not saved
// yet. A submission without a channel name always gets a new one.
func (outbox *Outbox) openChannel(submission Submission) (Channel, error) {
	if index := outbox.findChannel(submission.Channel); index >= 0 {
		if submission.IsNewChannel {
			return Channel{}, fmt.Errorf("%w: the name %q is in use; choose another", ErrChannelExists, submission.Channel)
		}
		channel := outbox.channels[index]
		if outbox.countRemaining(channel) == 0 {
			return Channel{}, fmt.Errorf("%w: it has carried %d broadcasts, and more would endanger its sender; open another channel",
				ErrChannelExhausted, channel.Last.Sequence)
		}
		return channel, nil
	}
	if submission.Channel != "" && len(outbox.channels) >= MaxChannelCount && outbox.findExhaustedChannel() < 0 {
		return Channel{}, fmt.Errorf("%w: this node already has %d open channels", ErrInvalidSubmission, MaxChannelCount)
	}
	channel := Channel{Name: submission.Channel, IsUnlimited: submission.IsUnlimited}
	_, _ = outbox.Random.Read(channel.Key[:]) // ChaCha8.Read never fails
	return channel, nil
}

// saveChannel stores a channel's new state. It erases the key of an exhausted
// channel; eraseExhaustedTags does the rest.
func (outbox *Outbox) saveChannel(channel Channel) {
	if outbox.countRemaining(channel) == 0 {
		channel = Channel{Name: channel.Name, Tag: channel.Tag, Exposure: channel.Exposure, Last: message.Reference{Sequence: channel.Last.Sequence}}
	}
	if index := outbox.findChannel(channel.Name); index >= 0 {
		outbox.channels[index] = channel
		return
	}
	if len(outbox.channels) >= MaxChannelCount {
		oldest := outbox.findExhaustedChannel()
		outbox.channels = slices.Delete(outbox.channels, oldest, oldest+1)
	}
	outbox.channels = append(outbox.channels, channel)
}

func (outbox *Outbox) countRemaining(channel Channel) int {
	switch {
	case channel.Key == message.ChannelKey{}:
		return 0
	case channel.IsUnlimited:
		return UnlimitedRemaining
	}
	return min(max(int(outbox.Roster.Parameters.MaxChannelLength)-int(channel.Last.Sequence), 0), outbox.countAffordable(channel))
}

func (outbox *Outbox) findChannel(name string) int {
	return slices.IndexFunc(outbox.channels, func(channel Channel) bool { return channel.Name == name })
}

func (outbox *Outbox) findExhaustedChannel() int {
	return slices.IndexFunc(outbox.channels, func(channel Channel) bool { return outbox.countRemaining(channel) == 0 })
}
