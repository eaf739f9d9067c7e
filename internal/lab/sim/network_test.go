package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
	"treecast/internal/lab/scenario"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
)

var (
	testProbe = wire.Packet{Probe: &wire.Probe{}}
	testCell  = wire.Packet{Cell: &wire.Cell{Layer: 2, Header: make([]byte, 300), Body: make([]byte, wire.CellBodySize)}}
)

// newFrame returns a frame of about size bytes.
func newFrame(size int) *wire.Frame {
	return &wire.Frame{DirectoryMessage: make([]byte, size)}
}

func assertTimes(t *testing.T, core *scriptedCore, kind string, expected ...time.Duration) {
	t.Helper()
	if actual := core.getTimes(kind); !slices.Equal(actual, expected) {
		t.Errorf("%q happened at %v; expected %v", kind, actual, expected)
	}
}

func assertCount(t *testing.T, subject string, actual, trialCount int, probability float64) {
	t.Helper()
	mean := float64(trialCount) * probability
	if tolerance := 4 * math.Sqrt(mean*(1-probability)); math.Abs(float64(actual)-mean) > tolerance {
		t.Errorf("%s: %d of %d; expected %.0f ± %.0f", subject, actual, trialCount, mean, tolerance)
	}
}

func TestHandshakeAndCloseTakeRoundTrips(t *testing.T) {
	cores, _ := runScript(t, newNetworkPlan(t, ""),
		dialAt(0, 0, 1),
		sendFrameAt(second, 0, 1, newFrame(100)),
		step{0, second, func(core *scriptedCore) { core.actions.Closes = []wire.LinkID{core.linkByRemote[1]} }})
	assertTimes(t, cores[0], "link up", 200*millisecond)
	assertTimes(t, cores[1], "link up", 250*millisecond)
	assertTimes(t, cores[1], "frame", 1050*millisecond)
	assertTimes(t, cores[1], "link down", 1050*millisecond)
	assertTimes(t, cores[0], "link down")
}

func TestBytesIncludeProtocolOverhead(t *testing.T) {
	frame := newFrame(2000)
	_, result := runScript(t, newNetworkPlan(t, ""),
		dialAt(0, 0, 1), sendFrameAt(10*second, 0, 1, frame), sendPacketsAt(10*second, 0, 1, testCell, 1))
	layout := datagram.GetLayout(testCell.Size(), 1)
	datagramBytes := uint64(layout.DatagramCount() * (layout.DatagramSize + 28))
	streamBytes := uint64(frame.Size() + 4 + 22 + 3*52) // two segments and one acknowledgment
	ingressBytes := [IngressCauseCount]uint64{
		IngressCells: datagramBytes, IngressDirectoryMessages: 2000, IngressOtherFrameParts: uint64(frame.Size() - 2000),
		IngressLinkHeaders: 4 + 22 + 2*52, IngressAcknowledgments: 52,
	}
	if expected := (Traffic{datagramBytes, streamBytes, ingressBytes, 1, 1}); result.Traffic != expected {
		t.Errorf("traffic is %+v; expected %+v", result.Traffic, expected)
	}
}

func TestParityAndRepairMakeUpForLostDatagrams(t *testing.T) {
	const count, loss = 4000, 0.1
	cores, _ := runScript(t, newNetworkPlan(t, "loss = 0.1"),
		sendPacketsAt(0, 0, 1, testCell, count), sendPacketsAt(0, 0, 2, testProbe, count))
	times := cores[1].getTimes("packet")
	// A repair takes a further round trip of 100 ms.
	promptCount, _ := slices.BinarySearch(times, 150*millisecond)
	sentCount := float64(datagram.GetLayout(testCell.Size(), 1).DatagramCount())
	assertCount(t, "cells restored by parity", promptCount, count, math.Pow(1-loss, sentCount)+sentCount*loss*math.Pow(1-loss, sentCount-1))
	if lostCount := count - len(times); lostCount == 0 || lostCount > count/100 {
		t.Errorf("%d of %d cells are lost after repair; expected about 0.5%%", lostCount, count)
	}
	assertCount(t, "probes", len(cores[2].observed), count, 1-loss)
}

func TestDuplicationAndJitter(t *testing.T) {
	const count = 2000
	cores, _ := runScript(t, newNetworkPlan(t, "duplication = 0.25\njitter_ms = 20"), sendPacketsAt(0, 0, 1, testProbe, count))
	times := cores[1].getTimes("packet")
	assertCount(t, "duplicates", len(times)-count, count, 0.25)
	if first, last := times[0], times[len(times)-1]; first < 50*millisecond || first > 51*millisecond || last < 69*millisecond || last > 71*millisecond {
		t.Errorf("packets arrived from %v to %v; expected 50 ms to 70 ms", first, last)
	}
}

