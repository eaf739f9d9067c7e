package outbox

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// NameDigest stands for the name of an exhausted channel, so that the name stays refused
// although no file has it.
type NameDigest struct {
	Salt, Hash [16]byte
}

func computeNameDigest(salt [16]byte, name string) NameDigest {
	hash := sha256.Sum256(append(salt[:], name...))
	return NameDigest{salt, [16]byte(hash[:])}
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
	if index := outbox.findChannel(submission.Channel); index >= 0 {
		if submission.IsNewChannel {
			return Channel{}, fmt.Errorf("%w: the name %q is in use; choose another", ErrChannelExists, submission.Channel)
		}
		channel := outbox.channels[index]
		if outbox.isExhausted(channel) {
			return Channel{}, fmt.Errorf("%w: more broadcasts would endanger its sender, or this node has missed "+
				"messages that may belong to it; open another channel", ErrChannelExhausted)
		}
		if channel.IsPublic != submission.IsPublic {
			return Channel{}, fmt.Errorf("%w: public is %t; expected %t, with which the channel %q was opened",
				ErrInvalidSubmission, submission.IsPublic, channel.IsPublic, submission.Channel)
		}
		if outbox.isUnchecked(channel) {
			return Channel{}, &BusyError{CheckingChannelsReason, busyRetryDelay}
		}
		return channel, nil
	}
	if submission.Channel != "" && len(outbox.channels) >= MaxChannelCount && outbox.findExhaustedChannel() < 0 {
		return Channel{}, fmt.Errorf("%w: this node already has %d open channels", ErrInvalidSubmission, MaxChannelCount)
	}
	channel := Channel{
		Name: submission.Channel, IsUnlimited: submission.IsUnlimited || submission.IsPublic, IsPublic: submission.IsPublic,
	}
	_, _ = outbox.Random.Read(channel.Key[:]) // Source.Read never fails
	return channel, nil
}

// saveChannel stages a channel's state after a submission. A failed write undoes that.
func (outbox *Outbox) saveChannel(channel Channel) {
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

// amendChannel records a fact about the channel with tag, if there is one. The next write
// stores it, and no failed write undoes it.
func (outbox *Outbox) amendChannel(tag message.Tag, change func(*Channel)) {
	w := &outbox.writer
	for _, channels := range [][]Channel{outbox.channels, w.storedChannels, w.outstandingChannels} {
		if index := findTag(channels, tag); index >= 0 {
			previous := channels[index]
			change(&channels[index])
			w.isDirty = w.isDirty || previous.hasKey() && channels[index] != previous
		}
	}
}

func (outbox *Outbox) endChannel(tag message.Tag) {
	outbox.amendChannel(tag, func(channel *Channel) { channel.Key = message.ChannelKey{} })
}

// eraseExhaustedChannels drops the key of each exhausted channel, and its tag once none
// of its broadcasts has a record.
func (outbox *Outbox) eraseExhaustedChannels() {
	for index := range outbox.channels {
		channel := &outbox.channels[index]
		if !outbox.isExhausted(*channel) {
			continue
		}
		channel.Key, channel.Last = message.ChannelKey{}, message.Reference{Sequence: channel.Last.Sequence}
		if channel.NameDigest == (NameDigest{}) {
			var salt [16]byte
			_, _ = outbox.Random.Read(salt[:]) // Source.Read never fails
			channel.NameDigest = computeNameDigest(salt, channel.Name)
		}
		if channel.Tag != (message.Tag{}) &&
			!slices.ContainsFunc(outbox.entries, func(e *entry) bool { return e.Receipt.Tag == channel.Tag }) {
			channel.Tag = message.Tag{}
		}
	}
}

// listDurableChannels returns Snapshot.Channels. It follows eraseExhaustedChannels.
func (outbox *Outbox) listDurableChannels() []Channel {
	durable := slices.Clone(outbox.channels)
	for index, channel := range durable {
		if !channel.hasKey() {
			durable[index] = Channel{NameDigest: channel.NameDigest}
		}
	}
	return durable
}

// isExhausted is false for an unchecked channel. Until a starting node has caught up, its
// roster may be an earlier one, with a lower max_channel_length than the one in force.
func (outbox *Outbox) isExhausted(channel Channel) bool {
	return outbox.countRemaining(channel) == 0 && !outbox.isUnchecked(channel)
}

func (outbox *Outbox) countRemaining(channel Channel) int {
	switch {
	case !channel.hasKey():
		return 0
	case channel.IsUnlimited:
		return UnlimitedRemaining
	}
	return outbox.countAffordable(channel, int(channel.Last.Sequence))
}

func (outbox *Outbox) hasOpenChannel() bool {
	return slices.ContainsFunc(outbox.channels, Channel.hasKey)
}

func (outbox *Outbox) findChannel(name string) int {
	if name == "" {
		return -1
	}
	return slices.IndexFunc(outbox.channels, func(channel Channel) bool { return channel.hasName(name) })
}

func (outbox *Outbox) findExhaustedChannel() int {
	return slices.IndexFunc(outbox.channels, outbox.isExhausted)
}

func findTag(channels []Channel, tag message.Tag) int {
	return slices.IndexFunc(channels, func(channel Channel) bool { return channel.Tag == tag })
}
