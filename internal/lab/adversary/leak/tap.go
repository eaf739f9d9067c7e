package leak

import (
	"reflect"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/scenario"
)

// clockRefreshInterval is how often a tapped core's clock offset is read.
const clockRefreshInterval = time.Second

// traffic is one event between a colluder and a peer. Exactly one field is set.
type traffic struct {
	Packet                              *wire.Packet
	Frame                               *wire.Frame
	IsLinkUp, IsLinkDown, HasDialFailed bool
}

// padCell returns packet with the body length that the wire shows. The fast cipher suite stores cover without padding.
func padCell(packet wire.Packet) *wire.Packet {
	if packet.Cell != nil && len(packet.Cell.Body) < wire.CellBodySize {
		padded := *packet.Cell
		padded.Body = make([]byte, wire.CellBodySize)
		copy(padded.Body, packet.Cell.Body)
		packet.Cell = &padded
	}
	return &packet
}

// tap records the traffic between the colluders and the honest peers of one run.
type tap struct {
	plan      *scenario.Plan
	timetable schedule.Timetable
	// received and sent are as the colluders see it.
	received, sent kind
	bodies         map[observation.Digest]*message.Message
}

func newTap(plan *scenario.Plan) *tap {
	return &tap{
		plan: plan, timetable: schedule.NewTimetable(plan.Parameters),
		received: kind{name: "received"}, sent: kind{name: "sent"}, bodies: map[observation.Digest]*message.Message{},
	}
}

// listKinds returns the recorded kinds by name.
func (t *tap) listKinds() map[string]*kind {
	kinds := map[string]*kind{}
	t.received.collect(kinds)
	t.sent.collect(kinds)
	for name, path := range kinds {
		if path.series == nil {
			delete(kinds, name)
		}
	}
	return kinds
}

func (t *tap) recordTraffic(root *kind, now clock.Network, peer roster.Index, event traffic) {
	if int(peer) >= len(t.plan.Peers) || t.plan.Peers[peer].IsAdversary {
		return
	}
	round := t.timetable.GetRound(now)
	emit := func(path *kind, value float64) {
		if path.series == nil {
			path.series = make([]series, len(t.plan.Peers))
		}
		path.series[peer].add(int64(round), value)
	}
	flattener{now, now.Sub(t.timetable.GetRoundStart(round)).Seconds(), emit}.flatten(root, reflect.ValueOf(event))
}

func (t *tap) wrapCore(core node.Core, config node.Config) node.Core {
	if !t.plan.Peers[config.Self].IsAdversary {
		return core
	}
	return &tappedCore{Core: core, tap: t, peers: map[wire.LinkID]roster.Index{}}
}

// tappedCore is a node.Core around one colluder. It changes nothing.
type tappedCore struct {
	node.Core
	tap            *tap
	peers          map[wire.LinkID]roster.Index
	now            clock.Network
	clockOffset    time.Duration
	clockRefreshAt clock.Local
}

func (core *tappedCore) advanceTime(now clock.Local) {
	if now >= core.clockRefreshAt {
		core.clockRefreshAt = now.Add(clockRefreshInterval)
		core.clockOffset = core.GetStatus(now).Time.Network.Sub(clock.Network(now))
	}
	core.now = clock.Network(now).Add(core.clockOffset)
}

func (core *tappedCore) recordReceived(now clock.Local, peer roster.Index, event traffic) {
	core.advanceTime(now)
	core.tap.recordTraffic(&core.tap.received, core.now, peer, event)
}

func (core *tappedCore) Tick(now clock.Local) {
	core.advanceTime(now)
	core.Core.Tick(now)
}

func (core *tappedCore) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	core.recordReceived(now, from, traffic{Packet: padCell(packet)})
	core.Core.HandlePacket(now, from, packet)
}

func (core *tappedCore) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	core.peers[link] = peer
	core.recordReceived(now, peer, traffic{IsLinkUp: true})
	core.Core.HandleLinkUp(now, link, peer, isOutbound)
}

func (core *tappedCore) HandleDialFailure(now clock.Local, peer roster.Index) {
	core.recordReceived(now, peer, traffic{HasDialFailed: true})
	core.Core.HandleDialFailure(now, peer)
}

func (core *tappedCore) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if peer, isOpen := core.peers[link]; isOpen {
		core.recordReceived(now, peer, traffic{Frame: frame})
	}
	for _, body := range frame.ListBodies() {
		if body != nil {
			core.tap.bodies[observation.Digest(body.Fingerprint().High)] = body
		}
	}
	core.Core.HandleFrame(now, link, frame)
}

func (core *tappedCore) HandleLinkDown(now clock.Local, link wire.LinkID) {
	if peer, isOpen := core.peers[link]; isOpen {
		core.recordReceived(now, peer, traffic{IsLinkDown: true})
	}
	delete(core.peers, link)
	core.Core.HandleLinkDown(now, link)
}

func (core *tappedCore) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	for _, outgoing := range actions.Packets {
		core.tap.recordTraffic(&core.tap.sent, core.now, outgoing.To, traffic{Packet: padCell(outgoing.Packet)})
	}
	for _, outgoing := range actions.Frames {
		if peer, isOpen := core.peers[outgoing.Link]; isOpen {
			core.tap.recordTraffic(&core.tap.sent, core.now, peer, traffic{Frame: outgoing.Frame})
		}
	}
	for _, link := range actions.Closes {
		if peer, isOpen := core.peers[link]; isOpen {
			core.tap.recordTraffic(&core.tap.sent, core.now, peer, traffic{IsLinkDown: true})
		}
		delete(core.peers, link)
	}
	return actions
}
