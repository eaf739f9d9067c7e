package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// maxBacklogSize is the most that a link may hold beyond the kernel's buffer.
const maxBacklogSize = 1 << 20

var errBacklogFull = errors.New("link backlog is full")

// stream is a TCP connection whose Write never blocks. Writes go to the kernel on
// the caller's goroutine. Only while the socket is full do they go to a backlog,
// which has its own goroutine for that time.
type stream struct {
	net.Conn
	raw      syscall.RawConn
	reader   io.Reader
	counters *counters
	drainer  sync.WaitGroup

	mutex     sync.Mutex
	isAborted bool
	// batch, if not nil, collects writes until flushBatch.
	batch   *[]byte
	backlog net.Buffers
	// backlogSize includes the bytes that the drainer is writing. The drainer runs
	// exactly while it is not 0.
	backlogSize int
}

func newStream(connection *net.TCPConn, counters *counters) (*stream, error) {
	raw, err := connection.SyscallConn()
	return &stream{Conn: connection, raw: raw, reader: newStreamReader(connection, raw), counters: counters}, err
}

// Read implements net.Conn.
func (stream *stream) Read(data []byte) (int, error) {
	size, err := stream.reader.Read(data)
	stream.counters.add(LinkBytesReceived, size)
	return size, err
}

// Write implements net.Conn. TLS also calls it while reading, to answer the peer.
func (stream *stream) Write(data []byte) (int, error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.batch != nil {
		*stream.batch = append(*stream.batch, data...)
	} else if err := stream.sendOrQueue(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (stream *stream) beginBatch() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.batch = bufferPool.Get().(*[]byte)
	*stream.batch = (*stream.batch)[:0]
}

func (stream *stream) flushBatch() error {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	batch := stream.batch
	stream.batch = nil
	defer bufferPool.Put(batch)
	return stream.sendOrQueue(*batch)
}

// sendOrQueue requires the mutex. It aborts the stream if the backlog overflows.
func (stream *stream) sendOrQueue(data []byte) error {
	if stream.isAborted {
		return net.ErrClosed
	}
	isIdle := stream.backlogSize == 0
	if isIdle {
		writtenSize := writeAvailable(stream.raw, data)
		stream.counters.add(LinkBytesSent, writtenSize)
		data = data[writtenSize:]
	}
	if len(data) == 0 {
		return nil
	}
	if stream.backlogSize+len(data) > maxBacklogSize {
		stream.counters.add(LinksClosedBacklog, 1)
		stream.abortLocked()
		return errBacklogFull
	}
	stream.counters.add(LinkWritesDeferred, 1)
	stream.backlog = append(stream.backlog, bytes.Clone(data))
	stream.backlogSize += len(data)
	if isIdle {
		stream.drainer.Go(stream.drainBacklog)
	}
	return nil
}

func (stream *stream) drainBacklog() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for stream.backlogSize > 0 && !stream.isAborted {
		pending := stream.backlog
		stream.backlog = nil
		stream.mutex.Unlock()
		writtenSize, err := pending.WriteTo(stream.Conn)
		stream.counters.add(LinkBytesSent, int(writtenSize))
		stream.mutex.Lock()
		stream.backlogSize -= int(writtenSize)
		if err != nil {
			stream.abortLocked()
		}
	}
}

// abort closes the connection, which ends a blocked Read. It sends no TLS
// close_notify: the length prefix already exposes a truncated frame.
func (stream *stream) abort() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.abortLocked()
}

func (stream *stream) abortLocked() {
	stream.isAborted, stream.backlog = true, nil
	_ = stream.Close()
}

func (stream *stream) abortAndWait() {
	stream.abort()
	stream.drainer.Wait()
}
