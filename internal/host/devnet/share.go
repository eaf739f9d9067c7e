package devnet

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"treecast/internal/format/keys"
)

// Share places a test network on several hosts that exchange no files.
type Share struct {
	// KeySeed determines every key of the network. Whoever knows it can act as any
	// member and as the operator, so such a network protects nobody.
	KeySeed uint64
	// GetAddress returns the IP address of a node's host, and whether that is this host.
	GetAddress func(index int) (address netip.Addr, isLocal bool)
}

// GenerateShare is Generate for one host of such a network. The nodes of each host
// take the ports from spec.BasePort on, which must not be 0, and the entries of
// Network.Nodes for other hosts are zero. It keeps node data and rewrites all other
// files, which a power loss may have emptied.
func GenerateShare(directory string, spec Spec, share Share) (*Network, error) {
	endpoints, countsByHost := make([]endpoint, spec.NodeCount), map[netip.Addr]int{}
	var localEndpoints []endpoint
	for index := range endpoints {
		address, isLocal := share.GetAddress(index)
		port := spec.BasePort + 2*countsByHost[address]
		if countsByHost[address]++; countsByHost[address] > MaxNodeCount {
			return nil, fmt.Errorf("the host %s would run more than %d nodes", address, MaxNodeCount)
		}
		if err := checkBasePort(spec.BasePort, countsByHost[address]); err != nil {
			return nil, err
		}
		endpoints[index].peer = netip.AddrPortFrom(address, uint16(port))
		if isLocal {
			// Hosts that share a machine for a test have loopback addresses of their own.
			endpoints[index].api = listEndpoints(port, 1)[0].api
			if address.IsLoopback() {
				endpoints[index].api = netip.AddrPortFrom(address, uint16(port+1))
			}
			localEndpoints = append(localEndpoints, endpoints[index])
		}
	}
	ports, err := reserveWhenFree(localEndpoints)
	if err != nil {
		return nil, err
	}
	source := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "test network %d", share.KeySeed)))
	return createNetwork(directory, spec, endpoints, ports, func() (seed [keys.Size]byte) {
		_, _ = source.Read(seed[:]) // ChaCha8.Read never fails.
		return seed
	})
}
