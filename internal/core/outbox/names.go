package outbox

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// maxExhaustedNameCount bounds Snapshot.ExhaustedNames, which each write holds, to 8 MiB.
const maxExhaustedNameCount = 1 << 18

// NameDigest stands for the name of an exhausted channel, so that the name stays refused
// although no file has it.
type NameDigest struct {
	Salt, Hash [16]byte
}

// isOfEncryptedName: such a name is as unpredictable as a salt, and has none. That marks it once its token is unknown.
func (digest NameDigest) isOfEncryptedName() bool {
	return digest.Salt == [16]byte{} && digest != NameDigest{}
}

// isEncryptedName relies on every name with Submission.IsChannelEncrypted being longer than any other.
func isEncryptedName(name string) bool { return len(name) > MaxChannelNameSize }

func computeNameDigest(salt [16]byte, name string) NameDigest {
	hash := sha256.Sum256(append(salt[:], name...))
	return NameDigest{salt, [16]byte(hash[:])}
}

// findName returns the index of the digest of name, or -1. It hashes once for each run of one salt.
func findName(digests []NameDigest, name string) int {
	unsalted := computeNameDigest([16]byte{}, name)
	expected := unsalted
	for index, digest := range digests {
		if digest.Salt != expected.Salt && !digest.isOfEncryptedName() {
			expected = computeNameDigest(digest.Salt, name)
		}
		if digest == expected || digest == unsalted {
			return index
		}
	}
	return -1
}

// getNameSalt returns the salt of a recent digest, so that findName stays cheap, or a new one.
func (store *Store[E]) getNameSalt() (salt [16]byte) {
	for _, channel := range slices.Backward(store.Channels.channels) {
		if channel.NameDigest.Salt != salt {
			return channel.NameDigest.Salt
		}
	}
	for _, digest := range slices.Backward(store.Channels.exhaustedNames) {
		if digest.Salt != salt {
			return digest.Salt
		}
	}
	_, _ = store.random.Read(salt[:]) // Source.Read never fails
	return salt
}

// getNameDigest returns the digest that channel has or will get.
func (store *Store[E]) getNameDigest(channel Channel) NameDigest {
	if channel.NameDigest != (NameDigest{}) {
		return channel.NameDigest
	}
	if isEncryptedName(channel.Name) {
		return computeNameDigest([16]byte{}, channel.Name)
	}
	return computeNameDigest(store.getNameSalt(), channel.Name)
}

// findEvictableChannel returns the index of the oldest exhausted channel without a record, or -1. The closure
// of an evicted name could not find its records.
func (store *Store[E]) findEvictableChannel() int {
	recordedTags := store.listTags(func(*Entry) bool { return true })
	return slices.IndexFunc(store.Channels.channels, func(channel Channel) bool {
		_, isExhausted := store.findEndCause(channel)
		return isExhausted && !recordedTags[channel.Tag]
	})
}

// CheckChannelCount returns an error unless SaveChannel has room for another channel.
func (store *Store[E]) CheckChannelCount() error {
	switch {
	case len(store.Channels.channels) < MaxChannelCount:
		return nil
	case len(store.Channels.exhaustedNames) >= maxExhaustedNameCount:
		return fmt.Errorf("%w: this node already has %d channel names; close exhausted channels",
			ErrInvalidSubmission, MaxChannelCount+maxExhaustedNameCount)
	case store.findEvictableChannel() < 0:
		return fmt.Errorf("%w: this node already has %d channels that are open or have recent broadcasts; close some", ErrInvalidSubmission, MaxChannelCount)
	}
	return nil
}

// evictChannel reduces a channel to an entry of exhaustedNames. It follows CheckChannelCount.
func (store *Store[E]) evictChannel() {
	index := store.findEvictableChannel()
	store.Channels.exhaustedNames = append(slices.Clip(store.Channels.exhaustedNames), store.getNameDigest(store.Channels.channels[index]))
	store.Channels.channels = slices.Delete(store.Channels.channels, index, index+1)
}

// SaveChannel stages a channel's state after a submission. A failed write undoes that.
func (store *Store[E]) SaveChannel(channel Channel) {
	if index := store.Channels.findChannel(channel.Name); index >= 0 {
		store.Channels.channels[index] = channel
		return
	}
	if len(store.Channels.channels) >= MaxChannelCount {
		store.evictChannel()
	}
	store.Channels.channels = append(store.Channels.channels, channel)
}

// eraseExhaustedChannels drops the key of each exhausted channel, and its tag once none
// of its broadcasts has a record.
func (store *Store[E]) eraseExhaustedChannels() {
	recordedTags := store.listTags(func(*Entry) bool { return true })
	for index := range store.Channels.channels {
		channel := &store.Channels.channels[index]
		cause, isExhausted := store.findEndCause(*channel)
		if !isExhausted {
			continue
		}
		channel.EraseKey(cause)
		channel.Listed, channel.Last = ChannelListing{}, message.Reference{Sequence: channel.Last.Sequence}
		channel.NameDigest = store.getNameDigest(*channel)
		if !recordedTags[channel.Tag] {
			channel.Tag = message.Tag{}
		}
	}
}
