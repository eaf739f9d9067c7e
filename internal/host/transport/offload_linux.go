package transport

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBufferSize holds the UDP_GRO control message.
const controlBufferSize = 64

// segmentControl is a UDP_SEGMENT control message.
type segmentControl []byte

// enableSegmentation returns nil if the kernel cannot split one write into datagrams.
func enableSegmentation(socket descriptor) segmentControl {
	if _, err := unix.GetsockoptInt(int(socket), unix.IPPROTO_UDP, unix.UDP_SEGMENT); err != nil {
		return nil
	}
	control := make(segmentControl, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	return control
}

func (control segmentControl) encodeSize(datagramSize int) []byte {
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(datagramSize))
	return control
}

// parseSegmentSize returns the size of each datagram in a coalesced read, or 0
// if the read is one datagram.
func parseSegmentSize(control []byte) int {
	if len(control) < unix.CmsgLen(4) {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.IPPROTO_UDP || header.Type != unix.UDP_GRO || len(data) < 4 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(data))
}
