package clock_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/format/clock"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/propertytest"
)

const trueStart = clock.Local(1_900_000_000 * time.Second)

// sampler feeds an Estimator whose local clock is off by localError.
type sampler struct {
	clock.Estimator
	random     *rand.Rand
	trueNow    clock.Local
	localError time.Duration
	// isMinority and absentShare determine the arguments of Update.
	isMinority  bool
	absentShare float64
}

func newSampler(seed uint64, localError time.Duration) *sampler {
	return &sampler{random: rand.New(rand.NewPCG(seed, 0)), trueNow: trueStart, localError: localError}
}

// addBatches adds batches of 4 samples. Honest members are within 20 ms of the true
// time, and liars are off by lie.
func (s *sampler) addBatches(batchCount int, liarShare float64, lie time.Duration) {
	for range batchCount {
		s.trueNow = s.trueNow.Add(500 * time.Millisecond)
		for range 4 {
			remote := s.trueNow.Add(time.Duration(s.random.Int64N(41)-20) * time.Millisecond)
			if s.random.Float64() < liarShare {
				remote = s.trueNow.Add(lie)
			}
			local := s.trueNow.Add(s.localError)
			reported := clock.Instant{Local: remote, Network: clock.Network(remote)}
			s.AddSample(local.Add(-40*time.Millisecond), local.Add(40*time.Millisecond), reported)
		}
		s.Update(!s.isMinority, 1-s.absentShare)
	}
}

func (s *sampler) getError() time.Duration {
	return s.GetInstant(s.trueNow.Add(s.localError)).Network.Sub(clock.Network(s.trueNow)).Abs()
}

func TestEstimatorTrustsTheLocalClockUntilEnoughMembersAnswer(t *testing.T) {
	s := newSampler(1, 300*time.Millisecond)
	if s.addBatches(2, 0, 0); s.IsSynchronized() || s.getError() != 300*time.Millisecond {
		t.Errorf("after 8 samples: synchronized %t with error %v; expected the unconfirmed local clock",
			s.IsSynchronized(), s.getError())
	}
	if s.addBatches(1, 0, 0); !s.IsSynchronized() || s.getError() > 30*time.Millisecond {
		t.Errorf("after 12 samples: synchronized %t with error %v", s.IsSynchronized(), s.getError())
	}
}

func TestEstimatorCorrectsAnHourDespiteLiarsAtTheFaultBound(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		localError := rapid.SampledFrom([]time.Duration{-time.Hour, 0, time.Hour}).Draw(t, "localError")
		lies := []time.Duration{localError, -localError, 900 * time.Millisecond, -24 * time.Hour}
		lie := rapid.SampledFrom(lies).Draw(t, "lie")
		s := newSampler(rapid.Uint64().Draw(t, "seed"), localError)
		s.addBatches(120, 0.35, lie)
		// Liars are the majority of about one window in a hundred, and may then move
		// the estimate by up to a second.
		accurateCount := 0
		for range 200 {
			if s.addBatches(1, 0.35, lie); !s.IsSynchronized() || s.getError() > 1100*time.Millisecond {
				t.Fatalf("synchronized %t with error %v", s.IsSynchronized(), s.getError())
			}
			if s.getError() < 40*time.Millisecond {
				accurateCount++
			}
		}
		if accurateCount < 160 {
			t.Fatalf("%d of 200 estimates were within 40 ms", accurateCount)
		}
	})
}

// A node whose time is off by a round loses all its cells.
func TestLiarsWithinTheAgreementRangeBarelyMoveTheEstimate(t *testing.T) {
	const batchCount = 20_000
	s := newSampler(1, 0)
	s.addBatches(16, 0, 0)
	inaccurateCount := 0
	for range batchCount {
		s.addBatches(1, 0.35, 900*time.Millisecond)
		if s.getError() > 580*time.Millisecond {
			inaccurateCount++
		}
	}
	if inaccurateCount > batchCount/500 {
		t.Errorf("%d of %d estimates were off by over a round; expected at most 0.2%%", inaccurateCount, batchCount)
	}
}

func TestEstimatorIsNotSynchronizedWhileItsClockIsContradicted(t *testing.T) {
	s := newSampler(1, time.Hour)
	if s.addBatches(15, 0, 0); s.IsSynchronized() {
		t.Error("synchronized although every sample disagrees and the window is not full")
	}
	if s.addBatches(1, 0, 0); !s.IsSynchronized() || s.getError() > 30*time.Millisecond {
		t.Errorf("with a full window: synchronized %t with error %v", s.IsSynchronized(), s.getError())
	}
}

