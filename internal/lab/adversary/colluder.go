package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary/observation"
)

// Colluder is a node.Core that stands between an honest core and its driver.
// Its Behavior filters the inputs and rewrites the actions.
type Colluder struct {
	node.Core
	Adversary *Adversary
	// Node is the configuration of the wrapped core, with the roster in force.
	Node node.Config
	// Random derives from Node.Seed, and is independent of the core's generators.
	Random *rand.Rand

	// duties is nil until getSchedule is called.
	duties      *schedule.Schedule
	behavior    Behavior
	hasStarted  bool
	now         clock.Local // of the latest event
	clockSample clock.Instant
	links       []*Link // in the order of opening
	// areOffersWithheld: no offer or push of the core is sent any more.
	areOffersWithheld bool
	// actions is the result of TakeActions, kept here to avoid an allocation per event.
	actions node.Actions
	// recordMark is nil unless the colluder's observations are recorded.
	recordMark func(round uint64, mark observation.Mark)
}

// SetMarkRecorder implements observation.Marker.
func (colluder *Colluder) SetMarkRecorder(record func(round uint64, mark observation.Mark)) {
	colluder.recordMark = record
}

// getSchedule returns a schedule that follows the roster in force.
func (colluder *Colluder) getSchedule() *schedule.Schedule {
	if colluder.duties == nil {
		colluder.duties = schedule.New(colluder.Node.Roster)
	}
	return colluder.duties
}

// getNetworkTime converts the time of the latest event. It reads the core's clock at most once a second.
func (colluder *Colluder) getNetworkTime() clock.Network {
	if colluder.now.Sub(colluder.clockSample.Local) >= time.Second || colluder.clockSample.Network == 0 {
		colluder.clockSample = colluder.GetStatus(colluder.now).Time
	}
	return colluder.clockSample.Network.Add(colluder.now.Sub(colluder.clockSample.Local))
}

// GetLink returns an open link, or nil.
func (colluder *Colluder) GetLink(id wire.LinkID) *Link {
	for _, link := range colluder.links {
		if link.ID == id {
			return link
		}
	}
	return nil
}

func (colluder *Colluder) removeLink(id wire.LinkID) {
	colluder.links = slices.DeleteFunc(colluder.links, func(link *Link) bool { return link.ID == id })
}

// isSelected returns true with adversary.probability.
func (colluder *Colluder) isSelected() bool {
	return colluder.Random.Float64() < colluder.Adversary.Settings.Probability
}

// advanceTime starts the behavior with the first event from adversary.start_s on.
func (colluder *Colluder) advanceTime(now clock.Local) {
	colluder.now = now
	if adversary := colluder.Adversary; !colluder.hasStarted && adversary.hasStarted(colluder.Node.Self, now) {
		colluder.behavior, colluder.hasStarted = adversary.createBehavior(colluder), true
	}
}

// Tick implements node.Core.
func (colluder *Colluder) Tick(now clock.Local) {
	colluder.advanceTime(now)
	colluder.Core.Tick(now)
}

// NextTick implements node.Core.
func (colluder *Colluder) NextTick() clock.Local {
	return min(colluder.Core.NextTick(), colluder.behavior.NextTick())
}

// HandlePacket implements node.Core.
func (colluder *Colluder) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	colluder.advanceTime(now)
	if colluder.behavior.AdmitPacket(now, from, packet) {
		colluder.Core.HandlePacket(now, from, packet)
	}
}

// HandleLinkUp implements node.Core.
func (colluder *Colluder) HandleLinkUp(now clock.Local, id wire.LinkID, peer roster.Index, isOutbound bool) {
	colluder.advanceTime(now)
	colluder.links = append(colluder.links, &Link{ID: id, Peer: peer, IsOutbound: isOutbound})
	colluder.Core.HandleLinkUp(now, id, peer, isOutbound)
}

// HandleFrame implements node.Core.
func (colluder *Colluder) HandleFrame(now clock.Local, id wire.LinkID, frame *wire.Frame) {
	colluder.advanceTime(now)
	link := colluder.GetLink(id)
	if link == nil {
		return
	}
	frame = link.translateReceived(frame, colluder.areOffersWithheld)
	if frame = colluder.behavior.RewriteReceivedFrame(now, link, frame); frame != nil {
		colluder.Core.HandleFrame(now, id, frame)
	}
}

// HandleLinkDown implements node.Core.
func (colluder *Colluder) HandleLinkDown(now clock.Local, id wire.LinkID) {
	colluder.advanceTime(now)
	colluder.removeLink(id)
	colluder.Core.HandleLinkDown(now, id)
}

// TakeActions implements node.Core.
func (colluder *Colluder) TakeActions() node.Actions {
	actions := &colluder.actions
	*actions = colluder.Core.TakeActions()
	if actions.Roster != nil {
		colluder.Node.Roster = actions.Roster
		*colluder.getSchedule() = *schedule.New(actions.Roster)
	}
	if colluder.areOffersWithheld {
		actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool { return outgoing.Packet.Release != nil })
	}
	for index, outgoing := range actions.Frames {
		if link := colluder.GetLink(outgoing.Link); link != nil {
			actions.Frames[index].Frame = link.translateSent(outgoing.Frame, colluder.areOffersWithheld)
		}
	}
	for _, link := range colluder.links {
		if bodies := link.takeAddedBodies(); bodies != nil {
			link.sendFrame(actions, &wire.Frame{Bodies: bodies})
		}
	}
	colluder.behavior.RewriteActions(colluder.now, actions)
	for _, outgoing := range actions.Frames {
		if link := colluder.GetLink(outgoing.Link); link != nil {
			link.recordSent(outgoing.Frame)
		}
	}
	for _, id := range actions.Closes {
		colluder.removeLink(id)
	}
	return *actions
}

// RewriteSentFrames replaces each outgoing frame by a shallow copy, which rewrite
// edits. rewrite must copy a part before it changes it.
func (colluder *Colluder) RewriteSentFrames(actions *node.Actions, rewrite func(link *Link, frame *wire.Frame)) {
	for index, outgoing := range actions.Frames {
		if link := colluder.GetLink(outgoing.Link); link != nil {
			copied := *outgoing.Frame
			rewrite(link, &copied)
			actions.Frames[index].Frame = &copied
		}
	}
}

func (colluder *Colluder) offerToAll(actions *node.Actions, bodies ...*message.Message) {
	for _, link := range colluder.links {
		link.offerMessages(actions, bodies...)
	}
}

func (colluder *Colluder) isLeafCell(packet wire.Packet) bool {
	return packet.Cell != nil && int(packet.Cell.Layer) == colluder.Node.Roster.Parameters.Fanout.LayerCount()
}
