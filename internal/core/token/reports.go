package token

import (
	"math/bits"
	"time"

	"treecast/internal/core/probe"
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

const (
	// issuedVoteCount is the probe replies that vote on whether the issuer has served most relays.
	issuedVoteCount = 32
	// minIssuedScore is ln(1000). Liars at the fault bound win 3% of those votes, but reach this score in 0.1% of the excursions.
	minIssuedScore = 6.9
)

// issuedTest decides whether most relays report wire.ReportIssued.
type issuedTest struct {
	// votes has one bit per probe reply, the newest lowest.
	votes uint32
	// score is the log-likelihood ratio of "half of the relays report it" against "fault_bound do".
	score float64
}

func (test *issuedTest) recordReport(faultBound float64, isIssued bool) {
	step := -probe.ComputeScore(faultBound, 1, 0)
	if test.votes <<= 1; isIssued {
		test.votes, step = test.votes|1, -probe.ComputeScore(faultBound, 0, 1)
	}
	test.score = min(max(test.score+step, 0), 2*minIssuedScore)
}

// AreTokensCommon reports whether the issuer has served most relays. If it served
// only a few members, spending a token would mark the sender as one of them.
func (wallet *Wallet) AreTokensCommon() bool {
	return 2*bits.OnesCount32(wallet.issued.votes) > issuedVoteCount && wallet.issued.score >= minIssuedScore
}

// RecordReport takes the report of a uniformly sampled relay.
func (wallet *Wallet) RecordReport(report wire.FloodReport) {
	wallet.issued.recordReport(wallet.members.Parameters.FaultBound, report&wire.ReportIssued != 0)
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
