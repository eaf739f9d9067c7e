package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/testutil/chaintest"
)

func TestOnlyTwoSignedHeadersOfDifferentBranchesCauseAGap(t *testing.T) {
	network := newTestNetwork(t)
	d, other := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	d.listBranch(other, []int{2})
	for _, count := range []int{1, 0, 0, 2, 0} {
		d.run(time.Minute)
		d.listBranch(d.signer, []int{count})
		d.receive(d.signer.Checkpoints[len(d.signer.Checkpoints)-1])
	}
	abandoned := other.Checkpoints[0].GetSignedHeader()
	forged, oversized := abandoned, abandoned
	forged.Time++
	oversized.SignatureCount = 255
	invalid := []chain.SignedHeader{{}, forged, oversized}
	for _, checkpoint := range d.signer.Checkpoints {
		invalid = append(invalid, checkpoint.GetSignedHeader())
	}
	for _, first := range invalid {
		d.HandleSkippedHead(&first)
		for _, second := range invalid {
			d.HandleConflict(&chain.Conflict{Abandoned: first, Rival: second})
		}
	}
	d.run(time.Second)
	d.assertLog()
	d.HandleSkippedHead(&abandoned)
	d.run(time.Second)
	d.assertLog(nil)
}

func TestOnlyDirectoryOfThePreviousEpochCannotForgeAConflict(t *testing.T) {
	d := newDesk(t)
	first, second := *d.signer, *d.signer
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.HandleConflict(&chain.Conflict{Abandoned: first.List(d.now.Network).GetSignedHeader(), Rival: second.List(d.now.Network + 1).GetSignedHeader()})
	d.run(time.Second)
	d.assertLog()
}
