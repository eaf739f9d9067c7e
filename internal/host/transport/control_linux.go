package transport

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// controlBufferSize holds a UDP_GRO and an IPV6_PKTINFO control message.
	controlBufferSize = 128
	// canSelectSource: a socket that is bound to all interfaces can send from any local IP.
	canSelectSource = true

	ipv4LocalOffset = unsafe.Offsetof(unix.Inet4Pktinfo{}.Spec_dst)
)

// isSegmentationSupported reports whether the kernel can split one write into datagrams.
func isSegmentationSupported(socket descriptor) bool {
	_, err := unix.GetsockoptInt(int(socket), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// enableLocalIP makes each read report the IP address to which its datagrams were sent.
func enableLocalIP(socket descriptor, isIPv4 bool) error {
	if isIPv4 {
		return unix.SetsockoptInt(int(socket), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(int(socket), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// appendControl appends a control message to control, whose length is a multiple of the alignment.
func appendControl(control []byte, level, kind int32, data []byte) []byte {
	header := unix.Cmsghdr{Level: level, Type: kind}
	header.SetLen(unix.CmsgLen(len(data)))
	start := len(control)
	control = append(control, make([]byte, unix.CmsgSpace(len(data)))...)
	copy(control[start:], unsafe.Slice((*byte)(unsafe.Pointer(&header)), unix.SizeofCmsghdr))
	copy(control[start+unix.CmsgLen(0):], data)
	return control
}

func appendSegmentControl(control []byte, datagramSize int) []byte {
	var data [2]byte
	binary.NativeEndian.PutUint16(data[:], uint16(datagramSize))
	return appendControl(control, unix.IPPROTO_UDP, unix.UDP_SEGMENT, data[:])
}

// appendSourceControl takes an IPv4-mapped source for an IPv6 socket.
func appendSourceControl(control []byte, source netip.Addr) []byte {
	if source.Is4() {
		var data [unix.SizeofInet4Pktinfo]byte
		*(*[4]byte)(data[ipv4LocalOffset:]) = source.As4()
		return appendControl(control, unix.IPPROTO_IP, unix.IP_PKTINFO, data[:])
	}
	var data [unix.SizeofInet6Pktinfo]byte
	*(*[16]byte)(data[:]) = source.As16()
	return appendControl(control, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, data[:])
}

// parseControl returns the size of each datagram in a coalesced read, or 0 if the
// read is one datagram, and the local IP address if the kernel reported it.
func parseControl(control []byte) (datagramSize int, local netip.Addr) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, remaining, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return datagramSize, local
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			datagramSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			local = netip.AddrFrom4([4]byte(data[ipv4LocalOffset:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			local = netip.AddrFrom16([16]byte(data))
		}
		control = remaining
	}
	return datagramSize, local
}
