// Package uplink gives cells priority over gossip on a node's uplink.
//
// A node cannot reorder the queue of its router, so priority means not filling
// that queue: cells are sent whenever they are due, and gossip bodies wait for
// what the cells leave of the configured upload rate.
package uplink

import (
	"time"

	"treecast/internal/format/clock"
)

// maxImbalance bounds both the saved and the overdrawn transmission time.
const maxImbalance = 25 * time.Millisecond

// Budget is a token bucket, kept as the time at which the uplink falls idle.
type Budget struct {
	nanosecondsPerByte float64
	idleAt             clock.Local
	reservedUntil      clock.Local
}

// NewBudget returns the budget of an uplink with the given rate.
func NewBudget(mbitPerSecond float64) *Budget {
	return &Budget{nanosecondsPerByte: 8000 / mbitPerSecond}
}

// GetDuration returns the transmission time of size bytes.
func (budget *Budget) GetDuration(size int) time.Duration {
	return time.Duration(float64(size) * budget.nanosecondsPerByte)
}

// Spend accounts for size bytes sent at now.
func (budget *Budget) Spend(now clock.Local, size int) {
	start := max(budget.idleAt, now.Add(-maxImbalance))
	budget.idleAt = min(start.Add(budget.GetDuration(size)), now.Add(maxImbalance))
}

// Reserve announces that cells are due until the given time.
func (budget *Budget) Reserve(until clock.Local) {
	budget.reservedUntil = max(budget.reservedUntil, until)
}

// HasSpare reports whether the configured rate allows more bytes at now.
func (budget *Budget) HasSpare(now clock.Local) bool { return budget.idleAt <= now }

// IsNeededForCells reports whether cells are due and the configured rate is used up.
// Otherwise live gossip may exceed that rate, and TCP finds the real one.
func (budget *Budget) IsNeededForCells(now clock.Local) bool {
	return now < budget.reservedUntil && !budget.HasSpare(now)
}
