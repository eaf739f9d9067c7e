package node

import (
	"fmt"
	"math"

	"treecast/internal/core/inbox"
	"treecast/internal/format/roster"
)

const bytesPerMbit = 1e6 / 8

// DownloadStatus describes the download budget in force. It is zero if there is none.
type DownloadStatus struct {
	// Traffic other than tips takes up to FixedMbitPerSecond of MbitPerSecond.
	MbitPerSecond, FixedMbitPerSecond float64
}

func convertToMbit(size float64) float64 { return math.Ceil(100*size/bytesPerMbit-1e-9) / 100 }

// CheckDownloadBudget returns an error if no desk of this network can keep Config.DownloadMbitPerSecond.
func CheckDownloadBudget(members *roster.Roster, mbitPerSecond float64) error {
	if minRate := inbox.GetMinDownloadRate(members); mbitPerSecond != 0 && math.Round(mbitPerSecond*bytesPerMbit) < minRate {
		return fmt.Errorf("download_mbit_s is %.4g; expected at least %v, of which tips get 0.1, and the probes, offers and checkpoints of %d broadcasts/s take the rest",
			mbitPerSecond, convertToMbit(minRate), members.Parameters.MaxBroadcastRate)
	}
	return nil
}

func (node *Node) addDownloadStatus(status *Status) {
	budget, configuredRate := &node.inbox.Budget, node.inbox.DownloadRate
	status.Download = DownloadStatus{budget.Rate / bytesPerMbit, budget.FixedRate / bytesPerMbit}
	if configuredRate > 0 && node.roster.CanRelay(node.self) {
		status.Warnings = append(status.Warnings, Warning{
			"download_budget_exceeded", "this desk is a relay, which must store every tip, so download_mbit_s does not apply; join again with --relay no",
		})
	} else if err := CheckDownloadBudget(node.roster, configuredRate/bytesPerMbit); err != nil {
		status.Warnings = append(status.Warnings, Warning{"download_budget_exceeded", "the node uses the network's minimum budget: " + err.Error()})
	}
}
