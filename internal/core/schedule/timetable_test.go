package schedule_test

import (
	"testing"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

func TestExtensionLengthensTheGuardOfEverySlotButTheFirst(t *testing.T) {
	const round = 7
	parameters := roster.NewDefaultParameters(50_000)
	plain, extended := schedule.NewTimetable(parameters), schedule.NewTimetable(parameters)
	extended.SetExtensionSource(func(start clock.Network) time.Duration {
		if start != plain.GetRoundStart(round) {
			t.Errorf("the extension is read for %v; expected the start of the round", start)
		}
		return schedule.MaxSlotExtension
	})
	previous := extended.GetSlot(round, 1)
	if previous != plain.GetSlot(round, 1) {
		t.Errorf("the first slot is %v; expected %v", previous, plain.GetSlot(round, 1))
	}
	for layer := 2; layer <= parameters.Fanout.LayerCount(); layer++ {
		slot, base := extended.GetSlot(round, layer), plain.GetSlot(round, layer)
		expected := schedule.Slot{Start: previous.End, SendEnd: previous.End.Add(base.SendEnd.Sub(base.Start)), End: previous.End.Add(base.End.Sub(base.Start) + schedule.MaxSlotExtension)}
		if slot != expected || extended.GetEarliestStart(round, layer) != base.Start {
			t.Errorf("layer %d has the slot %v and the earliest start %v; expected %v and %v", layer, slot, extended.GetEarliestStart(round, layer), expected, base.Start)
		}
		previous = slot
	}
	start := plain.GetRoundStart(round)
	if previous.End != start.Add(plain.GetMaxTreeDuration()) || extended.GetRetryStart(round) <= previous.End || plain.GetRetryStart(round) != start.Add(plain.TreeDuration()) {
		t.Errorf("the release is at %v, and the retry delay starts at %v, or %v without an extension", previous.End, extended.GetRetryStart(round), plain.GetRetryStart(round))
	}
}
