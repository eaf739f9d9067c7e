package probe

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// newMixedRoster has 5,000 relays, of which those with a percentile from firstOutboundPercentile on are outbound.
func newMixedRoster(t *testing.T, firstOutboundPercentile int) *roster.Roster {
	return rostertest.NewNetwork(t, 5000, func(_ *roster.Parameters, members []roster.Member) {
		for start := 0; start < len(members); start += 100 {
			rostertest.MakeOutbound(members[start+firstOutboundPercentile : start+100])
		}
	}).Roster
}

// flowFixture is member 99 of a network in which only the members for which isReachable holds answer and forward.
type flowFixture struct {
	fixture
	isReachable func(roster.Index) bool
	// usedAt has the time of the latest datagram for each peer.
	usedAt map[roster.Index]clock.Local
}

func newFlowFixture(members *roster.Roster, seed uint64, isReachable func(roster.Index) bool) *flowFixture {
	now := clock.Local(1000 * time.Hour)
	return &flowFixture{fixture{New(Config{
		RecordSurveyReply: func(*wire.ProbeReply) {}, Self: 99,
		Roster: members, Random: rand.New(rand.NewPCG(seed, 1)), Clock: &clock.Estimator{}, Output: &wire.Output{}, Counters: &counter.Set{},
	}, now), now}, isReachable, map[roster.Index]clock.Local{}}
}

func (f *flowFixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.NextTick() {
		f.Tick(f.now)
		for _, sent := range f.Output.Take().Packets {
			probe, now := sent.Packet.Probe, clock.Instant{Local: f.now, Network: clock.Network(f.now)}
			if f.isReachable(sent.To) && (probe.Forwarding == nil || f.isReachable(probe.Forwarding.Target)) {
				f.HandleReply(f.now, sent.To, &wire.ProbeReply{Nonce: probe.Nonce, Time: now, Forwarding: probe.Forwarding})
			}
			f.usedAt[sent.To] = f.now
		}
	}
}

// countFlows returns the entries of a NAT with a UDP timeout of 180 s.
func (f *flowFixture) countFlows() (count int) {
	for _, usedAt := range f.usedAt {
		if f.now.Sub(usedAt) < 180*time.Second {
			count++
		}
	}
	return count
}

func TestFlowsAreBoundedWithAndWithoutAMajority(t *testing.T) {
	for firstOutboundPercentile, maxCounts := range map[int][2]int{100: {180, 520}, 44: {200, 720}} {
		f := newFlowFixture(newMixedRoster(t, firstOutboundPercentile), 1, func(member roster.Index) bool { return member/100%10 != 0 })
		f.runFor(3 * time.Minute)
		for stage, maxCount := range maxCounts {
			peakCount := 0
			for range 60 {
				f.runFor(10 * time.Second)
				peakCount = max(peakCount, f.countFlows())
			}
			if t.Logf("%d%% are public, stage %d: up to %d flows", firstOutboundPercentile, stage, peakCount); peakCount > maxCount || f.HasMajority() != (stage == 0) {
				t.Errorf("the majority is %t; expected at most %d flows, and a majority only in stage 0", f.HasMajority(), maxCount)
			}
			f.isReachable = func(roster.Index) bool { return false }
		}
	}
}

func TestPanelKeepsTheMajorityWhileColludersAreSilent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstOutboundPercentile int
		isReachable             func(roster.Index) bool
	}{
		"at the fault bound": {100, func(member roster.Index) bool { return member%100 >= 35 }},
		// Under half of the public relays answer.
		"with 70% of the honest relays outbound": {44, func(member roster.Index) bool { return member%100 >= 20 && member/100%8 != 7 }},
	} {
		members := newMixedRoster(t, test.firstOutboundPercentile)
		for seed := range uint64(10) {
			f := newFlowFixture(members, seed, test.isReachable)
			f.runFor(time.Minute)
			for range 3600 {
				if f.runFor(time.Second); !f.HasMajority() || !f.IsTimeProven() || f.AreNewFlowsLost() {
					t.Fatalf("%s, seed %d: after %v the majority is %t, and the proof %t", name, seed, f.now.Sub(f.startedAt), f.HasMajority(), f.IsTimeProven())
				}
			}
		}
	}
}

