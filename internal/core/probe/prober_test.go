package probe

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// fixture is member 0 of a network of 100, and the roster's directory.
type fixture struct {
	*Prober
	now clock.Local
}

func newFixture(t *testing.T) *fixture {
	members := rostertest.NewNetwork(t, 100, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.FaultBound, members[0].IsDirectory = faultBound, true
	}).Roster
	now := clock.Local(1000 * time.Hour)
	return &fixture{New(Config{
		RecordSurveyReply: func(*wire.ProbeReply) {},
		Roster:            members, Random: rand.New(rand.NewPCG(1, 1)), Clock: &clock.Estimator{}, Output: &wire.Output{}, Counters: &counter.Set{},
	}, now), now}
}

// run passes each probe of the next duration to handle, and returns their number.
func (f *fixture) run(duration time.Duration, handle func(to roster.Index, nonce uint64)) int {
	probeCount := 0
	for end := f.now.Add(duration); f.now < end; f.now = f.NextTick() {
		f.Tick(f.now)
		for _, sent := range f.Output.Take().Packets {
			if sent.Packet.Probe != nil {
				probeCount++
				handle(sent.To, sent.Packet.Probe.Nonce)
			}
		}
	}
	return probeCount
}

func (f *fixture) reply(from roster.Index, nonce uint64) {
	f.HandleReply(f.now, from, &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: f.now, Network: clock.Network(f.now)}})
}

func TestProberFollowsAPartitionAndItsHeal(t *testing.T) {
	f := newFixture(t)
	if f.run(2*time.Second, f.reply); !f.HasMajority() || !f.Clock.IsSynchronized() {
		t.Fatal("no majority or no time within 2 s of the start")
	}
	if probeCount := f.run(30*time.Second, f.reply); probeCount > 60*proofBatchSizes[0] {
		t.Errorf("%d probes in 60 batches", probeCount)
	}
	cutAt := f.now
	f.run(15*time.Second, func(to roster.Index, nonce uint64) {
		if to < 20 {
			f.reply(to, nonce)
		}
	})
	if f.HasMajority() || f.GetProvenAt() >= cutAt || f.GetReachableShare() > 0.4 {
		t.Errorf("in a minority: majority %t, proven %v after the cut, share %v", f.HasMajority(), f.GetProvenAt().Sub(cutAt), f.GetReachableShare())
	}
	healedAt := f.now
	if f.run(6*time.Second, f.reply); !f.HasMajority() || f.GetProvenAt() < healedAt {
		t.Error("no fresh majority within 6 s of the heal")
	}
}

// Each loss is an outage, which defers the node's pending broadcasts.
func TestNodeAtTheFaultBoundKeepsItsMajorityForHours(t *testing.T) {
	f := newFixture(t)
	f.Self = 1
	f.run(30*time.Second, f.reply)
	for end := f.now.Add(10 * time.Hour); f.now < end; {
		f.run(batchInterval, func(to roster.Index, nonce uint64) {
			if to < 65 {
				f.reply(to, nonce)
			}
		})
		if !f.HasMajority() {
			t.Fatalf("the majority is lost %v before the end", end.Sub(f.now))
		}
	}
}

func TestProofExpiresInAnEvenSplitAndTheProbeRateFallsWithTheMajority(t *testing.T) {
	f := newFixture(t)
	if f.run(30*time.Second, f.reply); !f.HasRecentProof(f.now) {
		t.Fatal("no recent proof although every probe was answered")
	}
	replyFromHalf := func(to roster.Index, nonce uint64) {
		if to < 50 {
			f.reply(to, nonce)
		}
	}
	if f.run(maxProofAge, replyFromHalf); f.HasRecentProof(f.now) || !f.HasMajority() {
		t.Errorf("%v into an even split: recent proof %t, majority %t; expected only the majority", maxProofAge, f.HasRecentProof(f.now), f.HasMajority())
	}
	f.run(2*time.Minute, replyFromHalf)
	if probeCount := f.run(10*batchInterval, replyFromHalf); probeCount > 2*10*surveySize {
		t.Errorf("%d probes in 10 batches without a majority; expected only the surveys and their repetitions", probeCount)
	}
}

// A late checkpoint makes all nodes request a proof at once, so their probes must not multiply while replies are missing.
func TestRequestedProofAddsFewProbesToACongestedNetwork(t *testing.T) {
	countProbes := func(isProofRequested bool) int {
		f := newFixture(t)
		f.Self = 1
		if f.run(30*time.Second, f.reply); isProofRequested {
			f.RequestProof(f.now)
		}
		return f.run(maxProofAge, func(to roster.Index, nonce uint64) {
			if to < 50 {
				f.reply(to, nonce)
			}
		})
	}
	var violation error
	if with, without := countProbes(true), countProbes(false); with > 3*without {
		violation = fmt.Errorf("%d probes with a request for a proof, and %d without; expected at most three times as many", with, without)
	}
	knownbug.ExpectFailure(t, "proofs-deepen-congestion", violation)
}

func TestProofForAnEarlierRosterConfirmsNothingAfterTheChange(t *testing.T) {
	f := newFixture(t)
	f.run(10*time.Second, f.reply)
	changedAt := f.now
	f.SetRoster(rostertest.NewNetwork(t, 200, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true }).Roster)
	f.run(maxProofAge, func(to roster.Index, nonce uint64) {
		if to < 100 {
			f.reply(to, nonce)
		}
	})
	if f.HasRecentProof(f.now) || f.GetProvenAt() >= changedAt {
		t.Errorf("with half of the new roster, a majority is proven %v after the change", f.GetProvenAt().Sub(changedAt))
	}
}

