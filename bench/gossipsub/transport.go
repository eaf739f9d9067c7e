package main

import (
	"errors"
	"fmt"

	"github.com/libp2p/go-libp2p"
	mplex "github.com/libp2p/go-libp2p-mplex"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/prometheus/procfs"
	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"
)

var (
	tcpOption = libp2p.ChainOptions(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()))
	tlsOption = libp2p.Security(libp2ptls.ID, libp2ptls.New)
	// transports has the values of Settings.Transport.
	transports = map[string]libp2p.Option{
		"tls-yamux":   libp2p.ChainOptions(tcpOption, tlsOption),
		"tls-mplex":   libp2p.ChainOptions(tcpOption, tlsOption, libp2p.Muxer(mplex.ID, mplex.DefaultTransport)),
		"noise-yamux": libp2p.ChainOptions(tcpOption, libp2p.Security(noise.ID, noise.New)),
		"quic":        libp2p.ChainOptions(libp2p.ListenAddrStrings("/ip4/127.0.0.1/udp/0/quic-v1"), libp2p.Transport(libp2pquic.NewTransport)),
	}
)

// listTCPSockets returns this process's TCP sockets by file descriptor.
func listTCPSockets() (map[int]*unix.TCPInfo, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil {
		return nil, fmt.Errorf("list file descriptors: %w", err)
	}
	sockets := map[int]*unix.TCPInfo{}
	for _, descriptor := range descriptors {
		// The call fails for every descriptor that is not a TCP socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sockets[int(descriptor)] = info
		}
	}
	return sockets, nil
}

// Traffic covers a process's open connections.
type Traffic struct {
	TCPSocketCount int
	// ReceivedBytes, like Treecast's counters, includes encryption and excludes IP, TCP and UDP headers.
	ReceivedBytes uint64
}

func readTraffic(connections []network.Conn) (traffic Traffic, err error) {
	for _, connection := range connections {
		if quicConnection := (*quic.Conn)(nil); connection.As(&quicConnection) {
			traffic.ReceivedBytes += quicConnection.ConnectionStats().BytesReceived
		}
	}
	sockets, err := listTCPSockets()
	for _, info := range sockets {
		traffic.ReceivedBytes += info.Bytes_received
	}
	traffic.TCPSocketCount = len(sockets)
	return traffic, err
}

// enableNagle clears TCP_NODELAY on the open sockets. go-libp2p has no option for it.
func enableNagle() error {
	sockets, err := listTCPSockets()
	for descriptor := range sockets {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 0))
	}
	return err
}
