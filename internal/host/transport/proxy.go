package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"treecast/internal/core/gossip"
	"treecast/internal/core/proxy"
	"treecast/internal/core/recent"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/wait"
)

// A proxy connection carries the probes of a member without UDP to one relay, and their replies back. The first
// probe opens it, and proxy.ConnectionTimeout closes it. Like a datagram, a packet is dropped if it cannot leave.
var proxyProtocol = "treecast-proxy/" + strconv.Itoa(wire.Version)

const (
	// proxyQueueCapacity holds the largest batch of a proof with its repetitions. proxyPacketRate, per second and connection, is twice the rate of a proof that never ends.
	proxyQueueCapacity = 1024
	proxyPacketRate    = 600
	// maxProxyGuestCount connections may come from members that do not have this relay as a candidate, such as those with an outdated roster.
	maxProxyGuestCount = 4
)

// proxyKey identifies a connection. Each member has one in each direction.
type proxyKey struct {
	peer     roster.Index
	isDialed bool
}

// probeKey pairs a reply with its probe on one connection.
type probeKey struct {
	nonce           uint64
	target, gateway roster.Index
}

func newProbeKey(nonce uint64, forwarding *wire.Forwarding) probeKey {
	return probeKey{nonce, forwarding.Target, forwarding.Proxying.Gateway}
}

type proxyConnection struct {
	proxyKey
	isGuest bool
	unsent  chan wire.Packet
	// isUnanswered has the peer's latest probes. Only the caller of Receive and SendPacket uses it.
	isUnanswered recent.Map[probeKey, bool]
	// lifetime ends with cancel.
	lifetime context.Context
	cancel   context.CancelFunc
}

// takeReplyPermit reports whether reply is the first to a probe of the peer. Any relay
// could otherwise use up the connection's proxyPacketRate, and so delay the others' replies.
func (connection *proxyConnection) takeReplyPermit(reply *wire.ProbeReply) bool {
	key := newProbeKey(reply.Nonce, reply.Forwarding)
	isUnanswered, _ := connection.isUnanswered.Get(key)
	if isUnanswered {
		connection.isUnanswered.Set(key, false)
	}
	return isUnanswered
}

type proxyArrival struct {
	connection *proxyConnection
	packet     wire.Packet
}

// proxyTable holds the proxy connections, oldest first.
type proxyTable struct {
	mutex       sync.Mutex
	connections []*proxyConnection
	// Connections take turns once arrivals is full.
	arrivals chan proxyArrival
}

func (table *proxyTable) find(key proxyKey) *proxyConnection {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if index := slices.IndexFunc(table.connections, func(other *proxyConnection) bool { return other.proxyKey == key }); index >= 0 {
		return table.connections[index]
	}
	return nil
}

// add replaces the connection with the same key, and a guest replaces the oldest guest beyond the limit. Call remove in the end.
func (table *proxyTable) add(ctx context.Context, key proxyKey, isGuest bool) *proxyConnection {
	added := &proxyConnection{proxyKey: key, isGuest: isGuest, unsent: make(chan wire.Packet, proxyQueueCapacity)}
	added.isUnanswered.Capacity = 2 * proxyQueueCapacity // A burst, and the rate until a probe's timeout.
	added.lifetime, added.cancel = context.WithCancel(ctx)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	guestCount := 0
	for index, other := range slices.Backward(table.connections) {
		if other.isGuest && isGuest {
			guestCount++
		}
		if other.proxyKey == key || other.isGuest && guestCount >= maxProxyGuestCount {
			other.cancel()
			table.connections = slices.Delete(table.connections, index, index+1)
		}
	}
	table.connections = append(table.connections, added)
	return added
}

func (table *proxyTable) remove(removed *proxyConnection) {
	removed.cancel()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.connections = slices.DeleteFunc(table.connections, func(other *proxyConnection) bool { return other == removed })
}

// sendProxied takes a packet that uses a proxy connection.
func (transport *Transport) sendProxied(to roster.Index, packet wire.Packet) {
	key := proxyKey{peer: to, isDialed: packet.Probe != nil}
	connection := transport.proxies.find(key)
	if connection == nil && key.isDialed {
		connection = transport.proxies.add(transport.lifetime, key, false)
		transport.goroutines.Go(func() { transport.dialProxy(connection) })
	}
	if connection == nil || len(connection.unsent) == proxyQueueCapacity || !key.isDialed && !connection.takeReplyPermit(packet.ProbeReply) {
		transport.counters.add(PacketsDroppedUnroutable, 1)
		return
	}
	connection.unsent <- packet.AddTag(transport.packets.self, transport.packets.sealer.ComputeTag)
}

