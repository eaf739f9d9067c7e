package fuzz

import "treecast/internal/lab/scenario"

// writeFaults writes up to six faults, which may overlap.
func (g *generator) writeFaults() {
	for range 1 + g.random.IntN(6) {
		kind := choose(g,
			scenario.FaultCrash, scenario.FaultCrash, scenario.FaultCrash, scenario.FaultKillSender, scenario.FaultKillSender,
			scenario.FaultPartition, scenario.FaultPartition, scenario.FaultPartition, scenario.FaultHostLoss,
			scenario.FaultRestartAll, scenario.FaultDirectoryLoss, scenario.FaultPause, scenario.FaultClockStep, scenario.FaultFullDisk,
			scenario.FaultStaleRoster, scenario.FaultSuspend, scenario.FaultReadError)
		if kind != scenario.FaultKillSender || !g.hasLongSuspend {
			g.writeFault(kind)
		}
	}
	if g.hasInjector {
		g.writeLateCrash()
	}
	if !g.hasLongSuspend && g.sampleChance(0.1) {
		g.writeUnsyncedPowerLoss()
	}
	// The checker compares gaps with true time, which network time must then stay near.
	if g.wrongClockShare == 0 && !g.hasRetention && g.sampleChance(0.1) {
		g.writeNetworkTimeStep()
	}
	if g.hasDirectoryFaults {
		g.writeDirectoryFaults()
	}
	if g.dayCount > 0 {
		g.writeDays()
	} else if g.hasLongSuspend {
		g.writeLongSuspend()
	}
}

// writeLateCrash makes some peers catch up when a flood has made the others strict.
func (g *generator) writeLateCrash() {
	g.writeFaultHeader(scenario.FaultCrash, g.sampleUniform(0.5, 0.9)*g.duration, g.sampleLogUniform(1, 30))
	g.writeKey("share", g.sampleUniform(0.05, 0.2))
	g.writeDisk()
}

// writeUnsyncedPowerLoss stops the syncs of all disks, or of all but one, and then
// restarts the network. Senders lose their disks on acceptance, so a broadcast
// survives only if other nodes had synced it.
func (g *generator) writeUnsyncedPowerLoss() {
	at, duration := g.sampleUniform(0, 0.7*g.duration), g.sampleUniform(10, 25)
	share, killAt := 1-1/float64(g.peerCount), at
	if g.sampleChance(0.3) {
		share, killAt = 1, max(at-5, 0) // later submissions are refused
	}
	g.writeFaultHeader(scenario.FaultFullDisk, at, duration+1)
	g.writeKey("share", share)
	g.writeFaultHeader(scenario.FaultKillSender, killAt, duration)
	g.writeKey("until_s", at+duration)
	g.writeKey("share", 1)
	g.writeKey("disk", string(scenario.DiskEmpty))
	g.writeFaultHeader(scenario.FaultRestartAll, at+duration, 2)
}

// writeNetworkTimeStep steps all clocks for good and restarts the network, so that
// the stored times of every log are far ahead or behind.
func (g *generator) writeNetworkTimeStep() {
	g.writeFaultHeader(scenario.FaultClockStep, 0, 0)
	g.writeKey("share", 1)
	g.writeKey("step_s", choose(g, -1, 1)*choose(g, 20, 120, 3600))
	g.writeFault(scenario.FaultRestartAll)
}

func (g *generator) sampleInterval(kind scenario.FaultKind) (at, duration float64) {
	at, duration = g.sampleUniform(0, 0.9*g.duration), g.sampleLogUniform(0.3, 30)
	if g.sampleChance(0.35) {
		duration = g.sampleUniform(30, 100) // beyond the deadline, the history margin and retention
	}
	if kind == scenario.FaultPartition {
		at = max(at, g.partitionEnd+0.1)
		g.partitionEnd = at + duration
	}
	return at, duration
}

func (g *generator) writeFault(kind scenario.FaultKind) {
	at, duration := g.sampleInterval(kind)
	share := choose(g, g.sampleUniform(0.01, 0.15), g.sampleUniform(0.1, 0.33), g.sampleUniform(0.3, 1))
	if kind == scenario.FaultClockStep {
		if share = g.sampleWrongClockShare(); share == 0 {
			return
		}
		g.wrongClockShare += share
	}
	g.writeFaultHeader(kind, at, duration)
	switch kind {
	case scenario.FaultCrash:
		g.writeKey("share", share)
		g.writeDisk()
	case scenario.FaultKillSender:
		g.writeKey("share", g.sampleLogUniform(0.02, 1))
		g.writeKey("until_s", at+g.sampleUniform(1, 20))
		g.writeKey("when", string(choose(g, scenario.KillWhenAccepted, scenario.KillWhenPending)))
		g.writeKey("disk", string(choose(g, scenario.DiskKept, scenario.DiskTorn, scenario.DiskEmpty)))
	case scenario.FaultHostLoss:
		g.writeKey("hosts", 1+g.random.IntN(3))
		g.writeDisk()
	case scenario.FaultRestartAll:
		g.writeDisk()
	case scenario.FaultPause, scenario.FaultSuspend, scenario.FaultFullDisk, scenario.FaultReadError, scenario.FaultStaleRoster:
		g.writeKey("share", share)
	case scenario.FaultClockStep:
		g.writeKey("share", share)
		g.writeKey("step_s", choose(g, -1, 1)*choose(g, 3, 120, 3600, 86_400, 7*86_400))
	case scenario.FaultPartition:
		g.writeKey("share", min(share, 0.5))
		g.writeDirection()
	}
}

func (g *generator) writeDirection() {
	g.writeKey("direction", string(choose(g, scenario.DirectionBoth, scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound)))
}

func (g *generator) writeFaultHeader(kind scenario.FaultKind, at, duration float64) {
	g.faultEnd = max(g.faultEnd, at+duration)
	g.writeHeader("[[fault]]")
	g.writeKey("kind", string(kind))
	g.writeKey("at_s", at)
	g.writeKey("duration_s", duration)
}

func (g *generator) writeDisk() {
	disk := choose(g, scenario.DiskKept, scenario.DiskKept, scenario.DiskTorn, scenario.DiskRolledBack, scenario.DiskEmpty)
	g.writeKey("disk", string(disk))
	if disk == scenario.DiskRolledBack {
		g.writeKey("rollback_s", g.sampleLogUniform(1, 60))
	}
}
