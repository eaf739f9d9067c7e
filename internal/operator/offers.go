package operator

import (
	"sync"
	"time"

	"treecast/internal/roster"
	"treecast/internal/rotation"
)

// offerQueue holds the onion keys that relays offer until a roster lists them.
type offerQueue struct {
	mutex     sync.Mutex
	queue     rotation.Queue
	appliedAt time.Time
}

func (offers *offerQueue) add(newest *roster.Roster, member roster.Index, offer rotation.Offer) error {
	offers.mutex.Lock()
	defer offers.mutex.Unlock()
	return offers.queue.Add(newest, member, offer)
}

// isDue reports whether the offers alone justify a successor of newest, which may be nil.
func (offers *offerQueue) isDue(newest *roster.Roster) bool {
	offers.mutex.Lock()
	defer offers.mutex.Unlock()
	return newest != nil && offers.queue.Len() > 0 && time.Since(offers.appliedAt) >= rotation.GetUpdateInterval(newest.Parameters)
}

// applyBatch writes the offers that are due to members, and reports whether there were any.
func (offers *offerQueue) applyBatch(newest *roster.Roster, members []roster.Member) bool {
	if !offers.isDue(newest) {
		return false
	}
	offers.mutex.Lock()
	defer offers.mutex.Unlock()
	offers.appliedAt = time.Now()
	return offers.queue.ApplyBatch(members) > 0
}

// storeOnionKeys copies the onion keys of members to their desks.
func (registry *registry) storeOnionKeys(members []roster.Member) error {
	desks, err := registry.listDesks()
	for _, desk := range desks {
		if err == nil && desk.Entry != nil && desk.Entry.Keys.Onion != members[desk.Index].Keys.Onion {
			desk.Entry.Keys.Onion = members[desk.Index].Keys.Onion
			err = registry.putDesk(desk)
		}
	}
	return err
}
