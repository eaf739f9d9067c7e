package monitor_test

import (
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
)

func TestMonitorContinuesFromAnotherDirectorysBitmap(t *testing.T) {
	const excluded, hopSuccess = 7, 200
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		f.losesReports = true
		if f.run(5); isRestarted { // The probes under way end meanwhile.
			f.restart()
		}
		f.Availability.Add(f.getTime().Network, availability.SignBitmap(f.Roster, f.Availability.Identity, availability.Findings{
			Epoch: 1, Signer: 1, IssuedAt: f.getTime().Network, Absent: []roster.Index{excluded}, ExcludedCount: 1, HopSuccess: hopSuccess,
		}))
		f.run(12)
		if newest := f.Availability.GetNewest(f.getTime().Network); newest.Signer() != 0 || !newest.Absence().Contains(excluded) || newest.HopSuccess() != hopSuccess {
			t.Errorf("restarted %t: the bitmap of member %d has %d exclusions and the hop success %d; expected the predecessor's",
				isRestarted, newest.Signer(), newest.ExcludedCount(), newest.HopSuccess())
		}
	}
}

func TestSuccessorSignsBeforeItHasHeardEveryRelay(t *testing.T) {
	const predecessor, dropper = 1, 80
	f := newFixture(t)
	f.Availability.Add(f.getTime().Network, availability.SignBitmap(f.Roster, f.Availability.Identity, availability.Findings{
		Epoch: 1, Signer: 1, IssuedAt: f.getTime().Network, Absent: []roster.Index{dropper}, ExcludedCount: 1, HopSuccess: 255,
	}))
	f.restart()
	f.isLost = func(from, _ roster.Index) bool { return from == dropper }
	f.isOffline = func(member roster.Index) bool { return member == predecessor || member == dropper }
	if f.run(3); f.getBitmap().Signer() != 0 || f.countLeftOut(0, 99) != 2 {
		t.Fatalf("after 3 s, the bitmap of member %d leaves out %d relays; expected the successor's with 2", f.getBitmap().Signer(), f.countLeftOut(0, 99))
	}
	f.isOffline = func(member roster.Index) bool { return member == predecessor }
	if f.run(4); f.countLeftOut(dropper, dropper) != 1 || f.getBitmap().ExcludedCount() != 1 {
		t.Error("an excluded relay that was first heard after the successor's first bitmap has returned")
	}
}