func TestLostProbeIsRepeated(t *testing.T) {
	f := newFixture(t)
	f.run(30*time.Second, func(to roster.Index, nonce uint64) {
		if isRepetition := nonce&1 == 1; isRepetition {
			f.reply(to, nonce)
		}
	})
	if !f.HasMajority() || f.GetReachableShare() < 0.95 {
		t.Errorf("majority %t with share %v, although every repeated probe was answered", f.HasMajority(), f.GetReachableShare())
	}
}

func TestOnlyTheProbedRelayCanAnswerAndOnlyOnceAndInTime(t *testing.T) {
	for name, handle := range map[string]func(f *fixture, to roster.Index, nonce uint64){
		"another member": func(f *fixture, to roster.Index, nonce uint64) { f.reply(to+1, nonce) },
		"another nonce":  func(f *fixture, to roster.Index, nonce uint64) { f.reply(to, nonce+2) },
		"late": func(f *fixture, to roster.Index, nonce uint64) {
			f.HandleReply(f.now.Add(timeout), to, &wire.ProbeReply{Nonce: nonce})
		},
		"a minority repeats itself": func(f *fixture, to roster.Index, nonce uint64) {
			for range 10 {
				if to < 20 {
					f.reply(to, nonce)
				}
			}
		},
	} {
		f := newFixture(t)
		if f.run(30*time.Second, func(to roster.Index, nonce uint64) { handle(f, to, nonce) }); f.HasMajority() || f.GetProvenAt() != 0 || len(f.batches) > 3 {
			t.Errorf("%s: majority %t, proven at %d, with %d open batches", name, f.HasMajority(), f.GetProvenAt(), len(f.batches))
		}
	}
}

func TestTimeFromAMinorityIsNotTrustedWithTheNextMajority(t *testing.T) {
	f := newFixture(t)
	f.run(time.Minute, func(to roster.Index, nonce uint64) {
		if ahead := f.now.Add(24 * time.Hour); to < 20 {
			f.HandleReply(f.now, to, &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: ahead, Network: clock.Network(ahead)}})
		}
	})
	for range 60 {
		f.run(batchInterval, f.reply)
		if offset := f.Clock.GetInstant(f.now).Network.Sub(clock.Network(f.now)); f.HasMajority() && f.Clock.IsSynchronized() && offset > time.Second {
			t.Fatalf("the node has a majority and trusts a time that is %v ahead", offset)
		}
	}
	if !f.HasMajority() || !f.Clock.IsSynchronized() {
		t.Error("no majority or no time 30 s after the heal")
	}
}

func TestDeskBehindABurstLimitProvesItsTimeAndThenSendsOnlyTheSurvey(t *testing.T) {
	const burstLimit = 20
	f := newFixture(t)
	f.Self = 1
	runBatches := func(batchCount int, reachableCount roster.Index) (probeCount int) {
		for range batchCount {
			passedCount := 0
			probeCount += f.run(batchInterval, func(to roster.Index, nonce uint64) {
				if passedCount++; passedCount <= burstLimit && to < reachableCount {
					f.reply(to, nonce)
				}
			})
		}
		return probeCount
	}
	runBatches(2*int(startupDuration/batchInterval), 100)
	f.proof = majorityProof{}
	runBatches(8, 50)
	if runBatches(20, 100); !f.IsTimeProven() {
		t.Fatal("the time is not proven 10 s after an outage")
	}
	runBatches(8, 50)
	if probeCount := runBatches(20, 100); probeCount > 21*surveySize+doubtSampleSize || f.IsMajorityUnproven(f.now) {
		t.Errorf("%d probes in 20 batches, and IsMajorityUnproven is %t; expected only the surveys once the doubt has ended", probeCount, f.IsMajorityUnproven(f.now))
	}
}

// One large batch can be a whole proof, so a proof can be as recent as the cut.
func TestProofExpiresBeforeThePromisedFiveSeconds(t *testing.T) {
	const maxAge = 4500 * time.Millisecond
	f := newFixture(t)
	cutAt := f.now
	if f.run(batchInterval, f.reply); f.GetProvenAt() != cutAt || f.HasRecentProof(cutAt.Add(maxAge)) {
		t.Errorf("proven at %d; expected a proof at %d that has expired %v later", f.GetProvenAt(), cutAt, maxAge)
	}
}

func TestOnlyRepliesWithTheOwnTimeProveAMajority(t *testing.T) {
	f := newFixture(t)
	f.run(10*time.Second, f.reply)
	if !f.IsTimeProven() {
		t.Fatal("the time is not proven although all replies have it")
	}
	// With an even split, the clock does not step and the majority test is unaffected.
	f.run(maxProofAge+time.Second, func(to roster.Index, nonce uint64) {
		reported := clock.Instant{Local: f.now, Network: clock.Network(f.now).Add(time.Duration(to%2) * time.Hour)}
		f.HandleReply(f.now, to, &wire.ProbeReply{Nonce: nonce, Time: reported})
	})
	if !f.HasMajority() || f.HasRecentProof(f.now) {
		t.Errorf("HasMajority is %t and HasRecentProof %t; expected true and false",
			f.HasMajority(), f.HasRecentProof(f.now))
	}
	if f.HandleWallClockStep(f.now, time.Hour); f.IsTimeProven() {
		t.Error("the time is still proven after a step of the wall clock")
	}
}
