package fuzz

import "treecast/internal/lab/scenario"

// writeLongSuspend suspends some hosts for hours or days, after the other faults. The rest of the
// network is down for most of that time, which the simulator skips. It returns before they
// wake, and then every desk submits at once.
func (g *generator) writeLongSuspend() {
	suspendAt := max(g.duration, g.faultEnd) + g.sampleUniform(0, 20)
	stopAt := suspendAt + g.sampleUniform(1, 20)
	outage := choose(g, 0.5, 3, 30, 60) * 3600
	wakeAt := stopAt + outage + g.sampleUniform(5, 40)
	g.writeFaultHeader(scenario.FaultSuspend, suspendAt, wakeAt-suspendAt)
	g.writeKey("share", g.sampleUniform(0.01, 0.3))
	g.writeFaultHeader(scenario.FaultRestartAll, stopAt, outage)

	g.writePhase(suspendAt - g.duration + 0.01)
	g.writePause(wakeAt - suspendAt)
	g.writeHeader("[[phase]]")
	g.writeKey("duration_s", 8)
	g.writeKey("burst_share", 1)
	g.writeKey("burst_window_s", g.sampleLogUniform(0.1, 8))
	g.writePhase(10)
}

// writePause writes a phase without submissions.
func (g *generator) writePause(duration float64) {
	g.writeHeader("[[phase]]")
	g.writeKey("duration_s", duration)
}
