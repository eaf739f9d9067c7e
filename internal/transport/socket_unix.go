//go:build unix

package transport

import (
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const errAddressInUse = unix.EADDRINUSE

// lowDelayTrafficClass is DSCP AF21, low-latency data, in the IP header's bits.
const lowDelayTrafficClass = 18 << 2

// datagramWriter writes to a UDP socket without blocking.
type datagramWriter struct {
	raw    syscall.RawConn
	isIPv4 bool
	// segmentControl is nil unless the kernel splits one write into datagrams.
	segmentControl segmentControl
}

func newDatagramWriter(connection *net.UDPConn) (*datagramWriter, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	writer := &datagramWriter{raw: raw}
	return writer, raw.Control(func(descriptor uintptr) {
		local, _ := unix.Getsockname(int(descriptor))
		_, writer.isIPv4 = local.(*unix.SockaddrInet4)
		// Each option only helps, and is refused by some address families.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, lowDelayTrafficClass)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, lowDelayTrafficClass)
		writer.segmentControl = tunePacketSocket(int(descriptor))
	})
}

// writeDatagrams sends concatenated datagrams of datagramSize bytes each, and
// returns how many the kernel took.
func (writer *datagramWriter) writeDatagrams(datagrams []byte, datagramSize int, to netip.AddrPort) (sentCount int) {
	ip := netip.AddrFrom16(to.Addr().As16())
	if writer.isIPv4 {
		ip = ip.Unmap()
	}
	to = netip.AddrPortFrom(ip, to.Port())
	// Control fails only on a closed socket, which sends nothing.
	_ = writer.raw.Control(func(descriptor uintptr) {
		// Segmentation fails on some devices and on a path with a smaller MTU.
		if writer.segmentControl != nil && len(datagrams) > datagramSize &&
			sendMessage(descriptor, datagrams, writer.segmentControl.encodeSize(datagramSize), to) {
			sentCount = len(datagrams) / datagramSize
			return
		}
		for single := range slices.Chunk(datagrams, datagramSize) {
			if sendMessage(descriptor, single, nil, to) {
				sentCount++
			}
		}
	})
	return sentCount
}

// writeAvailable writes as much of data as the socket takes without blocking. It
// leaves errors to the blocking write of the remainder.
func writeAvailable(raw syscall.RawConn, data []byte) (writtenSize int) {
	_ = raw.Control(func(descriptor uintptr) { writtenSize = writeSocket(descriptor, data) })
	return writtenSize
}
