package directory

import (
	"testing"
	"time"

	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/lab/fasttoken"
)

// Directories of the earlier release list an unbound token, and the others must compute the same checkpoint.
func TestUnboundTokenIsKeptOnlyWhileTwoDirectoriesRunTheEarlierRelease(t *testing.T) {
	for earlierReleaseCount, isTokenExpected := range []bool{false, false, true, true} {
		f := newFixture(t, 4)
		f.template.addRules(knownRules)
		reports := f.signReports(time.Second)
		f.template.BitmapSigners, f.template.FaultyMonitors = 0, 0
		for signer := range earlierReleaseCount {
			reports[signer] = f.signReport(signer, f.template)
		}
		f.applySeal(reports...)
		unbound := fasttoken.Scheme{}.Spend(token.Unspent{Seed: [32]byte{1}}, message.ID{1})
		listing := f.sealAfter(time.Second, f.newChannel().Sign(f.getHour(), "tip").WithToken(unbound)).Listings[0]
		if hasToken := listing.Token != 0; hasToken != isTokenExpected {
			t.Errorf("with %d directories of the earlier release, the listing has the token: %t; expected %t", earlierReleaseCount, hasToken, isTokenExpected)
		}
	}
}

func TestRaisedThresholdEndsTokenModeOnceAllDirectoriesKnowThatRule(t *testing.T) {
	for _, test := range []struct {
		rules         ruleSet
		thresholdRate uint16
		expected      chain.TokenMode
	}{{knownRules, 200, chain.TokensOff}, {knownRules, 50, chain.TokensEnforced}, {knownRules &^ raisedThresholdRuleBit, 200, chain.TokensEnforced}} {
		f := newFixture(t, 4)
		f.template.addRules(test.rules)
		f.template.IsSaturated = true
		f.sealAfter(time.Second)
		f.template.IsSaturated, f.template.Parameters.ThresholdRate = false, test.thresholdRate
		for range 12 {
			f.sealAfter(time.Second)
		}
		if mode := f.state.header.TokenMode; mode != test.expected {
			t.Errorf("the token mode is %d; expected %+v", mode, test)
		}
	}
}