func TestMinorityOfAllRelaysIsNoMajorityEvenWithMostPublicOnes(t *testing.T) {
	members := newMixedRoster(t, 44)
	for seed := range uint64(20) {
		f := newFlowFixture(members, seed, func(roster.Index) bool { return true })
		f.runFor(5 * time.Minute)
		cutAt := f.now
		f.isReachable = func(member roster.Index) bool { return member%100 < 40 }
		f.RequestProof(cutAt)
		if f.runFor(30 * time.Second); f.HasMajority() || f.GetProvenAt() >= cutAt {
			t.Errorf("seed %d: 30 s after the cut, the majority is %t, and the proof is from %v after it", seed, f.HasMajority(), f.GetProvenAt().Sub(cutAt))
		}
		f.isReachable = func(roster.Index) bool { return true }
		if f.runFor(10 * time.Second); !f.HasMajority() || f.GetProvenAt() < cutAt {
			t.Errorf("seed %d: no proven majority 10 s after the heal", seed)
		}
	}
}

func TestRepeatedProbesOfThePanelProveNothing(t *testing.T) {
	f := newFlowFixture(newMixedRoster(t, 100), 1, func(roster.Index) bool { return true })
	f.runFor(time.Minute)
	provenAt := f.GetProvenAt()
	if f.runFor(time.Minute); provenAt == 0 || f.GetProvenAt() != provenAt {
		t.Errorf("the proof has advanced by %v without a request", f.GetProvenAt().Sub(provenAt))
	}
}

func TestPortChangesOnlyWhileOldFlowsFail(t *testing.T) {
	f := newFlowFixture(newMixedRoster(t, 100), 1, func(member roster.Index) bool { return member%10 != 0 })
	countChanges := func(duration time.Duration) (count int) {
		for range duration / batchInterval {
			if f.runFor(batchInterval); f.TakePortChange(f.now) {
				count++
			}
			if f.AreNewFlowsLost() {
				t.Fatal("new flows count as lost")
			}
		}
		return count
	}
	if count := countChanges(time.Hour); count != 0 {
		t.Errorf("the port has changed %d times in a working network", count)
	}
	// The router's existing mappings have its old address, and new ones work.
	staleAt, working := f.now, f.isReachable
	staleUses := maps.Clone(f.usedAt)
	f.isReachable = func(member roster.Index) bool { return staleAt.Sub(staleUses[member]) > 5*time.Minute }
	if count := countChanges(3 * time.Second); count != 1 {
		t.Errorf("the port has changed %d times within 3 s of stale mappings; expected once", count)
	}
	f.isReachable = working
	countChanges(time.Minute)
	f.isReachable = func(roster.Index) bool { return false }
	if count := countChanges(time.Hour); count < 10 || count > 20 {
		t.Errorf("the port has changed %d times in an outage of an hour; expected about every %v", count, maxPortInterval)
	}
	if f.AllowPortChange(); countChanges(2*minPortInterval) == 0 {
		t.Error("the port has not changed after the outage")
	}
}

func TestFullTableIsRecognized(t *testing.T) {
	f := newFlowFixture(newMixedRoster(t, 100), 1, func(roster.Index) bool { return true })
	f.runFor(5 * time.Minute)
	existing := maps.Clone(f.usedAt)
	f.isReachable = func(member roster.Index) bool { return existing[member] != 0 }
	if f.runFor(2 * time.Minute); !f.AreNewFlowsLost() || f.TakePortChange(f.now) {
		t.Errorf("new flows count as lost: %t; expected that, and no change of the port", f.AreNewFlowsLost())
	}
	f.isReachable = func(roster.Index) bool { return true }
	if f.runFor(20 * time.Second); f.AreNewFlowsLost() {
		t.Error("new flows still count as lost")
	}
}

func TestSurveyIsSmallOnlyWhileItsRepliesAreAsExpected(t *testing.T) {
	const batchCount = 20
	f := newFlowFixture(newMixedRoster(t, 100), 1, func(roster.Index) bool { return true })
	replyLate := func(from roster.Index, nonce uint64) {
		late := f.now.Add(200 * time.Millisecond)
		f.HandleReply(late, from, &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: late, Network: clock.Network(late)}})
	}
	for name, handle := range map[string]func(roster.Index, uint64){"late": replyLate, "missing": func(roster.Index, uint64) {}} {
		f = newFlowFixture(f.Roster, 1, f.isReachable)
		f.runFor(time.Minute)
		if count := f.run(batchCount*batchInterval, f.reply); count > batchCount*steadySurveySize || count < batchCount {
			t.Errorf("%d probes in %d steady batches", count, batchCount)
		}
		f.run(batchInterval, handle)
		if count := f.run(batchInterval, f.reply); count < surveySize {
			t.Errorf("%d probes followed %s replies; expected at least %d", count, name, surveySize)
		}
	}
}
