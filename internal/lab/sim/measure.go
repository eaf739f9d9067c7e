package sim

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/checker"
)

// Traffic counts what peers sent and received in the plan's measurement
// interval. Bytes include IP, UDP, TCP and TLS overhead.
type Traffic struct {
	DatagramUploadBytes, StreamUploadBytes uint64
	IngressBytes                           [IngressCauseCount]uint64
	// PacketCount and FrameCount count what was sent.
	PacketCount, FrameCount uint64
}

func (traffic *Traffic) add(other Traffic) {
	traffic.DatagramUploadBytes += other.DatagramUploadBytes
	traffic.StreamUploadBytes += other.StreamUploadBytes
	for cause, size := range other.IngressBytes {
		traffic.IngressBytes[cause] += size
	}
	traffic.PacketCount += other.PacketCount
	traffic.FrameCount += other.FrameCount
}

func (peer *peer) isMeasuring() bool {
	return peer.now >= peer.simulation.plan.MeasureFrom && peer.now < peer.simulation.plan.MeasureUntil
}

func (peer *peer) countBytes(total *uint64, size int) {
	if peer.isMeasuring() {
		*total += uint64(size)
	}
}

func (peer *peer) countPacket(to roster.Index, packet wire.Packet) {
	if order := packet.PathOrder; order != nil && len(order.Path) == 0 {
		peer.recordReportRequest(to, order.Round)
	}
	if peer.isMeasuring() {
		peer.traffic.PacketCount++
	}
	if packet.Cell != nil && packet.Cell.Layer == 1 {
		peer.countRootCell(to, packet.Cell)
	}
}

// addCounters adds the counters of the peer's process, if it has one, to total.
func (peer *peer) addCounters(total *counter.Set) {
	if peer.core != nil {
		addCounterSet(total, peer.getStatus().Counters)
	}
}

func addCounterSet(total *counter.Set, added counter.Set) {
	for index, count := range added {
		total[index] += count
	}
}

// collectRelayLoads returns the cells received by each honest relay that has run
// since the measurement began. It is called when the measurement ends.
func (simulation *simulation) collectRelayLoads() []uint64 {
	var loads []uint64
	for index, planned := range simulation.plan.Peers {
		relay := &simulation.peers[index]
		if planned.IsRelay() && !planned.IsAdversary && relay.isRunning() && relay.runningSince <= simulation.plan.MeasureFrom {
			loads = append(loads, relay.receivedCellCount)
		}
	}
	return loads
}

// buildResult adds the totals of the honest peers to measurements and checks the promises.
func (simulation *simulation) buildResult(measurements checker.Measurements) *Result {
	plan, result := simulation.plan, &Result{Backfill: simulation.sumBackfills()}
	for index := range simulation.peers {
		if plan.Peers[index].IsAdversary {
			continue
		}
		honest := &simulation.peers[index]
		honest.recordFinalState(measurements.End)
		honest.checkDownloadBudget()
		result.Traffic.add(honest.traffic)
		addCounterSet(&result.Counters, honest.pastCounters)
		honest.addCounters(&result.Counters)
		measurements.Failures = append(measurements.Failures, honest.application.failures...)
	}
	if plan.RequiresBackfill && result.Backfill.MinCopyCount == 0 {
		measurements.Failures = append(measurements.Failures, "no honest peer archives some position below the floor, or the floor has passed none")
	}
	simulation.recordCheckpoints()
	measurements.MaxSenderCopies = simulation.countCopies()
	for _, size := range result.Traffic.IngressBytes {
		measurements.IngressBytes += size
	}
	measurements.UploadBytes = result.Traffic.DatagramUploadBytes + result.Traffic.StreamUploadBytes
	if simulation.options.WrapCore == nil && plan.Adversary.Share > 0 {
		measurements.NotApplied = append(measurements.NotApplied, "adversary.behavior")
	}
	result.Report = simulation.checker.BuildReport(measurements)
	return result
}
