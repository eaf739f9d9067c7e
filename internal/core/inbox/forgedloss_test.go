package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/chaintest"
)

// reportLoss has the signer of a void branch declare a further message replicated at date.
func (d *desk) reportLoss(signer *chaintest.Signer, date clock.Network) {
	signer.List(date, d.newChannel().Sign(hour, "void"))
	signer.Replicate()
	d.HandleLoss(&chain.Branch{Epoch: signer.Epoch, Head: signer.List(date).GetSignedHeader()})
}

func TestForgedLossEndsInThePastAndHidesNoLaterOne(t *testing.T) {
	d := newDesk(t)
	forger := *d.signer
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.reportLoss(&forger, d.now.Network.Add(365*24*time.Hour))
	d.runWithHeads(time.Minute)
	if gap, _ := d.log.ReadGap(0); gap.Until > d.now.Network {
		t.Errorf("the gap ends %v from now", gap.Until.Sub(d.now.Network))
	}
	honest, lostAt := *d.signer, d.now.Network
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.reportLoss(&honest, lostAt)
	d.run(time.Minute)
	d.reportLoss(&forger, d.now.Network.Add(400*24*time.Hour))
	d.run(time.Minute)
	d.assertLog(nil, nil)
	if gap, _ := d.log.ReadGap(1); gap.From > lostAt || gap.Until < lostAt || d.GetLoss().Head.Epoch != honest.Epoch.ID() {
		t.Errorf("the second gap is %+v, and epoch %d is reported; expected the true loss", gap, d.GetLoss().Head.Epoch)
	}
}

func TestSingleDirectoryForgesAtMostTwoGaps(t *testing.T) {
	d := newDesk(t)
	forger, start := *d.signer, d.now.Network
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.runWithHeads(time.Minute)
	confirmedAt := d.Chain.Head().ReplicatedTime
	for count := range clock.Network(5) {
		d.reportLoss(&forger, start+count)
		d.runWithHeads(20 * time.Second)
		d.crash()
	}
	d.assertLog(nil, nil)
	if gap, _ := d.log.ReadGap(1); gap.Until < confirmedAt {
		t.Errorf("the last gap ends %v before most relays confirmed the next epoch", confirmedAt.Sub(gap.Until))
	}
}

func TestGapCoversATrueLossThatIsAheadOfTheNodesTime(t *testing.T) {
	d := newDesk(t)
	honest, lostAt := *d.signer, d.now.Network.Add(time.Minute)
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.reportLoss(&honest, lostAt)
	d.run(2 * time.Minute)
	d.assertLog(nil)
	if gap, _ := d.log.ReadGap(0); gap.Until < lostAt {
		t.Errorf("the gap ends %v before the loss", lostAt.Sub(gap.Until))
	}
}
