package sim

import (
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/wire"
)

// maxObservedPeerCount: larger runs do not count repeats, because that opens each cell of a leaf a second time.
const maxObservedPeerCount = 256

// attempt is a cell that has carried a message to a leaf.
type attempt struct {
	id    message.ID
	round uint64
}

func (simulation *simulation) observesAttempts() bool {
	return len(simulation.peers) <= maxObservedPeerCount
}

// observeReceipts is called as the peer emits the trees of round.
func (peer *peer) observeReceipts(round uint64) {
	if len(peer.application.open) == 0 || !peer.simulation.observesAttempts() {
		return
	}
	for _, open := range peer.application.open {
		receipt, _ := peer.core.GetReceipt(open.id)
		peer.simulation.checker.RecordSpread(open.number, peer.now, round, receipt.HasSpread)
	}
}

// observeLeafCell ignores the successors that share a cell, because they cost no tree.
func (peer *peer) observeLeafCell(cell *wire.Cell) {
	simulation := peer.simulation
	if !simulation.observesAttempts() || int(cell.Layer) != simulation.plan.Parameters.Fanout.LayerCount() {
		return
	}
	if peer.leafCodec == nil {
		peer.leafCodec = onion.NewCodec(simulation.roster, simulation.newHeaderCipher(simulation.roster, peer.index))
	}
	if peeled, err := peer.leafCodec.Peel(cell); err == nil && len(peeled.Content) > 0 {
		if content, err := message.ParseTrusted(simulation.roster.NetworkID(), peeled.Content); err == nil {
			peer.attempts = append(peer.attempts, attempt{content.ID(), cell.Round})
		}
	}
}

// recordAttempts passes the observed attempts to the checker. It is called between two windows.
func (simulation *simulation) recordAttempts() {
	for index := 0; simulation.observesAttempts() && index < len(simulation.peers); index++ {
		leaf := &simulation.peers[index]
		for _, observed := range leaf.attempts {
			simulation.checker.RecordAttempt(observed.id, observed.round)
		}
		leaf.attempts = leaf.attempts[:0]
	}
}