func TestTimeOfAMinorityIsNeitherReportedNorKept(t *testing.T) {
	s := newSampler(1, time.Hour)
	s.addBatches(20, 0, 0)
	s.isMinority = true
	s.absentShare = 0.7
	if s.addBatches(20, 1, 24*time.Hour); !s.IsSynchronized() || s.getError() < 23*time.Hour {
		t.Fatalf("synchronized %t with error %v; expected the minority's time", s.IsSynchronized(), s.getError())
	}
	reportedError := s.GetReportedInstant(s.trueNow.Add(s.localError)).Network.Sub(clock.Network(s.trueNow))
	if reportedError.Abs() > time.Second {
		t.Errorf("the reported time is off by %v", reportedError)
	}
	if s.Update(true, 0.5); s.IsSynchronized() || s.getError() > time.Second {
		t.Errorf("with a majority: synchronized %t with error %v; expected the earlier time, unconfirmed",
			s.IsSynchronized(), s.getError())
	}
}

func TestAbsentMembersAddNoWeightToWrongClocks(t *testing.T) {
	// With a local clock that is behind, all samples are on the side of the wrong ones.
	for _, localError := range []time.Duration{0, -time.Minute} {
		s := newSampler(1, localError)
		s.absentShare = 0.38
		for range 2000 {
			if s.addBatches(1, 0.35/(1-s.absentShare), 24*time.Hour); s.getError() > time.Minute {
				t.Fatalf("with localError %v, the error is %v", localError, s.getError())
			}
		}
	}
}

func TestEstimatorSurvivesExtremeSamples(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		s := newSampler(1, 0)
		extreme := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, -1, 0, math.MaxInt64}))
		remote := clock.Instant{
			Local:   clock.Local(extreme.Draw(t, "local")),
			Network: clock.Network(extreme.Draw(t, "network")),
		}
		for range 64 {
			s.AddSample(trueStart, trueStart, remote)
			s.Update(true, 1)
		}
		if network := s.GetInstant(trueStart).Network; network < 0 {
			t.Fatalf("network time is %d", network)
		}
		if s.addBatches(16, 0, 0); s.getError() > 30*time.Millisecond {
			t.Fatalf("the error is %v after a window of honest samples", s.getError())
		}
	})
}

func TestToLocalAppliesTheCurrentOffset(t *testing.T) {
	if actual := (clock.Instant{Local: 100, Network: 1000}).ToLocal(1050); actual != 150 {
		t.Errorf("ToLocal returned %d; expected 150", actual)
	}
}

func TestWallClockStepIsFollowedOnlyIfOtherMembersHaveThatTime(t *testing.T) {
	checkWallClockStep(t, 30*time.Second)
	checkWallClockStep(t, 2*clock.MaxTimeDifference)
}

func checkWallClockStep(t *testing.T, step time.Duration) {
	frozen := newSampler(1, 0)
	frozen.addBatches(100, 0, 0)
	frozen.localError = -step
	frozen.RecordWallClockStep(step)
	if frozen.IsSynchronized() {
		t.Error("the clock is still synchronized after a step of the wall clock")
	}
	// Half of the members were frozen too, which is too many for an ordinary step.
	if frozen.addBatches(6, 0.5, -step); frozen.getError() > time.Second {
		t.Errorf("after a freeze, the error is %v", frozen.getError())
	}

	stepped := newSampler(1, 0)
	stepped.addBatches(100, 0, 0)
	stepped.RecordWallClockStep(step)
	if stepped.addBatches(20, 0, 0); stepped.getError() > time.Second || !stepped.IsSynchronized() {
		t.Errorf("after a wrong step, the error is %v and IsSynchronized is %t",
			stepped.getError(), stepped.IsSynchronized())
	}
	for range 100 {
		if stepped.addBatches(1, 0.3, step); stepped.getError() > time.Second {
			t.Fatal("liars moved the clock to a step that the majority had refuted")
		}
	}
}

func TestSmallerGroupJoinsALargerOneThatCannotCauseAStep(t *testing.T) {
	const difference = 1400 * time.Millisecond
	for seed := range uint64(40) {
		s := newSampler(seed, difference)
		s.absentShare = [...]float64{0.3, 0.35}[seed/20]
		for batchCount := 0; s.getError() > time.Second/2; batchCount++ {
			if s.addBatches(1, 0.4, difference); batchCount == 120 {
				t.Fatalf("seed %d: the error is %v after a minute", seed, s.getError())
			}
		}
	}
}

