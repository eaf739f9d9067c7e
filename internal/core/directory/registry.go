package directory

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
)

// A change of the operator's registry takes effect when its entry is applied, and the next checkpoint
// records it. It needs no seal, because only a roster can repair a chain that has lost most relays.

// ProposeRegistryChange passes change to the leader. The caller repeats it until Status.Registry shows a result.
func (directory *Directory) ProposeRegistryChange(now clock.Instant, change *chain.RegistryChange) {
	directory.now = now
	g := directory.group
	if g == nil || g.failure != nil {
		return
	}
	g.recordWaitingChange(change)
	switch g.election.leader {
	case noSigner:
		g.election.changeWaitsUntil = max(g.election.campaignAt, now.Local).Add(electionTimeout)
	case g.signer:
		g.handleRegistryChange(codec.Append(nil, change))
	default:
		g.sendTo(g.election.leader, g.encodeMessage(kindRegistryChange, change))
	}
}

// waitingChange describes the valid changes that the operator has given to this directory while the registry had version.
type waitingChange struct {
	version          chain.RegistryVersion
	since, expiresAt clock.Local
}

func (g *group) recordWaitingChange(change *chain.RegistryChange) {
	if !change.CanFollow(g.sequencer.registry, g.sequencer.operator) {
		return
	}
	if !g.hasWaitingChange() {
		g.waitingChange = waitingChange{version: g.sequencer.registry, since: g.now.Local}
	}
	g.waitingChange.expiresAt = g.now.Local.Add(omissionTimeout / 2)
}

func (g *group) hasWaitingChange() bool {
	return g.now.Local < g.waitingChange.expiresAt && g.waitingChange.version == g.sequencer.registry && g.hasIndex()
}

// getChangeAge returns for how long the operator has repeated a change without a result, or 0.
func (g *group) getChangeAge() time.Duration {
	if !g.hasWaitingChange() {
		return 0
	}
	return g.now.Local.Sub(g.waitingChange.since)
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
