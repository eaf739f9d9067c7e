package node

import (
	"treecast/internal/core/counter"
	"treecast/internal/core/schedule"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// requestTokens sends the wallet's request, if one is due.
func (node *Node) requestTokens(now clock.Local) {
	if request := node.wallet.TakeRequest(now, node.areTokensRequired()); request != nil {
		node.sendTokenBatch(now, node.getIssuer(), request)
	}
}

// getIssuer depends on public state alone, so all nodes ask the same member.
func (node *Node) getIssuer() roster.Index {
	if monitor, exists := node.availability.GetMonitor(); exists && node.roster.TokenKey.IsGrantedTo(monitor) {
		return monitor
	}
	var absence schedule.Absence
	if bitmap := node.availability.GetCurrent(node.now.Network); bitmap != nil {
		absence = bitmap.Absence()
	}
	return token.SelectSubstituteIssuer(node.roster, node.inbox.Chain.Epoch(), absence)
}

func (node *Node) sendTokenBatch(now clock.Local, to roster.Index, batch *wire.TokenBatch) {
	if to == node.self {
		node.handleTokenBatch(now, to, batch)
	} else {
		node.output.SendPacket(to, wire.Packet{TokenBatch: batch})
	}
}

func (node *Node) handleTokenBatch(now clock.Local, from roster.Index, batch *wire.TokenBatch) {
	switch issuer := node.getIssuer(); {
	case batch.IsReply && from == issuer:
		node.wallet.HandleReply(batch)
	case !batch.IsReply && node.self == issuer:
		if reply := node.issuer.HandleRequest(now, from, batch, node.areTokensRequired()); reply != nil {
			node.counters.Increment(counter.TokenBatchIssued)
			node.sendTokenBatch(now, from, reply)
		}
	}
}

func (node *Node) getFloodReport() (report wire.FloodReport) {
	if node.meter.IsSaturated(node.gossip.IsSaturated()) {
		report |= wire.ReportSaturated
	}
	if node.wallet.HasReceived() {
		report |= wire.ReportIssued
	}
	if node.areTokensRequired() {
		report = report.WithTokenWait(node.wallet.GetWait())
	}
	return report
}

func (node *Node) areTokensRequired() bool {
	return node.inbox.GetTokenMode(node.now) != chain.TokensOff
}

func (node *Node) setTokenRoster(next *roster.Roster) {
	node.wallet.SetRoster(next)
	node.issuer.SetRoster(next)
	node.gossip.Verifier.Roster = next
}
