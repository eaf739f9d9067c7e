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
		// Where the socket cannot select a source for each datagram, only binding does.
		if ip := address.Addr(); !ip.IsLoopback() && (canSelectSource || !self.IsListening() || !IsLocalIP(ip)) {
			address = netip.AddrPortFrom(netip.Addr{}, address.Port())
		}
	}
	if !self.IsListening() {
		return netip.AddrPortFrom(address.Addr(), 0)
	}
	return address
}

// IsLocalIP reports whether this host can send from ip. It sends nothing.
func IsLocalIP(ip netip.Addr) bool {
	// Binding alone succeeds for any address on a host with net.ipv4.ip_nonlocal_bind.
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: ip.AsSlice()}, &net.UDPAddr{IP: ip.AsSlice(), Port: 1})
	return err == nil && socket.Close() == nil
}
