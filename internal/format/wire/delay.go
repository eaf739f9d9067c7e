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

// Share is a fraction from 0 to 1 in one byte, in steps of 1/shareStepCount.
type Share uint8

const shareStepCount = 64

// NewShare returns the Share that is nearest to fraction.
func NewShare(fraction float64) Share {
	return Share(math.Round(min(max(fraction, 0), 1) * shareStepCount))
}

// GetFraction is the inverse of NewShare.
func (share Share) GetFraction() float64 { return min(float64(share)/shareStepCount, 1) }

// Delays are what makes the cells of a relay late. They are not measured on cells, which any parent can delay.
type Delays struct {
	// Transit runs from the sending of a packet to its arrival, each in its own node's network time. It is 0 if unknown.
	Transit Delay
	// Scheduling is the longest time, in about the last second, from the expiry of a timer until the relay's host ran it.
	Scheduling Delay
	// BusyShare is that of package hostload.
	BusyShare Share
}
