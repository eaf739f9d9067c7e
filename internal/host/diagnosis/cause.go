package diagnosis

import (
	"fmt"
	"net/netip"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
	"treecast/internal/host/transport"
)

// minWitnessCount relays must agree on a claim, so that no single one decides.
const minWitnessCount = 2

// countWitnesses returns how many of checkedCount relays must agree on a claim.
func countWitnesses(checkedCount int) int {
	return max(minWitnessCount, checkedCount*minWitnessCount/sampleSize)
}

// maxRoundTrip is the timeout of the core's probes.
const maxRoundTrip = time.Second

var warningMTU = node.Warning{
	Code: client.WarningMTUTooSmall,
	Message: fmt.Sprintf("this host's connection drops large packets, so its tips cannot leave; its tunnel, "+
		"router and firewall must pass TCP and UDP packets of %d bytes",
		datagram.PathMTU),
}

// evidence is what a node that does not work has observed during one check.
type evidence struct {
	results                            []transport.CheckResult
	sentProbeCount, answeredProbeCount uint64
	outboundLinkCount                  int
	// roundTrips are those of the checked relays that answered a datagram, in ascending order.
	roundTrips []time.Duration
	// newerNeighborCount relays have sent a critical field that this build does not know.
	newerNeighborCount int
	// relayAddress is the node's address in the roster, and invalid unless it relays.
	relayAddress   netip.AddrPort
	isRelayIPLocal bool
}

// findCause returns nil if the evidence shows none. The probes select the candidates,
// because colluders within the fault bound cannot silence most of them.
func (observed evidence) findCause() *node.Warning {
	if 2*observed.answeredProbeCount >= observed.sentProbeCount {
		return observed.findLinkCause()
	}
	isUDPSilent := 10*observed.answeredProbeCount < observed.sentProbeCount
	storageFailureCount := observed.countResults(func(result transport.CheckResult) bool { return result.IsStorageFailing })
	version, versionCount := findMostCommon(observed.results, func(result transport.CheckResult) (byte, bool) {
		return result.Version, isAnswered(result) && result.Version != wire.Version
	})
	switch {
	// During an upgrade, the relays that still answer probes may be most of the sample.
	case observed.isAgreed(versionCount) || versionCount >= countWitnesses(len(observed.results)) && !isUDPSilent:
		return describeVersion(version)
	case observed.isAgreed(observed.countResults(isUnlisted)):
		return newWarning(client.WarningNotListed,
			"the relays do not have this desk's key in their roster; "+
				"the operator has probably revoked or replaced it, so ask the operator")
	case observed.isAgreed(storageFailureCount):
		return newWarning(client.WarningRelayStorageFailed,
			"most relays cannot write to their disks, so the network accepts no tips; tell the operator")
	case !isUDPSilent:
		return nil
	case len(observed.roundTrips) >= countWitnesses(len(observed.results)):
		return describeRoundTrip(observed.roundTrips[len(observed.roundTrips)/2])
	case observed.countResults(isAnswered) < countWitnesses(len(observed.results)):
		return newWarning(client.WarningNetworkUnreachable,
			"the relays answer neither by TCP nor by UDP; check this host's connection and firewall, "+
				"and otherwise ask the operator whether the network is down")
	case observed.isAgreed(observed.countResults(func(result transport.CheckResult) bool { return result.IsListed && !result.IsStorageFailing })):
		return observed.describeMissingDatagrams()
	}
	return nil
}

// findLinkCause applies to a node whose probes are answered.
func (observed evidence) findLinkCause() *node.Warning {
	connectedCount := observed.countResults(
		func(result transport.CheckResult) bool { return result.Stage == transport.CheckConnected },
	)
	switch isTCPSilent := observed.countResults(isAnswered) < countWitnesses(len(observed.results)); {
	case observed.newerNeighborCount >= max(minWitnessCount, observed.outboundLinkCount+1):
		return newWarning(
			client.WarningUpgradeRequired,
			"most neighbors send fields of a later version; upgrade Treecast on this host",
		)
	case observed.outboundLinkCount > 0 || observed.sentProbeCount == 0:
		return nil
	case isTCPSilent && connectedCount >= countWitnesses(len(observed.results)):
		return newWarning(client.WarningTCPBlocked,
			"the relays answer by UDP, but the TLS handshake fails on TCP connections to them; "+
				"exempt Treecast from any proxy or firewall that inspects TLS")
	case isTCPSilent:
		return newWarning(client.WarningTCPBlocked,
			"the relays answer by UDP, but TCP connections to them are blocked; "+
				"allow outbound TCP to any port in the firewall")
	case observed.isAgreed(observed.countResults(func(result transport.CheckResult) bool { return result.IsPaddingLost })):
		return &warningMTU
	}
	return nil
}

