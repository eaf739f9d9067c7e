package memorylog

import (
	"treecast/internal/inbox"
	"treecast/internal/message"
)

const minSlotCount = 64

// keyIndex is a hash table with linear probing. A slot holds position + 1 in
// the bits of mask and more bits of the key's hash in the others, so a lookup
// reads one cache line and almost never compares a key that does not match.
// The keys themselves are recomputed from the shared messages.
type keyIndex struct {
	slots []uint32
	mask  uint32
}

// newKeyIndex returns an empty index whose capacity exceeds entryCount.
func newKeyIndex(entryCount inbox.Position) keyIndex {
	slotCount := minSlotCount
	for inbox.Position(slotCount/4*3) <= entryCount {
		slotCount *= 2
	}
	return keyIndex{slots: make([]uint32, slotCount), mask: uint32(slotCount - 1)}
}

// getCapacity returns the first position that the index cannot hold.
func (index *keyIndex) getCapacity() inbox.Position { return inbox.Position(len(index.slots) / 4 * 3) }

// splitHash returns the first slot to probe for key and the bits that its slot has outside mask.
func (index *keyIndex) splitHash(key message.Key) (slotIndex, hashBits uint32) {
	hash := uint32(key.Short >> 32)
	return hash & index.mask, hash &^ index.mask
}

func (index *keyIndex) insert(key message.Key, position inbox.Position) {
	slotIndex, hashBits := index.splitHash(key)
	for index.slots[slotIndex] != 0 {
		slotIndex = (slotIndex + 1) & index.mask
	}
	index.slots[slotIndex] = hashBits | uint32(position+1)
}

// Find implements inbox.Log.
func (log *Log) Find(key message.Key) (inbox.Position, bool) {
	if key.Hour < log.synced.firstIndexedHour {
		return 0, false
	}
	index := &log.index
	slotIndex, hashBits := index.splitHash(key)
	for ; index.slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & index.mask {
		if slot := index.slots[slotIndex]; slot&^index.mask == hashBits {
			if position := inbox.Position(slot&index.mask - 1); log.getKey(log.getMessage(position)) == key {
				return position, true
			}
		}
	}
	return 0, false
}

// rebuildIndex indexes all entries in a table that has capacity for one more.
func (log *Log) rebuildIndex() {
	log.index = newKeyIndex(log.End())
	for position := range log.End() {
		if logged := log.getMessage(position); logged != nil {
			log.index.insert(log.getKey(logged), position)
		}
	}
}

func (log *Log) getKey(logged *message.Message) message.Key {
	return logged.Fingerprint().Key(log.salt)
}
