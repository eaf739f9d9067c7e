package transport

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file never block, so they bypass the Go scheduler. An
// ordinary call wakes its monitor thread, which then polls every 20 µs and costs
// more than the call itself.

// socketReader waits in the runtime's poller until a system call has a result.
type socketReader struct {
	raw syscall.RawConn
	// attempt is built once, because a closure per read would allocate.
	attempt func(descriptor uintptr) (isDone bool)
	size    uintptr
	errno   syscall.Errno
}

func newSocketReader(raw syscall.RawConn, call func(descriptor uintptr) (size, _ uintptr, errno syscall.Errno)) *socketReader {
	reader := &socketReader{raw: raw}
	reader.attempt = func(descriptor uintptr) bool {
		for reader.errno = unix.EINTR; reader.errno == unix.EINTR; {
			reader.size, _, reader.errno = call(descriptor)
		}
		return reader.errno != unix.EAGAIN
	}
	return reader
}

func (reader *socketReader) waitForResult() (int, error) {
	if err := reader.raw.Read(reader.attempt); err != nil {
		return 0, err
	}
	if reader.errno != 0 {
		return 0, reader.errno
	}
	return int(reader.size), nil
}

// streamReader reads a TCP socket, on one goroutine at a time.
type streamReader struct {
	socket *socketReader
	buffer []byte
}

func newStreamReader(_ *net.TCPConn, raw syscall.RawConn) io.Reader {
	reader := &streamReader{}
	reader.socket = newSocketReader(raw, func(descriptor uintptr) (uintptr, uintptr, syscall.Errno) {
		return syscall.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&reader.buffer[0])), uintptr(len(reader.buffer)))
	})
	return reader
}

// Read implements io.Reader.
func (reader *streamReader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	reader.buffer = buffer
	size, err := reader.socket.waitForResult()
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

// datagramReader reads a UDP socket, on one goroutine at a time.
type datagramReader struct {
	socket  *socketReader
	header  unix.Msghdr
	vector  unix.Iovec
	source  socketAddress
	control []byte
	buffer  []byte
}

func newDatagramReader(connection *net.UDPConn) (*datagramReader, error) {
	raw, err := connection.SyscallConn()
	reader := &datagramReader{control: make([]byte, controlBufferSize), buffer: make([]byte, maxReadSize)}
	reader.socket = newSocketReader(raw, func(descriptor uintptr) (uintptr, uintptr, syscall.Errno) {
		reader.header = newMessageHeader(&reader.vector, reader.buffer, reader.control, &reader.source)
		return syscall.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&reader.header)), 0)
	})
	return reader, err
}

// readDatagrams returns concatenated datagrams of datagramSize bytes each, or one
// datagram if datagramSize is 0. They are valid until the next call.
func (reader *datagramReader) readDatagrams() (datagrams []byte, datagramSize int, source netip.AddrPort, err error) {
	size, err := reader.socket.waitForResult()
	if err != nil {
		return nil, 0, source, err
	}
	return reader.buffer[:size], parseSegmentSize(reader.control[:reader.header.Controllen]), reader.source.decode(), nil
}

// writeSocket returns the number of bytes that the kernel took.
func writeSocket(descriptor uintptr, data []byte) int {
	size, _, errno := syscall.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0
	}
	return int(size)
}

// sendMessage reports whether the kernel took data. to has the socket's address family.
func sendMessage(descriptor uintptr, data, control []byte, to netip.AddrPort) bool {
	address := encodeSocketAddress(to)
	header := newMessageHeader(new(unix.Iovec), data, control, &address)
	_, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0
}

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
