package monitor_test

import (
	"cmp"
	"fmt"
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
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

const mockStep = 25 * time.Millisecond

// mockRelays plays the relays of a network with the default parameters, with the timing of their slots and heartbeats.
// By their index modulo 10, one is offline and two can drop. Any hop loses a probe with probability 0.003.
type mockRelays struct {
	monitor.Config
	monitor   *monitor.Monitor
	timetable schedule.Timetable
	random    *rand.Rand
	now       clock.Network
	// turnAt is when the droppers begin.
	turnAt clock.Network
	// unsent is indexed by relay.
	unsent [][]wire.DutyReport
	// busyDuration and longestStep are the monitor's wall time.
	busyDuration, longestStep time.Duration
}

func isMockOffline(relay roster.Index) bool { return relay%10 == 1 }
func isMockDropper(relay roster.Index) bool { return relay%10 >= 8 }

func newMockRelays(tb testing.TB, relayCount int, seed byte) *mockRelays {
	network := rostertest.NewNetwork(tb, relayCount, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	mock := &mockRelays{
		Config:    monitor.Config{Roster: network.Roster, Random: rand.NewChaCha8([32]byte{seed}), Output: &wire.Output{}},
		timetable: schedule.NewTimetable(network.Roster.Parameters), random: rand.New(rand.NewPCG(uint64(seed), 1)),
		now: clock.Network(startSecond * time.Second), unsent: make([][]wire.DutyReport, relayCount),
	}
	mock.Availability = availability.NewTracker(availability.Config{
		Roster: network.Roster, Output: mock.Output, Identity: network.Keys[0].Identity, Epoch: chaintest.NewTerm(network.Operator, nil, 0).Epoch,
		GetAuditLevel: func(schedule.Absence) availability.AuditLevel { return 0 },
	}, mock.random, 0)
	mock.Availability.SetBroadcastRate(200)
	mock.monitor = monitor.New(mock.Config, clock.Local(mock.now))
	return mock
}

func (mock *mockRelays) run(duration time.Duration) {
	for range duration / mockStep {
		mock.now = mock.now.Add(mockStep)
		now, inputs := clock.Instant{Local: clock.Local(mock.now), Network: mock.now}, slices.Concat(mock.takeHeartbeats(), mock.answerPackets())
		start := time.Now()
		for _, input := range inputs {
			if input.Packet.Heartbeat != nil {
				mock.monitor.HandleHeartbeat(now, input.To, input.Packet.Heartbeat)
			} else {
				mock.monitor.HandleProbeReply(now, input.To, input.Packet.ProbeReply)
			}
		}
		mock.monitor.Tick(now, true)
		elapsed := time.Since(start)
		mock.busyDuration, mock.longestStep = mock.busyDuration+elapsed, max(mock.longestStep, elapsed)
	}
}

// takeHeartbeats and answerPackets return packets with their senders.
func (mock *mockRelays) takeHeartbeats() (heartbeats []wire.AddressedPacket) {
	stepCount := int(availability.GetHeartbeatInterval(mock.Roster) / mockStep)
	for rank := int(time.Duration(mock.now)/mockStep) % stepCount * 10; rank < len(mock.unsent); rank += 10 * stepCount {
		for relay := roster.Index(rank); relay < roster.Index(rank+10); relay++ {
			heartbeat := &wire.Heartbeat{Delays: wire.Delays{Transit: 1}}
			mock.unsent[relay] = slices.DeleteFunc(mock.unsent[relay], func(report wire.DutyReport) bool {
				hasEnded := mock.timetable.GetSlot(report.Round, int(report.Layer)).End < mock.now
				if hasEnded {
					slices.Sort(report.Digests)
					heartbeat.Reports = append(heartbeat.Reports, report)
				}
				return hasEnded
			})
			if relay > 0 && !isMockOffline(relay) {
				heartbeats = append(heartbeats, wire.AddressedPacket{To: relay, Packet: wire.Packet{Heartbeat: heartbeat}})
			}
		}
	}
	return heartbeats
}

func (mock *mockRelays) answerPackets() (replies []wire.AddressedPacket) {
	for _, sent := range mock.Output.Take().Packets {
		if sent.Packet.PathOrder != nil {
			mock.forwardProbe(sent.Packet.PathOrder)
		} else if !isMockOffline(sent.To) {
			replies = append(replies, wire.AddressedPacket{To: sent.To, Packet: wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: sent.Packet.Probe.Nonce}}})
		}
	}
	return replies
}

