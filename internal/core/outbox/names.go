package outbox

import (
	"crypto/sha256"
	"fmt"
	"slices"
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

// getNameSalt returns the salt of a recent digest, so that findName stays cheap, or a new one.
func (outbox *Outbox) getNameSalt() (salt [16]byte) {
	for _, channel := range slices.Backward(outbox.channels) {
		if channel.NameDigest.Salt != salt {
			return channel.NameDigest.Salt
		}
	}
	for _, digest := range slices.Backward(outbox.exhaustedNames) {
		if digest.Salt != salt {
			return digest.Salt
		}
	}
	_, _ = outbox.Random.Read(salt[:]) // Source.Read never fails
	return salt
}

// getNameDigest returns the digest that channel has or will get.
func (outbox *Outbox) getNameDigest(channel Channel) NameDigest {
	if channel.NameDigest != (NameDigest{}) {
		return channel.NameDigest
	}
	if isEncryptedName(channel.Name) {
		return computeNameDigest([16]byte{}, channel.Name)
	}
	return computeNameDigest(outbox.getNameSalt(), channel.Name)
}

// findEvictableChannel returns the index of the oldest exhausted channel without a record, or -1. The closure
// of an evicted name could not find its records.
func (outbox *Outbox) findEvictableChannel() int {
	recordedTags := outbox.listRecordedTags()
	return slices.IndexFunc(outbox.channels, func(channel Channel) bool { return outbox.isExhausted(channel) && !recordedTags[channel.Tag] })
}

// checkChannelCount returns an error unless saveChannel has room for another channel.
func (outbox *Outbox) checkChannelCount() error {
	switch {
	case len(outbox.channels) < MaxChannelCount:
		return nil
	case len(outbox.exhaustedNames) >= maxExhaustedNameCount:
		return fmt.Errorf("%w: this node already has %d channel names; close exhausted channels",
			ErrInvalidSubmission, MaxChannelCount+maxExhaustedNameCount)
	case outbox.findEvictableChannel() < 0:
		return fmt.Errorf("%w: this node already has %d channels that are open or have recent broadcasts; close some", ErrInvalidSubmission, MaxChannelCount)
	}
	return nil
}

// evictChannel reduces a channel to an entry of exhaustedNames. It follows checkChannelCount.
func (outbox *Outbox) evictChannel() {
	index := outbox.findEvictableChannel()
	outbox.exhaustedNames = append(slices.Clip(outbox.exhaustedNames), outbox.getNameDigest(outbox.channels[index]))
	outbox.channels = slices.Delete(outbox.channels, index, index+1)
}
