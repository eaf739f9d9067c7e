package appointment

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// The record can have a later epoch than any relay. Either its command was interrupted, or it has run and all
// that knew it have lost their disks. In that case the directories that it has replaced can continue their own epoch.

// epochSpreadTimeout is ample for a signed epoch to reach the directories that it replaces.
const epochSpreadTimeout = 20 * time.Second

// HasOutlasted reports whether the survey's epoch has signed checkpoints long after recorded, which may be nil, should have replaced it.
func (survey *Survey) HasOutlasted(recorded *chain.Epoch) bool {
	signedAt := clock.Network(recorded.ID()) * clock.Network(time.Microsecond)
	if recorded != nil && recorded.ID() <= chain.MaxDeputyEpochID { // Such an ID is no time.
		signedAt = max(signedAt, recorded.Base.Time)
	}
	return survey.Epoch != nil && recorded.ID() > survey.Epoch.ID() && survey.Head.Time.Sub(signedAt) > epochSpreadTimeout
}

// mayBeForgotten reports whether recorded, which may be nil, follows the survey's epoch and may have lost accepted messages.
func (appointment Appointment) mayBeForgotten(survey *Survey, recorded *chain.Epoch) bool {
	if survey.Epoch == nil || recorded.ID() <= survey.Epoch.ID() {
		return false
	}
	isQuorumLost, _ := survey.assessLoss(recorded)
	start := chain.Header{Time: recorded.FindFork(survey.Epoch).Time, Registry: recorded.Base.Registry}
	return recorded.Gap.Until > survey.Epoch.Gap.Until || isQuorumLost && !survey.hasHalfFollowedSince(start.Time, appointment.findMaxRelayCount(start))
}

// extendGap returns a copy of previous for chain.SignEpoch, with a Gap that covers all that forgotten has accepted or lost until now.
func extendGap(previous, forgotten *chain.Epoch, now clock.Network) *chain.Epoch {
	extended := *previous
	extended.Gap.From, extended.Gap.Until = forgotten.FindFork(previous).Time, now
	for _, epoch := range []*chain.Epoch{previous, forgotten} {
		if epoch.Gap.Until != 0 {
			extended.Gap.From, extended.Gap.Until = min(extended.Gap.From, epoch.Gap.From), max(extended.Gap.Until, epoch.Gap.Until)
		}
	}
	return &extended
}
