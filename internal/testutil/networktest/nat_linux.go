package networktest

import "fmt"

// NATKind is the flags of a source NAT in nftables.
type NATKind string

// A symmetric NAT draws a port for each peer.
const (
	PortPreservingNAT NATKind = ""
	SymmetricNAT      NATKind = "fully-random"
)

// SetNAT gives the node's new flows a public address of its own, of which addressNumber selects one. Only replies reach
// the node there, and a UDP mapping lasts for 30 s. Existing flows keep their earlier address, which becomes unreachable.
func (node *Node) SetNAT(kind NATKind, addressNumber int) {
	node.Network.Helper()
	node.Network.RunScript(fmt.Sprintf(`
		for timeout in /proc/sys/net/netfilter/nf_conntrack_udp_timeout*; do echo 30 > $timeout; done
		nft 'add table ip nat%[1]d; delete table ip nat%[1]d; table ip nat%[1]d {
			chain postrouting { type nat hook postrouting priority 100; meta skgid %[1]d snat to 127.%[2]d.%[3]d.1 %[4]s; }
			chain input { type filter hook input priority 0; ct mark %[1]d ct reply ip daddr != 127.%[2]d.%[3]d.1 drop; }; }'`,
		node.groupID, 1+addressNumber, node.groupID-firstGroupID, kind))
}
