package transport

import (
	"bytes"
	"net"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
)

func newCell(round uint64, headerSize int) wire.Packet {
	return wire.Packet{Cell: &wire.Cell{
		Round: round, Layer: 2, Header: bytes.Repeat([]byte{7}, headerSize), Body: bytes.Repeat([]byte{9}, wire.CellBodySize),
	}}
}

func TestPacketsRoundTripOnce(t *testing.T) {
	network := newNetwork(t)
	sender, receiver := startPeer(t, newConfig(network, 1)), startPeer(t, newConfig(network, 0))
	largest := newCell(2, wire.MaxPacketSize-newCell(0, 0).Size())
	for _, packet := range []wire.Packet{newCell(1, 500), largest, {Probe: &wire.Probe{Nonce: 3}}} {
		sender.SendPacket(0, packet)
		if got := receiveEvent(t, receiver.received); got.from != 1 || !reflect.DeepEqual(got.packet, packet) {
			t.Fatalf("packet of %d bytes arrived as %d bytes from %d", packet.Size(), got.packet.Size(), got.from)
		}
	}
	waitForCount(t, sender, DatagramsSent, 6+43+1)
	waitForCount(t, receiver, DatagramsReceived, 6+43+1)
	waitForCount(t, receiver, DatagramBytesReceived, sender.GetCounts()[DatagramBytesSent])
}

func TestConsecutiveCellsForOneMemberShareADatagramUpToTheMTU(t *testing.T) {
	network := newNetwork(t)
	sender, receivers := startPeer(t, newConfig(network, 2)), []*testPeer{startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, 1))}
	destinations := []roster.Index{0, 0, 0, 0, 1, 0}
	sender.runLocked(func() {
		sender.packets.fitsOneDatagram = func(_ netip.Addr, packetSize int) bool { return packetSize <= 16_000 }
		for round, to := range destinations {
			sender.Transport.SendPacket(to, newCell(uint64(round), 500))
		}
	})
	for round, to := range destinations {
		if got := receiveEvent(t, receivers[to].received); !reflect.DeepEqual(got, receivedPacket{2, newCell(uint64(round), 500)}) {
			t.Fatalf("the cell of round %d did not arrive intact and in order", round)
		}
	}
	if count := sender.GetCounts()[DatagramsSent]; count != 4 {
		t.Errorf("%d datagrams were sent; expected 4, with 3, 1, 1 and 1 cells", count)
	}
}

func TestUnsplitCellArrives(t *testing.T) {
	network, cell := newNetwork(t), newCell(1, 500)
	receiver := startPeer(t, newConfig(network, 0))
	sealer, _ := datagram.NewEndpoint(network.Roster, 1, network.Keys[1].Transport)
	sealed, err := sealer.SealWhole(0, wire.AppendPacket(nil, cell))
	if err == nil {
		_, err = dialRaw(t, "udp", network.Roster.Member(0).Address).Write(sealed)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got := receiveEvent(t, receiver.received); !reflect.DeepEqual(got, receivedPacket{1, cell}) {
		t.Errorf("a cell of %d bytes arrived as %d bytes from %d", cell.Size(), got.packet.Size(), got.from)
	}
}

func TestPlainSocketSeesSeparateDatagrams(t *testing.T) {
	network := newNetwork(t)
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(network.Roster.Member(0).Address))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	_ = socket.SetReadDeadline(time.Now().Add(testTimeout))
	cell := newCell(1, 500)
	startPeer(t, newConfig(network, 1)).SendPacket(0, cell)
	layout := datagram.GetLayout(cell.Size(), 1)
	for range layout.DatagramCount() {
		if size, err := socket.Read(make([]byte, maxReadSize)); size != layout.DatagramSize {
			t.Fatalf("read %d bytes, error %v; expected %d", size, err, layout.DatagramSize)
		}
	}
}

func TestNonRelayIsAnsweredAtItsSourceAddress(t *testing.T) {
	network := newNetwork(t)
	relay, member := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, nonRelay))
	if member.listener != nil {
		t.Error("a member that is not a relay listens on TCP")
	}
	reply := wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: 5}}
	relay.SendPacket(nonRelay, reply)
	relay.SendPacket(nonRelay+1, reply)
	waitForCount(t, relay, PacketsDroppedUnroutable, 2)

	member.SendPacket(0, wire.Packet{Probe: &wire.Probe{Nonce: 5}})
	relay.SendPacket(receiveEvent(t, relay.received).from, reply)
	if got := receiveEvent(t, member.received); !reflect.DeepEqual(got, receivedPacket{0, reply}) {
		t.Errorf("got %+v; expected the reply", got)
	}
}