// Of 10 relays, one is the member itself, 4 are cut off and 3 lie.
func TestLiarsAmongFewAnswersDoNotMoveTheEstimate(t *testing.T) {
	for _, wasSynchronized := range []bool{false, true} {
		s := newSampler(1, 0)
		if s.OwnShare = 0.1; wasSynchronized {
			s.addBatches(100, 0, 0)
		}
		s.absentShare = 0.4
		if s.addBatches(300, 0.6, 45*time.Second); s.getError() > time.Second {
			t.Errorf("with wasSynchronized %t, the error is %v", wasSynchronized, s.getError())
		}
	}
}

// Of 20 relays, one is the member itself, 4 are cut off and 7 lie. The liars have half of many windows by chance.
func TestLiarsDoNotMoveAnUnsynchronizedEstimateThatManyShare(t *testing.T) {
	for seed := range uint64(50) {
		s := newSampler(seed, 0)
		s.OwnShare, s.absentShare = 0.05, 0.2
		for range 200 {
			if s.addBatches(1, 7.0/15, 45*time.Second); s.getError() > time.Second {
				t.Fatalf("seed %d: the error is %v", seed, s.getError())
			}
		}
	}
}

func TestShortStepIsFollowedOnlyIfMostWallClocksHaveIt(t *testing.T) {
	const step = 20 * time.Second
	for steppedCount, expected := range map[int]time.Duration{32: 0, 48: step} {
		s := newSampler(1, 0)
		s.addBatches(100, 0, 0)
		unchanged := s.GetReportedInstant(s.trueNow)
		s.RecordWallClockStep(step)
		stepped := clock.Instant{Local: unchanged.Local.Add(step), Network: unchanged.Network}
		for index := range 64 {
			s.AddSample(s.trueNow, s.trueNow, [...]clock.Instant{stepped, unchanged}[index/steppedCount])
		}
		s.Update(true, 1)
		if actual := s.GetInstant(s.trueNow).Network.Sub(unchanged.Network); (actual - expected).Abs() > time.Second {
			t.Errorf("with %d of 64 stepped wall clocks, the time moved by %v; expected %v", steppedCount, actual, expected)
		}
	}
}

func TestNarrowMajorityCorrectsAWrongClock(t *testing.T) {
	s := newSampler(1, 2*time.Minute)
	s.absentShare = 0.45
	if s.addBatches(20, 0, 0); !s.IsSynchronized() || s.getError() > time.Second {
		t.Errorf("synchronized %t with error %v; expected the members' time", s.IsSynchronized(), s.getError())
	}
}

func TestMembersFrozenTogetherFollowThoseThatStartLater(t *testing.T) {
	const step = 2 * clock.MaxTimeDifference
	s := newSampler(1, 0)
	s.addBatches(100, 0, 0)
	s.localError = -step
	s.RecordWallClockStep(step)
	local := s.trueNow.Add(s.localError)
	frozen := s.GetReportedInstant(local)
	for range 200 {
		s.AddSample(local, local, frozen)
		s.Update(true, 1)
	}
	if !s.IsSynchronized() || s.getError() < step/2 {
		t.Fatalf("synchronized %t with error %v; expected the frozen time", s.IsSynchronized(), s.getError())
	}
	frozen = s.GetReportedInstant(local)
	started := clock.Instant{Local: s.trueNow, Network: clock.Network(s.trueNow)}
	for index := range 64 {
		s.AddSample(local, local, [...]clock.Instant{frozen, started}[index%2])
	}
	if s.Update(true, 1); s.getError() > time.Second {
		t.Errorf("the error is %v after half of the members have started with the true time", s.getError())
	}
}

// Of 7 relays, one is the member itself, one is down and 3 have a wrong date.
func TestLargeMinorityOfWrongClocksCausesNoStep(t *testing.T) {
	stepCount := 0
	for seed := range uint64(300) {
		s := newSampler(seed, 0)
		s.OwnShare, s.absentShare = 1.0/7, 1.0/7
		for range 120 {
			if s.addBatches(1, 0.6, 7*24*time.Hour); s.getError() > time.Hour {
				stepCount++
				break
			}
		}
	}
	if stepCount > 0 {
		t.Errorf("%d of 300 members adopted the wrong date", stepCount)
	}
}

// Of 34 relays, 10 have this member's time, 17 are 93 s ahead and 7 are down.
func TestSmallerGroupJoinsHalfOfTheRelays(t *testing.T) {
	s := newSampler(1, 0)
	s.absentShare = 7.0 / 34
	s.addBatches(2400, 17.0/27, 93*time.Second)
	var violation error
	if s.getError() < time.Minute {
		violation = errors.New("the member has kept its time for 20 minutes")
	}
	knownbug.ExpectFailure(t, "late-roster-splits-network-time", violation)
}
