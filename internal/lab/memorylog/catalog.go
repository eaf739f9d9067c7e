package memorylog

import (
	"sync"
	"sync/atomic"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// Catalog numbers the messages and checkpoints of many logs, so that a log entry is 4 bytes that
// the garbage collector need not scan. It never forgets a message. The zero value
// is empty, and it is safe for concurrent use.
type Catalog struct {
	numbers sync.Map // *message.Message, or a skip's fingerprint, to uint32
	// mutex serializes additions. Readers load entries without it.
	mutex   sync.Mutex
	entries atomic.Pointer[[]catalogEntry]

	checkpointNumbers sync.Map // chain.Hash to int
	checkpoints       atomic.Pointer[[]*chain.Checkpoint]
}

// catalogEntry repeats the fingerprint, so that a lookup does not load the message.
type catalogEntry struct {
	fingerprint message.Fingerprint
	message     *message.Message
}

// gapNumber is the number of the zero catalogEntry, which stands for a gap.
const gapNumber = 0

// NewLog returns an empty log whose messages the catalog holds.
func (catalog *Catalog) NewLog(salt message.Salt) *Log {
	catalog.entries.CompareAndSwap(nil, &[]catalogEntry{gapNumber: {}})
	catalog.checkpoints.CompareAndSwap(nil, new([]*chain.Checkpoint))
	return &Log{catalog: catalog, salt: salt, index: newKeyIndex(0)}
}

// addMessage returns the number of added, which is new unless it is listed already.
func (catalog *Catalog) addMessage(added *message.Message) uint32 {
	return catalog.addEntry(added, catalogEntry{added.Fingerprint(), added})
}

func (catalog *Catalog) addEntry(key any, added catalogEntry) uint32 {
	if number, exists := catalog.numbers.Load(key); exists {
		return number.(uint32)
	}
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	entries := append(catalog.getEntries(), added)
	catalog.entries.Store(&entries)
	number, _ := catalog.numbers.LoadOrStore(key, uint32(len(entries)-1))
	return number.(uint32)
}

func (catalog *Catalog) getEntries() []catalogEntry { return *catalog.entries.Load() }
