package monitor_test

import (
	"math"
	"testing"
)

func TestLostReportsLowerNoHopSuccessAndExcludeNobody(t *testing.T) {
	f := newFixture(t)
	f.reportLossProbability = 0.45
	f.run(300)
	if bitmap := f.getBitmap(); float64(bitmap.HopSuccess()) < 0.99*math.MaxUint8 || bitmap.ExcludedCount() > 0 {
		t.Errorf("the hop success is %d of 255 and %d relays are excluded; expected at least 99%% and none", bitmap.HopSuccess(), bitmap.ExcludedCount())
	}
}
