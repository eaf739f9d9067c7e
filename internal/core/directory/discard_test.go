package directory_test

import (
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

func TestDiscardedHistoryExcusesOnlyItsOwnMessagesFromTheFloodMeter(t *testing.T) {
	const listedCount, thresholdRate = 10_000, 50
	now := clock.Network(500_000 * time.Hour)
	head := chain.Header{Time: now, Listed: chain.Range{End: listedCount}}
	meter := admission.FloodMeter{UpdatedAt: head.WithoutHistory(now, thresholdRate).Time}
	runSeconds := func(secondCount, rate int) (mode chain.TokenMode) {
		for range secondCount {
			now = now.Add(time.Second)
			mode = max(mode, meter.Update(now, rate, thresholdRate, false))
		}
		return mode
	}
	if mode := runSeconds(5, listedCount/5+thresholdRate); mode != chain.TokensOff {
		t.Errorf("the token mode is %d while the history is listed again; expected 0", mode)
	}
	if mode := runSeconds(30, 2*thresholdRate); mode != chain.TokensEnforced {
		t.Errorf("the token mode is %d after 30 s of a flood; expected %d", mode, chain.TokensEnforced)
	}
}
