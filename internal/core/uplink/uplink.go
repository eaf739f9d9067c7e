// Package uplink schedules a node's uplink with strict priorities.
//
// A node cannot reorder the queue of its router, so it keeps that queue short. Cells, directory messages and new checkpoints
// leave when they are due, and their own protocols bound them. Tips wait in the node until the uplink has carried all of those,
// and history until no new tip waits (gossip's serve.go).
package uplink

import (
	"math"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// maxQueueDelay is the longest queue that waiting traffic builds, apart from one reply. At most
	// maxCellDelay of it remains when cells are expected, because each further 10 ms doubles the late ones.
	maxQueueDelay = 30 * time.Millisecond
	maxCellDelay  = refillMargin + time.Millisecond
	// maxReservationOverlap lets small pushes pass a batch on a fast uplink.
	maxReservationOverlap = 2 * time.Millisecond
	// maxBurstDuration bounds the pushes that leave together.
	maxBurstDuration = 20 * time.Millisecond
	// refillMargin before the queue is empty, waiting traffic refills it.
	refillMargin = 5 * time.Millisecond
	// maxDebt bounds the queue that the Budget assumes, because a router drops the rest.
	maxDebt = 500 * time.Millisecond
	// Once cells and control traffic alone have filled the uplink for starvationTimeout, tips get one part in
	// starvedShareDivisor of it. A lost cell only causes a retry, but accepted tips must spread.
	starvationTimeout   = time.Second
	starvedShareDivisor = 4
)

// DatagramOverhead is the IP and UDP headers, and those of the transport.
const DatagramOverhead = 80

// EstimateWireSize adds the headers to the size of a packet, and for a cell or a release its parity.
func EstimateWireSize(packet wire.Packet) int {
	if packet.Cell != nil || packet.Release != nil {
		return packet.Size() * 4 / 3
	}
	return packet.Size() + DatagramOverhead
}

// Class is a kind of traffic, in descending order of priority.
type Class uint8

// The values of Class.
const (
	// ClassControl never waits: cells, other packets, directory messages, new checkpoints, offers and requests.
	ClassControl Class = iota
	ClassNewTips
	ClassHistory
	// ClassArchive leaves only while the uplink is idle.
	ClassArchive
	classCount
)

// Budget is a token bucket, kept as the time at which the uplink falls idle.
type Budget struct {
	nanosecondsPerByte float64
	idleAt             clock.Local
	// cellsDueAt is the argument of ExpectCells.
	cellsDueAt clock.Local
	// reservedFrom and reservedUntil are the arguments of Reserve.
	reservedFrom, reservedUntil clock.Local
	// From starvedAt on, waiting traffic may join the present queue.
	// Until shedUntil, cells are dropped.
	starvedAt, shedUntil clock.Local
	busyDurations        [classCount]time.Duration
}

// NewBudget returns the budget of an uplink with the given rate.
func NewBudget(mbitPerSecond float64) *Budget {
	return &Budget{nanosecondsPerByte: 8000 / mbitPerSecond, cellsDueAt: clock.Never}
}

// GetByteRate returns the rate in bytes per second.
func (budget *Budget) GetByteRate() float64 { return 1e9 / budget.nanosecondsPerByte }

// GetDuration returns the transmission time of size bytes.
func (budget *Budget) GetDuration(size int) time.Duration {
	return time.Duration(float64(size) * budget.nanosecondsPerByte)
}

// Spend accounts for size bytes, with their headers, that are sent at now.
func (budget *Budget) Spend(now clock.Local, class Class, size int) {
	duration := budget.GetDuration(size)
	if budget.GetQueueDelay(now) < maxQueueDelay {
		budget.starvedAt = now.Add(starvationTimeout)
	} else if class > ClassControl {
		budget.starvedAt = max(budget.starvedAt, now.Add(-starvedShareDivisor*maxQueueDelay)).Add(starvedShareDivisor * duration)
	}
	budget.idleAt = min(max(budget.idleAt, now).Add(duration), now.Add(maxDebt))
	budget.busyDurations[class] += duration
}

// ExpectCells sets the next time at which cells may leave.
func (budget *Budget) ExpectCells(dueAt clock.Local) { budget.cellsDueAt = dueAt }

// Reserve sets the times at which the first and the last cell of the next batch leave, whose slot has no time for a queue.
func (budget *Budget) Reserve(from, until clock.Local) {
	budget.reservedFrom, budget.reservedUntil = from, until
}

// GetUnreservedTime returns now if size bytes that leave at now delay no reserved cell, and otherwise the end of the reservation.
func (budget *Budget) GetUnreservedTime(now clock.Local, size int) clock.Local {
	if now.Add(budget.GetQueueDelay(now)+budget.GetDuration(size)-maxReservationOverlap) <= max(budget.reservedFrom, now) {
		return now
	}
	return max(budget.reservedUntil, now)
}

func (budget *Budget) getQueueLimit(now clock.Local) time.Duration {
	return min(max(min(budget.cellsDueAt, now.Add(maxQueueDelay)).Sub(now), 0)+maxCellDelay, maxQueueDelay)
}

// HasSpare reports whether waiting traffic may leave at now.
func (budget *Budget) HasSpare(now clock.Local) bool {
	return budget.GetQueueDelay(now) < budget.getQueueLimit(now) || now >= budget.starvedAt
}

// HasRoom reports whether size bytes may leave together at now, or would find no shorter queue later.
func (budget *Budget) HasRoom(now clock.Local, size int) bool {
	return budget.GetQueueDelay(now)+budget.GetDuration(size) < budget.getQueueLimit(now) || now >= budget.GetRefillTime()
}

// GetBurstSize returns about the most bytes that should leave together.
func (budget *Budget) GetBurstSize() int {
	return int(min(budget.GetByteRate()*maxBurstDuration.Seconds(), math.MaxInt32))
}

// AdmitCell reports whether a cell may leave at now. Once cells have kept a long queue for starvationTimeout, they pause until
// it has drained and the links have had their share, because TCP gets nothing from a router that datagrams keep full.
func (budget *Budget) AdmitCell(now clock.Local) bool {
	if now >= max(budget.starvedAt, budget.shedUntil) && budget.GetQueueDelay(now) > maxDebt/2 {
		budget.shedUntil = budget.idleAt.Add(starvationTimeout / (starvedShareDivisor - 1))
	}
	return now >= budget.shedUntil
}

// GetQueueDelay returns how long the uplink needs for what has been sent until now.
func (budget *Budget) GetQueueDelay(now clock.Local) time.Duration {
	return max(budget.idleAt.Sub(now), 0)
}

// GetRefillTime returns when waiting traffic should be served next, so that the uplink does not idle.
func (budget *Budget) GetRefillTime() clock.Local {
	return min(budget.idleAt.Add(-refillMargin), budget.starvedAt)
}

// GetBusyDuration returns the transmission time of all that lowest and the classes above it have sent.
func (budget *Budget) GetBusyDuration(lowest Class) (total time.Duration) {
	for _, duration := range budget.busyDurations[:lowest+1] {
		total += duration
	}
	return total
}
