package adversary

import (
	"cmp"
	"slices"
	"time"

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
	withheld revealQueue
}

func newRevealer(colluder *Colluder) Behavior {
	return &revealer{newSelector(colluder), revealQueue{colluder: colluder}}
}

func (behavior *revealer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	if cell := packet.Cell; cell != nil && int(cell.Layer) == behavior.leafLayer {
		peeled, _ := behavior.codec.Peel(cell) // an invalid cell has no content
		behavior.withheld.holdContent(now, cell.Round, peeled.Content)
	}
	return behavior.selector.AdmitPacket(now, from, packet)
}

func (behavior *revealer) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.selector.RewriteActions(now, actions)
	behavior.withheld.showDue(now, actions)
}

func (behavior *revealer) NextTick() clock.Local { return behavior.withheld.getNextDue() }

// revealQueue holds the messages that a leaf has withheld.
type revealQueue struct {
	colluder *Colluder
	held     []heldMessage
}

type heldMessage struct {
	content *message.Message
	showAt  clock.Local
}

// holdContent assumes that round has the first attempt of its burst. If it has a later
// one, the message is shown too late, which only causes a retry.
func (queue *revealQueue) holdContent(now clock.Local, round uint64, encoded []byte) {
	members := queue.colluder.Node.Roster
	content, err := message.Parse(members.NetworkID(), encoded)
	if err != nil {
		return
	}
	status, timetable := queue.colluder.GetStatus(now), schedule.NewTimetable(members.Parameters)
	if !members.Parameters.HasDecoys() { // With a merge, the first two bursts have one tree.
		round += uint64(max(status.BurstSize, 1) - 1)
	}
	timetable.SetExtensionSource(func(clock.Network) time.Duration { return status.SlotExtension })
	lead := cmp.Or(queue.colluder.Adversary.Settings.Delay.Duration(), defaultRevealLead)
	retryRound := timetable.GetRound(timetable.GetRetryStart(round).Add(roster.ToDuration(members.Parameters.RetryDelayMs)-1)) + 1
	showAt := status.Time.ToLocal(timetable.GetRoundStart(retryRound).Add(-lead))
	queue.held = append(queue.held, heldMessage{content, showAt})
}

func (queue *revealQueue) showDue(now clock.Local, actions *node.Actions) {
	queue.held = slices.DeleteFunc(queue.held, func(held heldMessage) bool {
		if now >= held.showAt {
			queue.colluder.offerToAll(actions, held.content)
		}
		return now >= held.showAt
	})
}

func (queue *revealQueue) getNextDue() clock.Local {
	due := clock.Never
	for _, held := range queue.held {
		due = min(due, held.showAt)
	}
	return due
}
