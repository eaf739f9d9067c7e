package devnet

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"treecast/internal/keys"
)

// Share places a test network on several hosts that exchange no files.
type Share struct {
	// KeySeed determines every key of the network. Whoever knows it can act as any
	// member and as the operator, so such a network protects nobody.
	KeySeed uint64
	// GetAddress returns the IP address of a node's host, and whether that is this host.
	GetAddress func(index int) (address netip.Addr, isLocal bool)
}

// GenerateShare is Generate for one host of such a network, and reserves only that
// host's ports. Every host gets the same roster, so spec.BasePort must not be 0.
// It keeps node data and rewrites all other files, which a power loss may have emptied.
func GenerateShare(directory string, spec Spec, share Share) (*Network, error) {
	if err := checkNodeCount(spec.NodeCount); err != nil {
		return nil, err
	}
	if err := checkBasePort(spec.BasePort, spec.NodeCount); err != nil {
		return nil, err
	}
	endpoints := listEndpoints(spec.BasePort, spec.NodeCount)
	var localEndpoints []endpoint
	for index := range endpoints {
		address, isLocal := share.GetAddress(index)
		endpoints[index].peer = netip.AddrPortFrom(address, endpoints[index].peer.Port())
		if isLocal {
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
