package gossip

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/propertytest"
)

// The scripted neighbor has an inbound link to peer 0, outside the network's links.
const (
	scriptedLink = wire.LinkID(1 << 32)
	scriptedPeer = roster.Index(1000)
)

var greeting = wire.Frame{Hello: &wire.Hello{}, Range: &wire.Range{}}

// sendScripted opens the scripted link and passes it frames.
func (n *network) sendScripted(frames ...wire.Frame) {
	n.peers[0].HandleLinkUp(n.now.Local, scriptedLink, scriptedPeer, false)
	for _, frame := range frames {
		n.peers[0].HandleFrame(n.now, scriptedLink, &frame)
	}
}

func announce(first uint64, shortIDs ...message.ShortID) wire.Frame {
	return wire.Frame{Runs: []wire.Run{{First: first, Hour: hour, ShortIDs: shortIDs}}}
}

func TestProtocolViolationClosesTheLinkAndLeavesNoState(t *testing.T) {
	bodies := wire.Frame{Bodies: newNetwork(t).signChain(1)}
	queries := wire.Frame{Queries: make([]message.Fingerprint, wire.MaxQueryCount)}
	for name, frames := range map[string][]wire.Frame{
		"no hello":                {{}},
		"second hello":            {greeting, greeting},
		"run before the range":    {{Hello: greeting.Hello}, announce(0, 1)},
		"run out of order":        {greeting, announce(5, 1), announce(5, 2)},
		"run beyond the window":   {greeting, announce(0, make([]message.ShortID, streamWindow)...), announce(streamWindow, 1)},
		"unrequested body":        {greeting, bodies},
		"another body":            {greeting, announce(0, 1), bodies},
		"request without credit":  {greeting, {Requests: []wire.Request{{}}}},
		"premature settlement":    {greeting, {Status: &wire.Status{Settled: [wire.StreamCount]uint64{1}}}},
		"answer without a query":  {greeting, {Answers: []wire.Answer{{}}}},
		"unannounced history end": {greeting, {HistoryEnd: 1}},
		"unrequested listing":     {greeting, {Listing: &wire.Listing{}}},
		"second listing request":  {greeting, {ListingRequest: &wire.ListingRequest{}}, {ListingRequest: &wire.ListingRequest{}}},
		"queries beyond a window": {greeting, queries, queries},
	} {
		n := newNetwork(t)
		target, last := n.peers[0], len(frames)-1
		if n.sendScripted(frames[:last]...); target.findLink(scriptedLink) == nil {
			t.Errorf("%s: the link was closed before the violation", name)
		}
		target.HandleFrame(n.now, scriptedLink, &frames[last])
		if target.Counters[counter.LinkClosedProtocolError] != 1 || !slices.Equal(target.Output.Closes, []wire.LinkID{scriptedLink}) || len(target.wants) > 0 || target.log.End() > 0 {
			t.Errorf("%s: closed %v, with %d wants and %d entries left", name, target.Output.Closes, len(target.wants), target.log.End())
		}
	}
}

func TestNeighborThatOnlyDownloadsGetsABoundedNumberOfCopies(t *testing.T) {
	chain := newNetwork(t).signChain(1)
	for name, repeated := range map[string]wire.Frame{
		"nothing else":     {},
		"listing requests": {ListingRequest: &wire.ListingRequest{}},
		"queries":          {Queries: []message.Fingerprint{chain[0].Fingerprint()}},
	} {
		n := newNetwork(t)
		target := n.peers[0]
		n.release(target, chain...)
		n.sendScripted(greeting)
		repeated.Requests = []wire.Request{{Stream: wire.StreamHistory}}
		servedCount := 0
		for range 100 {
			target.HandleFrame(n.now, scriptedLink, &repeated)
			target.Flush()
			for _, sent := range target.Output.Take().Frames {
				servedCount += len(sent.Frame.Bodies)
			}
		}
		if servedCount != creditPerAnnouncement {
			t.Errorf("with %s, %d copies of one message were served; expected %d", name, servedCount, creditPerAnnouncement)
		}
	}
}

func TestSilentLinksAreClosed(t *testing.T) {
	for timeout, frames := range map[time.Duration][]wire.Frame{helloTimeout: nil, silenceTimeout: {greeting}} {
		n := newNetwork(t)
		n.sendScripted(frames...)
		n.run(timeout)
		wasOpen := n.peers[0].findLink(scriptedLink) != nil
		if n.run(2 * sweepInterval); !wasOpen || n.peers[0].findLink(scriptedLink) != nil {
			t.Errorf("the link was not closed after %v", timeout)
		}
	}
}

// drawFrame returns a frame that is well-formed and mostly plausible, so that the link lasts.
func drawFrame(t *rapid.T, neighbor *link, chain []*message.Message, salt message.Salt) *wire.Frame {
	frame := &wire.Frame{}
	stream, position := wire.Stream(rapid.IntRange(0, int(wire.StreamCount)-1).Draw(t, "stream")), rapid.Uint64Max(1<<62).Draw(t, "position")
	chosen := rapid.SampledFrom(chain).Draw(t, "message")
	switch rapid.SampledFrom([]string{"run", "run", "body", "status", "range", "query", "request"}).Draw(t, "part") {
	case "run":
		frame.Runs = []wire.Run{{
			Stream: stream, First: max(neighbor.receiver.queues[stream].next, position),
			Hour:     rapid.SampledFrom([]message.Hour{hour, hour, 0, 1<<32 - 1}).Draw(t, "hour"),
			ShortIDs: []message.ShortID{chosen.Fingerprint().Key(salt).Short},
		}}
	case "body":
		for _, sent := range neighbor.puller.requests {
			var body *message.Message
			if sent.want.key == chosen.Fingerprint().Key(salt) {
				body = chosen
			}
			frame.Bodies = append(frame.Bodies, body)
		}
	case "status":
		frame.Status = &wire.Status{Settled: neighbor.announcer.next, AnnouncedUntil: 1<<63 - 1, IsCaughtUp: true}
	case "range":
		frame.Range = &wire.Range{First: [wire.StreamCount]uint64{position}, MissedUntil: 1<<63 - 1}
	case "query":
		frame.Queries = []message.Fingerprint{chosen.Fingerprint(), {Hour: message.Hour(position)}}
	case "request":
		frame.Requests = []wire.Request{{Stream: stream, Position: position}}
	}
	return frame
}

func TestArbitraryFramesFromOneNeighborLoseNothing(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		n := newNetwork(t)
		target, chain := n.peers[0], n.signChain(5)
		releaseStep := rapid.IntRange(0, 29).Draw(property, "releaseStep")
		for step := range 30 {
			if target.findLink(scriptedLink) == nil {
				n.sendScripted(greeting)
			}
			target.HandleFrame(n.now, scriptedLink, drawFrame(property, target.findLink(scriptedLink), chain, target.log.Salt()))
			if step == releaseStep {
				n.release(n.peers[1], chain...)
			}
			n.run(time.Duration(rapid.IntRange(0, 12).Draw(property, "stepCount")) * stepDuration)
		}
		n.run(5 * time.Second)
		n.assertLogs(n.peers, chain...)
		if target.HandleLinkDown(n.now.Local, scriptedLink); len(target.wants) > 0 || !target.hasSpreadAll() {
			property.Fatalf("%d wants are left, and progress is %+v", len(target.wants), target.log.Progress())
		}
	})
}
