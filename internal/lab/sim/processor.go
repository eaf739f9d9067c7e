package sim

import (
	"slices"
	"time"

	"treecast/internal/core/node"
)

// These costs on an idle core give about a real node's CPU time, both without tips and at the peak.
const (
	tickCost = 30 * time.Microsecond
	// The others apply to sending and to receiving.
	packetCost = 45 * time.Microsecond
	frameCost  = 40 * time.Microsecond
	byteCost   = 6 * time.Nanosecond

	// The socket's buffer overflows once the process is maxPacketDelay behind.
	maxPacketDelay = time.Second
)

// processor is the CPU time of one process. As in the daemon, packets count as of their arrival, and a tick precedes the
// links' input. The zero value is infinitely fast.
type processor struct {
	// slowdown is scenario.Plan.GetSlowdown.
	slowdown  float64
	busyUntil time.Duration
	// unread has the links' events that await the process.
	unread []event
}

func (peer *peer) spendProcessorTime(cost time.Duration) {
	duration := time.Duration(peer.processor.slowdown * float64(cost))
	peer.processor.busyUntil = max(peer.processor.busyUntil, peer.now) + duration
	peer.core.RecordBusyPeriod(duration)
}

// chargeInput takes an event for a running process, and reports whether it is handled now.
func (peer *peer) chargeInput(input *event) bool {
	cpu := &peer.processor
	switch {
	case cpu.slowdown == 0 || !input.kind.isArrival():
		return true
	case !input.kind.isDatagrams():
		cpu.unread = append(cpu.unread, *input)
		peer.tickTime = min(peer.tickTime, max(cpu.busyUntil, peer.now))
		return false
	case cpu.busyUntil-peer.now > maxPacketDelay:
		return false
	}
	peer.spendProcessorTime(packetCost + time.Duration(input.number)*byteCost)
	return true
}

func (peer *peer) chargeOutput(actions *node.Actions) {
	var cost time.Duration
	for _, addressed := range actions.Frames {
		cost += frameCost + time.Duration(addressed.Frame.Size())*byteCost
	}
	for _, addressed := range actions.Packets {
		cost += packetCost + time.Duration(addressed.Packet.Size())*byteCost
	}
	peer.spendProcessorTime(cost)
}

// runSlowProcess is a wake-up of the process.
func (peer *peer) runSlowProcess() {
	cpu := &peer.processor
	if peer.core.NextTick() <= peer.getLocalTime() {
		peer.spendProcessorTime(tickCost)
		peer.tickCore()
	}
	for index := range cpu.unread {
		peer.spendProcessorTime(frameCost + time.Duration(cpu.unread[index].number)*byteCost)
		peer.runProcessEvent(&cpu.unread[index])
	}
	cpu.unread = slices.Delete(cpu.unread, 0, len(cpu.unread))
	peer.applyActions()
}

// delayWakeUp takes the time at which the core is next due.
func (cpu *processor) delayWakeUp(now, dueAt time.Duration) time.Duration {
	if len(cpu.unread) > 0 {
		dueAt = now
	}
	return max(dueAt, cpu.busyUntil)
}
