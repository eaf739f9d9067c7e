package operator

import (
	"sync"
	"time"

	"treecast/internal/format/roster"
)

// waitingRelays holds the relays that have checked in for the roster with their new key. Holders of that roster
// refuse their old keys, so only the check-ins show that they run. The zero value is empty, and it is safe for concurrent use.
type waitingRelays struct {
	mutex        sync.Mutex
	relayByIndex map[roster.Index]waitingRelay
}

type waitingRelay struct {
	serialBeforeEntry uint64
	expiry            time.Time
}

// recordCheckIn counts caller for lifetime, and returns the number of waiting relays whose
// keys were replaced in the same roster as the caller's, or in a later one up to serialInForce.
func (waiting *waitingRelays) recordCheckIn(caller *Desk, lifetime time.Duration, serialInForce uint64) (count int) {
	waiting.mutex.Lock()
	defer waiting.mutex.Unlock()
	if waiting.relayByIndex == nil {
		waiting.relayByIndex = map[roster.Index]waitingRelay{}
	}
	now := time.Now()
	waiting.relayByIndex[caller.Index] = waitingRelay{caller.SerialBeforeEntry, now.Add(lifetime)}
	for index, relay := range waiting.relayByIndex {
		if now.After(relay.expiry) {
			delete(waiting.relayByIndex, index)
		} else if caller.SerialBeforeEntry <= relay.serialBeforeEntry && relay.serialBeforeEntry < serialInForce {
			count++ // Before that roster is in force, the old key counts among the directory node's links.
		}
	}
	return count
}
