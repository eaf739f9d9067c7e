package gossip

import "treecast/internal/clock"

// The probes need many seconds to tell a nearly even split from a network at its
// fault bound. The uniform links show it sooner: a side with half of the relays
// keeps all 8 of them with probability 0.004. Only the probes can stop such a node.

// isPartitionSuspected reports whether the recent probes do not confirm a majority, or
// a uniform link is silent or was lost and the probes since then have not proven one.
func (gossip *Gossip) isPartitionSuspected(now clock.Local) bool {
	if now.Sub(gossip.environment.MajorityConfirmedAt) > maxConfirmationAge {
		return true
	}
	suspectedAt := gossip.progress.linkLostAt
	for _, neighbor := range gossip.links {
		if silentAt := neighbor.heardAt.Add(suspicionTimeout); neighbor.isEvidence() && silentAt < now {
			suspectedAt = max(suspectedAt, silentAt)
		}
	}
	return suspectedAt > gossip.environment.MajorityProvenAt
}

// getMajorityEvidenceTime returns the latest time after which the node is known to
// have reached a majority. The short confirmation by the probes suffices only as far
// as every uniform link has been heard too.
func (gossip *Gossip) getMajorityEvidenceTime() clock.Local {
	provenAt, confirmedAt := gossip.environment.MajorityProvenAt, gossip.environment.MajorityConfirmedAt
	if gossip.progress.linkLostAt > provenAt {
		return provenAt
	}
	for _, neighbor := range gossip.links {
		if neighbor.isEvidence() {
			confirmedAt = min(confirmedAt, neighbor.heardAt)
		}
	}
	return max(provenAt, confirmedAt)
}

// recordLinkLoss notes the end of a link that this node did not choose to replace.
func (gossip *Gossip) recordLinkLoss(now clock.Local, lost *link) {
	p := &gossip.progress
	if lost.isEvidence() {
		gossip.dialer.outage.recordLoss(now, lost.peer)
	}
	// A neighbor that keeps accepting and breaking links must not restart the proof
	// for ever. A partition would cut the older links too.
	isNewReplacement := p.linkLostAt != 0 && lost.openedAt >= p.linkLostAt && now.Sub(lost.openedAt) < silenceTimeout
	if lost.isEvidence() && !isNewReplacement {
		p.linkLostAt = max(p.linkLostAt, min(now, lost.heardAt.Add(suspicionTimeout)))
	}
}

func (neighbor *link) recordFrame(now clock.Local) {
	if now.Sub(neighbor.heardAt) > suspicionTimeout {
		neighbor.silenceCount++
	}
	neighbor.heardAt = now
}

func (neighbor *link) isEvidence() bool { return neighbor.isUniform && neighbor.receiver.hasRange }
