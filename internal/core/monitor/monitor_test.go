package monitor_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/monitor"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

const (
	memberCount = 100
	startSecond = 1_900_000_000
)

var fanout = shape.Fanout{2, 1, 1, 1, 2}

// fixture plays all relays toward the monitor of member 0, one second at a time.
type fixture struct {
	monitor.Config
	monitor *monitor.Monitor
	random  *rand.Rand
	second  int
	// clockError is the error of the monitor's network time.
	clockError time.Duration
	// isLost says whether a probe dies on its way from one member to the next.
	isLost func(from, to roster.Index) bool
	// slotSecond is when the probe that isLost judges is sent.
	slotSecond   uint64
	isOffline    func(member roster.Index) bool
	losesReports bool
	// closedRelay reports a closed port.
	closedRelay roster.Index
	// reportLossProbability applies to each report of a duty.
	reportLossProbability float64
	// lossLayer, if not 0, is the only layer whose relays isLost applies to as senders.
	lossLayer int
	// withholdsProbes says whether a member ignores its orders.
	withholdsProbes func(member roster.Index) bool
}

func newFixture(t *testing.T) *fixture { return newFixtureWithRelays(t, memberCount) }

func newSeededFixture(t *testing.T, seed int) *fixture {
	f := newFixture(t)
	f.Random = rand.NewChaCha8([32]byte{byte(seed + 1)})
	f.restart()
	f.run(10)
	return f
}

// newFixtureWithRelays makes the first relayCount members relays. All members send heartbeats.
func newFixtureWithRelays(t *testing.T, relayCount int, edits ...func(*roster.Parameters)) *fixture {
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.Fanout, parameters.MinPoolSize, members[0].IsDirectory = fanout, memberCount, true
		for _, edit := range edits {
			edit(parameters)
		}
		for index := range members {
			members[index].IsRelay = index < relayCount
		}
	})
	f := &fixture{
		random: rand.New(rand.NewPCG(1, 1)), isLost: func(_, _ roster.Index) bool { return false }, isOffline: func(roster.Index) bool { return false },
		closedRelay: memberCount,
		Config:      monitor.Config{Roster: network.Roster, Random: rand.NewChaCha8([32]byte{}), Output: &wire.Output{}},
	}
	f.Availability = availability.NewTracker(availability.Config{
		Roster: network.Roster, Output: f.Output, Identity: network.Keys[0].Identity, Epoch: chaintest.NewTerm(network.Operator, nil, 0).Epoch,
		GetAuditLevel: func(schedule.Absence) availability.AuditLevel { return 0 },
	}, f.random, f.getTime().Local)
	f.restart()
	f.run(10)
	return f
}

func (f *fixture) restart() { f.monitor = monitor.New(f.Config, f.getTime().Local) }

func (f *fixture) getTime() clock.Instant {
	now := time.Duration(startSecond+f.second) * time.Second
	return clock.Instant{Local: clock.Local(now), Network: clock.Network(now + f.clockError)}
}

func (f *fixture) run(secondCount int) {
	for range secondCount {
		f.second++
		for member := roster.Index(1); member < memberCount; member++ {
			if int(member)%2 == f.second%2 && !f.isOffline(member) {
				f.monitor.HandleHeartbeat(f.getTime(), member, &wire.Heartbeat{IsPortClosed: member == f.closedRelay})
			}
		}
		f.monitor.Tick(f.getTime(), true)
		f.answerPackets()
	}
}

func (f *fixture) answerPackets() {
	var orders []wire.AddressedPacket
	for _, sent := range f.Output.Take().Packets {
		if sent.Packet.PathOrder != nil {
			orders = append(orders, sent)
		} else if !f.isOffline(sent.To) {
			f.monitor.HandleProbeReply(f.getTime(), sent.To, &wire.ProbeReply{Nonce: sent.Packet.Probe.Nonce})
		}
	}
	if !f.losesReports {
		f.reportProbes(orders)
	}
	f.monitor.Tick(f.getTime(), true)
	f.Output.Take()
}

