package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"treecast/internal/roster"
)

const (
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 3 * time.Second
	// maxHandshakeCount bounds the inbound connections that are not authenticated.
	maxHandshakeCount = 64
)

func (transport *Transport) dialLink(peer roster.Index) {
	if link := transport.connectToPeer(peer); link != nil {
		transport.serveLink(link, true)
		return
	}
	transport.counters.add(DialsFailed, 1)
	transport.handler.HandleDialFailure(peer)
}

// connectToPeer returns nil if no link could be established.
func (transport *Transport) connectToPeer(peer roster.Index) *link {
	members := transport.identity.members.Load()
	if _, isRelay := members.RelayRank(peer); !isRelay {
		return nil
	}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	connection, err := dialer.DialContext(transport.lifetime, "tcp", members.Member(peer).Address.String())
	if err != nil {
		return nil
	}
	return transport.authenticatePeer(connection.(*net.TCPConn), tls.Client, transport.identity.newClientConfig(peer))
}

// acceptLinks runs until the listener is closed.
func (transport *Transport) acceptLinks() {
	for {
		connection, err := transport.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(socketErrorDelay)
			continue
		}
		if evicted := transport.handshakes.add(connection); evicted != nil {
			transport.counters.add(HandshakesDroppedOverLimit, 1)
			_ = evicted.Close()
		}
		if !transport.startGoroutine(func() { transport.acceptLink(connection) }) {
			_ = connection.Close()
		}
	}
}

func (transport *Transport) acceptLink(connection *net.TCPConn) {
	link := transport.authenticatePeer(connection, tls.Server, transport.identity.config)
	transport.handshakes.remove(connection)
	if link != nil {
		transport.serveLink(link, false)
	}
}

// authenticatePeer runs the handshake in the role tls.Client or tls.Server. On
// failure it closes connection and returns nil.
func (transport *Transport) authenticatePeer(connection *net.TCPConn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *link {
	stream, err := newStream(connection, &transport.counters)
	if err != nil {
		_ = connection.Close()
		return nil
	}
	ctx, cancel := context.WithTimeout(transport.lifetime, handshakeTimeout)
	defer cancel()
	link := &link{stream: stream, session: role(stream, config), counters: &transport.counters}
	if err = link.session.HandshakeContext(ctx); err == nil {
		link.peer, err = transport.identity.identifyPeer(link.session.ConnectionState())
	}
	if err != nil {
		stream.abortAndWait()
		transport.counters.add(HandshakesFailed, 1)
		if errors.Is(err, errNotMember) {
			transport.counters.add(HandshakesDroppedNonMember, 1)
		}
		return nil
	}
	return link
}

// handshakeSet holds the inbound connections in their handshake, oldest first.
// At its limit it evicts the oldest: if it refused the newest, a few idle
// connections would keep every member out.
type handshakeSet struct {
	mutex       sync.Mutex
	connections []*net.TCPConn
}

func (set *handshakeSet) add(connection *net.TCPConn) (evicted *net.TCPConn) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.connections) == maxHandshakeCount {
		evicted = set.connections[0]
		set.connections = slices.Delete(set.connections, 0, 1)
	}
	set.connections = append(set.connections, connection)
	return evicted
}

func (set *handshakeSet) remove(connection *net.TCPConn) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.connections = slices.DeleteFunc(set.connections, func(other *net.TCPConn) bool { return other == connection })
}
