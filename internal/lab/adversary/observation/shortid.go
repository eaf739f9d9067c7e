package observation

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// generationDuration is the least time for which a short ID is remembered. It
// must exceed the retry delay, so that late announcements are still attributed.
const generationDuration = 6 * time.Second

type announcement struct {
	peer   roster.Index
	sentAt clock.Network
}

// generation holds the short IDs first seen in one interval.
type generation struct {
	resolved map[message.ShortID]*Message
	pending  map[message.ShortID][]announcement
}

// shortIDTable attributes announcements to messages. A short ID is salted for one
// colluder, so an announcement waits until that colluder has the body.
type shortIDTable struct {
	generations [2]generation // newest first
	expiresAt   clock.Local
}

func newShortIDTable() (table shortIDTable) {
	for index := range table.generations {
		table.generations[index] = generation{map[message.ShortID]*Message{}, map[message.ShortID][]announcement{}}
	}
	return table
}

func (table *shortIDTable) expire(now clock.Local) {
	if now < table.expiresAt {
		return
	}
	table.expiresAt = now.Add(generationDuration)
	table.generations[0], table.generations[1] = table.generations[1], table.generations[0]
	clear(table.generations[0].resolved)
	clear(table.generations[0].pending)
}

func (table *shortIDTable) addAnnouncement(short message.ShortID, announced announcement) {
	for _, current := range table.generations {
		if seen := current.resolved[short]; seen != nil {
			seen.addAnnouncement(announced.peer, seen.ToMs(announced.sentAt))
			return
		}
	}
	table.generations[0].pending[short] = append(table.generations[0].pending[short], announced)
}

func (table *shortIDTable) resolve(short message.ShortID, seen *Message) {
	table.generations[0].resolved[short] = seen
	for _, current := range table.generations {
		for _, announced := range current.pending[short] {
			seen.addAnnouncement(announced.peer, seen.ToMs(announced.sentAt))
		}
		delete(current.pending, short)
	}
}
