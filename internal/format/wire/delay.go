package wire

import (
	"math"
	"time"
)

// Delay is a duration in one byte, in units of DelayUnit.
type Delay uint8

// DelayUnit is the resolution of a Delay.
const DelayUnit = 5 * time.Millisecond

// NewDelay returns the Delay that is nearest to duration.
func NewDelay(duration time.Duration) Delay {
	return Delay(min(max(duration.Round(DelayUnit)/DelayUnit, 0), math.MaxUint8))
}

// Duration is the inverse of NewDelay.
func (delay Delay) Duration() time.Duration { return time.Duration(delay) * DelayUnit }

// Delays are what makes the cells of a relay late. They are not measured on cells, which any parent can delay.
type Delays struct {
	// Transit runs from the sending of a packet to its arrival, each in its own node's network time. It is 0 if unknown.
	Transit Delay
	// Scheduling runs from the expiry of a timer until the relay's host runs it.
	Scheduling Delay
	// Queueing is the median of that for a timer which other nodes on the host do not share. It is near 0 while the host has idle time.
	Queueing Delay
}
