package deviceserver

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// socketBufferSize replaces the kernel's several megabytes in each direction.
const socketBufferSize = 128 << 10

// connection is an accepted socket, which stays in table until it is closed.
type connection struct {
	*net.TCPConn
	table   *connectionTable
	address netip.Prefix
	// isProtected: a paired device's request is in progress. table.mutex guards it.
	isProtected bool
}

func (accepted *connection) Close() error {
	accepted.table.mutex.Lock()
	accepted.table.open = slices.DeleteFunc(accepted.table.open, func(other *connection) bool { return other == accepted })
	accepted.table.mutex.Unlock()
	return accepted.TCPConn.Close()
}

// connectionTable has at most maxConnectionCount connections. A full table replaces one instead of refusing, so idle sockets lock nobody out.
type connectionTable struct {
	mutex sync.Mutex
	// open is oldest first.
	open []*connection
}

// addConnection returns the connection that the caller must close, or nil: the oldest unprotected one of the address that has the most.
func (table *connectionTable) addConnection(added *connection) (evicted *connection) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.open = append(table.open, added); len(table.open) <= maxConnectionCount {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(table.open), func(open *connection) bool { return open.isProtected })
	countByAddress := map[netip.Prefix]int{}
	for _, candidate := range candidates {
		countByAddress[candidate.address]++
	}
	return slices.MaxFunc(candidates, func(a, b *connection) int { return countByAddress[a.address] - countByAddress[b.address] })
}

// protectConnection keeps protected from being replaced until release is called.
func (table *connectionTable) protectConnection(protected *connection) (release func()) {
	setProtected := func(isProtected bool) {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		protected.isProtected = isProtected
	}
	setProtected(true)
	return func() { setProtected(false) }
}

// limitedListener accepts from a TCP listener into table.
type limitedListener struct {
	net.Listener
	table *connectionTable
	// handshakes is nil behind a proxy, whose connections are cheap and all have one address.
	handshakes *handshakeLimiter
}

func (listener limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := listener.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{TCPConn: socket.(*net.TCPConn), table: listener.table, address: getClientPrefix(socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())}
		if listener.handshakes != nil && !listener.handshakes.allowHandshake(accepted.address) {
			_ = socket.Close()
			continue
		}
		_, _ = accepted.SetWriteBuffer(socketBufferSize), accepted.SetReadBuffer(socketBufferSize) // They fail only for a closed connection.
		if evicted := listener.table.addConnection(accepted); evicted != nil {
			_ = evicted.Close()
		}
		return accepted, nil
	}
}
