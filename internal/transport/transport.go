// Package transport connects a node to its peers: one UDP socket for packets,
// and mutual TLS 1.3 links over TCP for frames. docs/transport.md specifies both.
//
// No sending method waits for the network, and none calls the Handler, so the
// Handler may call them while it holds its own lock.
package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"treecast/internal/keys"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

// Handler receives the transport's events, each on the goroutine that read it.
// Calls for one link are sequential: HandleLinkUp, its frames, HandleLinkDown.
// All others are concurrent.
type Handler interface {
	HandlePacket(from roster.Index, packet wire.Packet)
	HandleLinkUp(link wire.LinkID, peer roster.Index, isOutbound bool)
	HandleDialFailure(peer roster.Index)
	HandleFrame(link wire.LinkID, frame *wire.Frame)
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
}

// Transport is a member's sockets. Its methods are safe for concurrent use.
type Transport struct {
	handler  Handler
	counters counters
	packets  *packetSocket
	listener *net.TCPListener // nil unless the member is a relay
	identity *linkIdentity

	// lifetime ends at Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	handshakes handshakeSet

	mutex      sync.Mutex
	links      map[wire.LinkID]*link
	lastLinkID wire.LinkID
}

// Listen binds the member's sockets. It retries for a moment if a port is in
// use, until ctx ends. Call Start next, and Close in the end.
func Listen(ctx context.Context, config Config) (*Transport, error) {
	identity, err := newLinkIdentity(config)
	if err != nil {
		return nil, err
	}
	transport := &Transport{identity: identity, links: map[wire.LinkID]*link{}}
	self := config.Roster.Member(config.Self)
	address := chooseListenAddress(self, config.ListenAddress)
	connection, err := retryBind(ctx, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	})
	if err != nil {
		return nil, fmt.Errorf("bind the peer address: %w", err)
	}
	if transport.packets, err = newPacketSocket(connection, config, &transport.counters); err == nil && self.IsRelay {
		transport.listener, err = ListenTCP(ctx, address)
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("bind the peer address: %w", err)
	}
	transport.lifetime, transport.cancel = context.WithCancel(context.Background())
	return transport, nil
}

// Start begins to deliver events to handler. It must precede every other method
// but SetRoster and Close.
func (transport *Transport) Start(handler Handler) {
	transport.handler = handler
	transport.startGoroutine(func() { transport.packets.receivePackets(handler) })
	if transport.listener != nil {
		transport.startGoroutine(transport.acceptLinks)
	}
}

// SetRoster makes all traffic follow members, and closes the links of peers that it
// no longer lists. The local member's keys, port and parity_fragments must stay.
func (transport *Transport) SetRoster(members *roster.Roster) {
	transport.identity.members.Store(members)
	transport.packets.members.Store(members)
	transport.packets.sealer.SetRoster(members)
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for _, link := range transport.links {
		transport.closeIfUnlisted(link)
	}
}

// SendPacket sends packet to a member, or counts it as dropped.
func (transport *Transport) SendPacket(to roster.Index, packet wire.Packet) {
	transport.packets.sendPacket(to, packet)
}

// SendFrame sends frame after all earlier frames of the link. It ignores a link
// that is down, and closes one that has failed or is too far behind.
func (transport *Transport) SendFrame(id wire.LinkID, frame *wire.Frame) {
	if link := transport.getLink(id); link != nil {
		link.sendFrame(frame)
	}
}

// CloseLink closes a link and discards what the kernel has not taken yet. Frames
// that were already read may still precede its HandleLinkDown.
func (transport *Transport) CloseLink(id wire.LinkID) {
	if link := transport.getLink(id); link != nil {
		link.stream.abort()
	}
}

// Dial starts to connect to a relay. Unless the transport is closed, exactly one
// of HandleLinkUp and HandleDialFailure follows.
func (transport *Transport) Dial(peer roster.Index) {
	transport.startGoroutine(func() { transport.dialLink(peer) })
}

// GetCounts returns the current value of every counter.
func (transport *Transport) GetCounts() Counts { return transport.counters.load() }

// Close closes all sockets and waits for the last call of the Handler to return.
func (transport *Transport) Close() {
	transport.mutex.Lock()
	transport.cancel()
	transport.mutex.Unlock()
	_ = transport.packets.connection.Close()
	if transport.listener != nil {
		_ = transport.listener.Close()
	}
	transport.goroutines.Wait()
}

// startGoroutine runs function unless the transport is closed.
func (transport *Transport) startGoroutine(function func()) bool {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	isOpen := transport.lifetime.Err() == nil
	if isOpen {
		transport.goroutines.Go(function)
	}
	return isOpen
}

func (transport *Transport) getLink(id wire.LinkID) *link {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	return transport.links[id]
}

// socketErrorDelay keeps a persistent read or accept error from using a whole core.
const socketErrorDelay = 10 * time.Millisecond
