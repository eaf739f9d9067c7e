package schedule

import "treecast/internal/format/clock"

// usualOfflineShare of the relays is the part of fault_bound that is meant for offline ones.
const usualOfflineShare = 0.1

// RaiseAbsenceLimit returns limit for a bitmap of which two directories have found offlineShare of the relays to be offline.
// The room for relays that the monitor merely accuses stays what it is with usualOfflineShare.
func RaiseAbsenceLimit(limit, offlineShare float64) float64 {
	return max(min(limit+offlineShare-usualOfflineShare, maxAbsentShare), limit)
}

// SetOfflineSource raises the absence limit of each round by getOfflineShare of its start, as RaiseAbsenceLimit does.
func (schedule *Schedule) SetOfflineSource(getOfflineShare func(roundStart clock.Network) float64) {
	schedule.getOfflineShare = getOfflineShare
}

func (schedule *Schedule) raiseLimit(round uint64, limit float64) float64 {
	if schedule.getOfflineShare == nil || !schedule.members.IsLarge() {
		return limit
	}
	return RaiseAbsenceLimit(limit, schedule.getOfflineShare(schedule.GetRoundStart(round)))
}
