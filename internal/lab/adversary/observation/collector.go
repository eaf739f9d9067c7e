package observation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Collector pools the observations of the colluders of one process: all of them
// in the simulator, and one in a real run. Every update commutes, so the Log does
// not depend on the order in which colluders run.
type Collector struct {
	colluders PeerSet
	messages  sync.Map // Digest to *Message
	// memberCount is the size of the first roster.
	memberCount int
	// observedShare is the share of tags whose messages are recorded.
	observedShare float64
	// isStreaming: a streamer empties the collector, so messages keep only updates.
	isStreaming bool

	// mutex guards the fields below, and the Cells and Hops of each round.
	mutex sync.Mutex
	// rosters are in ascending order of serial.
	rosters []*roster.Roster
	rounds  map[uint64]*Round
	spans   map[roster.Index][]streamSpan
}

// NewCollector returns an empty Collector. isColluder has one entry per member.
func NewCollector(isColluder []bool) *Collector {
	collector := &Collector{colluders: NewPeerSet(len(isColluder)), rounds: map[uint64]*Round{}, memberCount: len(isColluder), observedShare: 1}
	collector.spans = map[roster.Index][]streamSpan{}
	for index := range roster.Index(len(isColluder)) {
		if isColluder[index] {
			collector.colluders.Add(index)
		}
	}
	return collector
}

func (collector *Collector) addRoster(members *roster.Roster) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	compareSerial := func(known *roster.Roster, serial uint64) int { return cmp.Compare(known.Serial, serial) }
	if index, isKnown := slices.BinarySearchFunc(collector.rosters, members.Serial, compareSerial); !isKnown {
		collector.rosters = slices.Insert(collector.rosters, index, members)
	}
}

// updateRound runs update on a round, which it creates if necessary.
func (collector *Collector) updateRound(number uint64, update func(round *Round)) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	round := collector.rounds[number]
	if round == nil {
		round = &Round{Number: number, Present: make(PeerSet, len(collector.colluders))}
		collector.rounds[number] = round
	}
	update(round)
}

func (collector *Collector) findMessage(digest Digest) *Message {
	found, _ := collector.messages.Load(digest)
	seen, _ := found.(*Message)
	return seen
}

// IsObserved reports whether the messages of tag are recorded. A tag is a random
// key, so they are a uniform sample of whole channels.
func (collector *Collector) IsObserved(tag message.Tag) bool {
	return float64(binary.BigEndian.Uint32(tag[:]))/(1<<32) < collector.observedShare
}

func (collector *Collector) addMessage(body *message.Message, memberCount int) *Message {
	digest := Digest(body.Fingerprint().High)
	if seen := collector.findMessage(digest); seen != nil {
		return seen
	}
	seen := &Message{Digest: digest}
	if !collector.IsObserved(body.Tag()) {
		return seen
	}
	seen.ID, seen.Tag, seen.Sequence = body.ID().String(), body.Tag().String(), body.Sequence()
	seen.setSignedHour(body.Hour())
	seen.IsRenewed, seen.PayloadSize = body.Form() == message.FormRenewed, len(body.Payload())
	return collector.storeMessage(seen, memberCount)
}

// storeMessage returns the stored message, which differs from seen if another colluder was first.
func (collector *Collector) storeMessage(seen *Message, memberCount int) *Message {
	if collector.isStreaming {
		seen.unwritten = &messageUpdate{
			Digest: seen.Digest, ID: seen.ID, Tag: seen.Tag, Sequence: seen.Sequence, PayloadSize: seen.PayloadSize, Hour: seen.SignedHour, IsRenewed: seen.IsRenewed,
		}
	} else {
		seen.AnnouncedMs, seen.Requesters = make([]uint32, memberCount), NewPeerSet(memberCount)
	}
	stored, _ := collector.messages.LoadOrStore(seen.Digest, seen)
	return stored.(*Message)
}

// BuildLog returns what has been recorded, or nil if no colluder has started. No
// colluder may run during or after the call.
func (collector *Collector) BuildLog() *Log {
	if len(collector.rosters) == 0 {
		return nil
	}
	log := &Log{Roster: collector.rosters[0], Updates: collector.rosters[1:], Colluders: collector.colluders}
	var group sync.WaitGroup
	for _, number := range slices.Sorted(maps.Keys(collector.rounds)) {
		log.Rounds = append(log.Rounds, collector.rounds[number])
		group.Go(collector.rounds[number].normalize)
	}
	group.Wait()
	for _, seen := range collector.messages.Range {
		seen.(*Message).normalize()
		log.Messages = append(log.Messages, seen.(*Message))
	}
	slices.SortFunc(log.Messages, func(a, b *Message) int {
		return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Digest, b.Digest))
	})
	return log
}

// normalize sorts the round and merges repeats. A Hop is recorded when it is
// peeled and again when it is sent.
func (round *Round) normalize() {
	slices.SortFunc(round.Cells, func(a, b Cell) int { return cmp.Or(compareCells(a, b), cmp.Compare(a.ReceivedMs, b.ReceivedMs)) })
	distinct := round.Cells[:0]
	for _, cell := range round.Cells {
		if last := len(distinct) - 1; last >= 0 && compareCells(distinct[last], cell) == 0 {
			distinct[last].RepeatCount++
		} else {
			distinct = append(distinct, cell)
		}
	}
	round.Cells = distinct

	slices.SortFunc(round.Hops, compareHops)
	var merged []Hop
	for _, hop := range round.Hops {
		if last := len(merged) - 1; last >= 0 && compareHops(merged[last], hop) == 0 {
			merged[last].IsSent = merged[last].IsSent || hop.IsSent
		} else {
			merged = append(merged, hop)
		}
	}
	round.Hops = merged

	slices.SortFunc(round.Marks, func(a, b Mark) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
	round.Marks = slices.Compact(round.Marks)
}

func (mark Mark) getSortKey() uint64 {
	key := uint64(mark.Peer)<<33 | uint64(mark.Relay)<<1
	if mark.IsNeighbor {
		key++
	}
	return key
}

func compareCells(a, b Cell) int {
	return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Input, b.Input), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Parent, b.Parent))
}

func compareHops(a, b Hop) int {
	return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Body, b.Body), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Child, b.Child))
}
