package node

import (
	"fmt"
	"time"

	"treecast/internal/core/hostload"
	"treecast/internal/format/roster"
)

const (
	// A relay that gets more than maxLateCellShare of its cells late is about to be left out.
	maxLateCellShare = 0.05
	// Probes cross a link twice, so this share means that it loses about 3% of the datagrams.
	maxRepeatedShare = 0.06
)

var warningNATTableFull = Warning{"nat_table_full", "relays that this node has contacted before answer, but no new ones do, so its tips may not leave; " +
	"the router's table of UDP flows is probably full, so enlarge it, or shorten its UDP timeout"}

// listLinkWarnings says what is wrong with this node's own connection. Liars can fake the
// evidence of delay and loss at some nodes, so those are reported only to a relay that suffers their effects.
func (node *Node) listLinkWarnings(status *Status) (warnings []Warning) {
	if node.probers.Direct.AreNewFlowsLost() {
		warnings = append(warnings, warningNATTableFull)
	}
	isAvoided := status.IsStandby || status.IsRelay && status.Absence.Contains(node.self)
	if !isAvoided && (!status.IsRelay || node.relay.GetLateCellShare() <= maxLateCellShare) {
		return warnings
	}
	link, limit := node.prober.GetLinkQuality(), 2*(roster.ToDuration(node.roster.Parameters.GuardMs)+status.SlotExtension)
	delay := fmt.Sprintf("this relay's round trip to the others is %v, and the slots allow %v, so its cells are late and senders avoid it; ",
		link.RoundTrip.Round(time.Millisecond), limit)
	switch {
	case status.Delays.BusyShare.GetFraction() >= hostload.SaturatedBusyShare:
		warnings = append(warnings, Warning{"relay_host_busy", "this host has no idle processor time, so this relay's cells are late and senders avoid it; stop its other programs"})
	case link.RoundTrip-node.prober.PollDelay <= limit:
	case link.BaseRoundTrip-node.prober.PollDelay <= limit:
		warnings = append(warnings, Warning{"relay_link_congested", delay + fmt.Sprintf("it was %v, so other traffic probably fills the queue of its connection; "+
			"limit that traffic, or enable the router's queue management", link.BaseRoundTrip.Round(time.Millisecond))})
	default:
		warnings = append(warnings, Warning{"relay_too_distant", delay + "it has not been shorter since the node started; " +
			"use a connection with less delay, or ask the operator to raise guard_ms and slot_ms"})
	}
	if link.RepeatedShare > maxRepeatedShare {
		warnings = append(warnings, Warning{"relay_packet_loss", fmt.Sprintf("%.0f%% of this relay's probes or their replies are lost, and so are its cells, "+
			"so senders avoid it; check its cable, wireless link and router", 100*link.RepeatedShare)})
	}
	return warnings
}
