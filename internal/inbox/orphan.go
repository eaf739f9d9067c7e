package inbox

import (
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/message"
)

const (
	// maxOrphanCount bounds the orphans in memory to about 8 MiB. Dropping one loses
	// nothing: neighbors announce it again when they deliver it.
	maxOrphanCount = 2048
	// minOrphanAge protects young orphans from eviction, so that a full set does
	// not make the node download the same messages in a loop.
	minOrphanAge = 10 * time.Second
	// maxNumberedCount is the number of recent orphans that neighbors can request.
	maxNumberedCount = 2 * maxOrphanCount
)

// orphan is a message that awaits its predecessor.
type orphan struct {
	message          *message.Message
	key, predecessor message.Key
	addedAt          clock.Local
}

type orphanSet struct {
	byKey         map[message.Key]*orphan
	byPredecessor map[message.Key][]*orphan
	byAge         []*orphan
	// numbered lists recent orphans in order of arrival, from firstNumber on, even
	// after they have left the set. Gossip announces them by number.
	numbered    []message.Fingerprint
	firstNumber uint64
}

func newOrphanSet() orphanSet {
	return orphanSet{byKey: map[message.Key]*orphan{}, byPredecessor: map[message.Key][]*orphan{}}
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
func (inbox *Inbox) ReadOrphan(number uint64) *message.Message {
	key := inbox.GetKey(inbox.GetOrphanFingerprint(number))
	if held := inbox.GetOrphan(key); held != nil {
		return held
	}
	if position, isLogged := inbox.log.Find(key); isLogged {
		return inbox.log.ReadMessage(position)
	}
	return nil
}

// GetOrphan returns the orphan with key, or nil if there is none.
func (inbox *Inbox) GetOrphan(key message.Key) *message.Message {
	if held := inbox.orphans.byKey[key]; held != nil {
		return held.message
	}
	return nil
}

func (inbox *Inbox) addOrphan(now clock.Local, key message.Key, added *message.Message) Result {
	set := &inbox.orphans
	if len(set.byAge) == maxOrphanCount {
		inbox.counters.Increment(counter.OrphanEvicted)
		if now.Sub(set.byAge[0].addedAt) < minOrphanAge {
			return ResultDeferred
		}
		set.remove(set.byAge[0])
	}
	held := &orphan{added, key, inbox.GetKey(added.PredecessorFingerprint()), now}
	set.byKey[key] = held
	set.byPredecessor[held.predecessor] = append(set.byPredecessor[held.predecessor], held)
	set.byAge = append(set.byAge, held)
	if len(set.numbered) == maxNumberedCount {
		set.numbered, set.firstNumber = set.numbered[1:], set.firstNumber+1
	}
	set.numbered = append(set.numbered, added.Fingerprint())
	return ResultOrphaned
}

// takeSuccessors removes and returns the orphans that await the message with key.
// There is more than one only where a channel has forked.
func (set *orphanSet) takeSuccessors(key message.Key) []*message.Message {
	var successors []*message.Message
	for _, held := range slices.Clone(set.byPredecessor[key]) {
		set.remove(held)
		successors = append(successors, held.message)
	}
	return successors
}

func (set *orphanSet) remove(held *orphan) {
	isHeld := func(other *orphan) bool { return other == held }
	delete(set.byKey, held.key)
	set.byAge = slices.DeleteFunc(set.byAge, isHeld)
	if siblings := slices.DeleteFunc(set.byPredecessor[held.predecessor], isHeld); len(siblings) > 0 {
		set.byPredecessor[held.predecessor] = siblings
	} else {
		delete(set.byPredecessor, held.predecessor)
	}
}
