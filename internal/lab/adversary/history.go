package adversary

import (
	"encoding/binary"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

const (
	// historyInterval is well within the time for which a link counts as supplying history.
	historyInterval = 330 * time.Millisecond
	// firstFakePosition is beyond every log.
	firstFakePosition = 1 << 40
)

// historyFaker announces new messages of the colluders as history, which tells a neighbor
// that its log is incomplete. The message at a position is the same at all colluders.
type historyFaker struct{ colluder *Colluder }

// announce sends the current message, unless the link has had it.
func (faker historyFaker) announce(now clock.Network, link *Link, actions *node.Actions) {
	if position := firstFakePosition + uint64(now.Sub(0)/historyInterval); position >= link.announced[wire.StreamHistory] {
		key := faker.getMessage(position).Fingerprint().Key(link.neighborHello.Salt)
		run := wire.Run{Stream: wire.StreamHistory, First: position, Hour: key.Hour, ShortIDs: []message.ShortID{key.Short}}
		actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Runs: []wire.Run{run}}})
	}
}

func (faker historyFaker) getMessage(position uint64) *message.Message {
	messages := &faker.colluder.Adversary.fakeHistory
	found, exists := messages.Load(position)
	if !exists {
		var key message.ChannelKey
		binary.BigEndian.PutUint64(key[:], position)
		hour := message.GetHour(clock.Network(0).Add(time.Duration(position-firstFakePosition) * historyInterval))
		payload := scenario.BuildColluderPayload(message.Tag{}, position)
		found, _ = messages.LoadOrStore(position, mustBeValid(message.Sign(faker.colluder.Node.Roster.NetworkID(), key, message.Reference{}, hour, payload)))
	}
	return found.(*message.Message)
}

func isFakeRequest(request wire.Request) bool { return request.Position >= firstFakePosition }

// hideFromCore returns a copy of frame without what refers to the fake history.
func (historyFaker) hideFromCore(link *Link, frame wire.Frame) *wire.Frame {
	link.unservedRequests = append(link.unservedRequests, frame.Requests...)
	frame.Requests = slices.DeleteFunc(slices.Clone(frame.Requests), isFakeRequest)
	if frame.Status != nil {
		frame.Status = new(*frame.Status)
		frame.Status.Settled[wire.StreamHistory] = min(frame.Status.Settled[wire.StreamHistory], link.CoreAnnounced[wire.StreamHistory])
	}
	return &frame
}

// serve inserts the fake bodies among the core's, in the order of the requests.
func (faker historyFaker) serve(actions *node.Actions) {
	faker.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		var bodies []*message.Message
		for _, body := range frame.Bodies {
			bodies = append(faker.appendDueBodies(link, bodies), body)
			link.unservedRequests = link.unservedRequests[min(len(link.unservedRequests), 1):]
		}
		frame.Bodies = bodies
	})
	for _, link := range faker.colluder.links {
		if bodies := faker.appendDueBodies(link, nil); bodies != nil {
			actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Bodies: bodies}})
		}
	}
}

func (faker historyFaker) appendDueBodies(link *Link, bodies []*message.Message) []*message.Message {
	for ; len(link.unservedRequests) > 0 && isFakeRequest(link.unservedRequests[0]); link.unservedRequests = link.unservedRequests[1:] {
		bodies = append(bodies, faker.getMessage(link.unservedRequests[0].Position))
	}
	return bodies
}
