package inbox_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/format/chain"
)

func TestHoldingsNeverUnderstateTheDiskAfterARestart(t *testing.T) {
	const listedCount = 6
	for seed := range uint64(200) {
		d, random := newDesk(t), rand.New(rand.NewPCG(seed, 0))
		// Every third message stays missing, and the progress is stored at a random one.
		for position, storedAt := 0, random.IntN(listedCount); position < listedCount; position++ {
			listed := d.newChannel().Sign(hour, "listed")
			if d.list(listed); position%3 != 1 {
				d.add(listed)
			}
			if d.signer.Replicate(); position == storedAt {
				d.StoreProgress()
			}
		}
		d.log.Sync()
		d.log.SetReadFault(func() bool { return random.IntN(2) == 0 })
		d.crash()
		for range 20 {
			holdings := d.GetHoldings()
			for position := range chain.Position(listedCount) {
				if position%3 != 1 && !holdings.Held.Contains(position) && !holdings.Undecided.Contains(position) {
					t.Fatalf("with seed %d, %+v omits position %d", seed, holdings, position)
				}
			}
			d.tick()
		}
		d.log.SetReadFault(nil)
		d.run(time.Second)
		if holdings := d.GetHoldings(); !holdings.Undecided.IsEmpty() || holdings.Held.CountWithin(chain.Range{End: listedCount}) != 4 {
			t.Fatalf("with seed %d, the holdings are %+v after all reads; expected 4 held positions and no undecided one", seed, holdings)
		}
	}
}