func (observed evidence) describeMissingDatagrams() *node.Warning {
	if !observed.relayAddress.IsValid() {
		return newWarning(client.WarningUDPBlocked,
			"the relays answer by TCP, but UDP is blocked; allow outbound UDP to any port, "+
				"and its replies, in the firewall, and check that the router's table of UDP flows is not full")
	}
	observedIP, count := findMostCommon(observed.results, func(result transport.CheckResult) (netip.Addr, bool) {
		return result.ObservedIP, result.IsListed
	})
	if observed.isAgreed(count) && observedIP != observed.relayAddress.Addr() && !observed.isRelayIPLocal {
		return newWarning(client.WarningAddressChanged, fmt.Sprintf(
			"the roster lists this relay at %s, but other members see this host at %s; "+
				"the operator's service lists a desk's new address once it reaches the desk's port there, and no longer at the old one; "+
				"if this lasts, open or forward that port, or stop a second copy of the desk; the operator's own host needs \"treecast operator move\"",
			observed.relayAddress, observedIP))
	}
	return newWarning(client.WarningUDPBlocked, fmt.Sprintf(
		"the relays answer by TCP, but UDP is blocked; allow outbound UDP in the firewall, "+
			"and inbound UDP to this relay at %s", observed.relayAddress))
}

// describeRoundTrip returns nil if roundTrip does not explain why probes time out.
func describeRoundTrip(roundTrip time.Duration) *node.Warning {
	if roundTrip < maxRoundTrip {
		return nil
	}
	return newWarning(client.WarningRoundTripTooLong, fmt.Sprintf(
		"the relays' replies take over %v; use a connection with less delay, or reduce its other traffic", maxRoundTrip))
}

func describeVersion(version byte) *node.Warning {
	if version > wire.Version {
		return newWarning(client.WarningUpgradeRequired,
			fmt.Sprintf("other members run wire version %d, and this node runs version %d; "+
				"upgrade Treecast on this host", version, wire.Version))
	}
	return newWarning(client.WarningPeersOutdated,
		fmt.Sprintf("other members still run wire version %d, and this node runs version %d; "+
			"it works once most relays have upgraded", version, wire.Version))
}

func newWarning(code, message string) *node.Warning {
	return &node.Warning{Code: code, Message: message}
}

// isAgreed reports whether count relays are enough, and most of those that answered.
func (observed evidence) isAgreed(count int) bool {
	return hasAgreement(count, observed.countResults(isAnswered), len(observed.results))
}

func hasAgreement(claimCount, answerCount, checkedCount int) bool {
	return claimCount >= countWitnesses(checkedCount) && 2*claimCount > answerCount
}

func (observed evidence) countResults(matches func(transport.CheckResult) bool) (count int) {
	for _, result := range observed.results {
		if matches(result) {
			count++
		}
	}
	return count
}

func isAnswered(result transport.CheckResult) bool { return result.Stage == transport.CheckAnswered }

func isUnlisted(result transport.CheckResult) bool {
	return result.Version == wire.Version && !result.IsListed
}

// findMostCommon returns the claim that most results make, and how many do.
func findMostCommon[Claim comparable](
	results []transport.CheckResult,
	getClaim func(transport.CheckResult) (Claim, bool),
) (best Claim, bestCount int) {
	counts := map[Claim]int{}
	for _, result := range results {
		if claim, exists := getClaim(result); exists {
			if counts[claim]++; counts[claim] > bestCount {
				best, bestCount = claim, counts[claim]
			}
		}
	}
	return best, bestCount
}
