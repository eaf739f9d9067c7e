package transport

import (
	"net"
	"net/netip"
	"sync"

	"treecast/internal/host/datagram"
)

const ethernetMTU = 1500

// jumboSubnets are those of the interfaces whose MTU exceeds ethernetMTU. No router lies on a path within
// one, and datagram.PathMTU would multiply its packets (journal/host-capacity.md).
type jumboSubnets []jumboSubnet

type jumboSubnet struct {
	prefix netip.Prefix
	mtu    int
}

var getJumboSubnets = sync.OnceValue(func() jumboSubnets {
	devices, _ := net.Interfaces() // Without them, every path keeps datagram.PathMTU.
	return listJumboSubnets(devices)
})

func listJumboSubnets(devices []net.Interface) (subnets jumboSubnets) {
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && device.MTU > ethernetMTU {
				subnets = append(subnets, jumboSubnet{prefix, device.MTU})
			}
		}
	}
	return subnets
}

// findMTU returns 0 for an ip outside the subnets.
func (subnets jumboSubnets) findMTU(ip netip.Addr) int {
	for _, subnet := range subnets {
		if subnet.prefix.Contains(ip.Unmap()) {
			return subnet.mtu
		}
	}
	return 0
}

// fitsOneDatagram reports whether a packet of packetSize bytes goes to ip unsplit. Loopback
// keeps the fragments, so that tests and measurements on one host take the path of real desks.
func (subnets jumboSubnets) fitsOneDatagram(ip netip.Addr, packetSize int) bool {
	return packetSize+datagram.Overhead <= min(subnets.findMTU(ip)-datagram.IPOverhead, datagram.MaxJumboSize) && !ip.IsLoopback()
}
