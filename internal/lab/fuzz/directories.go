package fuzz

import (
	"treecast/internal/format/chain"
	"treecast/internal/lab/scenario"
)

// writeDirectoryFaults writes up to three faults that are aimed at the directories.
func (g *generator) writeDirectoryFaults() {
	for range 1 + g.random.IntN(3) {
		kind := choose(g,
			scenario.FaultDirectoryLoss, scenario.FaultDirectoryLoss, scenario.FaultDirectoryLoss, scenario.FaultDirectoryReplacement,
			scenario.FaultDirectoryReplacement, scenario.FaultPartition, scenario.FaultPartition, scenario.FaultPause,
			scenario.FaultSuspend, scenario.FaultFullDisk, scenario.FaultReadError)
		at, duration := g.sampleInterval(kind)
		switch count := choose(g, 1, 1, 2, 3, 4, chain.MaxDirectoryCount); kind {
		case scenario.FaultDirectoryLoss:
			g.writeFaultHeader(kind, at, duration)
			g.writeKey("count", count)
			g.writeDisk()
		case scenario.FaultDirectoryReplacement:
			g.writeFaultHeader(kind, at, 0)
			g.writeKey("count", count)
		default:
			g.writeFaultHeader(kind, at, duration)
			g.writeKey("directories", count)
			g.writeKeyWithChance(0.3, "share", g.sampleUniform(0.01, 0.3))
			if kind == scenario.FaultPartition {
				g.writeDirection()
			}
		}
	}
}