func (mock *mockRelays) forwardProbe(order *wire.PathOrder) {
	isAlive := true
	for index, relay := range order.Path {
		reports := &mock.unsent[relay]
		reportIndex := slices.IndexFunc(*reports, func(report wire.DutyReport) bool { return report.Round == order.Round && int(report.Layer) == index+1 })
		if reportIndex < 0 {
			reportIndex, *reports = len(*reports), append(*reports, wire.DutyReport{Round: order.Round, Layer: uint8(index + 1)})
		}
		if isAlive = isAlive && mock.random.Float64() >= 0.003; isAlive {
			(*reports)[reportIndex].Digests = append((*reports)[reportIndex].Digests, onion.ComputePathDigest(order, index+1))
		}
		isAlive = isAlive && (!isMockDropper(relay) || mock.timetable.GetSlot(order.Round, index+1).End < mock.turnAt)
	}
}

// getAvoidedShares returns the shares of the droppers and of the working relays that senders avoid.
func (mock *mockRelays) getAvoidedShares() (droppers, working float64) {
	absence, relayCount := mock.Availability.GetActive(mock.now).Absence(), float64(len(mock.unsent))
	for relay := range roster.Index(len(mock.unsent)) {
		switch {
		case !absence.Contains(relay) || isMockOffline(relay):
		case isMockDropper(relay):
			droppers += 1 / (0.2 * relayCount)
		default:
			working += 1 / (0.7 * relayCount)
		}
	}
	return droppers, working
}

// BenchmarkTurn reports when senders avoid 50, 90 and 99% of the relays that begin to drop, and the monitor's load meanwhile.
func BenchmarkTurn(b *testing.B) {
	const calmDuration, turnDuration, sampleInterval = 30 * time.Second, 40 * time.Second, 250 * time.Millisecond
	for _, relayCount := range []int{1000, 10_000, 50_000, 200_000} {
		b.Run(fmt.Sprint(relayCount), func(b *testing.B) {
			mock := newMockRelays(b, relayCount, 1)
			mock.turnAt = mock.now.Add(calmDuration)
			mock.run(calmDuration)
			b.ReportMetric(100*mock.busyDuration.Seconds()/calmDuration.Seconds(), "calm-cpu-%")
			mock.busyDuration = 0
			secondsByShare, maxWorking := map[float64]float64{0.5: 0, 0.9: 0, 0.99: 0}, 0.0
			for elapsed := sampleInterval; elapsed <= turnDuration; elapsed += sampleInterval {
				mock.run(sampleInterval)
				droppers, working := mock.getAvoidedShares()
				maxWorking = max(maxWorking, working)
				for share, seconds := range secondsByShare {
					if droppers >= share {
						secondsByShare[share] = cmp.Or(seconds, elapsed.Seconds())
					}
				}
				if elapsed == 10*time.Second {
					b.ReportMetric(100*mock.busyDuration.Seconds()/elapsed.Seconds(), "alert-cpu-%")
				}
			}
			for share, seconds := range secondsByShare {
				b.ReportMetric(seconds, fmt.Sprintf("s-to-%.0f%%", 100*share))
			}
			b.ReportMetric(100*maxWorking, "honest-excluded-%")
			b.ReportMetric(float64(mock.longestStep.Milliseconds()), "longest-step-ms")
		})
	}
}