func (f *fixture) reportProbes(orders []wire.AddressedPacket) {
	type duty struct {
		relay roster.Index
		round uint64
		layer uint8
	}
	digestsByDuty, timetable := map[duty][]wire.KeyDigest{}, schedule.NewTimetable(f.Roster.Parameters)
	for _, sent := range orders {
		order, parent, isAlive := sent.Packet.PathOrder, sent.To, f.withholdsProbes == nil || !f.withholdsProbes(sent.To)
		for index, relay := range order.Path {
			key := duty{relay, order.Round, uint8(index + 1)}
			digests := digestsByDuty[key]
			f.slotSecond = uint64(timetable.GetSlot(order.Round, index+1).Start) / uint64(time.Second)
			isAtRisk := index > 0 && (f.lossLayer == 0 || f.lossLayer == index) && !f.Roster.Parameters.IsPairLayer(index)
			if isAlive = isAlive && !f.isOffline(relay) && (!isAtRisk || !f.isLost(parent, relay)); isAlive {
				digests = append(digests, onion.ComputePathDigest(order, index+1))
			}
			digestsByDuty[key], parent = digests, relay
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(digestsByDuty), func(a, b duty) int {
		return cmp.Or(cmp.Compare(a.layer, b.layer), cmp.Compare(a.round, b.round), cmp.Compare(a.relay, b.relay))
	}) {
		digests := digestsByDuty[key]
		if f.reportLossProbability > 0 && f.random.Float64() < f.reportLossProbability {
			continue
		}
		if slices.Sort(digests); !f.isOffline(key.relay) {
			reports := []wire.DutyReport{{Round: key.round, Layer: key.layer, Digests: digests}}
			f.monitor.HandleHeartbeat(f.getTime(), key.relay, &wire.Heartbeat{IsPortClosed: key.relay == f.closedRelay, Reports: reports})
		}
	}
}

func (f *fixture) getBitmap() *availability.Bitmap {
	return f.Availability.GetNewest(f.getTime().Network)
}

// countLeftOut counts the members from first to last that the bitmap leaves out.
func (f *fixture) countLeftOut(first, last roster.Index) (count int) {
	for member := first; member <= last; member++ {
		if f.getBitmap().Absence().Contains(member) {
			count++
		}
	}
	return count
}

// isColluder holds for a fifth of the members.
func isColluder(member roster.Index) bool { return member >= 80 }

func dropAtColluders(from, _ roster.Index) bool { return isColluder(from) }

func TestDroppersLeaveAndHonestRelaysStay(t *testing.T) {
	f := newFixture(t)
	f.isLost = dropAtColluders
	lowestHopSuccess := uint8(255)
	for range 8 {
		f.run(1)
		lowestHopSuccess = min(lowestHopSuccess, f.getBitmap().HopSuccess())
	}
	if lowestHopSuccess >= 245 {
		t.Errorf("hop success is %d of 255 while a fifth of the relays drop", lowestHopSuccess)
	}
	for _, secondCount := range []int{20, 600} {
		if f.run(secondCount); f.countLeftOut(80, 99) != 20 || f.countLeftOut(0, 79) != 0 || f.getBitmap().ExcludedCount() != 20 || f.getBitmap().HopSuccess() < 250 {
			t.Errorf("second %d: %d droppers and %d honest relays are left out, and hop success is %d; expected 20, 0 and nearly 255",
				f.second, f.countLeftOut(80, 99), f.countLeftOut(0, 79), f.getBitmap().HopSuccess())
		}
	}
	f.restart()
	if f.run(8); f.countLeftOut(80, 99) != 20 {
		t.Errorf("%d droppers are left out after the monitor's restart; expected 20", f.countLeftOut(80, 99))
	}
}

func TestOfflineRelayReturnsWithItsFirstHeartbeat(t *testing.T) {
	f := newFixture(t)
	f.isOffline = func(member roster.Index) bool { return member >= 90 }
	if f.run(10); f.countLeftOut(0, 99) != 10 || f.getBitmap().ExcludedCount() != 0 {
		t.Errorf("%d relays are left out and %d excluded; expected 10 and 0", f.countLeftOut(0, 99), f.getBitmap().ExcludedCount())
	}
	f.isOffline = func(roster.Index) bool { return false }
	if f.run(4); f.countLeftOut(0, 99) != 0 {
		t.Errorf("%d relays are still left out", f.countLeftOut(0, 99))
	}
}

func TestRelayIsLeftOutWhileItsPortIsClosed(t *testing.T) {
	f := newFixture(t)
	for _, f.closedRelay = range []roster.Index{50, 60} {
		if f.run(4); f.countLeftOut(0, 99) != 1 || !f.getBitmap().Absence().Contains(f.closedRelay) {
			t.Errorf("%d relays are left out; expected only relay %d", f.countLeftOut(0, 99), f.closedRelay)
		}
	}
}

func TestDropperCannotEraseItsDisputesByReportingAClosedPort(t *testing.T) {
	const dropper, secondCount = 80, 300
	for name, isClosed := range map[string]func(second, leftOutSeconds int) bool{
		"never":                func(int, int) bool { return false },
		"periodically":         func(second, _ int) bool { return second%4 < 2 },
		"after each exclusion": func(_, leftOutSeconds int) bool { return leftOutSeconds > 0 && leftOutSeconds < 8 },
	} {
		for _, hasAlert := range []bool{false, true} {
			f, leftOutSeconds, pooledSeconds := newFixture(t), 0, 0
			f.isLost = func(from, _ roster.Index) bool { return from == dropper || hasAlert && f.random.Float64() < 0.06 }
			for range secondCount {
				if f.closedRelay = memberCount; isClosed(f.second, leftOutSeconds) {
					f.closedRelay = dropper
				}
				f.run(1)
				if leftOutSeconds++; f.countLeftOut(dropper, dropper) == 0 {
					leftOutSeconds, pooledSeconds = 0, pooledSeconds+1
				}
			}
			if t.Logf("%s, alert %t: in the pools for %d of %d s", name, hasAlert, pooledSeconds, secondCount); pooledSeconds > secondCount/6 {
				t.Errorf("%s: expected at most %d s", name, secondCount/6)
			}
		}
	}
}

// measureAbsence returns for how many seconds a relay is left out that drops until then.
func (f *fixture) measureAbsence(t *testing.T) int {
	runUntil := func(expectedCount int) (secondCount int) {
		for ; f.countLeftOut(50, 50) != expectedCount; secondCount++ {
			if f.run(1); secondCount > 1000 {
				t.Fatalf("the relay's absence did not become %d", expectedCount)
			}
		}
		return secondCount
	}
	f.isLost = func(from, _ roster.Index) bool { return from == 50 }
	runUntil(1)
	f.isLost = func(_, _ roster.Index) bool { return false }
	return runUntil(0)
}

func TestRelayThatRecoversReturnsAndLaterEachTime(t *testing.T) {
	var firstSeconds []int
	for seed := range 12 {
		firstSeconds = append(firstSeconds, newSeededFixture(t, seed).measureAbsence(t))
	}
	if slices.Sort(firstSeconds); firstSeconds[8] > 180 {
		t.Errorf("the relay was first left out for %v seconds; expected at most 180 in three quarters of the runs", firstSeconds)
	}
	f := newFixture(t)
	for range 6 {
		f.measureAbsence(t)
	}
	if secondCount := f.measureAbsence(t); secondCount < 600 {
		t.Errorf("the seventh absence took %d seconds; expected at least 600", secondCount)
	}
}

// getColluderShare returns the colluders' share of the pools.
func (f *fixture) getColluderShare() float64 {
	return float64(20-f.countLeftOut(80, 99)) / float64(memberCount-f.countLeftOut(0, 99))
}

func TestFramingHardlyRaisesTheColludersShare(t *testing.T) {
	const maxShare, seedCount, sampleCount = 20.0 / (memberCount - 6), 8, 60
	for _, attack := range []struct{ victimCount, secondsPerVictimSet int }{{20, 1000}, {5, 1000}, {2, 30}, {5, 60}, {10, 120}} {
		var share, victimCount, colluderCount float64
		for seed := range seedCount {
			f := newSeededFixture(t, seed)
			isVictim := func(member roster.Index) bool {
				return !isColluder(member) && (int(member)+f.second/attack.secondsPerVictimSet*attack.victimCount)%80 < attack.victimCount
			}
			f.isLost = func(from, to roster.Index) bool {
				return isColluder(from) && isVictim(to) || isVictim(from) && isColluder(to)
			}
			for range sampleCount {
				f.run(10)
				share += f.getColluderShare() / (seedCount * sampleCount)
				victimCount += float64(f.countLeftOut(0, 79)) / (seedCount * sampleCount)
				colluderCount += float64(f.countLeftOut(80, 99)) / (seedCount * sampleCount)
			}
		}
		// The share alone would allow 3.7 victims for each colluder that is left out.
		t.Logf("%+v: %.1f victims and %.1f colluders are left out on average", attack, victimCount, colluderCount)
		if victimCount > colluderCount+1 || victimCount > 14 {
			t.Errorf("%+v: expected at most one more victim than colluders, and at most 14", attack)
		}
		if share > maxShare {
			t.Errorf("%+v: the colluders are %.3f of the pools on average; expected at most %.3f", attack, share, maxShare)
		}
	}
}

func TestPartialDroppersLeave(t *testing.T) {
	for name, dropsAsSender := range map[string]bool{"senders": true, "receivers": false} {
		f := newFixture(t)
		f.isLost = func(from, to roster.Index) bool {
			return (dropsAsSender && isColluder(from) || !dropsAsSender && isColluder(to)) && f.random.Float64() < 0.4
		}
		if f.run(90); f.countLeftOut(80, 99) < 14 || f.countLeftOut(0, 79) > 3 {
			t.Errorf("%s: %d droppers and %d honest relays are left out; expected at least 14 and at most 3", name, f.countLeftOut(80, 99), f.countLeftOut(0, 79))
		}
	}
}

func TestLossAtAllRelaysExcludesFew(t *testing.T) {
	for name, losesWholeBatches := range map[string]bool{"single cells": false, "whole batches": true} {
		f := newFixture(t)
		f.isLost = func(from, _ roster.Index) bool {
			if losesWholeBatches {
				return rand.New(rand.NewPCG(uint64(from), f.slotSecond)).Float64() < 0.1
			}
			return f.random.Float64() < 0.1
		}
		leftOutCount := 0
		for range 60 {
			f.run(10)
			leftOutCount += f.countLeftOut(0, 99)
		}
		if mean := float64(leftOutCount) / 60; mean > 5 {
			t.Errorf("%s: %.1f relays are left out on average; expected at most 5", name, mean)
		}
	}
}

func TestNobodyIsExcludedBecauseReportsAreLost(t *testing.T) {
	f := newFixture(t)
	f.losesReports = true
	if f.run(120); f.countLeftOut(0, 99) != 0 {
		t.Errorf("%d relays are left out", f.countLeftOut(0, 99))
	}
}

func TestExclusionsStayWithinTheFaultBound(t *testing.T) {
	f := newFixture(t)
	f.isLost, f.isOffline = func(from, _ roster.Index) bool { return from >= 60 }, func(member roster.Index) bool { return member < 11 }
	if f.run(120); f.countLeftOut(1, 10) != 10 || f.countLeftOut(0, 99) != 35 {
		t.Errorf("%d relays are left out, %d of them offline; expected 35 and 10", f.countLeftOut(0, 99), f.countLeftOut(1, 10))
	}
}

func TestMembersThatAreNotRelaysCannotFrameRelays(t *testing.T) {
	const relayCount = 20
	f := newFixtureWithRelays(t, relayCount)
	f.withholdsProbes = func(member roster.Index) bool { return member >= relayCount }
	if f.run(120); f.countLeftOut(0, 99) != 0 || f.getBitmap().HopSuccess() != 255 {
		t.Errorf("%d relays are left out, and hop success is %d; expected 0 and 255", f.countLeftOut(0, 99), f.getBitmap().HopSuccess())
	}
}

func TestAllRelaysReturnAfterEveryCellWasLost(t *testing.T) {
	for _, relayCount := range []int{4, 12, 60} {
		f := newFixtureWithRelays(t, relayCount)
		f.isLost = func(_, _ roster.Index) bool { return true }
		f.run(300)
		f.isLost = func(_, _ roster.Index) bool { return false }
		if f.run(1200); f.countLeftOut(0, 99) != 0 || f.getBitmap().HopSuccess() < 250 {
			t.Errorf("%d of %d relays are left out, and hop success is %d; expected 0 and nearly 255", f.countLeftOut(0, 99), relayCount, f.getBitmap().HopSuccess())
		}
	}
}

func TestHopSuccessCountsDroppersThatStayInThePools(t *testing.T) {
	f := newFixture(t)
	f.isLost, f.isOffline = dropAtColluders, func(member roster.Index) bool { return member <= 30 }
	// The bitmap has room for 5 of the 20 droppers, so 15 of the 65 relays in the pools drop.
	if f.run(120); f.getBitmap().HopSuccess() > 230 {
		t.Errorf("hop success is %d of 255; expected at most 230", f.getBitmap().HopSuccess())
	}
}

func TestPausedMonitorReportsNobodyAsOffline(t *testing.T) {
	f := newFixture(t)
	f.second += 10
	for range 10 {
		if f.run(1); f.countLeftOut(0, 99) != 0 {
			t.Fatalf("second %d: %d relays are left out", f.second, f.countLeftOut(0, 99))
		}
	}
	if age := startSecond + f.second - int(f.getBitmap().Serial()); age > 2 {
		t.Errorf("the newest bitmap is %d s old", age)
	}
}

func TestMonitorKeepsSigningAfterAClockStep(t *testing.T) {
	f := newFixture(t)
	for _, f.clockError = range []time.Duration{0, 30 * time.Second, 0, -20 * time.Second, 0} {
		f.run(4)
		if bitmap := f.getBitmap(); bitmap == nil || bitmap.GetActivation() < f.getTime().Network {
			t.Errorf("4 s after a step to the clock error %v, no bitmap is at most 3 s old", f.clockError)
		}
	}
}

func TestRepeatedOutagesDoNotLengthenTheTerm(t *testing.T) {
	f := newFixture(t)
	f.isLost = func(from, _ roster.Index) bool { return (int(from)+f.second)%10 == 0 } // so that every heartbeat gets an order
	for outage := range 12 {
		f.isOffline = func(member roster.Index) bool { return member == 50 }
		f.run(12)
		f.isOffline = func(roster.Index) bool { return false }
		if f.run(60); f.countLeftOut(50, 50) != 0 {
			t.Fatalf("the relay is still left out a minute after outage %d", outage+1)
		}
	}
}

func TestDroppersInOneLayerLeaveAndReturnWhenTheyStop(t *testing.T) {
	for layer := 1; layer < fanout.LayerCount(); layer++ {
		f := newFixture(t)
		f.isLost, f.lossLayer = dropAtColluders, layer
		if f.run(400); f.countLeftOut(80, 99) < 18 || f.countLeftOut(0, 79) > 0 {
			t.Errorf("layer %d: %d droppers and %d honest relays are left out; expected at least 18, and 0",
				layer, f.countLeftOut(80, 99), f.countLeftOut(0, 79))
		}
		f.isLost = func(_, _ roster.Index) bool { return false }
		if f.run(900); f.countLeftOut(0, 99) > 0 {
			t.Errorf("layer %d: %d relays are still left out; expected 0", layer, f.countLeftOut(0, 99))
		}
	}
}

func TestFramingInOneLayerKeepsFewRelaysOut(t *testing.T) {
	f := newFixture(t)
	f.lossLayer = 2
	f.isLost = func(from, to roster.Index) bool { return from < 20 && isColluder(to) }
	leftOutCount := 0
	for range 60 {
		f.run(10)
		leftOutCount += f.countLeftOut(0, 79)
	}
	if mean := float64(leftOutCount) / 60; mean > 0.5 {
		t.Errorf("%.1f of 20 victims are left out on average; expected at most 0.5", mean)
	}
}

// The fixture loses nothing after a pair, as if the other twin forwarded it.
func TestTwinEarnsADropperNoReturn(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, func(parameters *roster.Parameters) {
		parameters.Fanout, parameters.MergeLayer, parameters.MinCopyCount, parameters.MaxCopyCount = shape.Fanout{2, 1, 1, 1, 1, 1}, 4, 1, 2
	})
	f.isLost = dropAtColluders
	f.run(40)
	for range 900 {
		if f.run(1); f.countLeftOut(80, 99) != 20 {
			t.Fatalf("second %d: %d droppers are left out; expected 20", f.second, f.countLeftOut(80, 99))
		}
	}
}
