package node

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// requestTokens sends the wallet's request, if one is due.
func (node *Node) requestTokens(now clock.Local) {
	request := node.wallet.TakeRequest(now, node.areTokensRequired())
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
		if reply := node.issuer.HandleRequest(now, from, batch, node.areTokensRequired()); reply != nil {
			node.counters.Increment(counter.TokenBatchIssued)
			node.sendTokenBatch(now, from, reply)
		}
	}
}

func (node *Node) getFloodReport() (report wire.FloodReport) {
	if node.gossip.IsSaturated() {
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
