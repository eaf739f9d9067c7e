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

func TestOnlyDirectoryOfThePreviousEpochCausesAtMostTwoGapsWithinItsTerm(t *testing.T) {
	d := newDesk(t)
	previous, startedAt := *d.signer, d.now.Network
	d.run(time.Minute)
	d.listReplicated()
	replacedAt := d.now.Network
	d.HandleEpoch(d.now, d.signer.StartEpoch(len(d.signer.Checkpoints)))
	for _, offset := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, time.Hour} {
		first, second, signedAt := previous, previous, startedAt.Add(offset)
		d.HandleConflict(&chain.Conflict{Abandoned: first.List(signedAt).GetSignedHeader(), Rival: second.List(signedAt + 1).GetSignedHeader()})
		d.run(time.Minute)
	}
	d.assertLog(nil, nil)
	if gap, _ := d.log.ReadGap(1); gap.Until != replacedAt {
		t.Errorf("the second gap is %+v; expected it to end at %d", gap, replacedAt)
	}
}

func TestConflictWithAFutureDateEndsNowAndHidesNoneOfALaterEpoch(t *testing.T) {
	d := newDesk(t)
	for _, offset := range []time.Duration{24 * time.Hour, 0} {
		first, second, signedAt := *d.signer, *d.signer, d.now.Network.Add(offset)
		d.HandleConflict(&chain.Conflict{Abandoned: first.List(signedAt).GetSignedHeader(), Rival: second.List(signedAt + 1).GetSignedHeader()})
		d.run(time.Minute)
		d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	}
	d.assertLog(nil, nil)
	if gap, _ := d.log.ReadGap(0); gap.Until > d.now.Network {
		t.Errorf("the first gap is %+v; expected it to end by %d", gap, d.now.Network)
	}
}
