package availability_test

import (
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

func signAsMonitor(network rostertest.Network, monitor roster.Index, second int, absent ...roster.Index) *availability.Bitmap {
	return signFindings(network, monitor, availability.Findings{Signer: monitor, IssuedAt: at(second), Absent: absent})
}

func installBitmap(t *testing.T, now clock.Network, bitmap *availability.Bitmap, receivers ...*availability.Tracker) {
	t.Helper()
	for _, receiver := range receivers {
		if err := new(link).install(now, receiver, bitmap.Bytes()); err != nil {
			t.Fatal(err)
		}
	}
}

func (l *link) requireTransfer(t *testing.T, now clock.Network, sender, receiver *availability.Tracker) {
	t.Helper()
	if _, err := l.transfer(now, sender, receiver); err != nil {
		t.Fatal(err)
	}
}

func checkActive(t *testing.T, now clock.Network, signer roster.Index, serial uint64, trackers ...*availability.Tracker) {
	t.Helper()
	for index, tracker := range trackers {
		if active := tracker.GetActive(now); active == nil || active.Signer() != signer || active.Serial() != serial {
			t.Errorf("tracker %d does not use bitmap %d of member %d", index, serial, signer)
		}
	}
}

func TestLaterEpochSupersedesLaterBitmapsOfAnEarlierOne(t *testing.T) {
	network := newNetwork(t)
	timely, late := newTracker(network), newTracker(network)
	timely.Epoch = chaintest.NewTerm(network.Operator, timely.Epoch, 1, 3, 4, 5).Epoch
	late.Epoch = timely.Epoch
	successor := signFindings(network, 1, availability.Findings{Epoch: 2, Signer: 1, IssuedAt: at(20)})
	installBitmap(t, at(10), signAsMonitor(network, 0, 10), timely, late)
	installBitmap(t, at(20), successor, timely)
	installBitmap(t, at(22), signAsMonitor(network, 0, 22), timely, late)
	checkActive(t, at(22), 0, 10, timely, late)
	installBitmap(t, at(26), successor, late)
	checkActive(t, at(26), 1, 20, timely, late)
}

func TestBitmapIsKeptOnceTheEpochArrives(t *testing.T) {
	network := newNetwork(t)
	starting, forward, now := newTracker(network), new(link), clock.Instant{Network: at(3600)}
	starting.FollowChain(now, nil, nil)
	if forward.install(now.Network, starting, signAsMonitor(network, 1, 10).Bytes()) == nil {
		t.Fatal("a node without an epoch has verified a bitmap")
	}
	// The signers of the last bitmap have retired in that epoch.
	starting.FollowChain(now, chaintest.NewTerm(network.Operator, newTerm(network).Epoch, 0).Epoch, nil)
	starting.TakeUnsent(now.Network, &forward.receiver)
	checkActive(t, now.Network, 1, 10, starting)
}

func TestDirectoryCountersignsAfterItsClockHasSteppedBack(t *testing.T) {
	network := newNetwork(t)
	directory := newDirectory(network, 1, 0)
	for _, second := range []int{100, 10} {
		installBitmap(t, at(second), signProposal(network, 0, availability.Findings{IssuedAt: at(second)}), directory)
		checkActive(t, at(second+3), 0, uint64(second), directory)
	}
}
