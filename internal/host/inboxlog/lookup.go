package inboxlog

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// FindEntry returns the synced entry of the message with id, unless it is removed or unreadable.
func (store *Store) FindEntry(id message.ID) (entry Entry, exists bool, err error) {
	log := store.log
	for _, hour := range log.listKeyHours(0) {
		// After an error, the segments' indexes decide.
		if found, _ := log.searchKeyFiles(message.NewFingerprint(hour, id).Key(log.salt)); found.isLogged {
			if entry, exists, err = log.readEntryWithID(found.position, id); exists || err != nil {
				return entry, exists, err
			}
		}
	}
	return store.idPrefixes.findEntry(log, id)
}

func (log *diskLog) readEntryWithID(position inbox.Position, id message.ID) (entry Entry, hasID bool, err error) {
	if position >= log.SyncedEnd() {
		return Entry{}, false, nil
	}
	read, err := log.readEntries(position, 1)
	if err != nil && !errors.Is(err, errRemoved) {
		return Entry{}, false, fmt.Errorf("read the inbox: %w", err)
	}
	if len(read) == 0 || read[0].getKind() != kindMessage || read[0].message.ID() != id {
		return Entry{}, false, nil
	}
	return log.convertEntry(position, read[0]), true, nil
}

// idPrefixBlockCount is the number of positions that an idPrefixTable loads or drops at once.
const idPrefixBlockCount = 4096

// idPrefixTable finds the messages that have outlived their keys. It holds 16 bits of each
// entry's ID, which it reads from the segments' indexes when a lookup first needs them.
type idPrefixTable struct {
	mutex sync.Mutex
	// blocks is indexed by the first position, which is a multiple of idPrefixBlockCount.
	blocks map[inbox.Position][]uint16
}

func getIDPrefix(fingerprint message.Fingerprint) uint16 { return uint16(fingerprint.High >> 48) }

func (table *idPrefixTable) findEntry(log *diskLog, id message.ID) (entry Entry, exists bool, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	start, expected := log.Start(), getIDPrefix(message.NewFingerprint(0, id))
	maps.DeleteFunc(table.blocks, func(first inbox.Position, _ []uint16) bool { return first+idPrefixBlockCount <= start })
	for end := log.SyncedEnd(); end > start; {
		first := (end - 1) / idPrefixBlockCount * idPrefixBlockCount
		prefixes, err := table.loadBlock(log, first, end)
		if err != nil {
			return Entry{}, false, fmt.Errorf("read the inbox: %w", err)
		}
		for index, prefix := range prefixes {
			if prefix != expected {
				continue
			}
			if entry, exists, err := log.readEntryWithID(first+inbox.Position(index), id); exists || err != nil {
				return entry, exists, err
			}
		}
		end = first
	}
	return Entry{}, false, nil
}

func (table *idPrefixTable) loadBlock(log *diskLog, first, end inbox.Position) ([]uint16, error) {
	prefixes := table.blocks[first]
	loadedEnd := first + inbox.Position(len(prefixes))
	if loadedEnd >= end {
		return prefixes, nil
	}
	runtime.Gosched() // A node has one processor, and its relay must not wait for a lookup.
	prefixes = slices.Grow(prefixes, idPrefixBlockCount-len(prefixes))
	hasLostEntry := false // It may be readable again later.
	err := log.visitSummaries(loadedEnd, end, func(_ inbox.Position, entry indexEntry) {
		prefixes, hasLostEntry = append(prefixes, getIDPrefix(entry.fingerprint)), hasLostEntry || isLost(entry)
	})
	if table.blocks == nil {
		table.blocks = map[inbox.Position][]uint16{}
	}
	if !hasLostEntry {
		table.blocks[first] = prefixes
	}
	return prefixes, err
}
