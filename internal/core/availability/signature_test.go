package availability_test

import (
	"bytes"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

// newDirectory returns the Tracker of a directory whose own audit has found level.
func newDirectory(network rostertest.Network, self roster.Index, level availability.AuditLevel) *availability.Tracker {
	tracker := newTracker(network)
	tracker.Self, tracker.Identity = self, network.Keys[self].Identity
	tracker.GetAuditLevel = func(schedule.Absence) availability.AuditLevel { return level }
	tracker.SetReady(0, true, true)
	return tracker
}

func TestBitmapNeedsTwoDirectoriesOfOneEpoch(t *testing.T) {
	network := newNetwork(t)
	proposal := signProposal(network, 0, availability.Findings{IssuedAt: at(10)})
	countersign := func(signer, keyOwner roster.Index) *availability.Bitmap {
		return proposal.Countersign(network.Roster, signer, network.Keys[keyOwner].Identity, availability.Confirmation{})
	}
	for name, bitmap := range map[string]*availability.Bitmap{
		"no second signature":                  proposal,
		"a countersigner that is no directory": countersign(5, 5),
		"a countersigner beyond the roster":    countersign(1<<31, 0),
		"a forged second signature":            countersign(1, 0),
		"a signer that is no directory":        signAsMonitor(network, 5, 10),
		"an unknown epoch":                     signFindings(network, 0, availability.Findings{Epoch: 2, IssuedAt: at(10)}),
	} {
		tracker := newDirectory(network, 7, 0)
		if _ = new(link).install(at(10), tracker, bitmap.Bytes()); tracker.GetNewest(at(10)) != nil || tracker.VerifyBitmap(bitmap) == nil {
			t.Errorf("a bitmap with %s is valid", name)
		}
	}
	withoutDirectory := rostertest.NewNetwork(t, 10, nil)
	if newTracker(withoutDirectory).VerifyBitmap(signAsMonitor(withoutDirectory, 1, 10)) == nil {
		t.Error("a bitmap is valid under a roster without a directory")
	}
	tracker := newTracker(network)
	if tracker.Epoch = chaintest.NewTerm(network.Operator, nil, 0).Epoch; tracker.VerifyBitmap(proposal) != nil {
		t.Error("the bitmap of a single directory is invalid")
	}
}

func TestFormerSingleDirectoryCannotSignAlone(t *testing.T) {
	network := newNetwork(t)
	tracker := newTracker(network)
	tracker.Epoch = chaintest.NewTerm(network.Operator, nil, 0).Epoch
	installBitmap(t, at(10), signProposal(network, 0, availability.Findings{IssuedAt: at(10)}), tracker)
	tracker.FollowChain(clock.Instant{Network: at(11)}, chaintest.NewTerm(network.Operator, tracker.Epoch, 0, 1, 2, 3).Epoch, nil)
	installBitmap(t, at(103), signProposal(network, 0, availability.Findings{IssuedAt: at(100), AuditLevel: availability.MaxAuditLevel}), tracker)
	checkActive(t, at(103), 0, 10, tracker)
	if !tracker.IsFaultyMonitor(clock.Instant{Local: clock.Local(at(103)), Network: at(103)}, 0) {
		t.Error("a monitor that signs only for the first epoch does not count as faulty")
	}
}

func TestDirectoryCountersignsOnlyTheMonitorsTimelyProposal(t *testing.T) {
	network := newNetwork(t)
	for _, test := range []struct {
		signer               roster.Index
		arrivalSecond        float64
		isCutOff, isExpected bool
	}{{0, 9.25, false, true}, {0, 10.7, false, true}, {0, 11.3, false, false}, {0, 8.9, false, false}, {2, 10, false, false}, {0, 10, true, false}} {
		directory, now := newDirectory(network, 1, 0), at(test.arrivalSecond)
		directory.SetReady(now, true, !test.isCutOff)
		installBitmap(t, now, signProposal(network, test.signer, availability.Findings{Signer: test.signer, IssuedAt: at(10)}), directory)
		if isSigned := directory.GetNewest(at(12)) != nil; isSigned != test.isExpected {
			t.Errorf("%+v: the proposal of second 10 is countersigned: %t", test, isSigned)
		}
	}
}

func TestNodesAgreeIfEachDirectoryGetsItsOwnProposal(t *testing.T) {
	network := newNetwork(t)
	var directories []*availability.Tracker
	for self := roster.Index(1); self <= 3; self++ {
		directory := newDirectory(network, self, 0)
		for _, absent := range []roster.Index{self, 7} { // The second has a higher rank, and is refused.
			installBitmap(t, at(10), signProposal(network, 0, availability.Findings{IssuedAt: at(10), Absent: []roster.Index{absent}}), directory)
		}
		directories = append(directories, directory)
	}
	for _, receiver := range directories {
		for _, sender := range directories {
			new(link).requireTransfer(t, at(11), sender, receiver)
		}
		if absence := receiver.GetActive(at(13)).Absence(); !bytes.Equal(absence, []byte{1 << 3, 0}) {
			t.Errorf("directory %d leaves out %b; expected member 3", receiver.Self, absence)
		}
	}
}

func TestAuditLevelNeedsTheMonitorAndOneOtherDirectory(t *testing.T) {
	network := newNetwork(t)
	for levels, expected := range map[[4]availability.AuditLevel]availability.AuditLevel{{3, 0, 0, 0}: 0, {0, 3, 3, 3}: 0, {3, 0, 2, 1}: 2, {200, 200, 1, 1}: 1} {
		monitor, receiver := newDirectory(network, 0, levels[0]), newTracker(network)
		monitor.Propose(at(10), availability.Findings{IssuedAt: at(10)})
		if monitor.TakeUnsent(at(10), new(availability.Stream)) != nil {
			t.Fatal("the monitor sends its proposal to a neighbor that is no directory")
		}
		for self := roster.Index(1); self <= 3; self++ {
			directory := newDirectory(network, self, levels[self])
			(&link{sender: availability.Stream{IsBetweenDirectories: true}}).requireTransfer(t, at(10), monitor, directory)
			_, _ = new(link).transfer(at(10), directory, receiver) // A level above MaxAuditLevel is invalid.
		}
		if actual := receiver.GetActive(at(13)).AuditLevel(); actual != expected {
			t.Errorf("the levels %v give %d; expected %d", levels, actual, expected)
		}
	}
}

func TestRevokedDirectoryLosesItsBitmaps(t *testing.T) {
	network := newNetwork(t)
	unchanged := rostertest.SignUpdate(t, network.Operator, network.Roster, nil)
	replaced := rostertest.SignUpdate(t, network.Operator, unchanged, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[0].IsDirectory, members[1].IsDirectory = false, true
		members[0].IsRevoked = true
		return members
	})
	holder := newTracker(network)
	installBitmap(t, at(12), signAsMonitor(network, 0, 12), holder)
	for _, next := range []*roster.Roster{unchanged, replaced} {
		if holder.SetRoster(next); (holder.GetActive(at(15)) != nil) != (next == unchanged) {
			t.Errorf("roster %d: expected the bitmap to be kept: %t", next.Serial, next == unchanged)
		}
	}
}

