// Package clock defines the two time bases of a node and estimates the offset
// between them. It never reads a clock: the driver passes the time in.
package clock

import (
	"math"
	"time"
)

// Local is a node's own time in nanoseconds since the Unix epoch: the wall
// clock at start-up plus the time since, suspends included. It never decreases within
// one process, so all timeouts use it.
type Local int64

// Never is later than every Local time.
const Never Local = math.MaxInt64

// Add returns t + duration.
func (t Local) Add(duration time.Duration) Local { return t + Local(duration) }

// Sub returns t - earlier.
func (t Local) Sub(earlier Local) time.Duration { return time.Duration(t - earlier) }

// Network is the time that members agree on, in nanoseconds since the Unix
// epoch. Rounds, slots and expiry use it. It can step in either direction.
type Network int64

// Add returns t + duration.
func (t Network) Add(duration time.Duration) Network { return t + Network(duration) }

// Sub returns t - earlier.
func (t Network) Sub(earlier Network) time.Duration { return time.Duration(t - earlier) }

// Instant is one moment in both time bases.
type Instant struct {
	Local   Local
	Network Network
}

// ToLocal converts t to local time with the offset in force at now.
func (now Instant) ToLocal(t Network) Local { return now.Local.Add(t.Sub(now.Network)) }
