package appointment

import (
	"testing"

	"treecast/internal/format/chain"
)

// Only member 6 has the last checkpoint, and it serves that to the operator alone.
func TestFurtherEpochVoidsABaseThatIsWithheld(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.setChains(3, "aa", "aa", "", "", "", "", "aaa")
	network.mutex.Lock()
	lastReplicated := network.relays[0].checkpoints[1]
	network.withheld = new(chain.Position(2))
	network.relays[1].report.IsSigning, network.relays[1].report.Index.End = true, 3
	network.relays[2].editReport = func(report *Report) {
		if report.Checkpoint == nil {
			report.Checkpoint = lastReplicated.Bytes()
		}
	}
	network.mutex.Unlock()
	epoch, err := network.publishEpoch(1)
	checkNoError(t, err)
	if epoch.Base.Listed.End != 2 || epoch.IndexSource != chain.IndexInherited || epoch.Base.IndexHash != lastReplicated.IndexHash || epoch.Gap.Until != 0 {
		t.Errorf("the last epoch has the base %+v, the index source %d and the gap %+v; expected 2 positions, their index and no gap", epoch.Base, epoch.IndexSource, epoch.Gap)
	}
}