func TestFullUplinkBufferDropsDatagrams(t *testing.T) {
	cores, _ := runScript(t, newNetworkPlan(t, "uplink_mbit = 20"), sendPacketsAt(0, 0, 1, testCell, 1000))
	// 200 ms at 20 Mbit/s is 500,000 bytes, and a cell takes about 6,450.
	times := cores[1].getTimes("packet")
	if len(times) < 74 || len(times) > 80 || times[len(times)-2] > 250*millisecond {
		t.Errorf("%d cells arrived, the last before a repair at %v; expected about 77 within 250 ms", len(times), times[len(times)-2])
	}
}

func TestBulkLinkDelaysOtherTrafficByTheStandingQueueOnly(t *testing.T) {
	steps := []step{dialAt(0, 0, 1), dialAt(0, 0, 2)}
	for range 40 {
		steps = append(steps, sendFrameAt(second, 0, 1, newFrame(25_000)))
	}
	steps = append(steps, sendFrameAt(2*second, 0, 2, newFrame(100)), sendPacketsAt(2*second, 0, 3, testProbe, 1))
	cores, _ := runScript(t, newNetworkPlan(t, "uplink_mbit = 2"), steps...)

	// 1 MB and its headers take 4.16 s at 2 Mbit/s.
	if bulk := cores[1].getTimes("frame"); len(bulk) != 40 || bulk[39] < 5150*millisecond || bulk[39] > 5250*millisecond {
		t.Errorf("bulk frames arrived at %v; expected 40, the last at 5.2 s", bulk)
	}
	for _, at := range []time.Duration{cores[2].getTimes("frame")[0], cores[3].getTimes("packet")[0]} {
		if queueDelay := at - 2050*millisecond; queueDelay < 20*millisecond || queueDelay > 100*millisecond {
			t.Errorf("other traffic waited %v; expected 20 ms to 100 ms", queueDelay)
		}
	}
}

func TestOverfullBacklogAbortsTheLink(t *testing.T) {
	steps := []step{dialAt(0, 0, 1)}
	for range 100 {
		steps = append(steps, sendFrameAt(second, 0, 1, newFrame(25_000)))
	}
	cores, _ := runScript(t, newNetworkPlan(t, "uplink_mbit = 2"), steps...)
	assertTimes(t, cores[0], "link down", second)
	if len(cores[1].getTimes("link down")) != 1 {
		t.Errorf("the receiver observed %v; expected one link down", cores[1].observed)
	}
}

func TestLossDelaysFramesAndKeepsTheirOrder(t *testing.T) {
	steps, frames := []step{dialAt(0, 0, 1)}, make([]*wire.Frame, 500)
	getSendTime := func(index int) time.Duration { return 4*second + time.Duration(index)*20*millisecond }
	for index := range frames {
		frames[index] = newFrame(100)
		steps = append(steps, sendFrameAt(getSendTime(index), 0, 1, frames[index]))
	}
	cores, _ := runScript(t, newNetworkPlan(t, "loss = 0.02\njitter_ms = 30"), steps...)
	arrivals := cores[1].observed[1:]
	if len(arrivals) != len(frames) {
		t.Fatalf("%d frames arrived; expected %d", len(arrivals), len(frames))
	}
	retransmittedCount := 0
	for index, arrival := range arrivals {
		if arrival.frame != frames[index] {
			t.Fatalf("frame %d arrived out of order", index)
		}
		if arrival.at-getSendTime(index) >= 350*millisecond {
			retransmittedCount++
		}
	}
	if retransmittedCount < 3 || retransmittedCount > 50 {
		t.Errorf("%d frames took a retransmission timeout; expected about 10", retransmittedCount)
	}
}

func TestNATAdmitsOnlyReplies(t *testing.T) {
	plan := newNetworkPlan(t, "")
	plan.Peers[1].IsBehindNAT = true
	cores, _ := runScript(t, plan,
		dialAt(0, 0, 1), sendPacketsAt(0, 0, 1, testProbe, 1),
		sendPacketsAt(second, 1, 0, testProbe, 1), dialAt(second, 1, 0),
		sendPacketsAt(2*second, 0, 1, testProbe, 1), sendPacketsAt(3*second, 2, 1, testProbe, 1))
	assertTimes(t, cores[0], "dial failure", 0)
	assertTimes(t, cores[1], "link up", 1200*millisecond)
	assertTimes(t, cores[1], "packet", 2050*millisecond)

	mappings := flowTable{timeout: natTimeout}
	mappings.recordFlow(29*second, 5)
	if !mappings.hasFlow(58*second, 5) || mappings.hasFlow(59*second, 5) {
		t.Error("a mapping made at 29 s does not expire at 59 s")
	}
}

