// Package transport connects a node to its peers: one UDP socket for packets,
// and mutual TLS 1.3 links over TCP for frames. docs/wire-format.md specifies both.
//
// Nothing arrives by itself: the owner calls Receive at short intervals, and Flush
// after it has sent frames. A wake-up costs more than the work for one datagram or
// frame, so one wake-up serves all that have arrived (journal/node-cost.md).
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Handler receives the events of a call of Receive. It may call the sending methods.
// The events of one link are HandleLinkUp, its frames, and HandleLinkDown.
type Handler interface {
	HandlePacket(from roster.Index, packet wire.Packet)
	HandleLinkUp(link wire.LinkID, peer roster.Index, isOutbound bool)
	HandleDialFailure(peer roster.Index)
	HandleFrame(link wire.LinkID, frame *wire.Frame)
	// HandleLinkBlocked reports each change of whether the kernel refuses further bytes of a link.
	HandleLinkBlocked(link wire.LinkID, isBlocked bool)
	HandleLinkDown(link wire.LinkID)
}

// Config identifies the local member.
type Config struct {
	Roster *roster.Roster
	Self   roster.Index
	Keys   keys.MemberPrivate
	// ListenAddress overrides the address to bind. By default a relay binds its
	// roster port, on its roster IP if that is loopback and otherwise on all
	// interfaces. A member that is not a relay always gets an ephemeral port.
	ListenAddress netip.AddrPort
	Echo          Echo
}

// Transport is a member's sockets. No method but Close and CheckRelay waits. Only GetCounts and
// the methods that say so may be called concurrently with another method.
type Transport struct {
	counters counters
	packets  *packetSocket
	listener *net.TCPListener // nil unless the member is a relay
	identity *linkIdentity
	// isStorageFailing is nil before SetStorageCheck.
	isStorageFailing atomic.Pointer[func() bool]
	// handleOperator is nil before SetOperatorHandler.
	handleOperator func(*tls.Conn)
	// handleArchive is nil before SetArchiveHandler.
	handleArchive func(caller roster.Index, session net.Conn)

	// lifetime ends at Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	handshakes handshakeSet
	notes      noteTable
	proxies    proxyTable
	// portTestCount counts the running port tests that other members have requested.
	portTestCount atomic.Int32
	// newerNeighbors were dialed, and sent an unknown critical field.
	newerNeighbors peerSet
	// outcomes carries the results of dials and inbound handshakes to Receive.
	outcomes chan handshakeOutcome

	links      []*link
	lastLinkID wire.LinkID
	poller     *poller
	buffers    linkBuffers
	arrivals   []arrival
}

// Listen binds the member's sockets. It retries for a moment if a port is in
// use, until ctx ends. Call Close in the end.
func Listen(ctx context.Context, config Config) (*Transport, error) {
	identity, err := newLinkIdentity(config)
	if err != nil {
		return nil, err
	}
	transport := &Transport{identity: identity, outcomes: make(chan handshakeOutcome, maxHandshakeCount)}
	transport.proxies.arrivals = make(chan proxyArrival, proxyQueueCapacity)
	self := config.Roster.Member(config.Self)
	address := chooseListenAddress(self, config.ListenAddress)
	connection, err := retryBind(ctx, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	})
	if err != nil {
		return nil, fmt.Errorf("bind the peer address: %w", err)
	}
	if transport.packets, err = newPacketSocket(connection, config, &transport.counters); err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("set up the peer socket: %w", err)
	}
	if self.IsListening() {
		if transport.listener, err = listenTCPAs(ctx, address, self.Address); err != nil {
			transport.packets.close()
			return nil, fmt.Errorf("bind the peer address: %w", err)
		}
	}
	transport.lifetime, transport.cancel = context.WithCancel(context.Background())
	if transport.poller, err = newPoller(); err != nil {
		transport.Close()
		return nil, fmt.Errorf("create the link poller: %w", err)
	}
	return transport, nil
}

