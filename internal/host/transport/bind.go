package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// A killed process holds its ports until the kernel has torn it down.
const (
	bindTimeout       = 2 * time.Second
	bindRetryInterval = 50 * time.Millisecond
)

// ListenTCP listens on address, without keep-alive probes. It retries for a
// moment if the port is in use, until ctx ends.
func ListenTCP(ctx context.Context, address netip.AddrPort) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return retryBind(ctx, func() (*net.TCPListener, error) {
		listener, err := config.Listen(ctx, "tcp", net.TCPAddrFromAddrPort(address).String())
		if err != nil {
			return nil, err
		}
		return listener.(*net.TCPListener), nil
	})
}

func retryBind[Socket any](ctx context.Context, bind func() (Socket, error)) (Socket, error) {
	ctx, cancel := context.WithTimeout(ctx, bindTimeout)
	defer cancel()
	for {
		socket, err := bind()
		if !errors.Is(err, errAddressInUse) {
			return socket, err
		}
		if wait.Sleep(ctx, bindRetryInterval) != nil {
			return socket, fmt.Errorf("%w; this node may be running already", err)
		}
	}
}

// chooseListenAddress implements Config.ListenAddress. An invalid IP in the
// result means all interfaces.
func chooseListenAddress(self roster.Member, address netip.AddrPort) netip.AddrPort {
	if !address.IsValid() {
		address = self.Address
		if !address.Addr().IsLoopback() {
			address = netip.AddrPortFrom(netip.Addr{}, address.Port())
		}
	}
	if !self.IsRelay {
		return netip.AddrPortFrom(address.Addr(), 0)
	}
	return address
}
