package admission_test

import (
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

const (
	thresholdRate        = 100
	checkpointsPerSecond = 4
)

type floodFixture struct {
	admission.FloodMeter
	now         clock.Network
	isSaturated bool
}

func newFloodFixture() *floodFixture { return &floodFixture{now: clock.Network(1000 * time.Hour)} }

// runWhileInMode returns the seconds, up to an hour, for which the meter stays in mode at rate verdicts per second.
func (f *floodFixture) runWhileInMode(mode chain.TokenMode, rate int) int {
	count := 0
	for ; count < 3600*checkpointsPerSecond; count++ {
		f.now = f.now.Add(time.Second / checkpointsPerSecond)
		if f.Update(f.now, rate/checkpointsPerSecond, thresholdRate, f.isSaturated) != mode {
			break
		}
	}
	return (count + 1) / checkpointsPerSecond
}

type floodStep struct {
	mode                  chain.TokenMode
	rate, expectedSeconds int
}

func (f *floodFixture) runSteps(t *testing.T, steps ...floodStep) {
	t.Helper()
	for index, step := range steps {
		if seconds := f.runWhileInMode(step.mode, step.rate); seconds != step.expectedSeconds {
			t.Fatalf("step %d: mode %d lasted %d s at a rate of %d; expected %d s", index, step.mode, seconds, step.rate, step.expectedSeconds)
		}
	}
}

func TestTokenModeFollowsTheVerdicts(t *testing.T) {
	const off, announced, enforced = chain.TokensOff, chain.TokensAnnounced, chain.TokensEnforced
	for name, steps := range map[string][]floodStep{
		"the threshold rate is no flood":   {{off, 100, 3600}},
		"a fast flood shortens the grace":  {{off, 600, 0}, {announced, 600, 5}, {enforced, 0, 30}, {announced, 0, 10}, {off, 0, 3600}},
		"a returning flood has no grace":   {{off, 200, 3}, {announced, 200, 15}, {enforced, 0, 20}, {announced, 200, 3}, {enforced, 0, 40}},
		"an overload holds the mode":       {{off, 200, 3}, {announced, 200, 15}, {enforced, 120, 3600}, {enforced, 0, 8}},
		"a returning overload has a grace": {{off, 200, 3}, {announced, 200, 15}, {enforced, 120, 3600}, {enforced, 0, 8}, {announced, 200, 18}},
	} {
		t.Run(name, func(t *testing.T) { newFloodFixture().runSteps(t, steps...) })
	}
}

func TestSaturationEnforcesTokensAtOnceAndUntilAfterTheBacklog(t *testing.T) {
	f := newFloodFixture()
	f.isSaturated = true
	f.runSteps(t, floodStep{chain.TokensEnforced, 0, 3600})
	f.isSaturated = false
	f.runSteps(t, floodStep{chain.TokensEnforced, 0, 20})
}

func TestBacklogOfAnOutageIsNoFlood(t *testing.T) {
	f := newFloodFixture()
	f.runSteps(t, floodStep{chain.TokensOff, 80, 3600})
	f.now = f.now.Add(10 * time.Minute)
	f.runSteps(t, floodStep{chain.TokensOff, 6100, 10})
}

func TestMessagesCountOnceUnlessEnforcementDropsThem(t *testing.T) {
	var meter admission.FloodMeter
	for index, step := range []struct {
		pooledEnd     chain.Position
		mode          chain.TokenMode
		expectedCount int
	}{
		{1000, chain.TokensOff, 1000},
		{200, chain.TokensOff, 0}, // The directories have restarted.
		{1010, chain.TokensOff, 10},
		{300, chain.TokensEnforced, 0},
		{400, chain.TokensAnnounced, 100},
	} {
		if count := meter.CountArrivals(step.pooledEnd, step.mode); count != step.expectedCount {
			t.Errorf("step %d counts %d messages; expected %d", index, count, step.expectedCount)
		}
	}
}
