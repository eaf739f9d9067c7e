package datagram

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// Local limits on reassembly. A packet's datagrams are sent back to back, so a
// packet stays incomplete only under reordering or loss beyond its parity.
const (
	reassemblyTimeout       = 2 * time.Second
	maxPartialCountPerPeer  = 16
	maxPartialBytes         = 2 << 20
	deliveredGenerationSize = 4096
)

// Losses counts packets that were discarded while incomplete.
type Losses struct {
	// TimedOutCount packets lost more datagrams than parity and repair made up for.
	TimedOutCount uint64
	// EvictedCount packets were discarded at the per-peer or the total limit.
	EvictedCount uint64
}

type packetKey struct {
	sender roster.Index
	id     [packetIDSize]byte
}

// fragment is the content of an authenticated datagram.
type fragment struct {
	key        packetKey
	packetSize int
	route      Route
	index      int
	data       []byte
}

// partial is an incomplete packet.
type partial struct {
	key        packetKey
	packetSize int
	route      Route
	deadline   time.Time
	// heardAt is when the latest fragment arrived.
	heardAt time.Time
	element *list.Element
	// buffer backs all fragments in order. A missing fragment has length 0.
	buffer    []byte
	fragments [][]byte
	// missingCount more fragments, of either kind, restore the packet.
	missingCount int
	isRequested  bool
}

// reassembler collects fragments within fixed memory bounds.
type reassembler struct {
	// byAge and each slice of bySender hold partials, oldest first.
	byAge        list.List
	bySender     map[roster.Index][]*partial
	partialBytes int
	delivered    recentSet
	coders       coderCache
	losses       Losses
	// spare is the latest partial that was completed, or nil. Its buffer is in the processor's cache.
	spare *partial
}

func newReassembler() *reassembler {
	return &reassembler{bySender: map[roster.Index][]*partial{}}
}

// addFragment returns the packet if received completes it.
func (table *reassembler) addFragment(now time.Time, received fragment, layout Layout) ([]byte, error) {
	for table.byAge.Len() > 0 && now.After(table.getOldest().deadline) {
		table.removePartial(table.getOldest())
		table.losses.TimedOutCount++
	}
	if layout.DataCount == 1 {
		table.delivered.add(received.key)
		return bytes.Clone(received.data), nil
	}
	entry := table.findPartial(received.key)
	if entry == nil {
		entry = table.insertPartial(now, received, layout)
	}
	if entry.packetSize != received.packetSize {
		return nil, ErrMalformed
	}
	if len(entry.fragments[received.index]) > 0 {
		return nil, nil
	}
	entry.fragments[received.index] = append(entry.fragments[received.index], received.data...)
	entry.heardAt = now
	if entry.missingCount--; entry.missingCount > 0 {
		return nil, nil
	}
	table.removePartial(entry)
	table.delivered.add(entry.key)
	if err := table.coders.restoreData(layout, entry.fragments); err != nil {
		return nil, err
	}
	table.spare = entry
	return slices.Clip(bytes.Clone(entry.buffer[:entry.packetSize])), nil
}

func (table *reassembler) getOldest() *partial { return table.byAge.Front().Value.(*partial) }

func (table *reassembler) findPartial(key packetKey) *partial {
	for _, entry := range table.bySender[key.sender] {
		if entry.key == key {
			return entry
		}
	}
	return nil
}

func (table *reassembler) insertPartial(now time.Time, first fragment, layout Layout) *partial {
	sender, size, entry := first.key.sender, layout.DatagramCount()*layout.getFragmentSize(), table.spare
	if table.spare = nil; entry == nil || cap(entry.buffer) < size {
		entry = &partial{buffer: make([]byte, size)}
	}
	*entry = partial{
		key:          first.key,
		packetSize:   first.packetSize,
		route:        first.route,
		missingCount: layout.DataCount,
		deadline:     now.Add(reassemblyTimeout),
		buffer:       entry.buffer[:size],
		fragments:    slices.Grow(entry.fragments[:0], layout.DatagramCount()),
	}
	for region := range slices.Chunk(entry.buffer, layout.getFragmentSize()) {
		entry.fragments = append(entry.fragments, region[:0])
	}
	if siblings := table.bySender[sender]; len(siblings) == maxPartialCountPerPeer {
		table.removePartial(siblings[0])
		table.losses.EvictedCount++
	}
	for table.partialBytes+cap(entry.buffer) > maxPartialBytes {
		table.removePartial(table.getOldest())
		table.losses.EvictedCount++
	}
	entry.element = table.byAge.PushBack(entry)
	table.bySender[sender] = append(table.bySender[sender], entry)
	table.partialBytes += cap(entry.buffer)
	return entry
}

func (table *reassembler) removePartial(entry *partial) {
	table.byAge.Remove(entry.element)
	table.partialBytes -= cap(entry.buffer)
	sender := entry.key.sender
	table.bySender[sender] = slices.DeleteFunc(table.bySender[sender], func(other *partial) bool { return other == entry })
	if len(table.bySender[sender]) == 0 {
		delete(table.bySender, sender)
	}
}

// recentSet holds at least the last deliveredGenerationSize keys added, and at
// most twice as many. Older replays are left to the core, which binds each cell
// to its round and each probe reply to its nonce.
type recentSet struct{ current, previous map[packetKey]struct{} }

func (set *recentSet) contains(key packetKey) bool {
	_, isPresent := set.current[key]
	if !isPresent {
		_, isPresent = set.previous[key]
	}
	return isPresent
}

func (set *recentSet) add(key packetKey) {
	if set.current == nil || len(set.current) == deliveredGenerationSize {
		set.previous, set.current = set.current, map[packetKey]struct{}{}
	}
	set.current[key] = struct{}{}
}
