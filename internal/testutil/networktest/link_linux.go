package networktest

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A desk needs this downlink at the peak rate, unless it has a download budget. Its cover takes half of this uplink.
const (
	minDownlinkKbits = 10_000
	minUplinkKbits   = 2000
)

// markConnections marks the TCP connections and UDP flows that the node opens, and its datagrams, with its group ID.
func (node *Node) markConnections() {
	node.Network.RunProgram("nft", fmt.Sprintf(`table inet marks { chain output { type filter hook output priority 0;
		tcp flags & (syn | ack) == syn meta skgid %[1]d ct mark set %[1]d;
		meta l4proto udp meta skgid %[1]d meta mark set %[1]d;
		meta l4proto udp meta skgid %[1]d ct direction original ct mark set %[1]d; }; }`, node.groupID))
}

// FilterDatagrams applies an nftables statement to the datagrams of the node, until Heal. A desk that does not relay sends them from a random port.
func (node *Node) FilterDatagrams(statement string) {
	node.Network.AddRules(fmt.Sprintf("meta mark %d %s", node.groupID, statement))
}

// Protocol selects the packets that a fault affects.
type Protocol int

// The protocols between peers. They can be combined with "|".
const (
	TCP Protocol = 1 << iota
	UDP
)

// formatSets returns the peer ports and the group IDs as sets of nftables.
func (group Group) formatSets() (ports, groupIDs string) {
	for _, node := range group {
		ports, groupIDs = ports+strconv.Itoa(node.Port)+",", groupIDs+strconv.Itoa(node.groupID)+","
	}
	return "{" + ports + "}", "{" + groupIDs + "}"
}

// AddRules adds nftables rules for arriving packets, until Heal.
func (network *Network) AddRules(rules ...string) {
	network.Helper()
	network.RunProgram("nft", "table inet faults { chain input { type filter hook input priority 0;\n"+strings.Join(rules, "\n")+"\n}; }")
}

func formatRules(sources, targets Group, protocols Protocol, statement string) (rules []string) {
	sourcePorts, sourceIDs := sources.formatSets()
	targetPorts, targetIDs := targets.formatSets()
	if protocols&TCP != 0 {
		rules = append(rules, fmt.Sprintf("ct mark %s tcp dport %s %s", sourceIDs, targetPorts, statement),
			fmt.Sprintf("ct mark %s tcp sport %s %s", targetIDs, sourcePorts, statement))
	}
	if protocols&UDP != 0 {
		// A desk that does not relay opens each flow, from a random port. No packet matches two of these rules.
		rules = append(rules, fmt.Sprintf("udp sport %s udp dport %s %s", sourcePorts, targetPorts, statement),
			fmt.Sprintf("meta mark %s udp sport != %s udp dport %s %s", sourceIDs, sourcePorts, targetPorts, statement),
			fmt.Sprintf("ct mark %s udp sport %s udp dport != %s %s", targetIDs, sourcePorts, targetPorts, statement))
	}
	return rules
}

// FilterPackets applies an nftables statement, such as "drop", to the packets from sources to targets, until Heal.
// If one of the groups has under a third of the nodes, P1 keeps its deadline at all other nodes.
func (network *Network) FilterPackets(sources, targets Group, protocols Protocol, statement string) {
	network.Helper()
	faulty := sources
	if len(targets) < len(sources) {
		faulty = targets
	}
	if 3*len(faulty) >= len(network.Nodes) {
		faulty = slices.Concat(sources, targets)
	}
	faulty.setFault(faultFirewall, true)
	network.AddRules(formatRules(sources, targets, protocols, statement)...)
}

// Partition applies statement to the packets between minority and all other nodes, until Heal. P1 keeps its deadline at those others.
func (network *Network) Partition(minority Group, protocols Protocol, statement string) {
	network.Helper()
	others := network.Nodes.Exclude(minority...)
	if network.Operator != nil {
		others = append(others, network.Operator).Exclude(minority...)
	}
	minority.setFault(faultFirewall, true)
	network.AddRules(append(formatRules(minority, others, protocols, statement), formatRules(others, minority, protocols, statement)...)...)
}

// CutOff drops all packets between minority and the other nodes, until Heal.
func (network *Network) CutOff(minority ...*Node) {
	network.Helper()
	network.Partition(minority, TCP|UDP, "drop")
}

