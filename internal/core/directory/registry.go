package directory

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
)

// A change of the operator's registry takes effect when its entry is applied, and the next checkpoint
// records it. It needs no seal, because only a roster can repair a chain that has lost most relays.

// ProposeRegistryChange passes change to the leader. The caller repeats it until Status.Registry shows a result.
func (directory *Directory) ProposeRegistryChange(now clock.Instant, change *chain.RegistryChange) {
	directory.now = now
	switch g := directory.group; {
	case g == nil || g.failure != nil:
	case g.election.leader == noSigner:
		g.election.changeWaitsUntil = max(g.election.campaignAt, now.Local).Add(electionTimeout)
	case g.election.leader == g.signer:
		g.handleRegistryChange(codec.Append(nil, change))
	default:
		g.sendTo(g.election.leader, g.encodeMessage(kindRegistryChange, change))
	}
}

// handleRegistryChange appends one valid change at a time, so repeats do not grow the log.
func (g *group) handleRegistryChange(encoded []byte) {
	lead := &g.leadership
	if g.canPropose() && g.appliedIndex >= lead.registryIndex && g.sequencer.parseRegistryChange(encoded) != nil {
		lead.registryIndex = g.log.lastIndex + 1
		lead.unsealedCount = max(lead.unsealedCount, 1)
		g.callRaft(func() error { return g.node.Propose(append([]byte{entryRegistryChange}, encoded...)) })
	}
}

// parseRegistryChange returns nil unless encoded is a change that follows the present version.
func (seq *sequencer) parseRegistryChange(encoded []byte) *chain.RegistryChange {
	var change chain.RegistryChange
	if !codec.Decode(encoded, &change) || !change.CanFollow(seq.registry, seq.operator) {
		return nil
	}
	return &change
}
