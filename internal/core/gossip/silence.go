package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// Dropped connections show no sign but silence for several seconds, so a checkpoint counts only once every
// uniform link has sent something after it. Any neighbor can cause that wait, so it must never add up with
// another delay (journal/bug-two-neighbors-stop-acceptance.md).

const (
	// Once links have been silent for silenceNoticeDelay, the neighbors behind the same cut suspect it too.
	silenceNoticeDelay = lossTimeout + keepaliveInterval + 2*sweepInterval
	// New checkpoints then await no link for silenceExemptionDuration, and not those links for silentLinkCooldown.
	silenceExemptionDuration = 4 * time.Second
	silentLinkCooldown       = time.Minute
)

// applySilences discards the checkpoints that have awaited a link for silenceNoticeDelay. It returns the
// earliest time since which an awaited link has sent nothing.
func (gossip *Gossip) applySilences(now clock.Local) clock.Local {
	p, start := &gossip.progress, clock.Never
	for _, neighbor := range gossip.links {
		switch {
		case !neighbor.isEvidence() || now < neighbor.unawaitedUntil:
		case now.Sub(neighbor.heardAt) > silenceNoticeDelay:
			neighbor.unawaitedUntil, p.exemptUntil = now.Add(silentLinkCooldown), now.Add(silenceExemptionDuration)
			p.checkpoints = slices.DeleteFunc(p.checkpoints, func(held checkpoint) bool { return !held.isExempt && held.takenAt > neighbor.heardAt })
		default:
			start = min(start, neighbor.heardAt)
		}
	}
	return start
}

// exemptLateEvidence keeps the wait from following a delay of the quorum itself. Together they could
// exceed what the checks of an anonymous channel hide.
func (gossip *Gossip) exemptLateEvidence(now clock.Instant, heldEnd inbox.Position) {
	if gossip.Roster.IsLarge() && heldEnd < gossip.Log.End() && heldEnd < gossip.findLowerBound(now.Network.Add(-currentLag)) {
		gossip.progress.exemptUntil = now.Local.Add(silenceExemptionDuration)
	}
}
