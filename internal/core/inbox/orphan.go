package inbox

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// maxOrphanCount bounds the orphans in memory. Dropping one loses nothing: neighbors
	// announce it again when they deliver it.
	maxOrphanCount = 2048
	// maxOrphanBodySize bounds the bytes of their bodies, to about 490 of the largest.
	// Older orphans stay known without a body, so gossip downloads them again only once
	// they can be delivered, and forged ones never.
	maxOrphanBodySize = 2 << 20
	// minOrphanAge protects young orphans from eviction, so that a full set does
	// not make the node download the same messages in a loop.
	minOrphanAge = 10 * time.Second
	// maxNumberedCount is the number of recent orphans that neighbors can request.
	maxNumberedCount = 2 * maxOrphanCount
)

// Orphan is a message that awaits its predecessor.
type Orphan struct {
	Fingerprint, Predecessor message.Fingerprint
	Tag                      message.Tag
	// IsPostponed is set by gossip when it leaves this orphan to a history stream.
	IsPostponed bool
	AddedAt     clock.Local
	// sequence and finalSequence are those of the message.
	sequence, finalSequence uint32
	// body is nil once maxOrphanBodySize has forced it out.
	body                *message.Message
	key, predecessorKey message.Key
	isRenewable         bool
	// isSuperseded: the orphan may be at or before a channel gap.
	isSuperseded bool
}

// HasBody reports whether the orphan can be delivered without another download.
func (orphan *Orphan) HasBody() bool { return orphan.body != nil }

// IsRenewable reports whether the orphan's sender can sign it again for a later hour.
func (orphan *Orphan) IsRenewable() bool { return orphan.isRenewable }

type orphanSet struct {
	byKey map[message.Key]*Orphan
	// byPredecessor ignores the hour, which differs between the versions of a message.
	byPredecessor map[message.ShortID][]*Orphan
	// versions has the renewable orphans.
	versions map[message.ShortID][]*Orphan
	// The first bodilessCount orphans of byAge have no body, and the others bodySize bytes.
	byAge                   []*Orphan
	bodilessCount, bodySize int
	// numbered lists recent orphans in order of arrival, from firstNumber on, even
	// after they have left the set. Gossip announces them by number.
	numbered    []message.Fingerprint
	firstNumber uint64
}

func newOrphanSet() orphanSet {
	return orphanSet{
		byKey: map[message.Key]*Orphan{}, byPredecessor: map[message.ShortID][]*Orphan{}, versions: map[message.ShortID][]*Orphan{},
	}
}

// HasOrphan reports whether the message with key is held as an orphan.
func (inbox *Inbox) HasOrphan(key message.Key) bool { return inbox.orphans.byKey[key] != nil }

// GetOrphanNumbers returns the range of numbers that GetOrphanFingerprint knows.
func (inbox *Inbox) GetOrphanNumbers() (first, end uint64) {
	return inbox.orphans.firstNumber, inbox.orphans.firstNumber + uint64(len(inbox.orphans.numbered))
}

// GetOrphanFingerprint returns the fingerprint of the orphan with this number, or
// the zero Fingerprint if the number is out of range.
func (inbox *Inbox) GetOrphanFingerprint(number uint64) message.Fingerprint {
	if first, end := inbox.GetOrphanNumbers(); number >= first && number < end {
		return inbox.orphans.numbered[number-first]
	}
	return message.Fingerprint{}
}

// ReadOrphan returns the orphan with this number, even if it has been delivered
// since, or nil if it is gone.
func (inbox *Inbox) ReadOrphan(number uint64) (*message.Message, error) {
	key := inbox.GetKey(inbox.GetOrphanFingerprint(number))
	if held := inbox.GetOrphan(key); held != nil {
		return held.body, nil
	}
	position, isLogged, err := inbox.log.Find(key)
	if !isLogged {
		return nil, err
	}
	return inbox.log.ReadMessage(position)
}

// GetOrphan returns the orphan with key, or nil if there is none.
func (inbox *Inbox) GetOrphan(key message.Key) *Orphan { return inbox.orphans.byKey[key] }

// ListOrphans returns the orphans, oldest first. The result is valid until the Inbox changes.
func (inbox *Inbox) ListOrphans() []*Orphan { return inbox.orphans.byAge }

