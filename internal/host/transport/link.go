package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	lengthPrefixSize = 4
	// maxBacklogSize is the most that a link may hold beyond the kernel's buffer.
	maxBacklogSize = 1 << 20
	// A socket takes little at once, so a link that drains over bulkBacklogSize, as of the directories' index, is written again after bulkWriteInterval.
	bulkBacklogSize   = 64 << 10
	bulkWriteInterval = time.Millisecond
	// linkReadSize is the most that one call of Receive reads from one link. It holds a full frame of bodies.
	linkReadSize = 256 << 10
	// maxRecordSize is the plaintext of the largest TLS record.
	maxRecordSize = 16 << 10
	// maxArrivalCount frames, or maxArrivalBodyCount bodies, are verified and delivered
	// before the next link is read, which bounds memory.
	maxArrivalCount, maxArrivalBodyCount = 256, 128
)

var errInvalidFrame = errors.New("invalid frame")

// link is an authenticated connection that carries length-prefixed frames.
type link struct {
	id         wire.LinkID
	peer       roster.Index
	isOutbound bool
	stream     *stream
	session    *tls.Conn
	counters   *counters
	// hasInput: the socket or the session may hold bytes.
	hasInput bool
	isClosed bool
	// isBlocked is the last value of Handler.HandleLinkBlocked.
	isBlocked bool
	// partial is the start of a frame whose end has not arrived.
	partial []byte
	unsent  []*wire.Frame
}

// linkBuffers are shared by all links, so that they stay in the processor's cache
// and an idle link holds none.
type linkBuffers struct {
	plaintext, ciphertext []byte
	bodies                []*message.Message
}

// arrival is a frame whose signatures are not yet verified, or the end of a link
// if frame is nil.
type arrival struct {
	link  *link
	frame *wire.Frame
}

// receiveFrames reads every link once, and reports those that have closed.
func (transport *Transport) receiveFrames(handler Handler) (hasMore bool) {
	network, buffers := transport.identity.members.Load().NetworkID(), &transport.buffers
	transport.poller.markInput(transport.links)
	for _, link := range transport.links {
		if !link.hasInput || link.isClosed {
			continue
		}
		plaintext, isFull, readErr := link.readPlaintext(buffers)
		remaining, err := splitFrames(network, plaintext, func(frame *wire.Frame) {
			transport.arrivals = append(transport.arrivals, arrival{link, frame})
			buffers.bodies = append(buffers.bodies, frame.ListBodies()...)
		})
		link.keepPartial(plaintext, remaining)
		if err != nil {
			transport.counters.add(LinksClosedInvalidFrame, 1)
		}
		if link.isOutbound && errors.Is(err, extension.ErrUpgradeRequired) {
			transport.newerNeighbors.add(link.peer)
		}
		if err != nil || readErr != nil {
			transport.arrivals = append(transport.arrivals, arrival{link: link})
		}
		if hasMore = hasMore || isFull; len(transport.arrivals) >= maxArrivalCount || len(buffers.bodies) >= maxArrivalBodyCount {
			transport.deliverArrivals(handler)
		}
	}
	transport.deliverArrivals(handler)
	for index := 0; index < len(transport.links); index++ {
		if link := transport.links[index]; link.isClosed {
			transport.links, index = slices.Delete(transport.links, index, index+1), index-1
			handler.HandleLinkDown(link.id)
		}
	}
	return hasMore
}

// deliverArrivals verifies the bodies of all links in one batch, and frame by frame
// only to find the links that made it fail.
func (transport *Transport) deliverArrivals(handler Handler) {
	isValid := message.Verify(transport.buffers.bodies...) == nil
	for _, arrived := range transport.arrivals {
		switch {
		case arrived.link.isClosed:
		case arrived.frame == nil:
			arrived.link.close()
		case !isValid && message.Verify(arrived.frame.ListBodies()...) != nil:
			transport.counters.add(LinksClosedInvalidFrame, 1)
			arrived.link.close()
		default:
			transport.counters.add(FramesReceived, 1)
			handler.HandleFrame(arrived.link.id, arrived.frame)
		}
	}
	transport.arrivals, transport.buffers.bodies = clearList(transport.arrivals), clearList(transport.buffers.bodies)
}

// clearList empties list, and keeps its capacity but not its references.
func clearList[Item any](list []Item) []Item { return slices.Delete(list, 0, len(list)) }

