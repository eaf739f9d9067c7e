package schedule

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Timetable maps rounds and layers to network time. The slot of a layer is the
// interval in which its relays receive their cells.
type Timetable struct {
	roundDuration time.Duration
	guard         time.Duration
	maxDelay      time.Duration
	slotEnds      []time.Duration // by layer, from the start of the round; slotEnds[0] is 0
}

// NewTimetable returns the timetable that parameters define.
func NewTimetable(parameters roster.Parameters) Timetable {
	slotEnds := []time.Duration{0, parameters.GetFirstSlot()}
	for _, childCount := range parameters.Fanout[1:] {
		slot := roster.ToDuration(parameters.SlotMs + parameters.BranchSlotMs*uint32(childCount-1))
		slotEnds = append(slotEnds, slotEnds[len(slotEnds)-1]+slot)
	}
	timetable := Timetable{roundDuration: roster.ToDuration(parameters.RoundMs), guard: roster.ToDuration(parameters.GuardMs), slotEnds: slotEnds}
	if parameters.MergeLayer != 0 {
		timetable.maxDelay = time.Duration(int(parameters.MergeWindow-1)*parameters.GetQuietStride()) * timetable.roundDuration
	}
	return timetable
}

// RoundDuration returns the interval between the starts of two rounds.
func (timetable Timetable) RoundDuration() time.Duration { return timetable.roundDuration }

// TreeDuration returns the time from a tree's emission to its release.
func (timetable Timetable) TreeDuration() time.Duration {
	return timetable.slotEnds[len(timetable.slotEnds)-1]
}

// GetMaxReleaseDelay returns TreeDuration plus the longest delay of a copy that merges.
func (timetable Timetable) GetMaxReleaseDelay() time.Duration {
	return timetable.TreeDuration() + timetable.maxDelay
}

// GetRound returns the round that contains t.
func (timetable Timetable) GetRound(t clock.Network) uint64 {
	return uint64(max(t, 0)) / uint64(timetable.roundDuration)
}

// GetRoundStart returns the time at which senders emit the trees of round.
func (timetable Timetable) GetRoundStart(round uint64) clock.Network {
	return clock.Network(round * uint64(timetable.roundDuration))
}

// Slot is the interval in which one layer of one round receives its cells.
type Slot struct {
	// Parents send from Start to SendEnd. A cell that arrives at End is late.
	Start, SendEnd, End clock.Network
}

// GetSlot returns the slot of layer, which must be 1 to the layer count.
func (timetable Timetable) GetSlot(round uint64, layer int) Slot {
	roundStart := timetable.GetRoundStart(round)
	end := roundStart.Add(timetable.slotEnds[layer])
	return Slot{Start: roundStart.Add(timetable.slotEnds[layer-1]), SendEnd: end.Add(-timetable.guard), End: end}
}
