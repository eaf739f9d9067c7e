package experiment

import (
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

const poolSampleInterval = 2 * time.Second

// poolSampler wraps the directory's core, and records whom its bitmap leaves out.
type poolSampler struct {
	node.Core
	plan     *scenario.Plan
	self     roster.Index
	samples  *[]checker.PoolSample
	sampleAt clock.Local
}

func (sampler *poolSampler) Tick(now clock.Local) {
	sampler.Core.Tick(now)
	if now < sampler.sampleAt {
		return
	}
	sampler.sampleAt = now.Add(poolSampleInterval)
	status, peers := sampler.GetStatus(now), sampler.plan.Peers
	var relayCount, colluderCount, absentColluderCount, absentCount float64
	for index, peer := range peers {
		isAbsent := status.Absence.Contains(roster.Index(index))
		if isAbsent {
			absentCount++
		}
		if !peer.IsRelay() {
			continue
		}
		relayCount++
		if peer.IsAdversary {
			if colluderCount++; isAbsent {
				absentColluderCount++
			}
		}
	}
	*sampler.samples = append(*sampler.samples, checker.PoolSample{
		Seconds:       sim.GetScenarioTime(peers[sampler.self], now).Round(time.Second / 10).Seconds(),
		ColluderShare: (colluderCount - absentColluderCount) / (relayCount - absentCount),
		// Colluders are never offline, so the others that failed probes are honest.
		HonestExcludedShare: max(status.ExcludedShare*relayCount-absentColluderCount, 0) / (relayCount - colluderCount),
		HopSuccess:          status.HopSuccess,
	})
}
