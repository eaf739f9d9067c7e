package transport

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testTimeout = 10 * time.Second
	// Members below nonRelay are relays.
	nonRelay roster.Index = 4
)

func newNetwork(t testing.TB) rostertest.Network {
	addresses := transporttest.FindFreeAddresses(t, int(nonRelay)+1)
	return rostertest.NewNetwork(t, len(addresses), func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			members[index].Address = addresses[index]
		}
		members[nonRelay].IsRelay = false
	})
}

type linkUp struct {
	link       wire.LinkID
	peer       roster.Index
	isOutbound bool
}

type receivedPacket struct {
	from   roster.Index
	packet wire.Packet
}

// testPeer polls a Transport and passes its events to channels. A full channel
// stalls the polling.
type testPeer struct {
	*Transport
	mutex sync.Mutex
	// publications send the events of the latest Receive.
	publications []func()
	received     chan receivedPacket
	ups          chan linkUp
	dialFailures chan roster.Index
	frames       chan *wire.Frame
	downs        chan wire.LinkID
	isBlocked    atomic.Bool
	stop         chan struct{}
}

func newConfig(network rostertest.Network, self roster.Index) Config {
	return Config{Roster: network.Roster, Self: self, Keys: network.Keys[self]}
}

func startPeer(t testing.TB, config Config) *testPeer {
	t.Helper()
	transport, err := Listen(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	peer := &testPeer{
		Transport: transport, received: make(chan receivedPacket, 8), ups: make(chan linkUp, 8),
		dialFailures: make(chan roster.Index, 8), frames: make(chan *wire.Frame, 1),
		downs: make(chan wire.LinkID, 8), stop: make(chan struct{}),
	}
	transport.Start()
	var poller sync.WaitGroup
	poller.Go(peer.pollUntilStopped)
	t.Cleanup(func() {
		close(peer.stop)
		poller.Wait()
		transport.Close()
	})
	return peer
}

func (peer *testPeer) pollUntilStopped() {
	for {
		peer.runLocked(func() { peer.Receive(peer) })
		for _, publish := range peer.publications {
			publish()
		}
		peer.publications = nil
		select {
		case <-peer.stop:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

// runLocked calls function with exclusive access to the transport, and flushes it.
func (peer *testPeer) runLocked(function func()) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	function()
	peer.Flush()
}

func (peer *testPeer) SendPacket(to roster.Index, packet wire.Packet) {
	peer.runLocked(func() { peer.Transport.SendPacket(to, packet) })
}

func (peer *testPeer) SendFrame(link wire.LinkID, frame *wire.Frame) {
	peer.runLocked(func() { peer.Transport.SendFrame(link, frame) })
}

func (peer *testPeer) CloseLink(link wire.LinkID) {
	peer.runLocked(func() { peer.Transport.CloseLink(link) })
}

func publishEvent[Event any](peer *testPeer, events chan Event, event Event) {
	peer.publications = append(peer.publications, func() {
		select {
		case events <- event:
		case <-peer.stop:
		}
	})
}

func (peer *testPeer) HandlePacket(from roster.Index, packet wire.Packet) {
	publishEvent(peer, peer.received, receivedPacket{from, packet})
}

func (peer *testPeer) HandleLinkUp(link wire.LinkID, other roster.Index, isOutbound bool) {
	publishEvent(peer, peer.ups, linkUp{link, other, isOutbound})
}

func (peer *testPeer) HandleDialFailure(other roster.Index) {
	publishEvent(peer, peer.dialFailures, other)
}

func (peer *testPeer) HandleFrame(_ wire.LinkID, frame *wire.Frame) {
	publishEvent(peer, peer.frames, frame)
}

func (peer *testPeer) HandleLinkBlocked(_ wire.LinkID, isBlocked bool) {
	peer.isBlocked.Store(isBlocked)
}

func (peer *testPeer) HandleLinkDown(link wire.LinkID) { publishEvent(peer, peer.downs, link) }

func receiveEvent[Event any](t testing.TB, events chan Event) (event Event) {
	t.Helper()
	select {
	case event = <-events:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", event, testTimeout)
	}
	return event
}

func waitForCount(t testing.TB, peer *testPeer, counter Counter, expected uint64) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); peer.GetCounts()[counter] != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s is %d; expected %d", descriptions[counter][0], peer.GetCounts()[counter], expected)
		}
	}
}

// linkedPair is member 1 linked to member 0.
type linkedPair struct {
	network                rostertest.Network
	client, server         *testPeer
	clientLink, serverLink wire.LinkID
}

func startLinkedPair(t testing.TB) linkedPair {
	t.Helper()
	network := newNetwork(t)
	client, server := startPeer(t, newConfig(network, 1)), startPeer(t, newConfig(network, 0))
	client.Dial(0)
	outbound, inbound := receiveEvent(t, client.ups), receiveEvent(t, server.ups)
	if outbound.peer != 0 || !outbound.isOutbound || inbound.peer != 1 || inbound.isOutbound {
		t.Fatalf("client saw %+v and server saw %+v", outbound, inbound)
	}
	return linkedPair{network, client, server, outbound.link, inbound.link}
}

// newFrame returns a frame that carries number and bodyCount full-size bodies.
func newFrame(t testing.TB, network rostertest.Network, number uint64, bodyCount int) *wire.Frame {
	t.Helper()
	body, err := message.Sign(network.Roster.NetworkID(), message.ChannelKey{1}, message.Reference{Sequence: 1}, 1, make([]byte, message.MaxPayloadSize))
	if err != nil {
		t.Fatal(err)
	}
	frame := &wire.Frame{Requests: []wire.Request{{OfferNumber: number}}}
	for range bodyCount {
		frame.Bodies = append(frame.Bodies, body)
	}
	return frame
}

func dialRaw(t testing.TB, protocol string, address netip.AddrPort) net.Conn {
	t.Helper()
	connection, err := net.Dial(protocol, address.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
