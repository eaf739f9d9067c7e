package monitor_test

import (
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/chain"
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
		f.head = chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 2, Monitor: 1}, nil, nil)
		f.Availability.Add(f.getTime().Network, availability.SignBitmap(f.Roster, f.Identity, availability.Findings{
			Credential: availability.NewCredential(f.head), IssuedAt: f.getTime().Network, Absent: []roster.Index{excluded}, ExcludedCount: 1, HopSuccess: hopSuccess,
		}))
		if f.run(8); f.Availability.GetNewest(f.getTime().Network).Signer() != 1 {
			t.Fatal("a directory that the head does not name has superseded the monitor's bitmap")
		}
		f.head = chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 3}, nil, nil)
		f.run(4)
		if newest := f.Availability.GetNewest(f.getTime().Network); newest.Signer() != 0 || !newest.Absence().Contains(excluded) || newest.HopSuccess() != hopSuccess {
			t.Errorf("restarted %t: the bitmap of member %d has %d exclusions and the hop success %d; expected the predecessor's",
				isRestarted, newest.Signer(), newest.ExcludedCount(), newest.HopSuccess())
		}
	}
}
