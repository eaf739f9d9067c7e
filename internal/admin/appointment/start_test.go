package appointment

import (
	"testing"

	"treecast/internal/format/chain"
)

// Only member 6 has the last checkpoint, and it serves that to the operator alone. Member 1 lies about the index.
func TestFurtherEpochVoidsABaseThatIsWithheld(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.setChains(3, "aa", "aa", "", "", "", "", "aaa")
	network.mutex.Lock()
	lastReplicated := network.relays[0].checkpoints[1]
	network.withheld = new(chain.Position(2))
	for member, hash := range []chain.Hash{{1}, lastReplicated.IndexHash, lastReplicated.IndexHash} {
		report := &network.relays[1+member].report
		report.IsSigning, report.Index.End, report.IndexHash = true, 3, &hash
	}
	network.mutex.Unlock()
	epoch, err := network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	if epoch.Base.Listed.End != 2 || epoch.IndexSource != chain.IndexInherited || epoch.Base.IndexHash != lastReplicated.IndexHash || epoch.Gap.Until != 0 {
		t.Errorf("the last epoch has the base %+v, the index source %d and the gap %+v; expected 2 positions, their index and no gap", epoch.Base, epoch.IndexSource, epoch.Gap)
	}
}
