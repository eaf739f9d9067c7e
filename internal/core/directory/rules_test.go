package directory

import (
	"testing"
	"time"

	"treecast/internal/core/token"
	"treecast/internal/format/message"
	"treecast/internal/lab/fasttoken"
)

// Directories of the earlier release list an unbound token, and the others must compute the same checkpoint.
func TestUnboundTokenIsKeptOnlyWhileTwoDirectoriesRunTheEarlierRelease(t *testing.T) {
	for earlierReleaseCount, isTokenExpected := range []bool{false, false, true, true} {
		f := newFixture(t, 4)
		f.template.BitmapSigners = knownRules
		reports := f.signReports(time.Second)
		f.template.BitmapSigners = 0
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
