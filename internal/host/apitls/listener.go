package apitls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
)

// handshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
const handshakeRecordType = 0x16

// NewListener returns a listener for an http.Server that accepts both TLS and plain connections from inner.
func NewListener(inner net.Listener, token string) net.Listener {
	return listener{inner, newServerConfig(token)}
}

type listener struct {
	net.Listener
	config *tls.Config
}

// Accept reads nothing, so a silent client delays no other, and the server's ReadHeaderTimeout covers the handshake.
func (listener listener) Accept() (net.Conn, error) {
	socket, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: socket, config: listener.config}, nil
}

// Conn is an accepted connection. Its first Read selects the protocol, and must precede every Write.
// Writes must not be concurrent.
type Conn struct {
	// Conn is the socket. Close sends no TLS alert, which could block on a stalled client.
	net.Conn
	config *tls.Config
	socket *bufferedConn
	stream io.ReadWriter
}

func (connection *Conn) Read(buffer []byte) (int, error) {
	if connection.stream == nil {
		prefix := make([]byte, 1)
		if _, err := io.ReadFull(connection.Conn, prefix); err != nil {
			return 0, err
		}
		connection.socket = &bufferedConn{Conn: connection.Conn, reader: io.MultiReader(bytes.NewReader(prefix), connection.Conn)}
		if connection.stream = connection.socket; prefix[0] == handshakeRecordType {
			connection.stream = tls.Server(connection.socket, connection.config)
		}
	}
	return connection.stream.Read(buffer)
}

func (connection *Conn) Write(data []byte) (int, error) {
	if connection.stream == nil {
		return 0, errors.New("the client has not selected a protocol")
	}
	session, isEncrypted := connection.stream.(*tls.Conn)
	if !isEncrypted {
		return connection.stream.Write(data)
	}
	if err := session.Handshake(); err != nil {
		return 0, err
	}
	// crypto/tls would make a system call for each record of 16 KiB.
	connection.socket.startBuffering()
	size, err := session.Write(data)
	return size, cmp.Or(err, connection.socket.flush())
}

// CloseWrite lets net/http deliver its response to a request whose body it has not read.
func (connection *Conn) CloseWrite() error {
	if socket, isTCP := connection.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// outputBuffers are shared, so that an idle connection holds none.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// bufferedConn reads from reader, which repeats the bytes that were already read from Conn.
type bufferedConn struct {
	net.Conn
	reader io.Reader
	// mutex is needed because TLS also writes while it reads.
	mutex sync.Mutex
	// output collects the writes from startBuffering to flush, and is otherwise nil.
	output *bytes.Buffer
}

func (connection *bufferedConn) Read(buffer []byte) (int, error) {
	return connection.reader.Read(buffer)
}

func (connection *bufferedConn) Write(data []byte) (int, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.output != nil {
		return connection.output.Write(data)
	}
	return connection.Conn.Write(data)
}

func (connection *bufferedConn) startBuffering() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.output = outputBuffers.Get().(*bytes.Buffer)
	connection.output.Reset()
}

func (connection *bufferedConn) flush() error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	_, err := connection.output.WriteTo(connection.Conn)
	outputBuffers.Put(connection.output)
	connection.output = nil
	return err
}