func TestDirectoryCountersignsNoQuietStrideInABusyNetwork(t *testing.T) {
	network := newNetwork(t)
	for _, test := range []struct {
		stride     int
		rate       float64
		isExpected bool
	}{{10, 1, true}, {10, 200, false}, {availability.MaxOverloadStride, 200, true}} {
		directory := newDirectory(network, 1, 0)
		directory.SetBroadcastRate(test.rate)
		installBitmap(t, at(10), signProposal(network, 0, availability.Findings{IssuedAt: at(10), Stride: test.stride}), directory)
		if isSigned := directory.GetNewest(at(10)) != nil; isSigned != test.isExpected {
			t.Errorf("%+v: isSigned is %t", test, isSigned)
		}
	}
}

func TestOfflineShareNeedsTheMonitorAndOneOtherDirectory(t *testing.T) {
	network := newNetwork(t)
	for confirmations, expected := range map[[3]bool]float64{{}: 0, {false, true, false}: 0.24} {
		receiver := newTracker(network)
		for index, isConfirmed := range confirmations {
			directory := newDirectory(network, roster.Index(1+index), 0)
			directory.ConfirmsOfflineShare = func(schedule.Absence, float64) bool { return isConfirmed }
			installBitmap(t, at(10), signProposal(network, 0, availability.Findings{IssuedAt: at(10), OfflinePercent: 24}), directory)
			new(link).requireTransfer(t, at(11), directory, receiver)
		}
		if share := receiver.GetOfflineShare(at(13)); share != expected {
			t.Errorf("with the confirmations %v, the offline share is %v; expected %v", confirmations, share, expected)
		}
	}
}