// EvictOrphan makes room in a full set by removing the oldest orphan whose key isEvictable. It reports
// whether it has removed one.
func (inbox *Inbox) EvictOrphan(isEvictable func(message.Key) bool) bool {
	set := &inbox.orphans
	if len(set.byAge) < maxOrphanCount {
		return false
	}
	index := slices.IndexFunc(set.byAge, func(held *Orphan) bool { return isEvictable(held.key) })
	if index >= 0 {
		set.remove(set.byAge[index])
	}
	return index >= 0
}

// IsFinal reports whether an orphan that descends from the missing message with key says
// that this message is final. Its sender then no longer retries it.
func (inbox *Inbox) IsFinal(key message.Key) bool {
	byPredecessor := inbox.orphans.byPredecessor
	queue := slices.Clone(byPredecessor[key.Short])
	if len(queue) == 0 {
		return false
	}
	missingSequence := queue[0].sequence - 1
	for ; len(queue) > 0; queue = queue[1:] {
		if queue[0].finalSequence >= missingSequence {
			return true
		}
		// The versions of one orphan share their successors, which are visited once.
		if short := queue[0].key.Short; !queue[0].isRenewable || inbox.orphans.versions[short][0] == queue[0] {
			queue = append(queue, byPredecessor[short]...)
		}
	}
	return false
}

func (inbox *Inbox) addOrphan(now clock.Local, key message.Key, added *message.Message) Result {
	set := &inbox.orphans
	if len(set.byAge) == maxOrphanCount {
		inbox.counters.Increment(counter.OrphanEvicted)
		if now.Sub(set.byAge[0].AddedAt) < minOrphanAge {
			return ResultDeferred
		}
		set.remove(set.byAge[0])
	}
	held := &Orphan{
		Fingerprint: added.Fingerprint(), Predecessor: added.PredecessorFingerprint(), Tag: added.Tag(), sequence: added.Sequence(),
		body: added, key: key, predecessorKey: inbox.GetKey(added.PredecessorFingerprint()), AddedAt: now,
		finalSequence: added.FinalSequence(), isRenewable: added.IsRenewable(),
	}
	set.byKey[key] = held
	set.byPredecessor[held.predecessorKey.Short] = append(set.byPredecessor[held.predecessorKey.Short], held)
	if held.isRenewable {
		set.versions[key.Short] = append(set.versions[key.Short], held)
	}
	set.byAge = append(set.byAge, held)
	for set.bodySize += len(added.Bytes()); set.bodySize > maxOrphanBodySize; set.bodilessCount++ {
		oldest := set.byAge[set.bodilessCount]
		set.bodySize, oldest.body = set.bodySize-len(oldest.body.Bytes()), nil
		inbox.counters.Increment(counter.OrphanBodyDropped)
	}
	if len(set.numbered) == maxNumberedCount {
		set.numbered, set.firstNumber = set.numbered[1:], set.firstNumber+1
	}
	set.numbered = append(set.numbered, added.Fingerprint())
	return ResultOrphaned
}

// takeSuccessors removes the orphans that await the message with key, and returns their
// bodies. There is more than one only where a channel has forked.
func (set *orphanSet) takeSuccessors(key message.Key) []*message.Message {
	var successors []*message.Message
	for _, held := range slices.Clone(set.byPredecessor[key.Short]) {
		if body := set.takeBody(held); body != nil {
			successors = append(successors, body)
		}
	}
	return successors
}

// takeBody removes an orphan that need not wait any longer. If it has no body, its
// descendants without one are removed too, so that gossip requests them all together.
func (set *orphanSet) takeBody(held *Orphan) *message.Message {
	if set.remove(held); held.body == nil {
		for _, successor := range slices.Clone(set.byPredecessor[held.key.Short]) {
			if successor.body == nil {
				set.takeBody(successor)
			}
		}
	}
	return held.body
}

func (set *orphanSet) remove(held *Orphan) {
	delete(set.byKey, held.key)
	set.byAge = slices.DeleteFunc(set.byAge, func(other *Orphan) bool { return other == held })
	if held.body == nil {
		set.bodilessCount--
	} else {
		set.bodySize -= len(held.body.Bytes())
	}
	removeOrphan(set.byPredecessor, held.predecessorKey.Short, held)
	removeOrphan(set.versions, held.key.Short, held)
}

func removeOrphan(index map[message.ShortID][]*Orphan, short message.ShortID, held *Orphan) {
	if others := slices.DeleteFunc(index[short], func(other *Orphan) bool { return other == held }); len(others) > 0 {
		index[short] = others
	} else {
		delete(index, short)
	}
}
