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

func TestSingleDirectoryThatHasHandedOverCannotForgeAConflict(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		network := newTestNetwork(t)
		d := newDeskOf(t, network)
		first, second, directories := *d.signer, *d.signer, d.signer.Epoch.GetTerm().Directories
		if isReplaced {
			directories = chaintest.NewTerm(network.Operator, nil, 1).Epoch.GetTerm().Directories
		}
		epoch, err := chain.SignHandover(network.Operator, 0, d.signer.Epoch, chain.Header{}, chain.IndexInherited, directories)
		if err != nil {
			t.Fatal(err)
		}
		d.HandleEpoch(d.now, epoch)
		d.HandleConflict(&chain.Conflict{Abandoned: first.List(d.now.Network).GetSignedHeader(), Rival: second.List(d.now.Network + 1).GetSignedHeader()})
		if d.run(time.Second); (d.log.End() == 0) != isReplaced {
			t.Errorf("the log has %d gaps, and isReplaced is %t", d.log.End(), isReplaced)
		}
	}
}

func TestGapOfAConflictAwaitsATimeThatCoversIt(t *testing.T) {
	d := newDesk(t)
	first, second, signedAt := *d.signer, *d.signer, d.now.Network.Add(time.Minute)
	d.HandleConflict(&chain.Conflict{Abandoned: first.List(signedAt).GetSignedHeader(), Rival: second.List(signedAt + 1).GetSignedHeader()})
	d.Tick(d.now, false)
	d.now.Network = signedAt
	d.run(time.Second)
	if gap, _ := d.log.ReadGap(0); gap.Until != signedAt {
		t.Errorf("the gap is %+v; expected it to end at %d", gap, signedAt)
	}
}
