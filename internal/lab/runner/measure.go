package runner

import (
	"context"
	"time"

	"treecast/internal/lab/record"
)

const statusTimeout = 5 * time.Second

// usage holds cumulative counts.
type usage struct {
	cpu                                  time.Duration
	ingressBytes, uploadBytes, cellCount uint64
}

// meter adds up the usage of one peer's processes over the measurement interval.
type meter struct {
	isMeasuring bool
	// isInterrupted: the peer did not run throughout the interval.
	isInterrupted bool
	// hasMissedSample: a running node did not report its counters.
	hasMissedSample bool
	// latest is the current process's latest sample.
	latest, total usage
}

func (meter *meter) beginProcess() {
	meter.latest = usage{}
	meter.interrupt()
}

func (meter *meter) interrupt() { meter.isInterrupted = meter.isInterrupted || meter.isMeasuring }

func (meter *meter) addSample(sample usage) {
	if meter.isMeasuring {
		meter.total.cpu += sample.cpu - meter.latest.cpu
		meter.total.ingressBytes += sample.ingressBytes - meter.latest.ingressBytes
		meter.total.uploadBytes += sample.uploadBytes - meter.latest.uploadBytes
		meter.total.cellCount += sample.cellCount - meter.latest.cellCount
	}
	meter.latest = sample
}

// sampleUsage runs at both ends of the interval, and before a process is killed
// or paused. It needs the peer's controlMutex.
func (target *peer) sampleUsage(ctx context.Context) {
	if target.pid == 0 || target.isPaused || target.IsAdversary {
		return
	}
	sample := target.meter.latest
	if cpu, err := ReadCPUTime(target.pid); err == nil {
		sample.cpu = cpu
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// The status has the counters of /metrics.
	if status, err := target.Client.GetStatus(ctx); err == nil {
		counters := status.Counters
		sample.ingressBytes = counters["transport_datagram_bytes_received"] + counters["transport_link_bytes_received"]
		sample.uploadBytes = counters["transport_datagram_bytes_sent"] + counters["transport_link_bytes_sent"]
		sample.cellCount = counters["cells_accepted"]
	} else if time.Since(target.startTime) > statusTimeout { // a new process may not listen yet
		target.meter.hasMissedSample = true
	}
	target.meter.addSample(sample)
}

// measure samples all peers over the plan's measurement interval.
func (run *runner) measure(ctx context.Context) {
	setMeasuring := func(isMeasuring bool) {
		run.forEachPeer(func(target *peer) {
			target.sampleUsage(ctx)
			target.meter.isMeasuring = isMeasuring
			target.meter.isInterrupted = target.meter.isInterrupted || target.pid == 0 || target.isPaused
		})
	}
	if !run.sleepUntil(ctx, run.plan.MeasureFrom) {
		return
	}
	setMeasuring(true)
	if run.sleepUntil(ctx, run.plan.MeasureUntil) {
		setMeasuring(false)
	}
}

func (run *runner) collectUsage() *record.Usage {
	result := &record.Usage{HasCounters: true}
	for _, target := range run.peers {
		target.controlMutex.Lock()
		measured := target.meter
		target.controlMutex.Unlock()
		if target.IsAdversary {
			continue
		}
		result.HasCounters = result.HasCounters && !measured.hasMissedSample
		result.CPU += measured.total.cpu
		result.IngressBytes += measured.total.ingressBytes
		result.UploadBytes += measured.total.uploadBytes
		if target.IsRelay() && !measured.isInterrupted {
			result.RelayLoads = append(result.RelayLoads, measured.total.cellCount)
		}
	}
	if !result.HasCounters {
		run.printProgress("a node did not report its counters within %s, so bytes and relay load are not measured", statusTimeout)
	}
	return result
}
