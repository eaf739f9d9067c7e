package transport

import (
	"context"
	"crypto/subtle"
	"errors"
	"net"
	"net/netip"

	"treecast/internal/host/datagram"
)

const (
	// EchoRequestMarker is the first byte of a request, and no wire version. Echo.Token follows it.
	EchoRequestMarker = 0
	echoReplyMarker   = 0xff
)

// Echo makes the operator's node return the datagrams with which a joining desk tests UDP, because that desk is in no
// roster yet. Only the first byte differs, so that nothing is amplified and no reply is a request. The zero value returns none.
type Echo struct {
	// Address is the node's address for peers.
	Address netip.AddrPort
	Token   []byte
}

// convertToReply reports whether received was a request.
func (echo Echo) convertToReply(received []byte) bool {
	size := len(echo.Token)
	if size == 0 || len(received) <= size || received[0] != EchoRequestMarker || subtle.ConstantTimeCompare(received[1:1+size], echo.Token) == 0 {
		return false
	}
	received[0] = echoReplyMarker
	return true
}

// Serve answers for a node that has no Transport yet, until ctx ends. listenAddress is that of Config. It leaves a failure to bind for Listen to report.
func (echo Echo) Serve(ctx context.Context, listenAddress netip.AddrPort) {
	if len(echo.Token) == 0 {
		return
	}
	if !listenAddress.IsValid() && IsLocalIP(echo.Address.Addr()) {
		listenAddress = echo.Address
	} else if !listenAddress.IsValid() {
		listenAddress = netip.AddrPortFrom(netip.Addr{}, echo.Address.Port())
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listenAddress))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for received := make([]byte, datagram.MaxSize); ; {
		size, source, err := socket.ReadFromUDPAddrPort(received)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil && echo.convertToReply(received[:size]) {
			_, _ = socket.WriteToUDPAddrPort(received[:size], source)
		}
	}
}