func TestInvalidDatagramsAreCountedByCause(t *testing.T) {
	network := newNetwork(t)
	receiver := startPeer(t, newConfig(network, 0))
	connection := dialRaw(t, "udp", network.Roster.Member(0).Address)
	sealer, _ := datagram.NewEndpoint(network.Roster, 1, network.Keys[1].Transport)
	notPacket, _, err := sealer.Seal(0, []byte("not a packet"))
	if err != nil {
		t.Fatal(err)
	}
	for counter, sent := range map[Counter][]byte{
		DatagramsDroppedMalformed:       {},
		DatagramsDroppedVersion:         {0: wire.Version + 1, 99: 0},
		DatagramsDroppedNonMember:       {0: wire.Version, 3: byte(nonRelay) + 1, 99: 0},
		DatagramsDroppedUnauthenticated: {0: wire.Version, 3: 1, 99: 0},
		PacketsDroppedMalformed:         notPacket,
	} {
		if _, err := connection.Write(sent); err != nil {
			t.Fatal(err)
		}
		waitForCount(t, receiver, counter, 1)
	}
	if len(receiver.received) != 0 {
		t.Error("an invalid datagram reached the handler")
	}
}

func TestClosedPortDoesNotAffectOtherPeers(t *testing.T) {
	network := newNetwork(t)
	sender, receiver := startPeer(t, newConfig(network, 1)), startPeer(t, newConfig(network, 0))
	for round := range uint64(5) {
		sender.SendPacket(2, newCell(round, 1))
		sender.SendPacket(0, newCell(round, 1))
		receiver.SendPacket(1, receiveEvent(t, receiver.received).packet)
		if got := receiveEvent(t, sender.received).packet.Cell.Round; got != round {
			t.Fatalf("got round %d; expected %d", got, round)
		}
	}
}

func TestBindIsRetriedWhilePortIsHeld(t *testing.T) {
	config := newConfig(newNetwork(t), 0)
	previous, err := Listen(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(3*bindRetryInterval, previous.Close)
	if startPeer(t, config).listener == nil {
		t.Error("relay has no TCP listener")
	}
}

func TestChooseListenAddress(t *testing.T) {
	parse := netip.MustParseAddrPort
	public, loopback, override := parse("192.0.2.1:7"), parse("127.0.0.1:7"), parse("127.0.0.2:8")
	for _, test := range []struct {
		self               roster.Member
		override, expected netip.AddrPort
	}{
		{self: roster.Member{IsRelay: true, Address: public}, expected: netip.AddrPortFrom(netip.Addr{}, 7)},
		{self: roster.Member{IsRelay: true, Address: loopback}, expected: loopback},
		{self: roster.Member{IsRelay: true, Address: public}, override: override, expected: override},
		{self: roster.Member{}, override: override, expected: parse("127.0.0.2:0")},
		{self: roster.Member{Address: public}},
	} {
		if got := chooseListenAddress(test.self, test.override); got != test.expected {
			t.Errorf("%v with override %v: got %v; expected %v", test.self.Address, test.override, got, test.expected)
		}
	}
}

// A proxy at the child's roster address drops two datagrams, one more than the parity.
func TestLostDatagramsAreRepairedForASenderThatIsNotARelay(t *testing.T) {
	network := newNetwork(t)
	proxy, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(network.Roster.Member(0).Address))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = proxy.Close() }()
	config := newConfig(network, 0)
	config.ListenAddress = network.Roster.Member(1).Address
	parent, child, cell := startPeer(t, newConfig(network, nonRelay)), startPeer(t, config), newCell(1, 500)
	go func() {
		var parentAddress netip.AddrPort
		for count, buffer := 0, make([]byte, maxReadSize); ; count++ {
			size, source, err := proxy.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case source == config.ListenAddress:
				_, _ = proxy.WriteToUDPAddrPort(buffer[:size], parentAddress)
			case count >= 2:
				parentAddress = source
				_, _ = proxy.WriteToUDPAddrPort(buffer[:size], config.ListenAddress)
			}
		}
	}()
	parent.SendPacket(0, cell)
	if got := receiveEvent(t, child.received); !reflect.DeepEqual(got, receivedPacket{nonRelay, cell}) {
		t.Errorf("got a packet of %d bytes from %d; expected the cell", got.packet.Size(), got.from)
	}
	waitForCount(t, child, RepairRequestsSent, datagram.RepairRequestCount)
}
