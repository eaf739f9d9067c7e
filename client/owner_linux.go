package client

import (
	"encoding/binary"
	"fmt"
	"net"
	"syscall"
)

const (
	sockDiagByFamily       = 20
	loopbackInterfaceIndex = 1
)

// socketID is the kernel's inet_diag_sockid. Ports and addresses are big-endian.
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	InterfaceIndex        uint32
	Cookie                uint64
}

// socketRequest is a netlink message with an inet_diag_req_v2.
type socketRequest struct {
	Header           syscall.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	StateMask        uint32
	ID               socketID
}

// socketResponse is a netlink message with an inet_diag_msg.
type socketResponse struct {
	Header syscall.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [3]uint32
	// Inode is 0, and UserID meaningless, before a socket is accepted and after it is closed.
	UserID, Inode uint32
}

// findPeerOwner returns the user at the other end of connection, if the kernel lists that socket.
func findPeerOwner(connection net.Conn) (userID uint32, isKnown bool, err error) {
	own, isOwnTCP := connection.LocalAddr().(*net.TCPAddr)
	peer, isPeerTCP := connection.RemoteAddr().(*net.TCPAddr)
	if !isOwnTCP || !isPeerTCP || !peer.IP.IsLoopback() {
		return 0, false, nil
	}
	socket, exists := findSocket(peer, own)
	if exists && socket.Inode == 0 {
		if socket, exists = findSocket(peer, &net.TCPAddr{IP: own.IP}); !exists {
			return 0, false, fmt.Errorf("the listener at %s has closed", peer)
		}
	}
	return socket.UserID, exists, nil
}

// findSocket returns the TCP socket from local to remote, or else the listener at local.
// exists is also false if the kernel offers no socket diagnostics.
func findSocket(local, remote *net.TCPAddr) (response socketResponse, exists bool) {
	request := socketRequest{
		Family: syscall.AF_INET6, Protocol: syscall.IPPROTO_TCP, StateMask: ^uint32(0),
		ID: socketID{InterfaceIndex: loopbackInterfaceIndex, Cookie: ^uint64(0)},
	}
	request.Header = syscall.NlMsghdr{Len: uint32(binary.Size(request)), Type: sockDiagByFamily, Flags: syscall.NLM_F_REQUEST}
	localIP, remoteIP := local.IP, remote.IP
	if localIP.To4() != nil {
		request.Family, localIP, remoteIP = syscall.AF_INET, localIP.To4(), remoteIP.To4()
	}
	copy(request.ID.LocalIP[:], localIP)
	copy(request.ID.RemoteIP[:], remoteIP)
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(remote.Port))

	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return response, false
	}
	defer func() { _ = syscall.Close(descriptor) }()
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // The type has a fixed size.
	if syscall.Sendto(descriptor, encoded, 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}) != nil {
		return response, false
	}
	// The kernel queues its response before Sendto returns.
	buffer := make([]byte, 1024)
	size, _, err := syscall.Recvfrom(descriptor, buffer, syscall.MSG_DONTWAIT)
	if err != nil {
		return response, false
	}
	_, err = binary.Decode(buffer[:size], binary.NativeEndian, &response)
	return response, err == nil && response.Header.Type == sockDiagByFamily
}
