package sim

import (
	"fmt"
	"time"
)

// downloadBurstDuration is what a peer may have saved of its download budget when the measurement begins.
const downloadBurstDuration = 2 * time.Second

// checkDownloadBudget adds a failure if the peer's ingress during the measurement, headers included, exceeds its budget.
func (peer *peer) checkDownloadBudget() {
	plan, size := peer.simulation.plan, uint64(0)
	for _, part := range peer.traffic.IngressBytes {
		size += part
	}
	mbitPerSecond := 8e-6 * float64(size) / (plan.MeasureUntil - plan.MeasureFrom + downloadBurstDuration).Seconds()
	if budget := plan.Peers[peer.index].DownloadMbitPerSecond; budget > 0 && mbitPerSecond > budget {
		peer.application.failures = append(peer.application.failures,
			fmt.Sprintf("peer %d received %.3f Mbit/s; its download budget is %v", peer.index, mbitPerSecond, budget))
	}
}
