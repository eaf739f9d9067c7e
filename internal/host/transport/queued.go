package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/host/datagram"
)

// The types in this file give Go's blocking sockets a non-blocking interface, with
// a goroutine and a bounded queue per direction.

const (
	// The queue holds a monitor's heartbeats during its longest tick.
	queuedDatagramCount, maxQueuedDatagramBytes = 8192, 6 << 20
	// maxQueuedDatagramSize exceeds every valid size, so that truncation is detected.
	maxQueuedDatagramSize = datagram.MaxJumboSize + 1
	queuedChunkSize       = 32 << 10
	queuedChunkCount      = 8
)

// queuedDatagramReader drains the kernel's buffer as datagrams arrive.
type queuedDatagramReader struct {
	connection *net.UDPConn
	reads      chan datagramRead
	// byteCount is the size of the datagrams in reads.
	byteCount atomic.Int64
}

func newQueuedDatagramReader(connection *net.UDPConn) *queuedDatagramReader {
	reader := &queuedDatagramReader{connection: connection, reads: make(chan datagramRead, queuedDatagramCount)}
	go reader.fillQueue()
	return reader
}

// fillQueue runs until the socket is closed. No other error ends it, so an ICMP
// error that a platform reports on a read is harmless.
func (reader *queuedDatagramReader) fillQueue() {
	defer close(reader.reads)
	buffer, control := make([]byte, maxReadSize), make([]byte, controlBufferSize)
	for {
		size, controlSize, _, source, err := reader.connection.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(socketErrorDelay)
			continue
		}
		_, local := parseControl(control[:controlSize])
		if size = min(size, maxQueuedDatagramSize); reader.byteCount.Load() < maxQueuedDatagramBytes {
			reader.byteCount.Add(int64(size))
			reader.reads <- datagramRead{datagrams: bytes.Clone(buffer[:size]), route: datagram.Route{Local: local, Remote: source}}
		}
	}
}

func (reader *queuedDatagramReader) readDatagrams() (read datagramRead, exists bool) {
	select {
	case read, exists = <-reader.reads:
		reader.byteCount.Add(-int64(len(read.datagrams)))
	default:
	}
	return read, exists
}

func (reader *queuedDatagramReader) close() {
	_ = reader.connection.Close()
	discardAll(reader.reads)
}

// discardAll unblocks the sender of queue, and returns once that has closed it.
func discardAll[Item any](queue <-chan Item) {
	for isOpen := true; isOpen; {
		_, isOpen = <-queue
	}
}

// queuedStream implements streamSocket. A failed write shows as the end of the input.
type queuedStream struct {
	connection    net.Conn
	input, output chan []byte
	writer        sync.WaitGroup
}

func newQueuedStream(connection net.Conn) *queuedStream {
	stream := &queuedStream{
		connection: connection,
		input:      make(chan []byte, queuedChunkCount),
		output:     make(chan []byte, queuedChunkCount),
	}
	go stream.fillInput()
	stream.writer.Go(stream.drainOutput)
	return stream
}

func (stream *queuedStream) fillInput() {
	defer close(stream.input)
	for buffer := make([]byte, queuedChunkSize); ; {
		size, err := stream.connection.Read(buffer)
		if err != nil {
			return
		}
		stream.input <- bytes.Clone(buffer[:size])
	}
}

func (stream *queuedStream) drainOutput() {
	for chunk := range stream.output {
		if _, err := stream.connection.Write(chunk); err != nil {
			_ = stream.connection.Close()
		}
	}
}

// readAvailable needs a buffer of at least queuedChunkSize.
func (stream *queuedStream) readAvailable(buffer []byte) (size int, err error) {
	for len(buffer)-size >= queuedChunkSize {
		select {
		case chunk, isOpen := <-stream.input:
			if !isOpen {
				return size, io.EOF
			}
			size += copy(buffer[size:], chunk)
		default:
			return size, nil
		}
	}
	return size, nil
}

func (stream *queuedStream) writeAvailable(data []byte) (size int, err error) {
	for size < len(data) && len(stream.output) < cap(stream.output) {
		chunk := bytes.Clone(data[size:min(len(data), size+queuedChunkSize)])
		stream.output <- chunk
		size += len(chunk)
	}
	return size, nil
}

func (stream *queuedStream) close() {
	_ = stream.connection.Close()
	close(stream.output)
	discardAll(stream.input)
	stream.writer.Wait()
}
