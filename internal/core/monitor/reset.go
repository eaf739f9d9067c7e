package monitor

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// ineffectiveExclusionTimeout is well above the time that the hop success takes to follow an exclusion.
const ineffectiveExclusionTimeout = 30 * time.Second

// resetIneffectiveExclusions readmits the excluded relays if they fill the bitmap's limit, and hops have still
// failed beyond the fault bound for ineffectiveExclusionTimeout. Colluders that frame a few honest relays out of a small
// network are half of the rest. No probe then tells the two sides apart, and the framed relays cannot pass enough to return.
func (monitor *Monitor) resetIneffectiveExclusions(now clock.Local, excluded []roster.Index, limit int) {
	if limit == 0 || len(excluded) < limit || !monitor.hasIssued || monitor.hops.getSuccess() >= 1-monitor.Roster.Parameters.FaultBound {
		monitor.exclusionResetAt = now.Add(ineffectiveExclusionTimeout)
	}
	if now < monitor.exclusionResetAt {
		return
	}
	for _, relay := range excluded {
		record := &monitor.standings[relay]
		*record = standing{liveness: record.liveness, nextOrderAt: record.nextOrderAt, changedAt: now}
	}
}
