package outbox

import (
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Channel is the signing state of a named channel. In a Snapshot, an exhausted channel
// has only its NameDigest, or its Name in the first file version, and its Tag while a Record has that.
type Channel struct {
	Name        string
	NameDigest  NameDigest
	Key         message.ChannelKey
	Tag         message.Tag
	IsUnlimited bool
	// IsPublic: the channel is a feed. IsUnlimited holds too.
	IsPublic bool
	Last     message.Reference
	// SpentBits is the account of an anonymous channel.
	SpentBits float32
	// UnmeteredCount is its broadcasts from file versions without an account. Each costs as much as one of a slow channel.
	UnmeteredCount uint16
	// HasReplyReserve: one of its submissions was IsLinked.
	HasReplyReserve bool
	// SubmittedAt is the time of Last, and MinInterval the least time between two
	// submissions. Each is 0 while it is unknown.
	SubmittedAt clock.Network
	MinInterval time.Duration
	// Listed is zero until the chain is known to list one of its broadcasts.
	Listed ChannelListing

	// These are not stored. EndCause would narrow down which channel an erased one was.
	EndCause EndCause
	meter    *meter
}

// ChannelListing is the position of a channel's latest listed broadcast.
type ChannelListing struct {
	Sequence uint32
	Position chain.Position
}

// EndCause says why a channel has no key.
type EndCause uint8

// The values of EndCause. NewError explains them.
const (
	EndBeforeStart EndCause = iota
	EndFull
	EndLast
	EndBudget
	EndOutage
	EndFailure
	EndRestored
	EndUnlisted
	EndCancelled
	EndUnlocated
	EndReleased
)

// NewError returns the refusal of a submission to a channel that has ended for this cause.
func (cause EndCause) NewError() error {
	return fmt.Errorf("%w: %s; open another channel", ErrChannelExhausted, [...]string{
		EndBeforeStart: "it ended before this node's last start",
		EndFull:        "it is full, because more broadcasts than the network's max_channel_length would endanger its sender",
		EndLast:        "one of its broadcasts was submitted as the last",
		EndBudget:      "its broadcasts, their retries and the members that went offline meanwhile have spent its anonymity budget, so more broadcasts would endanger its sender",
		EndOutage:      "this node has been down since the channel's last broadcast, and another one would show that",
		EndFailure:     "one of its broadcasts has failed",
		EndRestored:    "this node was restored from a backup, which may lack the channel's latest broadcasts",
		EndCancelled:   "one of its broadcasts was cancelled",
		EndReleased:    "one of its tips was released before the end of its deferral, which may have revealed its sender",
		EndUnlocated:   "this node was away for longer than the network's history, and has missed the listings of its broadcasts",
		EndUnlisted:    "the network's directories have no record of its last broadcast",
	}[cause])
}

// EraseKey ends the channel, unless it has ended already.
func (channel *Channel) EraseKey(cause EndCause) {
	if channel.HasKey() {
		channel.Key, channel.EndCause = message.ChannelKey{}, cause
	}
}

// HasKey is false once the channel has ended.
func (channel Channel) HasKey() bool { return channel.Key != message.ChannelKey{} }

func (channel Channel) hasName(name string) bool {
	if channel.Name != "" {
		return channel.Name == name
	}
	return computeNameDigest(channel.NameDigest.Salt, name) == channel.NameDigest
}

// channelTable is what a write stores of the channels.
type channelTable struct {
	channels []Channel
	// exhaustedNames is shared with snapshots, and so is never modified in place.
	exhaustedNames []NameDigest
}

func (table channelTable) cloneTable() channelTable {
	return channelTable{slices.Clone(table.channels), table.exhaustedNames}
}

func (table channelTable) findChannel(name string) int {
	return slices.IndexFunc(table.channels, func(channel Channel) bool { return channel.hasName(name) })
}

// findNamedChannel returns the zero Channel, which is exhausted, for a name in exhaustedNames.
func (table channelTable) findNamedChannel(name string) (found Channel, exists bool) {
	if index := table.findChannel(name); index >= 0 {
		return table.channels[index], true
	}
	return Channel{}, findName(table.exhaustedNames, name) >= 0
}

// Channels is the table of channels in its three stages: staged, being written, and stored. A failed write returns it to the last.
type Channels struct {
	channelTable
	outstanding, stored channelTable
}

// List returns the staged channels in the order in which they were opened. The caller must not modify them.
func (table *Channels) List() []Channel { return table.channels }

// ListStored is List for the last successful write.
func (table *Channels) ListStored() []Channel { return table.stored.channels }

// Find returns the staged channel with tag.
func (table *Channels) Find(tag message.Tag) (found Channel, exists bool) {
	if index := findTag(table.channels, tag); index >= 0 {
		return table.channels[index], true
	}
	return Channel{}, false
}

// FindNamed returns the staged channel with name. One of which only the name's digest remains is the zero Channel.
func (table *Channels) FindNamed(name string) (found Channel, exists bool) {
	return table.findNamedChannel(name)
}

// FindStored is FindNamed for the last successful write.
func (table *Channels) FindStored(name string) (found Channel, exists bool) {
	return table.stored.findNamedChannel(name)
}

// Amend records a fact about the channel with tag, if there is one. The next write stores it, and no failed write undoes it.
func (table *Channels) Amend(tag message.Tag, change func(*Channel)) {
	for _, channels := range [][]Channel{table.channels, table.stored.channels, table.outstanding.channels} {
		if index := findTag(channels, tag); index >= 0 {
			change(&channels[index])
		}
	}
}

// End erases the key of the channel with tag, if there is one.
func (table *Channels) End(tag message.Tag, cause EndCause) {
	table.Amend(tag, func(channel *Channel) { channel.EraseKey(cause) })
}

// listDurableChannels returns Snapshot.Channels. It follows eraseExhaustedChannels.
func (table *Channels) listDurableChannels() []Channel {
	durable := slices.Clone(table.channels)
	for index, channel := range durable {
		durable[index].meter = nil
		if !channel.HasKey() {
			durable[index] = Channel{NameDigest: channel.NameDigest, Tag: channel.Tag}
		}
	}
	return durable
}

func findTag(channels []Channel, tag message.Tag) int {
	return slices.IndexFunc(channels, func(channel Channel) bool { return channel.Tag == tag })
}
