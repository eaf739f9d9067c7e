package token_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// runFlood returns how many tokens member 0 is issued and can spend in a flood of two hours,
// in which the issuer answers a member only while isServed.
func runFlood(t *testing.T, isServed func(index int, elapsed time.Duration) bool) (issuedCount, spentCount int) {
	members := newRoster(t, 0)
	issuer, wallets := token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond), make([]*token.Wallet, memberCount)
	for index := range wallets {
		wallets[index] = newWallet(members)
	}
	for now := clock.Local(0); now < clock.Local(2*time.Hour); now = now.Add(time.Second) {
		for index, wallet := range wallets {
			if request := wallet.TakeRequest(now, true); request != nil && isServed(index, now.Sub(0)) {
				if reply := issuer.HandleRequest(now, roster.Index(index), request, true); reply != nil {
					if wallet.HandleReply(reply); index == 0 {
						issuedCount += wire.TokenBatchSize
					}
				}
			}
			wallets[0].RecordReport(wire.ReportSaturated.WithTokenWait(wallet.GetWait()))
		}
		for ; wallets[0].CountTokens() > 0; spentCount++ {
			wallets[0].TakeToken()
		}
	}
	return issuedCount, spentCount
}

func TestMemberThatAloneIsServedGainsFewTokens(t *testing.T) {
	_, commonCount := runFlood(t, func(_ int, elapsed time.Duration) bool { return elapsed < time.Minute })
	_, favoredCount := runFlood(t, func(index int, elapsed time.Duration) bool { return elapsed < time.Minute || index == 0 })
	// Its allowance until the others have waited for a minute and said so, and a batch per doubling of their wait.
	const maxGain = 75*issueRate/memberCount + 8*wire.TokenBatchSize
	if favoredCount > commonCount+maxGain {
		t.Errorf("the member spent %d tokens, and any other has %d; expected at most %d more", favoredCount, commonCount, maxGain)
	}
}

func TestSlowHonestIssuerStillSuppliesAMember(t *testing.T) {
	for name, isServed := range map[string]func(int, time.Duration) bool{
		"outage": func(_ int, elapsed time.Duration) bool { return elapsed < time.Minute || elapsed > time.Hour },
		"turns of 10 minutes": func(index int, elapsed time.Duration) bool {
			return int(elapsed/time.Minute)%memberCount == index && elapsed%time.Minute < 4*time.Second
		},
	} {
		// After a wait, the next batches come at once, while the reports still show that wait.
		if issuedCount, spentCount := runFlood(t, isServed); spentCount < issuedCount/2 || name == "outage" && spentCount < issuedCount-token.StockSize {
			t.Errorf("%s: the member spent %d of %d tokens", name, spentCount, issuedCount)
		} else {
			t.Logf("%s: %d of %d tokens", name, spentCount, issuedCount)
		}
	}
}

func TestFirstStockIsKeptWhileOthersReportAnOutage(t *testing.T) {
	members := newRoster(t, 0)
	wallet, issuer := newWallet(members), token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
	for range 200 {
		wallet.RecordReport(wire.ReportSaturated.WithTokenWait(time.Hour))
	}
	for now := clock.Local(0); now < clock.Local(time.Minute); now = now.Add(tickInterval) {
		if request := wallet.TakeRequest(now, true); request != nil {
			if reply := issuer.HandleRequest(now, 1, request, true); reply != nil {
				wallet.HandleReply(reply)
			}
		}
	}
	if wallet.CountTokens() != token.StockSize {
		t.Errorf("the wallet has %d tokens; expected %d", wallet.CountTokens(), token.StockSize)
	}
}

func TestLiarsAtTheFaultBoundRarelyMakeTokensLookCommon(t *testing.T) {
	const replyCount = 100_000
	members := rostertest.NewRosterWithTokens(t, 4, fasttoken.NewKey(0), func(*roster.Parameters) {})
	for issuedShare, expectedCount := range map[float64]int{0.35: 0, 0.9: replyCount} {
		wallet, random, commonCount := token.NewWallet(fasttoken.Scheme{}, members, nil, nil), rand.New(rand.NewPCG(1, 1)), 0
		for range replyCount {
			var report wire.FloodReport
			if random.Float64() < issuedShare {
				report = wire.ReportIssued
			}
			if wallet.RecordReport(report); wallet.AreTokensCommon() {
				commonCount++
			}
		}
		if max(commonCount-expectedCount, expectedCount-commonCount) > replyCount/500 {
			t.Errorf("with a share of %v, tokens were common after %d of %d replies", issuedShare, commonCount, replyCount)
		}
	}
}