// Start begins to accept links.
func (transport *Transport) Start() {
	if transport.listener != nil {
		transport.goroutines.Go(transport.acceptLinks)
	}
}

// Receive passes what has arrived to handler, and returns the longest time until its
// next call. It bounds its work, and returns 0 if it may have left input.
func (transport *Transport) Receive(handler Handler) (maxWait time.Duration) {
	// Packets come first, because probes measure time.
	maxWait = transport.ReceivePackets(handler)
	for range len(transport.outcomes) {
		transport.applyOutcome(handler, <-transport.outcomes)
	}
	if transport.reportBlockedLinks(handler) {
		maxWait = min(maxWait, bulkWriteInterval)
	}
	if hasMore := transport.receiveFrames(handler); hasMore {
		return 0
	}
	return maxWait
}

// ReceivePackets is Receive without the links.
func (transport *Transport) ReceivePackets(handler Handler) (maxWait time.Duration) {
	transport.receiveProxied(handler)
	return transport.packets.receivePackets(handler)
}

// SetRoster makes all traffic follow members, and closes the links of peers that it
// no longer lists. The local member's keys, port and parity_fragments must stay.
func (transport *Transport) SetRoster(members *roster.Roster) {
	transport.identity.members.Store(members)
	transport.packets.setRoster(members)
	for _, link := range transport.links {
		transport.closeIfUnlisted(link)
	}
}

// SendPacket sends packet to a member, or counts it as dropped. A cell may wait for the next Flush.
func (transport *Transport) SendPacket(to roster.Index, packet wire.Packet) {
	if packet.Cell != nil && packet.Cell.Layer == 1 {
		transport.counters.add(RootCellsSent, 1)
	}
	if packet.UsesProxyConnection(transport.packets.self, to) {
		transport.sendProxied(to, packet)
		return
	}
	transport.packets.sendPacket(to, packet)
}

// SendFrame queues frame for the next Flush. It ignores a link that is down.
func (transport *Transport) SendFrame(id wire.LinkID, frame *wire.Frame) {
	if link := transport.findLink(id); link != nil {
		link.unsent = append(link.unsent, frame)
	}
}

// Flush passes each link's queued frames to the kernel in one write. It closes a
// link that has failed or is too far behind.
func (transport *Transport) Flush() {
	transport.packets.sendBundle()
	for _, link := range transport.links {
		link.flush(&transport.buffers)
	}
}

// CloseLink flushes and closes a link, and discards what the kernel has not taken.
func (transport *Transport) CloseLink(id wire.LinkID) {
	if link := transport.findLink(id); link != nil {
		link.flush(&transport.buffers)
		link.close()
	}
}

// Dial starts to connect to a relay. Unless the transport is closed, exactly one
// of HandleLinkUp and HandleDialFailure follows.
func (transport *Transport) Dial(peer roster.Index) {
	transport.goroutines.Go(func() {
		transport.publishOutcome(handshakeOutcome{link: transport.connectToPeer(peer), peer: peer, isOutbound: true})
	})
}

// GetCounts returns the current value of every counter.
func (transport *Transport) GetCounts() Counts { return transport.counters.load() }

// Close closes all sockets. Only Close and GetCounts may be called afterwards.
func (transport *Transport) Close() {
	if transport.lifetime.Err() != nil {
		return
	}
	transport.cancel()
	transport.packets.close()
	transport.poller.close()
	if transport.listener != nil {
		_ = transport.listener.Close()
	}
	transport.goroutines.Wait()
	for range len(transport.outcomes) {
		(<-transport.outcomes).discard()
	}
	for _, link := range transport.links {
		link.close()
	}
}

func (transport *Transport) findLink(id wire.LinkID) *link {
	for _, link := range transport.links {
		if link.id == id {
			return link
		}
	}
	return nil
}

// socketErrorDelay keeps a persistent read or accept error from using a whole core.
const socketErrorDelay = 10 * time.Millisecond
