package transport

import "net"

// streamSocket is a TCP connection whose methods do not wait for the network.
type streamSocket interface {
	// readAvailable returns 0 and nil if nothing has arrived.
	readAvailable(buffer []byte) (int, error)
	// writeAvailable returns the number of bytes that the socket took.
	writeAvailable(data []byte) (int, error)
	close()
}

// stream is what a TLS session reads and writes: a blocking connection during the
// handshake, and afterwards two buffers that the link exchanges with socket.
type stream struct {
	net.Conn
	counters      *counters
	socket        streamSocket // nil during the handshake
	input, output []byte
}

// noInputError is temporary, so the TLS session keeps a partial record and stays usable.
type noInputError struct{}

func (noInputError) Error() string   { return "no input is available" }
func (noInputError) Timeout() bool   { return true }
func (noInputError) Temporary() bool { return true }

// Read implements net.Conn.
func (stream *stream) Read(data []byte) (size int, err error) {
	if stream.socket == nil {
		size, err = stream.Conn.Read(data)
		stream.counters.add(LinkBytesReceived, size)
		return size, err
	}
	if len(stream.input) == 0 {
		return 0, noInputError{}
	}
	size = copy(data, stream.input)
	stream.input = stream.input[size:]
	return size, nil
}

// Write implements net.Conn. TLS also calls it while reading, to answer the peer.
func (stream *stream) Write(data []byte) (size int, err error) {
	if stream.socket == nil {
		size, err = stream.Conn.Write(data)
		stream.counters.add(LinkBytesSent, size)
		return size, err
	}
	stream.output = append(stream.output, data...)
	return len(data), nil
}
