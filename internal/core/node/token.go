package node

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// requestTokens sends the wallet's request, if one is due.
func (node *Node) requestTokens(now clock.Local) {
	request := node.wallet.TakeRequest(now, node.limiter.AreTokensRequired())
	if directory, _ := node.roster.Directory(); request != nil {
		node.sendTokenBatch(now, directory, request)
	}
}

func (node *Node) sendTokenBatch(now clock.Local, to roster.Index, batch *wire.TokenBatch) {
	if to == node.self {
		node.handleTokenBatch(now, to, batch)
	} else {
		node.output.SendPacket(to, wire.Packet{TokenBatch: batch})
	}
}

func (node *Node) handleTokenBatch(now clock.Local, from roster.Index, batch *wire.TokenBatch) {
	switch directory, _ := node.roster.Directory(); {
	case batch.IsReply && from == directory:
		node.wallet.HandleReply(batch)
	case !batch.IsReply && node.self == directory:
		if reply := node.issuer.HandleRequest(now, from, batch, node.limiter.AreTokensRequired()); reply != nil {
			node.counters.Increment(counter.TokenBatchIssued)
			node.sendTokenBatch(now, from, reply)
		}
	}
}

func (node *Node) getFloodReport() (report wire.FloodReport) {
	report = node.limiter.GetReport(node.now.Local)
	if node.wallet.HasReceived() {
		report |= wire.ReportIssued
	}
	if node.limiter.AreTokensRequired() {
		report = report.WithTokenWait(node.wallet.GetWait())
	}
	return report
}

func (node *Node) recordFloodReport(report wire.FloodReport) {
	node.limiter.RecordReport(report)
	node.wallet.RecordReport(report)
}

func (node *Node) setTokenRoster(next *roster.Roster) {
	node.limiter.SetRoster(next)
	node.wallet.SetRoster(next)
	node.issuer.SetRoster(next)
	node.gossip.Verifier.Roster = next
}
