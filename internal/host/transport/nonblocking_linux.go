package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"treecast/internal/host/datagram"
)

// The system calls in this file never block, so they bypass the Go scheduler. An
// ordinary call wakes its monitor thread, which then polls every 20 µs and costs
// more than the call itself.

// descriptor is a non-blocking socket outside the Go runtime's poller, so that an
// arrival wakes no thread.
type descriptor int

// duplicateSocket returns a descriptor that stays valid when connection is closed.
func duplicateSocket(connection syscall.Conn) (descriptor, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := raw.Control(func(original uintptr) { duplicate, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor(duplicate), errors.Join(controlErr, err)
}

func (socket descriptor) close() { _ = unix.Close(int(socket)) }

// maxUnsentSize is about what a socket holds beyond the congestion window. The default of up to 4 MiB would
// undo the core's priorities on a slow connection.
const maxUnsentSize = 16 << 10

// newStreamSocket takes over connection, unless it fails.
func newStreamSocket(connection *net.TCPConn) (streamSocket, error) {
	socket, err := duplicateSocket(connection)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // only an optimization
	_ = connection.Close()
	return socket, nil
}

func (socket descriptor) readAvailable(buffer []byte) (int, error) {
	// The read would otherwise send an acknowledgment, which can instead join a frame of the next 40 ms. Linux resets the option.
	var isQuickAck int32
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(socket), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuickAck)), unsafe.Sizeof(isQuickAck), 0)
	size, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if size == 0 && errno == 0 {
		return 0, io.EOF
	}
	return convertResult(size, errno)
}

func (socket descriptor) writeAvailable(data []byte) (int, error) {
	size, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return convertResult(size, errno)
}

func convertResult(size uintptr, errno syscall.Errno) (int, error) {
	switch errno {
	case 0:
		return int(size), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	default:
		return 0, errno
	}
}

// poller finds the links that have input, without touching the others' sockets.
type poller struct {
	set    descriptor
	events [128]unix.EpollEvent
}

func newPoller() (*poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{set: descriptor(set)}, err
}

// add watches link until its socket is closed.
func (poller *poller) add(link *link) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(link.id)}
	return unix.EpollCtl(int(poller.set), unix.EPOLL_CTL_ADD, int(link.stream.socket.(descriptor)), &event)
}

func (poller *poller) markInput(links []*link) {
	result, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller.set), uintptr(unsafe.Pointer(&poller.events)), uintptr(len(poller.events)), 0, 0, 0)
	count, _ := convertResult(result, errno)
	for _, event := range poller.events[:count] {
		for _, link := range links {
			link.hasInput = link.hasInput || int32(link.id) == event.Fd
		}
	}
}

func (poller *poller) close() { poller.set.close() }

// interactivePriority selects the first band of the default priority queue.
const interactivePriority = 6

// splitDatagramSocket takes over connection, unless it fails.
func splitDatagramSocket(connection *net.UDPConn) (datagramReader, *datagramWriter, error) {
	setTrafficClass(connection)
	socket, err := duplicateSocket(connection)
	if err != nil {
		return nil, nil, err
	}
	_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority) // only an optimization
	local, _ := unix.Getsockname(int(socket))
	writer := &datagramWriter{socket: socket, canSegment: isSegmentationSupported(socket)}
	_, writer.isIPv4 = local.(*unix.SockaddrInet4)
	if isWildcard(connection) {
		if err := enableLocalIP(socket, writer.isIPv4); err != nil {
			socket.close()
			return nil, nil, err
		}
	}
	// A smaller buffer could overflow between two reads. The kernel reports twice the
	// size that it granted.
	if size, _ := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVBUF); size < packetBufferSize {
		return newQueuedDatagramReader(connection), writer, nil
	}
	_ = connection.Close()
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_UDP, unix.UDP_GRO, 1) // only an optimization
	return &directDatagramReader{socket: socket}, writer, nil
}

