package memorylog

import (
	"math/bits"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

const minSlotCount = 64

// keyIndex is a hash table with linear probing. A slot holds position + 1 in
// the bits of mask and more bits of the key in the others, so a lookup reads
// about one cache line and almost never compares a key that does not match.
// The keys themselves are recomputed from the catalog.
type keyIndex struct {
	slots []uint32
	mask  uint32
}

// newKeyIndex returns an empty index that entryCount entries fill to 4/7.
func newKeyIndex(entryCount inbox.Position) keyIndex {
	slotCount := max(uint32(entryCount/4*7), minSlotCount)
	return keyIndex{slots: make([]uint32, slotCount), mask: 1<<bits.Len32(slotCount) - 1}
}

// getCapacity returns the first position that the index cannot hold.
func (index *keyIndex) getCapacity() inbox.Position { return inbox.Position(len(index.slots) / 5 * 4) }

// splitHash returns the first slot to probe for key and the bits that its slot has outside mask.
func (index *keyIndex) splitHash(key message.Key) (slotIndex int, hashBits uint32) {
	return int(uint64(key.Short>>32) * uint64(len(index.slots)) >> 32), uint32(key.Short) &^ index.mask
}

func (index *keyIndex) getNextSlot(slotIndex int) int {
	if slotIndex+1 == len(index.slots) {
		return 0
	}
	return slotIndex + 1
}

func (index *keyIndex) insert(key message.Key, position inbox.Position) {
	slotIndex, hashBits := index.splitHash(key)
	for index.slots[slotIndex] != 0 {
		slotIndex = index.getNextSlot(slotIndex)
	}
	index.slots[slotIndex] = hashBits | uint32(position+1)
}

// Find implements inbox.Log.
func (log *Log) Find(key message.Key) (inbox.Position, bool, error) {
	position, isLogged := log.GetPosition(key)
	if (!isLogged || position < log.SyncedEnd()) && log.isReadFailing() {
		return 0, false, ErrInjected
	}
	return position, isLogged, nil
}

// FindOffered implements inbox.Log.
func (log *Log) FindOffered(key message.Key) (inbox.Position, bool, error) { return log.Find(key) }

// FindVersion implements inbox.Log.
func (log *Log) FindVersion(short message.ShortID, firstHour message.Hour) (found inbox.LoggedVersion, _ error) {
	index := &log.index
	slotIndex, hashBits := index.splitHash(message.Key{Short: short})
	for ; index.slots[slotIndex] != 0; slotIndex = index.getNextSlot(slotIndex) {
		if slot := index.slots[slotIndex]; slot&^index.mask == hashBits {
			key := log.getEntry(inbox.Position(slot&index.mask - 1)).fingerprint.Key(log.salt)
			if key.Short != short || key.Hour < firstHour {
				continue
			}
			switch position, isLogged, err := log.Find(key); {
			case err != nil:
				return found, err
			case isLogged && position >= found.Position:
				found = inbox.LoggedVersion{IsLogged: true, Hour: key.Hour, Position: position}
			}
		}
	}
	return found, nil
}

// GetPosition is Find without injected errors.
func (log *Log) GetPosition(key message.Key) (newest inbox.Position, isLogged bool) {
	if key.Hour < log.synced.forgottenHour {
		return 0, false
	}
	index := &log.index
	slotIndex, hashBits := index.splitHash(key)
	for ; index.slots[slotIndex] != 0; slotIndex = index.getNextSlot(slotIndex) {
		if slot := index.slots[slotIndex]; slot&^index.mask == hashBits {
			if position := inbox.Position(slot&index.mask - 1); position >= log.current.keyLoss.end && log.getEntry(position).fingerprint.Key(log.salt) == key {
				if newest, isLogged = max(newest, position), true; len(log.replicas) == 0 {
					break
				}
			}
		}
	}
	return newest, isLogged
}

// rebuildIndex indexes all entries in a table that has capacity for more.
func (log *Log) rebuildIndex() {
	log.index = newKeyIndex(log.End())
	for position, number := range log.numbers {
		if number != gapNumber {
			log.index.insert(log.getEntry(inbox.Position(position)).fingerprint.Key(log.salt), inbox.Position(position))
		}
	}
}

// keyLoss says that the keys of the positions before end are lost. Their hours precede endHour.
type keyLoss struct {
	end     inbox.Position
	endHour message.Hour
}

// LoseRemovedKeys has the effect of deleting all key files: only the retained entries keep their keys.
func (log *Log) LoseRemovedKeys() {
	loss := keyLoss{end: log.Start()}
	for position := range loss.end {
		loss.endHour = max(loss.endHour, log.getEntry(position).fingerprint.Hour+1)
	}
	log.current.keyLoss, log.synced.keyLoss = loss, loss
}

// MarkRenewed implements inbox.Log.
func (log *Log) MarkRenewed(short message.ShortID) { log.renewed.Add(short) }

// IsMarkedRenewed implements inbox.Log.
func (log *Log) IsMarkedRenewed(short message.ShortID) bool { return log.renewed.Contains(short) }
