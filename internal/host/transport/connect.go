package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"treecast/internal/format/roster"
)

const (
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 3 * time.Second
	// maxHandshakeCount bounds the inbound connections that are not authenticated.
	maxHandshakeCount = 64
)

// handshakeOutcome is a new link, or a failed dial if link is nil.
type handshakeOutcome struct {
	link       *link
	peer       roster.Index
	isOutbound bool
}

func (outcome handshakeOutcome) discard() {
	if outcome.link != nil {
		outcome.link.close()
	}
}

func (transport *Transport) publishOutcome(outcome handshakeOutcome) {
	select {
	case transport.outcomes <- outcome:
	case <-transport.lifetime.Done():
		outcome.discard()
	}
}

func (transport *Transport) applyOutcome(handler Handler, outcome handshakeOutcome) {
	link := outcome.link
	if link == nil {
		transport.counters.add(DialsFailed, 1)
		handler.HandleDialFailure(outcome.peer)
		return
	}
	transport.lastLinkID++
	link.isOutbound = outcome.isOutbound
	link.id, transport.links = transport.lastLinkID, append(transport.links, link)
	if transport.poller.add(link) != nil {
		link.close()
	}
	transport.closeIfUnlisted(link) // the roster may have changed since the handshake
	handler.HandleLinkUp(link.id, outcome.peer, outcome.isOutbound)
}

// closeIfUnlisted closes a link whose peer was revoked or has a new identity key.
func (transport *Transport) closeIfUnlisted(link *link) {
	if _, err := transport.identity.identifyPeer(link.session.ConnectionState()); err != nil {
		link.close()
	}
}

// connectToPeer returns nil if no link could be established.
func (transport *Transport) connectToPeer(peer roster.Index) *link {
	members := transport.identity.members.Load()
	if !members.IsPublicRelay(peer) {
		return nil
	}
	connection, err := NewDialer(dialTimeout).DialContext(transport.lifetime, "tcp", members.Member(peer).Address.String())
	if err != nil {
		return nil
	}
	config := transport.identity.newClientConfig(peer, transport.identity.protocol)
	return transport.authenticatePeer(connection.(*net.TCPConn), tls.Client, config)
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
		transport.goroutines.Go(func() { transport.acceptLink(connection) })
	}
}

func (transport *Transport) acceptLink(connection *net.TCPConn) {
	link := transport.authenticatePeer(connection, tls.Server, transport.identity.config)
	if !transport.handshakes.remove(connection) && link != nil {
		link.close() // evicted as it finished
	} else if link != nil {
		transport.publishOutcome(handshakeOutcome{link: link, peer: link.peer})
	}
}

// authenticatePeer runs the handshake in the role tls.Client or tls.Server. On
// failure, or after it has answered a check or port test, it closes connection and returns nil.
func (transport *Transport) authenticatePeer(connection *net.TCPConn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *link {
	ctx, cancel := context.WithTimeout(transport.lifetime, handshakeTimeout)
	defer cancel()
	stream := &stream{Conn: connection, counters: &transport.counters}
	link := &link{stream: stream, session: role(stream, config), counters: &transport.counters, hasInput: true}
	err := link.session.HandshakeContext(ctx)
	if answerCall := transport.findCallHandler(link.session.ConnectionState().NegotiatedProtocol); err == nil && answerCall != nil {
		defer connection.Close()
		defer context.AfterFunc(transport.lifetime, func() { _ = connection.Close() })()
		answerCall(link.session)
		return nil
	}
	if err == nil {
		link.peer, err = transport.identity.identifyPeer(link.session.ConnectionState())
	}
	if err == nil {
		stream.socket, err = newStreamSocket(connection)
	}
	if err != nil {
		_ = connection.Close()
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

// remove returns false if connection has been evicted.
func (set *handshakeSet) remove(connection *net.TCPConn) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	count := len(set.connections)
	set.connections = slices.DeleteFunc(set.connections, func(other *net.TCPConn) bool { return other == connection })
	return len(set.connections) < count
}
