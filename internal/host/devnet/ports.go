package devnet

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

// Automatic port ranges lie below the default ephemeral range of every supported
// system, where any outgoing connection could occupy a node's port.
const (
	firstAutomaticPort = 10_000
	endAutomaticPort   = 32_768
	maxRangeAttempts   = 200
)

// portReleaseTimeout lets the nodes of a killed devnet exit before it resumes.
const portReleaseTimeout = 3 * time.Second

// endpoint is the pair of addresses on which one node listens.
type endpoint struct{ peer, api netip.AddrPort }

// reservation keeps other devnets off a set of endpoints, even while a node is
// down. It binds the UDP side of each API port, which the node does not use. That
// is atomic between processes and ends with this process, unlike a lock file.
type reservation struct {
	endpoints []endpoint
	sockets   []io.Closer
}

// reserveRange reserves the ports from basePort on, or any free range if it is 0.
func reserveRange(basePort, nodeCount int) (ports *reservation, err error) {
	if basePort != 0 {
		if err := checkBasePort(basePort, nodeCount); err != nil {
			return nil, err
		}
		return reserveWhenFree(listEndpoints(basePort, nodeCount))
	}
	for range maxRangeAttempts {
		// An even base port makes overlapping ranges collide on their API ports.
		basePort = firstAutomaticPort + 2*rand.IntN((endAutomaticPort-firstAutomaticPort)/2-nodeCount+1)
		if ports, err = reserveEndpoints(listEndpoints(basePort, nodeCount)); err == nil {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", 2*nodeCount, firstAutomaticPort, endAutomaticPort-1, err)
}

func checkBasePort(basePort, nodeCount int) error {
	if maxBasePort := math.MaxUint16 + 1 - 2*nodeCount; basePort < 1 || basePort > maxBasePort {
		return fmt.Errorf("base port is %d; expected 1 to %d for %d nodes", basePort, maxBasePort, nodeCount)
	}
	return nil
}

func listEndpoints(basePort, nodeCount int) []endpoint {
	loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	endpoints := make([]endpoint, nodeCount)
	for index := range endpoints {
		port := uint16(basePort + 2*index)
		endpoints[index] = endpoint{peer: netip.AddrPortFrom(loopback, port), api: netip.AddrPortFrom(loopback, port+1)}
	}
	return endpoints
}

func reserveWhenFree(endpoints []endpoint) (*reservation, error) {
	deadline := time.Now().Add(portReleaseTimeout)
	for {
		ports, err := reserveEndpoints(endpoints)
		if err == nil || time.Now().After(deadline) {
			return ports, err
		}
		time.Sleep(pollInterval)
	}
}

func reserveEndpoints(endpoints []endpoint) (*reservation, error) {
	ports := &reservation{endpoints: endpoints}
	for index, addresses := range endpoints {
		if err := ports.addEndpoint(addresses); err != nil {
			ports.release()
			return nil, fmt.Errorf("reserve the ports of node %d: %w", index, err)
		}
	}
	return ports, nil
}

func (ports *reservation) addEndpoint(addresses endpoint) error {
	marker, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addresses.api))
	if err != nil {
		return err
	}
	ports.sockets = append(ports.sockets, marker)
	if err := ports.addTCPPort(addresses.api); err != nil {
		return err
	}
	if !addresses.peer.Addr().IsLoopback() {
		return nil
	}
	if err := ports.addTCPPort(addresses.peer); err != nil {
		return err
	}
	probe, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addresses.peer))
	if err != nil {
		return err
	}
	return probe.Close()
}

func (ports *reservation) release() {
	for _, socket := range ports.sockets {
		_ = socket.Close()
	}
	ports.sockets = nil
}

// ReservePorts reserves 2*pairCount consecutive loopback ports, for processes that
// are configured otherwise, until release is called.
func ReservePorts(pairCount int) (basePort int, release func(), err error) {
	ports, err := reserveRange(0, pairCount)
	if err != nil {
		return 0, nil, err
	}
	return int(ports.endpoints[0].peer.Port()), ports.release, nil
}
