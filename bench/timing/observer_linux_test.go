package timing

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
)

// arrival is a packet of the observed node, with the time at which the kernel received it.
type arrival struct {
	wire.AddressedPacket
	at time.Time
}

// tap holds a member's roster address on loopback, forwards everything to the member's process, and records
// the packets of the observed node. It knows what that member knows, but with the kernel's timestamps.
type tap struct {
	packets  *net.UDPConn
	links    *net.TCPListener
	target   netip.AddrPort
	arrivals []arrival
}

func newTap(b *testing.B, address, target netip.AddrPort) *tap {
	packets, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	requireNoError(b, err)
	links, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	requireNoError(b, err)
	raw, err := packets.SyscallConn()
	requireNoError(b, err)
	requireNoError(b, raw.Control(func(socket uintptr) { err = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }))
	requireNoError(b, err)
	requireNoError(b, packets.SetReadBuffer(4<<20))
	return &tap{packets: packets, links: links, target: target}
}

// forward runs until ctx ends.
func (tap *tap) forward(ctx context.Context, members *roster.Roster, self, observed roster.Index, key keys.TransportPrivate) {
	context.AfterFunc(ctx, func() { _, _ = tap.packets.Close(), tap.links.Close() })
	go tap.forwardLinks()
	_, opener := datagram.NewEndpoint(members, self, key)
	for buffer, control := make([]byte, 1<<16), make([]byte, 64); ; {
		size, _, _, _, err := tap.packets.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return
		}
		_, _ = tap.packets.WriteToUDPAddrPort(buffer[:size], tap.target) // A datagram may be lost.
		timespec := control[unix.CmsgLen(0):]
		at := time.Unix(int64(binary.NativeEndian.Uint64(timespec)), int64(binary.NativeEndian.Uint64(timespec[8:])))
		if from, encoded, _ := opener.Open(at, datagram.Route{}, buffer[:size]); encoded != nil && from == observed {
			if packet, err := wire.ParsePacket(encoded); err == nil {
				tap.arrivals = append(tap.arrivals, arrival{wire.AddressedPacket{To: self, Packet: packet}, at})
			}
		}
	}
}

func (tap *tap) forwardLinks() {
	for {
		inbound, err := tap.links.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", tap.target.String())
		if err != nil {
			_ = inbound.Close()
			continue
		}
		closeBoth := sync.OnceFunc(func() { _, _ = inbound.Close(), outbound.Close() })
		for _, ends := range [][2]net.Conn{{inbound, outbound}, {outbound, inbound}} {
			go func() {
				defer closeBoth()
				_, _ = io.Copy(ends[0], ends[1])
			}()
		}
	}
}

// observerNonce marks the probes of sendProbes.
const observerNonce = 0x0b5e_7fe7

// sendProbes keeps a probe waiting for each poll of the node at target, until ctx ends.
func (tap *tap) sendProbes(ctx context.Context, sealer *datagram.Sealer, observed roster.Index, target netip.AddrPort) {
	probe := wire.AppendPacket(nil, wire.Packet{Probe: &wire.Probe{Nonce: observerNonce}})
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if sealed, _, err := sealer.Seal(observed, probe); err == nil {
			_, _ = tap.packets.WriteToUDPAddrPort(sealed, target)
		}
	}
}