// RefuseConnections resets the connections that sources open to targets, until Heal. That fixes a choice of neighbors.
func (network *Network) RefuseConnections(sources, targets Group) {
	network.Helper()
	_, sourceIDs := sources.formatSets()
	targetPorts, _ := targets.formatSets()
	network.AddRules(fmt.Sprintf("ct mark %s tcp dport %s reject with tcp reset", sourceIDs, targetPorts))
}

// BlockJoinService drops the packets from desks to the operator's join service, until Heal.
func (network *Network) BlockJoinService(desks Group) {
	network.Helper()
	_, groupIDs := desks.formatSets()
	network.AddRules(fmt.Sprintf("ct mark %s tcp dport %d drop", groupIDs, network.Operator.Port+1))
}

// Heal removes all rules of the firewall.
func (network *Network) Heal() {
	network.RunProgram("nft", "add table inet faults; delete table inet faults")
	network.Nodes.setFault(faultFirewall, false)
}

// LimitBandwidth shapes the node's peer traffic, but not its API, with queues of queueBytes. From minDownlinkKbits
// and minUplinkKbits on, P1 keeps its deadline for the tips that are accepted while the node runs.
func (node *Node) LimitBandwidth(downlinkKbits, uplinkKbits, queueBytes int) {
	node.Network.Helper()
	node.setFault(faultBandwidth, downlinkKbits < minDownlinkKbits || uplinkKbits < minUplinkKbits)
	node.Network.mutex.Lock()
	node.hasSlowLink = true
	node.Network.mutex.Unlock()
	downlinkClass := 1 + 2*(node.groupID-firstGroupID)
	node.Network.RunScript(fmt.Sprintf(`ip link set lo mtu 1500 gso_max_size 3000
		tc qdisc show dev lo | grep -q htb || tc qdisc add dev lo root handle 1: htb
		tc class add dev lo parent 1: classid 1:%[1]d htb rate %[3]dkbit; tc qdisc add dev lo parent 1:%[1]d bfifo limit %[7]d
		tc class add dev lo parent 1: classid 1:%[2]d htb rate %[4]dkbit; tc qdisc add dev lo parent 1:%[2]d bfifo limit %[7]d
		nft 'table inet shaping { chain output { type filter hook output priority 10
			th dport %[5]d meta priority set "1:%[1]d"; ct mark %[6]d ct direction reply meta priority set "1:%[1]d"
			th sport %[5]d meta priority set "1:%[2]d"; ct mark %[6]d ct direction original meta priority set "1:%[2]d"; }; }'`,
		downlinkClass, downlinkClass+1, downlinkKbits, uplinkKbits, node.Port, node.groupID, queueBytes))
}

// LimitUplink shapes only what a relay sends, so that it can apply to many nodes. LimitBandwidth gives each packet the class of one of its ends.
func (node *Node) LimitUplink(uplinkKbits, queueBytes int) {
	node.Network.Helper()
	node.setFault(faultBandwidth, uplinkKbits < minUplinkKbits)
	node.Network.RunScript(fmt.Sprintf(`ip link set lo mtu 1500 gso_max_size 3000
		tc qdisc show dev lo | grep -q htb || tc qdisc add dev lo root handle 1: htb
		tc class add dev lo parent 1: classid 1:%[1]d htb rate %[2]dkbit; tc qdisc add dev lo parent 1:%[1]d bfifo limit %[5]d
		nft 'table inet shaping { chain output { type filter hook output priority 10
			th sport %[3]d meta priority set "1:%[1]d"; ct mark %[4]d ct direction original meta priority set "1:%[1]d"; }; }'`,
		2+2*(node.groupID-firstGroupID), uplinkKbits, node.Port, node.groupID, queueBytes))
}

// RemoveBandwidthLimits undoes every LimitBandwidth and LimitUplink.
func (network *Network) RemoveBandwidthLimits() {
	network.RunScript("tc qdisc delete dev lo root; nft delete table inet shaping")
	network.Nodes.setFault(faultBandwidth, false)
}

// ListOutboundNeighbors returns the relays to which the node has opened a connection.
func (node *Node) ListOutboundNeighbors() Group {
	sockets := node.Network.RunProgram("ss", "-Htnp", "state", "established")
	return node.Network.Nodes.Filter(func(other *Node) bool {
		return regexp.MustCompile(fmt.Sprintf(`:%d\s+users:.*pid=%d,`, other.Port, node.command.Process.Pid)).MatchString(sockets)
	})
}
