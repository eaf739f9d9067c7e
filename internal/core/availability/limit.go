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
	limit := GetAbsenceLimit(tracker.Roster, bitmap.Signer()) + schedule.AbsenceSlack
	if limit >= schedule.ComputeAbsenceLimit(tracker.Roster) {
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
