package token

import (
	"time"

	"treecast/internal/format/wire"
)

// reportWindow holds the latest replies of probed relays. With 35% liars among them, a
// wrong majority has probability 4e-4.
type reportWindow struct {
	reports   [128]wire.FloodReport
	nextIndex int
}

func (window *reportWindow) haveMostWaitedLonger(duration time.Duration) bool {
	count := 0
	for _, report := range window.reports {
		if report.GetTokenWait() > duration {
			count++
		}
	}
	return 2*count > len(window.reports)
}

// RecordReport takes the report of a uniformly sampled relay.
func (wallet *Wallet) RecordReport(report wire.FloodReport) {
	window := &wallet.reports
	window.reports[window.nextIndex] = report
	window.nextIndex = (window.nextIndex + 1) % len(window.reports)
}

// GetWait returns how long the open request has been unanswered, or 0 if there is none.
func (wallet *Wallet) GetWait() time.Duration {
	if wallet.request == nil {
		return 0
	}
	return wallet.polledAt.Sub(wallet.requestedAt)
}
