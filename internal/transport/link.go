package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"treecast/internal/keys"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

const lengthPrefixSize = 4

var errInvalidFrame = errors.New("invalid frame")

// bufferPool lends buffers for the duration of one frame, so idle links hold none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// link is an authenticated connection that carries length-prefixed frames.
type link struct {
	peer     roster.Index
	stream   *stream
	session  *tls.Conn
	counters *counters
	// sendMutex makes concurrent frames take turns at the stream's batch.
	sendMutex sync.Mutex
}

// serveLink delivers the link's events until it is closed.
func (transport *Transport) serveLink(link *link, isOutbound bool) {
	transport.mutex.Lock()
	transport.lastLinkID++
	id := transport.lastLinkID
	transport.links[id] = link
	transport.mutex.Unlock()
	transport.closeIfUnlisted(link) // the roster may have changed since the handshake
	defer context.AfterFunc(transport.lifetime, link.stream.abort)()

	transport.handler.HandleLinkUp(id, link.peer, isOutbound)
	reader := frameReader{source: link.session, network: transport.identity.members.Load().NetworkID()}
	for {
		frame, err := reader.readFrame()
		if err != nil {
			if errors.Is(err, errInvalidFrame) {
				transport.counters.add(LinksClosedInvalidFrame, 1)
			}
			break
		}
		transport.counters.add(FramesReceived, 1)
		transport.handler.HandleFrame(id, frame)
	}

	transport.mutex.Lock()
	delete(transport.links, id)
	transport.mutex.Unlock()
	link.stream.abortAndWait()
	transport.handler.HandleLinkDown(id)
}

// closeIfUnlisted closes a link whose peer was revoked or has a new identity key.
func (transport *Transport) closeIfUnlisted(link *link) {
	if _, err := transport.identity.identifyPeer(link.session.ConnectionState()); err != nil {
		link.stream.abort()
	}
}

// sendFrame passes all TLS records of frame to the kernel in one write.
func (link *link) sendFrame(frame *wire.Frame) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = wire.AppendFrame(append((*buffer)[:0], make([]byte, lengthPrefixSize)...), frame)
	binary.BigEndian.PutUint32(*buffer, uint32(len(*buffer)-lengthPrefixSize))

	link.sendMutex.Lock()
	defer link.sendMutex.Unlock()
	link.stream.beginBatch()
	_, err := link.session.Write(*buffer)
	if flushErr := link.stream.flushBatch(); err != nil || flushErr != nil {
		link.stream.abort()
		return
	}
	link.counters.add(FramesSent, 1)
}

// frameReader splits a byte stream into verified frames.
type frameReader struct {
	source  io.Reader
	network keys.NetworkID
	prefix  [lengthPrefixSize]byte
}

func (reader *frameReader) readFrame() (*wire.Frame, error) {
	if _, err := io.ReadFull(reader.source, reader.prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(reader.prefix[:])
	if size > wire.MaxFrameSize {
		return nil, fmt.Errorf("%w: %d bytes; expected at most %d", errInvalidFrame, size, wire.MaxFrameSize)
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if _, err := io.ReadFull(reader.source, *buffer); err != nil {
		return nil, err
	}
	frame, err := wire.ParseFrame(reader.network, *buffer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidFrame, err)
	}
	return frame, nil
}
