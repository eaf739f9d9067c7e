// Package hostload measures whether a node's host keeps up (journal/busy-share.md).
//
// The busy share is the share of the time in which the node's event loop works or waits for a core. It is the node's own
// demand on a host of its own, and rises steeply as a shared host runs out of idle time, before any tip is delayed. Every
// response to a lack of CPU time is a threshold of that one value, in the order of its cost to users:
//
//   - The monitor leaves out the relays that are far busier than the others, which ends their work for other nodes.
//   - It lengthens the stride, which saves the work of cover.
//   - Every node refuses as many new tips as keep the median relay at MaxBusyShare.
//
// The last two follow a quantile that faulty relays cannot raise above the honest values.
package hostload

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// MinBusyShare is about the busy share of a node whose shared host uses three quarters of its cores.
	MinBusyShare = 0.2
	// SaturatedBusyShare is about the busy share of a node whose shared host has no idle time left.
	SaturatedBusyShare = 0.45
	// MaxBusyShare leaves a node time to catch up, and lets a host with half the speed follow if it does not relay.
	MaxBusyShare = 0.6

	// The busy share is the mean of sampleCount samples, which span the rounds of the longest stride of busy hosts.
	// A sample that is longer than sampleInterval counts no more, so one pause saturates no host.
	sampleInterval = 530 * time.Millisecond
	sampleCount    = 6
	// Lower values are reported as 0. They would show the little work that a tip causes on an otherwise idle host.
	minReportedBusyShare = 0.125
	minReportedDelay     = 10 * time.Millisecond
)

// Gauge has the measurements of one node. The zero value is an idle host.
type Gauge struct {
	// The open sample began at sampledAt.
	sampledAt    clock.Local
	busyDuration time.Duration
	// samples has the closed ones, oldest first.
	samples   [sampleCount]float64
	busyShare float64
	// maxDelays has the longest scheduling delay of the open sample, and of the two before it.
	maxDelays [3]time.Duration
}

// RecordBusyPeriod takes a time in which the event loop was not idle.
func (gauge *Gauge) RecordBusyPeriod(duration time.Duration) { gauge.busyDuration += duration }

// RecordSchedulingDelay takes the time by which a timer of cells was late.
func (gauge *Gauge) RecordSchedulingDelay(delay time.Duration) {
	gauge.maxDelays[0] = max(gauge.maxDelays[0], delay)
}

// Tick closes the open sample if that is due.
func (gauge *Gauge) Tick(now clock.Local) {
	elapsed := now.Sub(gauge.sampledAt)
	if elapsed < sampleInterval {
		return
	}
	// The period that contains now is recorded later, so it counts for the next sample.
	counted := min(gauge.busyDuration, elapsed)
	gauge.samples[copy(gauge.samples[:], gauge.samples[1:])], gauge.busyShare = counted.Seconds()/elapsed.Seconds(), 0
	for _, sample := range gauge.samples {
		gauge.busyShare += sample / sampleCount
	}
	gauge.sampledAt, gauge.busyDuration = now, min(gauge.busyDuration-counted, sampleInterval)
	gauge.maxDelays = [...]time.Duration{0, gauge.maxDelays[0], gauge.maxDelays[1]}
}

// GetBusyShare returns the mean of about the last 3 s.
func (gauge *Gauge) GetBusyShare() wire.Share {
	if gauge.busyShare < minReportedBusyShare {
		return 0
	}
	return wire.NewShare(gauge.busyShare)
}

// GetSchedulingDelay returns the longest one of about the last second.
func (gauge *Gauge) GetSchedulingDelay() wire.Delay {
	if delay := max(gauge.maxDelays[1], gauge.maxDelays[2]); delay >= minReportedDelay {
		return wire.NewDelay(delay)
	}
	return 0
}
