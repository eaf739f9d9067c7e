package availability

import (
	"math/bits"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
)

// GetAbsenceLimit returns the share of the relays that signer may leave out. A share above fault_bound lets a corrupt monitor
// fill the pools with colluders, so only the operator's node has it, whose host can sign a roster of colluders anyway.
func GetAbsenceLimit(members *roster.Roster, signer roster.Index) float64 {
	if operatorNode, _ := members.Directory(); signer == operatorNode {
		return schedule.ComputeAbsenceLimit(members)
	}
	return members.Parameters.FaultBound
}

// GetEligibleShare returns the share of the relays that senders sample under bitmap, which may be nil, with the credit for its audit.
// Senders ignore a list that is much longer than the limit.
func (bitmap *Bitmap) GetEligibleShare(members *roster.Roster) float64 {
	absentShare := float64(bitmap.Absence().CountAbsent()) / float64(members.RelayCount())
	return bitmap.AuditLevel().Credit(1 - min(absentShare, schedule.RaiseAbsenceLimit(schedule.ComputeAbsenceLimit(members), bitmap.OfflineShare())))
}

// IsFromOperator reports whether the operator's node has issued bitmap. Any other monitor may be the corrupt directory.
func (bitmap *Bitmap) IsFromOperator(members *roster.Roster) bool {
	operatorNode, _ := members.Directory()
	return bitmap.Signer() == operatorNode
}

// GetUsableAbsence returns the relays that senders leave out under bitmap, which may be nil.
func (tracker *Tracker) GetUsableAbsence(bitmap *Bitmap) schedule.Absence {
	if bitmap == nil {
		return nil
	}
	limit := schedule.RaiseAbsenceLimit(GetAbsenceLimit(tracker.Roster, bitmap.Signer()), bitmap.OfflineShare()) + schedule.AbsenceSlack
	if limit >= schedule.RaiseAbsenceLimit(schedule.ComputeAbsenceLimit(tracker.Roster), bitmap.OfflineShare()) {
		return bitmap.Absence()
	}
	absentCount := 0
	for _, flags := range bitmap.Absence() {
		absentCount += bits.OnesCount8(flags)
	}
	if float64(absentCount) > limit*float64(tracker.Roster.RelayCount()) {
		return nil
	}
	return bitmap.Absence()
}
