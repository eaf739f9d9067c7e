package adversary

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// defaultRevealLead is about half of the time that gossip needs.
const defaultRevealLead = 700 * time.Millisecond

// revealer is a selector that, as a leaf, shows a message to its neighbors
// adversary.delay_ms before the sender's retry deadline. If no honest leaf has
// released it, only some suspects have it by then, and a retry or its absence says
// whether the sender is among them.
type revealer struct {
	*selector
	held []heldMessage
}

type heldMessage struct {
	content *message.Message
	showAt  clock.Local
}

func (behavior *revealer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	if packet.Cell != nil && int(packet.Cell.Layer) == behavior.leafLayer {
		behavior.holdContent(now, packet.Cell)
	}
	return behavior.selector.AdmitPacket(now, from, packet)
}

// holdContent assumes that cell is the first attempt of its burst. If it is a later
// one, the message is shown too late, which only causes a retry.
func (behavior *revealer) holdContent(now clock.Local, cell *wire.Cell) {
	members := behavior.colluder.Node.Roster
	peeled, _ := behavior.codec.Peel(cell) // an invalid cell has no content
	content, err := message.Parse(members.NetworkID(), peeled.Content)
	if err != nil {
		return
	}
	status, timetable := behavior.colluder.GetStatus(now), schedule.NewTimetable(members.Parameters)
	lastRelease := timetable.GetSlot(cell.Round+uint64(max(status.BurstSize, 1)-1), behavior.leafLayer).End
	lead := cmp.Or(behavior.colluder.Adversary.Settings.Delay.Duration(), defaultRevealLead)
	showAt := status.Time.ToLocal(lastRelease.Add(roster.ToDuration(members.Parameters.RetryDelayMs) - lead))
	behavior.held = append(behavior.held, heldMessage{content, showAt})
}

func (behavior *revealer) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.selector.RewriteActions(now, actions)
	config := behavior.colluder.Node
	behavior.held = slices.DeleteFunc(behavior.held, func(held heldMessage) bool {
		if now >= held.showAt {
			inbox.New(config.Log, config.Roster.Parameters, &counter.Set{}).Add(behavior.colluder.GetStatus(now).Time, held.content)
		}
		return now >= held.showAt
	})
}

func (behavior *revealer) NextTick() clock.Local {
	due := clock.Never
	for _, held := range behavior.held {
		due = min(due, held.showAt)
	}
	return due
}
