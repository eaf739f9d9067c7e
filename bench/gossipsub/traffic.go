package main

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Traffic is the kernel's count of TCP payload over a process's open sockets. Like
// Treecast's counters, it includes TLS and excludes IP and TCP headers.
type Traffic struct {
	SocketCount   int
	ReceivedBytes uint64
	// SentBytes counts acknowledged bytes, so a retransmission counts once.
	SentBytes uint64
}

// readTraffic returns the traffic of this process.
func readTraffic() (Traffic, error) {
	var traffic Traffic
	process, err := procfs.Self()
	if err != nil {
		return traffic, err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil {
		return traffic, fmt.Errorf("list file descriptors: %w", err)
	}
	for _, descriptor := range descriptors {
		// The call fails for every descriptor that is not a TCP socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			traffic.SocketCount++
			traffic.ReceivedBytes += info.Bytes_received
			traffic.SentBytes += info.Bytes_acked
		}
	}
	return traffic, nil
}