// readPlaintext returns link.partial followed by what has arrived, which is valid
// even with an error. isFull says that the socket may hold more.
func (link *link) readPlaintext(buffers *linkBuffers) (plaintext []byte, isFull bool, err error) {
	buffers.ciphertext = slices.Grow(buffers.ciphertext[:0], linkReadSize)
	size, socketErr := link.stream.socket.readAvailable(buffers.ciphertext[:linkReadSize])
	link.counters.add(LinkBytesReceived, size)
	link.stream.input, link.hasInput = buffers.ciphertext[:size], false
	if plaintext = link.partial; len(plaintext) == 0 {
		buffers.plaintext = slices.Grow(buffers.plaintext[:0], linkReadSize+2*maxRecordSize)
		plaintext = buffers.plaintext
	}
	for err == nil {
		plaintext = slices.Grow(plaintext, len(link.stream.input)+1)
		var readSize int
		readSize, err = link.session.Read(plaintext[len(plaintext):cap(plaintext)])
		plaintext = plaintext[:len(plaintext)+readSize]
	}
	if errors.Is(err, noInputError{}) {
		err = socketErr
	}
	return plaintext, size > linkReadSize-queuedChunkSize, err
}

// keepPartial stores remaining, the end of the last result of readPlaintext. A frame
// that arrives in many pieces is not copied again for each.
func (link *link) keepPartial(plaintext, remaining []byte) {
	if len(link.partial) > 0 && len(remaining) == len(plaintext) {
		link.partial = plaintext
	} else {
		link.partial = append([]byte(nil), remaining...)
	}
}

// splitFrames visits the complete frames at the start of data, and returns the rest.
func splitFrames(network keys.NetworkID, data []byte, visit func(*wire.Frame)) (remaining []byte, err error) {
	for len(data) >= lengthPrefixSize {
		size := binary.BigEndian.Uint32(data)
		if size > wire.MaxFrameSize {
			return nil, fmt.Errorf("%w: %d bytes; expected at most %d", errInvalidFrame, size, wire.MaxFrameSize)
		}
		end := lengthPrefixSize + int(size)
		if len(data) < end {
			break
		}
		frame, err := wire.ParseUnverifiedFrame(network, data[lengthPrefixSize:end])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalidFrame, err)
		}
		visit(frame)
		data = data[end:]
	}
	return data, nil
}

// reportBlockedLinks first retries the writes, so that no link idles until the next call. It reports whether one drains a bulk backlog.
func (transport *Transport) reportBlockedLinks(handler Handler) (isDraining bool) {
	for _, link := range transport.links {
		if size := len(link.stream.output); size > 0 {
			link.flush(&transport.buffers)
			isDraining = isDraining || size > bulkBacklogSize && len(link.stream.output) < size
		}
		if isBlocked := len(link.stream.output) > 0; isBlocked != link.isBlocked && !link.isClosed {
			link.isBlocked = isBlocked
			handler.HandleLinkBlocked(link.id, isBlocked)
		}
	}
	return isDraining
}

// flush encrypts the unsent frames together, and writes them after the backlog.
func (link *link) flush(buffers *linkBuffers) {
	stream := link.stream
	if link.isClosed || len(link.unsent) == 0 && len(stream.output) == 0 {
		return
	}
	hasBacklog := len(stream.output) > 0
	if !hasBacklog {
		stream.output = buffers.ciphertext[:0]
	}
	err := link.encryptUnsent(buffers)
	if !hasBacklog {
		buffers.ciphertext = stream.output
	}
	var size int
	if err == nil {
		size, err = stream.socket.writeAvailable(stream.output)
		link.counters.add(LinkBytesSent, size)
	}
	switch stream.output = stream.output[size:]; {
	case err != nil:
		link.close()
	case len(stream.output) == 0:
		stream.output = nil
	case len(stream.output) > maxBacklogSize:
		link.counters.add(LinksClosedBacklog, 1)
		link.close()
	case !hasBacklog:
		link.counters.add(LinkWritesDeferred, 1)
		stream.output = bytes.Clone(stream.output)
	}
}

func (link *link) encryptUnsent(buffers *linkBuffers) error {
	plaintext := buffers.plaintext[:0]
	for _, frame := range link.unsent {
		start := len(plaintext)
		plaintext = wire.AppendFrame(binary.BigEndian.AppendUint32(plaintext, 0), frame)
		binary.BigEndian.PutUint32(plaintext[start:], uint32(len(plaintext)-start-lengthPrefixSize))
	}
	link.counters.add(FramesSent, len(link.unsent))
	buffers.plaintext, link.unsent = plaintext, clearList(link.unsent)
	_, err := link.session.Write(plaintext)
	return err
}

// close sends no TLS close_notify: the length prefix already exposes a truncated frame.
func (link *link) close() {
	if !link.isClosed {
		link.isClosed, link.stream.output = true, nil
		link.stream.socket.close()
	}
}
