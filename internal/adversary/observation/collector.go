package observation

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"treecast/internal/message"
	"treecast/internal/roster"
)

// Collector pools the observations of the colluders of one process: all of them
// in the simulator, and one in a real run. Every update commutes, so the Log does
// not depend on the order in which colluders run.
type Collector struct {
	colluders PeerSet
	messages  sync.Map // Digest to *Message

	// mutex guards the fields below, and the Cells and Hops of each round.
	mutex  sync.Mutex
	roster *roster.Roster
	rounds map[uint64]*Round
}

// NewCollector returns an empty Collector. isColluder has one entry per member.
func NewCollector(isColluder []bool) *Collector {
	collector := &Collector{colluders: NewPeerSet(len(isColluder)), rounds: map[uint64]*Round{}}
	for index := range roster.Index(len(isColluder)) {
		if isColluder[index] {
			collector.colluders.Add(index)
		}
	}
	return collector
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

func (collector *Collector) addMessage(body *message.Message, memberCount int) *Message {
	id := body.ID()
	digest := Digest(body.Fingerprint().High)
	if seen := collector.findMessage(digest); seen != nil {
		return seen
	}
	collector.messages.LoadOrStore(digest, &Message{
		ID: id.String(), Digest: digest, Tag: body.Tag().String(), Sequence: body.Sequence(), Hour: body.Hour(),
		AnnouncedMs: make([]uint32, memberCount), Requesters: NewPeerSet(memberCount),
	})
	return collector.findMessage(digest)
}

// BuildLog returns what has been recorded, or nil if no colluder has started. No
// colluder may run during or after the call.
func (collector *Collector) BuildLog() *Log {
	if collector.roster == nil {
		return nil
	}
	log := &Log{Roster: collector.roster, Colluders: collector.colluders}
	var group sync.WaitGroup
	for _, number := range slices.Sorted(maps.Keys(collector.rounds)) {
		log.Rounds = append(log.Rounds, collector.rounds[number])
		group.Go(collector.rounds[number].normalize)
	}
	group.Wait()
	for _, seen := range collector.messages.Range {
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
	round.Cells = slices.CompactFunc(round.Cells, func(a, b Cell) bool { return compareCells(a, b) == 0 })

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
}

func compareCells(a, b Cell) int {
	return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Input, b.Input), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Parent, b.Parent))
}

func compareHops(a, b Hop) int {
	return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Body, b.Body), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Child, b.Child))
}
