package apitls

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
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
type Conn struct {
	// Conn is the socket. Close sends no TLS alert, which could block on a stalled client.
	net.Conn
	config *tls.Config
	stream io.ReadWriter
}

func (connection *Conn) Read(buffer []byte) (int, error) {
	if connection.stream == nil {
		prefix := make([]byte, 1)
		if _, err := io.ReadFull(connection.Conn, prefix); err != nil {
			return 0, err
		}
		socket := prefixedConn{connection.Conn, io.MultiReader(bytes.NewReader(prefix), connection.Conn)}
		if connection.stream = socket; prefix[0] == handshakeRecordType {
			connection.stream = tls.Server(socket, connection.config)
		}
	}
	return connection.stream.Read(buffer)
}

func (connection *Conn) Write(data []byte) (int, error) {
	if connection.stream == nil {
		return 0, errors.New("the client has not selected a protocol")
	}
	return connection.stream.Write(data)
}

// CloseWrite lets net/http deliver its response to a request whose body it has not read.
func (connection *Conn) CloseWrite() error {
	if socket, isTCP := connection.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// prefixedConn reads from reader, which repeats the bytes that were already read from Conn.
type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (connection prefixedConn) Read(buffer []byte) (int, error) {
	return connection.reader.Read(buffer)
}
