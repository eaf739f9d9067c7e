package transport

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// controlBufferSize holds the UDP_GRO control message.
	controlBufferSize = 64
	// interactivePriority selects the first band of the default priority queue.
	interactivePriority = 6
)

// segmentControl is a UDP_SEGMENT control message.
type segmentControl []byte

// tunePacketSocket asks the kernel to handle a packet's datagrams together, in
// one system call at each end. It returns nil if the kernel cannot segment writes.
func tunePacketSocket(descriptor int) segmentControl {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	if _, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT); err != nil {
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