// dialProxy keeps a failed connection in the table for a while, so that each further probe does not dial again.
func (transport *Transport) dialProxy(connection *proxyConnection) {
	defer transport.proxies.remove(connection)
	redialAt := time.Now().Add(dialTimeout)
	config := transport.identity.newCheckConfig(connection.peer, proxyProtocol)
	_, _ = transport.callRelay(connection.lifetime, connection.peer, config, func(session *tls.Conn) error {
		_ = session.SetDeadline(time.Now().Add(handshakeTimeout))
		err := session.Handshake()
		if err == nil {
			transport.exchangeProxied(connection, session)
		}
		return err
	})
	_ = wait.Sleep(transport.lifetime, time.Until(redialAt)) // The transport's end needs no wait.
}

func (transport *Transport) answerProxyCall(session *tls.Conn) {
	caller, err := transport.identity.identifyMember(session.ConnectionState())
	if err != nil {
		return
	}
	isGuest := !slices.Contains(gossip.ListCandidates(transport.identity.members.Load(), caller), transport.packets.self)
	connection := transport.proxies.add(transport.lifetime, proxyKey{peer: caller}, isGuest)
	defer transport.proxies.remove(connection)
	transport.exchangeProxied(connection, session)
}

// exchangeProxied runs until either direction fails, or connection is replaced.
func (transport *Transport) exchangeProxied(connection *proxyConnection, session *tls.Conn) {
	_ = session.SetDeadline(time.Time{})
	ctx, cancel := context.WithCancel(connection.lifetime)
	context.AfterFunc(ctx, func() { _ = session.NetConn().Close() })
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		writeProxied(ctx, connection, session)
	})
	transport.readProxied(ctx, connection, session)
	cancel()
	writer.Wait()
}

func writeProxied(ctx context.Context, connection *proxyConnection, session *tls.Conn) {
	var encoded []byte
	for {
		select {
		case <-ctx.Done():
			return
		case packet := <-connection.unsent:
			encoded = wire.AppendPacket(encoded[:0], packet)
		}
		for range len(connection.unsent) {
			encoded = wire.AppendPacket(encoded, <-connection.unsent)
		}
		if _, err := session.Write(encoded); err != nil {
			return
		}
	}
}

// readProxied returns at the first packet that does not belong on connection, or once the roster no longer lists its peer.
func (transport *Transport) readProxied(ctx context.Context, connection *proxyConnection, session *tls.Conn) {
	reader, limiter := bufio.NewReader(session), rate.NewLimiter(proxyPacketRate, proxyQueueCapacity)
	for encoded, state := make([]byte, wire.ProxiedPacketSize), session.ConnectionState(); limiter.Wait(ctx) == nil; {
		_ = session.SetReadDeadline(time.Now().Add(proxy.ConnectionTimeout))
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return
		}
		if _, err := transport.identity.identifyMember(state); err != nil {
			return
		}
		packet, err := wire.ParsePacket(encoded)
		if err != nil || !packet.UsesProxyConnection(connection.peer, transport.packets.self) || connection.isDialed != (packet.ProbeReply != nil) {
			transport.counters.add(PacketsDroppedMalformed, 1)
			return
		}
		select {
		case transport.proxies.arrivals <- proxyArrival{connection, packet}:
		case <-ctx.Done():
		}
	}
}

// receiveProxied passes the packets that have arrived on proxy connections to handler.
func (transport *Transport) receiveProxied(handler Handler) {
	for socket, count := transport.packets, len(transport.proxies.arrivals); count > 0; count-- {
		arrived := <-transport.proxies.arrivals
		if probe := arrived.packet.Probe; probe != nil {
			arrived.connection.isUnanswered.Set(newProbeKey(probe.Nonce, probe.Forwarding), true)
		}
		if arrived.packet.HasFalseTag(socket.self, socket.sealer.ComputeTag) {
			transport.counters.add(DatagramsDroppedUnauthenticated, 1)
		} else {
			handler.HandlePacket(arrived.connection.peer, arrived.packet)
		}
	}
}
