// Package messagetest builds deterministic messages for tests.
package messagetest

import (
	"encoding/binary"
	"strconv"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/seedtest"
)

// Channel signs the messages of one channel. A copy of it forks the channel.
type Channel struct {
	network keys.NetworkID
	key     message.ChannelKey
	last    message.Reference
	// FinalSequence is signed into the following messages.
	FinalSequence uint32
}

// NewChannel returns an empty channel whose key follows from name.
func NewChannel(network keys.NetworkID, name string) *Channel {
	return &Channel{network: network, key: seedtest.DeriveKey(name)}
}

// Sign returns the channel's next message. It panics if payload has an invalid size.
func (channel *Channel) Sign(hour message.Hour, payload string) *message.Message {
	signed, err := message.SignWithFinalSequence(
		channel.network, channel.key, channel.last, channel.FinalSequence, hour, []byte(payload))
	if err != nil {
		panic(err)
	}
	channel.last = signed.Reference()
	return signed
}

// SignMany returns the channel's next count messages.
func (channel *Channel) SignMany(hour message.Hour, count int) []*message.Message {
	messages := make([]*message.Message, count)
	for index := range messages {
		messages[index] = channel.Sign(hour, strconv.Itoa(index))
	}
	return messages
}

// SignVersions returns the first count messages of the channel as renewable ones of hour, and renewed for laterHour.
func (channel *Channel) SignVersions(hour, laterHour message.Hour, count int) (originals, renewed []*message.Message) {
	var last, lastRenewed message.Reference
	for index := range count {
		draft := message.Draft{
			Predecessor: last, FinalSequence: channel.FinalSequence, Hour: hour, Form: message.FormOriginal, Payload: []byte(strconv.Itoa(index)),
		}
		original, err := draft.Sign(channel.network, channel.key)
		if err != nil {
			panic(err)
		}
		later, err := original.Renew(channel.network, channel.key, lastRenewed, channel.FinalSequence, laterHour)
		if err != nil {
			panic(err)
		}
		originals, renewed, last, lastRenewed = append(originals, original), append(renewed, later), original.Reference(), later.Reference()
	}
	return originals, renewed
}

// NewUnsigned returns a distinct message for each serial. Deriving a key for each
// would dominate the tests' time.
func NewUnsigned(network keys.NetworkID, serial int, hour message.Hour, payloadSize int) *message.Message {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{message.FormatVersion}, uint32(hour)), 1)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(serial))
	encoded = append(encoded, make([]byte, len(message.Tag{})-8+payloadSize)...)
	parsed, err := message.ParseTrusted(network, encoded)
	if err != nil {
		panic(err)
	}
	return parsed
}
