package sim

import (
	"fmt"
	"runtime/metrics"
	"time"
)

// progressInterval is the wall time between progress lines.
const progressInterval = 5 * time.Second

// progress holds the wall time and the simulated time of the last progress line.
type progress struct {
	wallTime time.Time
	now      time.Duration
}

func (simulation *simulation) printProgress(last *progress, now time.Duration) {
	elapsed := time.Since(last.wallTime)
	if simulation.options.Progress == nil || elapsed < progressInterval {
		return
	}
	stage := "load"
	if now < 0 {
		stage = "warm-up"
	} else if now >= simulation.plan.DrainStart {
		stage = "drain"
	}
	memory := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(memory)
	fmt.Fprintf(simulation.options.Progress, "%7.1f s  %-7s  %5.2f s of wall time per simulated second, %.1f GiB in use, %.1f GiB live\n",
		now.Seconds(), stage, elapsed.Seconds()/(now-last.now).Seconds(),
		float64(memory[0].Value.Uint64()-memory[1].Value.Uint64())/(1<<30), float64(memory[2].Value.Uint64())/(1<<30))
	*last = progress{time.Now(), now}
}
