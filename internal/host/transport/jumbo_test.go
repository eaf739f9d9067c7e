package transport

import (
	"net/netip"
	"testing"

	"treecast/internal/host/datagram"
)

func TestPacketIsUnsplitOnlyWithinTheMTUOfAJumboSubnet(t *testing.T) {
	const overhead = datagram.Overhead + datagram.IPOverhead
	subnets := jumboSubnets{
		{netip.MustParsePrefix("10.1.0.0/16"), 4000}, {netip.MustParsePrefix("10.2.0.0/16"), 60_000}, {netip.MustParsePrefix("127.0.0.0/8"), 65_536},
	}
	for address, maxSize := range map[string]int{
		"10.1.0.9": 4000 - overhead, "::ffff:10.1.0.9": 4000 - overhead, "10.2.0.9": datagram.MaxJumboSize - datagram.Overhead, "10.3.0.9": 0, "127.0.0.1": 0,
	} {
		if ip := netip.MustParseAddr(address); subnets.fitsOneDatagram(ip, maxSize+1) || maxSize > 0 && !subnets.fitsOneDatagram(ip, maxSize) {
			t.Errorf("the largest unsplit packet for %s does not have %d bytes", address, maxSize)
		}
	}
}
