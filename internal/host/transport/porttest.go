package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A port test contacts a relay from new ports. A NAT or stateful firewall passes the traffic of the
// peers to which that relay sends, so ordinary probes do not show that other members cannot reach it.
const (
	portTestProtocol = "treecast-port-test"
	// portProbeCount probes of each kind, portProbeInterval apart, keep random loss from looking like a closed port.
	portProbeCount    = 6
	portProbeInterval = 500 * time.Millisecond
	// portTestTimeout covers the request's handshake, and the check that it causes.
	portTestTimeout = handshakeTimeout + dialTimeout + checkTimeout
	// maxPortTestCount bounds the concurrent tests that other members request, and the queued probes.
	maxPortTestCount = 32
)

// PortTestResult is what one relay has observed of another's roster address.
type PortTestResult struct {
	// IsOnline: the relay answers a probe from the tester's roster port.
	IsOnline bool
	// IsTCPClosed: it does not answer on a new connection. IsUDPClosed: it IsOnline, but answers no probe from a new port.
	IsTCPClosed, IsUDPClosed bool
}

// IsClosed reports whether either protocol has failed.
func (result PortTestResult) IsClosed() bool { return result.IsTCPClosed || result.IsUDPClosed }

// TestPort tests the roster address of relay. The local member must be a relay, because the answers
// go to its roster address. It may be called concurrently with any method, and waits for the network.
func (transport *Transport) TestPort(ctx context.Context, relay roster.Index) PortTestResult {
	var result PortTestResult
	var isNewPortIgnored bool
	var tests sync.WaitGroup
	tests.Go(func() { result.IsTCPClosed = transport.CheckRelay(ctx, relay, CheckRequest{}).Stage != CheckAnswered })
	tests.Go(func() {
		isNewPortIgnored = transport.packets.isNewPortIgnored(ctx, transport.identity.members.Load(), relay)
	})
	// A relay that starts or stops during the test fails one of the probes before and after it.
	wasOnline := transport.packets.probeRelay(ctx, relay, nil)
	tests.Wait()
	result.IsOnline = wasOnline && transport.packets.probeRelay(ctx, relay, nil)
	result.IsUDPClosed = result.IsOnline && isNewPortIgnored
	return result
}

// RequestPortTest has tester run TestPort on the local member, and returns its unverified claim.
// It may be called concurrently with any method, and waits for the network.
func (transport *Transport) RequestPortTest(ctx context.Context, tester roster.Index) (result PortTestResult, isAnswered bool) {
	_, err := transport.callRelay(ctx, tester, transport.identity.newCheckConfig(tester, portTestProtocol), func(session *tls.Conn) error {
		// This opens a NAT for the tester's roster port, as any traffic with that tester would.
		if !transport.packets.probeRelay(ctx, tester, nil) {
			return context.DeadlineExceeded
		}
		_ = session.SetDeadline(time.Now().Add(portTestTimeout))
		return binary.Read(session, binary.BigEndian, &result)
	})
	return result, err == nil
}

// answerPortTest tests only the caller's own roster address, so nobody can point it at another host.
func (transport *Transport) answerPortTest(session *tls.Conn) {
	caller, err := transport.identity.identifyMember(session.ConnectionState())
	if err != nil || !transport.identity.members.Load().IsPublicRelay(caller) {
		return
	}
	defer transport.portTestCount.Add(-1)
	if transport.portTestCount.Add(1) <= maxPortTestCount {
		_ = session.SetDeadline(time.Now().Add(portTestTimeout))
		if result := transport.TestPort(transport.lifetime, caller); transport.lifetime.Err() == nil {
			_ = binary.Write(session, binary.BigEndian, result)
		}
	}
}

// portProbe is a probe that waits for the polling loop, which owns the sealer.
type portProbe struct {
	relay roster.Index
	nonce uint64
	// source is nil for the node's own socket.
	source *net.UDPConn
}

// isNewPortIgnored is false if relay answers a probe from a new port, or if no such port can be bound.
func (socket *packetSocket) isNewPortIgnored(ctx context.Context, members *roster.Roster, relay roster.Index) bool {
	var sourceIP netip.Addr
	if ip := members.Member(socket.self).Address.Addr(); IsLocalIP(ip) {
		sourceIP = ip
	}
	source, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(sourceIP, 0)))
	if err != nil {
		return false
	}
	defer source.Close()
	return !socket.probeRelay(ctx, relay, source)
}

// probeRelay reports whether relay answers a probe from source, which is nil for the node's own socket.
func (socket *packetSocket) probeRelay(ctx context.Context, relay roster.Index, source *net.UDPConn) bool {
	probe, answered := portProbe{relay, rand.Uint64(), source}, make(chan struct{})
	socket.portProbeAnswers.Store(probe.nonce, answered)
	defer socket.portProbeAnswers.Delete(probe.nonce)
	for range portProbeCount {
		select {
		case socket.portProbes <- probe:
		case <-ctx.Done():
		}
		select {
		case <-answered:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(portProbeInterval):
		}
	}
	return false
}

func (socket *packetSocket) sendPortProbes() {
	for range len(socket.portProbes) {
		probe := <-socket.portProbes
		packet := wire.Packet{Probe: &wire.Probe{Nonce: probe.nonce}}
		if probe.source == nil {
			socket.sendPacket(probe.relay, packet)
		} else if sealed, _, err := socket.sealer.Seal(probe.relay, wire.AppendPacket(nil, packet)); err == nil {
			_, _ = probe.source.WriteToUDPAddrPort(sealed, socket.findRoute(probe.relay).Remote)
		}
	}
}

func (socket *packetSocket) recordPortReply(reply *wire.ProbeReply) {
	if reply == nil {
		return
	}
	if answered, exists := socket.portProbeAnswers.LoadAndDelete(reply.Nonce); exists {
		close(answered.(chan struct{}))
	}
}