func TestDeadProcessResetsAndLostHostIsSilent(t *testing.T) {
	plan := newNetworkPlan(t, "")
	plan.Faults = []scenario.Fault{{Kind: scenario.FaultCrash, At: 1}}
	plan.Events = []scenario.Event{
		{At: second, Kind: scenario.EventCrash, Peers: []roster.Index{1}},
		{At: 2 * second, Kind: scenario.EventCrash, Peers: []roster.Index{3}},
		{At: 10 * second, Kind: scenario.EventStart, Peers: []roster.Index{3}, Disk: scenario.DiskKept},
	}
	cores, _ := runScript(t, plan,
		dialAt(0, 0, 1), dialAt(3*second, 0, 1),
		dialAt(0, 2, 3), dialAt(3*second, 2, 3), sendFrameAt(4*second, 2, 3, newFrame(8)), sendFrameAt(11*second, 2, 3, newFrame(8)))
	assertTimes(t, cores[0], "link down", 1050*millisecond)
	assertTimes(t, cores[0], "dial failure", 3100*millisecond)
	assertTimes(t, cores[2], "dial failure", 6*second)
	assertTimes(t, cores[2], "link down", 11100*millisecond)
	assertTimes(t, cores[3], "frame")
}

func TestPartitionDropsPacketsAndDelaysFrames(t *testing.T) {
	arrival := []time.Duration{2050 * millisecond}
	for direction, expected := range map[scenario.Direction]struct{ atMinority, atMajority []time.Duration }{
		scenario.DirectionBoth:     {},
		scenario.DirectionInbound:  {atMajority: arrival},
		scenario.DirectionOutbound: {atMinority: arrival},
	} {
		t.Run(string(direction), func(t *testing.T) {
			plan := newNetworkPlan(t, "")
			plan.Events = []scenario.Event{
				{At: second, Kind: scenario.EventPartition, Peers: []roster.Index{0}, Direction: direction},
				{At: 3 * second, Kind: scenario.EventHeal, Peers: []roster.Index{0}},
			}
			cores, _ := runScript(t, plan,
				dialAt(0, 0, 1), sendFrameAt(2*second, 0, 1, newFrame(8)),
				sendPacketsAt(2*second, 0, 1, testProbe, 1), sendFrameAt(3500*millisecond, 0, 1, newFrame(8)),
				sendPacketsAt(2*second, 1, 0, testProbe, 1), sendPacketsAt(2*second, 1, 2, testProbe, 1))
			assertTimes(t, cores[0], "packet", expected.atMinority...)
			assertTimes(t, cores[1], "packet", expected.atMajority...)
			assertTimes(t, cores[2], "packet", arrival...)
			// The retransmissions are at 2.3, 2.9 and 4.1 s.
			assertTimes(t, cores[1], "frame", 4150*millisecond, 4150*millisecond)
		})
	}
}

func TestPauseDefersEvents(t *testing.T) {
	plan := newNetworkPlan(t, "")
	plan.Events = []scenario.Event{
		{At: second, Kind: scenario.EventPause, Peers: []roster.Index{1}},
		{At: 9 * second, Kind: scenario.EventResume, Peers: []roster.Index{1}},
	}
	cores, _ := runScript(t, plan,
		dialAt(0, 0, 1), sendFrameAt(2*second, 0, 1, newFrame(8)), sendPacketsAt(2*second, 0, 1, testCell, 1000),
		dialAt(2*second, 2, 1), sendPacketsAt(3*second, 1, 3, testProbe, 1))
	assertTimes(t, cores[1], "frame", 9*second)
	assertTimes(t, cores[1], "link up", 250*millisecond)
	assertTimes(t, cores[2], "dial failure", 5*second)
	assertTimes(t, cores[3], "packet", 9050*millisecond)
	if times := cores[1].getTimes("packet"); len(times) < 315 || len(times) > 335 || times[0] != 9*second {
		t.Errorf("%d cells arrived from %v on; expected the 325 that fit the socket buffer, at 9 s", len(times), times[0])
	}
}

func TestClockStepAppliesAtTheNextStart(t *testing.T) {
	plan := newNetworkPlan(t, "")
	plan.Peers[1].ClockOffset = time.Minute
	plan.Events = []scenario.Event{
		{At: second, Kind: scenario.EventStepClock, Peers: []roster.Index{1}, Step: time.Hour},
		{At: 3 * second, Kind: scenario.EventCrash, Peers: []roster.Index{1}},
		{At: 4 * second, Kind: scenario.EventStart, Peers: []roster.Index{1}, Disk: scenario.DiskKept},
	}
	cores, _ := runScript(t, plan, sendPacketsAt(2*second, 0, 1, testProbe, 1), sendPacketsAt(5*second, 0, 1, testProbe, 1))
	assertTimes(t, cores[1], "packet", time.Minute+2050*millisecond, time.Hour+time.Minute+5050*millisecond)
}