// directDatagramReader leaves datagrams in the kernel until they are read.
type directDatagramReader struct {
	socket  descriptor // owned by the datagramWriter
	control [controlBufferSize]byte
	buffer  [maxReadSize]byte
}

// readDatagrams treats every error as the end of the input, such as one from ICMP.
func (reader *directDatagramReader) readDatagrams() (datagramRead, bool) {
	var source socketAddress
	header := newMessageHeader(new(unix.Iovec), reader.buffer[:], reader.control[:], &source)
	size, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(reader.socket), uintptr(unsafe.Pointer(&header)), 0)
	if errno != 0 {
		return datagramRead{}, false
	}
	datagramSize, local := parseControl(reader.control[:header.Controllen])
	return datagramRead{reader.buffer[:size], datagramSize, datagram.Route{Local: local, Remote: source.decode()}}, true
}

func (*directDatagramReader) close() {}

// datagramWriter writes to a UDP socket without blocking.
// It sends a packet's datagrams in one system call, so a queue on this host, such as netem, may drop them together.
type datagramWriter struct {
	socket descriptor
	isIPv4 bool
	// canSegment: the kernel splits one write into datagrams.
	canSegment bool
	control    [controlBufferSize]byte
}

// writeDatagrams sends concatenated datagrams of datagramSize bytes each, and
// returns how many the kernel took.
func (writer *datagramWriter) writeDatagrams(datagrams []byte, datagramSize int, route datagram.Route) (sentCount int) {
	address := encodeSocketAddress(netip.AddrPortFrom(writer.convertIP(route.Remote.Addr()), route.Remote.Port()))
	control := writer.control[:0]
	if route.Local.IsValid() {
		control = appendSourceControl(control, writer.convertIP(route.Local))
	}
	// Segmentation fails on some devices and on a path with a smaller MTU.
	if writer.canSegment && len(datagrams) > datagramSize &&
		writer.sendMessage(datagrams, appendSegmentControl(control, datagramSize), &address) {
		return len(datagrams) / datagramSize
	}
	for single := range slices.Chunk(datagrams, datagramSize) {
		if writer.sendMessage(single, control, &address) {
			sentCount++
		}
	}
	return sentCount
}

// convertIP returns ip in the socket's address family.
func (writer *datagramWriter) convertIP(ip netip.Addr) netip.Addr {
	if writer.isIPv4 {
		return ip.Unmap()
	}
	return netip.AddrFrom16(ip.As16())
}

// sendMessage reports whether the kernel took data.
func (writer *datagramWriter) sendMessage(data, control []byte, to *socketAddress) bool {
	header := newMessageHeader(new(unix.Iovec), data, control, to)
	_, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, uintptr(writer.socket), uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0
}

func (writer *datagramWriter) close() { writer.socket.close() }

func newMessageHeader(vector *unix.Iovec, data, control []byte, address *socketAddress) unix.Msghdr {
	vector.Base = unsafe.SliceData(data)
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	return header
}

// socketAddress is a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

const (
	portOffset = unsafe.Offsetof(unix.RawSockaddrInet4{}.Port)
	ipv4Offset = unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr)
	ipv6Offset = unsafe.Offsetof(unix.RawSockaddrInet6{}.Addr)
)

func encodeSocketAddress(decoded netip.AddrPort) (address socketAddress) {
	family, offset := uint16(unix.AF_INET6), ipv6Offset
	if decoded.Addr().Is4() {
		family, offset = unix.AF_INET, ipv4Offset
	}
	binary.NativeEndian.PutUint16(address[:], family)
	binary.BigEndian.PutUint16(address[portOffset:], decoded.Port())
	copy(address[offset:], decoded.Addr().AsSlice())
	return address
}

func (address *socketAddress) decode() netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(address[ipv6Offset:]))
	if binary.NativeEndian.Uint16(address[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(address[ipv4Offset:]))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(address[portOffset:]))
}
