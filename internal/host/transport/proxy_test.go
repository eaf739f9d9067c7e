package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func newProxiedProbe(prober roster.Index) wire.Packet {
	return wire.Packet{Probe: &wire.Probe{Nonce: 7, Forwarding: &wire.Forwarding{Prober: prober, Target: 1, Proxying: &wire.Proxying{Proxy: 0, Gateway: 1}}}}
}

func TestProxyPassesRepliesButCannotChangeThem(t *testing.T) {
	network := newNetwork(t)
	proxy, target, desk := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, 1)), startPeer(t, newConfig(network, nonRelay))
	desk.SendPacket(0, newProxiedProbe(nonRelay))
	probe := receiveEvent(t, proxy.received)
	target.SendPacket(0, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.packet.Probe.Nonce, Forwarding: probe.packet.Probe.Forwarding}})
	reply := receiveEvent(t, proxy.received).packet
	changed := *reply.ProbeReply
	changed.Time.Network++
	proxy.SendPacket(nonRelay, wire.Packet{ProbeReply: &changed})
	desk.SendPacket(0, newProxiedProbe(nonRelay)) // Each probe permits one reply.
	receiveEvent(t, proxy.received)
	proxy.SendPacket(nonRelay, reply)
	if arrived := receiveEvent(t, desk.received); probe.from != nonRelay || arrived.from != 0 || arrived.packet.ProbeReply.Time != reply.ProbeReply.Time {
		t.Errorf("the probe is from %d, and the first reply is %+v from %d", probe.from, arrived.packet.ProbeReply, arrived.from)
	}
	if counts := desk.GetCounts(); counts[DatagramsSent]+counts[DatagramsReceived] > 0 {
		t.Error("the desk has used datagrams")
	}
}

// A desk reads proxyPacketRate packets per second from a connection, so further replies would displace the honest ones.
func TestProxyPassesOneReplyPerProbe(t *testing.T) {
	network := newNetwork(t)
	proxy, desk := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, nonRelay))
	sendProbe := func(nonce uint64) {
		desk.SendPacket(0, wire.Packet{Probe: &wire.Probe{Nonce: nonce, Forwarding: &wire.Forwarding{Prober: nonRelay, Proxying: &wire.Proxying{}}}})
		receiveEvent(t, proxy.received)
	}
	sendReply := func(nonce uint64, target, gateway roster.Index) {
		forwarding := &wire.Forwarding{Prober: nonRelay, Target: target, Proxying: &wire.Proxying{Gateway: gateway}}
		proxy.SendPacket(nonRelay, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: nonce, Forwarding: forwarding}})
	}
	sendProbe(7)
	sendProbe(8)
	sendReply(6, 0, 0)
	sendReply(7, 1, 0)
	sendReply(7, 0, 1)
	sendReply(7, 0, 0)
	sendReply(7, 0, 0)
	sendReply(8, 0, 0)
	for _, expected := range []uint64{7, 8} {
		if reply := receiveEvent(t, desk.received).packet.ProbeReply; reply.Nonce != expected || reply.Forwarding.Proxying.Gateway != 0 {
			t.Errorf("the desk got the nonce %d through the gateway %d; expected %d through 0", reply.Nonce, reply.Forwarding.Proxying.Gateway, expected)
		}
	}
	if count := proxy.GetCounts()[PacketsDroppedUnroutable]; count != 4 {
		t.Errorf("the proxy has dropped %d replies; expected 4", count)
	}
}

func TestProxyConnectionClosesAtAnyOtherPacket(t *testing.T) {
	network := newNetwork(t)
	proxy, desk := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, nonRelay))
	// The reply has a valid route, but belongs on a connection that its receiver has dialed.
	reply := wire.Packet{ProbeReply: &wire.ProbeReply{Forwarding: &wire.Forwarding{Prober: 0, Proxying: &wire.Proxying{Proxy: nonRelay}}}}
	for index, encoded := range [][]byte{make([]byte, wire.ProxiedPacketSize), wire.AppendPacket(nil, newProxiedProbe(2)), wire.AppendPacket(nil, reply)} {
		if _, err := desk.callRelay(t.Context(), 0, desk.identity.newCheckConfig(0, proxyProtocol), func(session *tls.Conn) error {
			_, err := session.Write(encoded)
			_, _ = io.Copy(io.Discard, session) // It ends with the connection.
			return err
		}); err != nil {
			t.Fatal(err)
		}
		waitForCount(t, proxy, PacketsDroppedMalformed, uint64(index+1))
	}
	if len(proxy.received) > 0 {
		t.Error("the proxy has taken a packet")
	}
}

func TestGuestsDisplaceNoProxyConnectionOfACandidate(t *testing.T) {
	var table proxyTable
	replaced := table.add(context.Background(), proxyKey{peer: 0}, false)
	kept := table.add(context.Background(), proxyKey{peer: 0}, false)
	for guest := range roster.Index(100) {
		table.add(context.Background(), proxyKey{peer: 1 + guest}, true)
	}
	if len(table.connections) != 1+maxProxyGuestCount || replaced.lifetime.Err() == nil || table.find(kept.proxyKey) != kept || table.find(proxyKey{peer: 100}) == nil {
		t.Errorf("the table has %d connections; expected the member's newest and the %d newest guests", len(table.connections), maxProxyGuestCount)
	}
}

func TestOnlyARequestWithTheTokenGetsAnEcho(t *testing.T) {
	network := newNetwork(t)
	config := newConfig(network, 0)
	config.Echo.Token = []byte("token")
	startPeer(t, config)
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(network.Roster.Member(0).Address))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for _, request := range []string{"\x00", "\x00tokem 1", "\xfftoken 2", "\x00token 3"} {
		_, _ = socket.Write([]byte(request))
	}
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	received := make([]byte, 100)
	if size, err := socket.Read(received); !bytes.Equal(received[:size], []byte("\xfftoken 3")) {
		t.Errorf("the first reply is %q, %v", received[:size], err)
	}
}
