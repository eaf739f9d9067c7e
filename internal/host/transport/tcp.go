package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"treecast/internal/host/datagram"
)

// MaxSegmentSize keeps TCP's packets within datagram.PathMTU over IPv6. A path with a
// smaller MTU than its end points' often filters the ICMP errors that would reveal it.
const MaxSegmentSize = datagram.PathMTU - 40 - 20

// ListenTCP listens on address, with MaxSegmentSize and without keep-alive probes. It
// retries for a moment if the port is in use, until ctx ends.
func ListenTCP(ctx context.Context, address netip.AddrPort) (*net.TCPListener, error) {
	return listenTCPAs(ctx, address, address)
}

// listenTCPAs is ListenTCP for a listener that its peers dial at advertised.
func listenTCPAs(ctx context.Context, address, advertised netip.AddrPort) (*net.TCPListener, error) {
	if ip := advertised.Addr(); !ip.IsPrivate() && !ip.IsLoopback() {
		advertised = netip.AddrPort{} // Peers reach a public address through routers, whatever the MTU of its subnet.
	}
	config := net.ListenConfig{KeepAlive: -1, Control: func(network, _ string, raw syscall.RawConn) error {
		return configureTCP(network, advertised.String(), raw)
	}}
	config.SetMultipathTCP(false)
	return retryBind(ctx, func() (*net.TCPListener, error) {
		listener, err := config.Listen(ctx, "tcp", net.TCPAddrFromAddrPort(address).String())
		if err != nil {
			return nil, err
		}
		return listener.(*net.TCPListener), nil
	})
}

// NewDialer returns a dialer for TCP with MaxSegmentSize and without keep-alive probes.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, KeepAlive: -1, Control: configureTCP}
}

// configureTCP runs before the handshake, which announces the segment size to the other
// end. One end that supports the option therefore limits both directions.
func configureTCP(network, address string, raw syscall.RawConn) error {
	if parsed, _ := netip.ParseAddrPort(address); parsed.Addr().IsLoopback() || getJumboSubnets().findMTU(parsed.Addr()) > 0 {
		return nil
	}
	return raw.Control(func(socket uintptr) { limitSegmentSize(socket, network) })
}
