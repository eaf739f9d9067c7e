package availability_test

import (
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

func signAsMonitor(network rostertest.Network, monitor roster.Index, height chain.Height, second int, absent ...roster.Index) *availability.Bitmap {
	credential := availability.NewCredential(newTerm(network).ElectMonitor(height, monitor))
	return signFindings(network, monitor, availability.Findings{Credential: credential, IssuedAt: at(second), Absent: absent})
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

func TestOnlyAnElectedMonitorSignsAValidBitmap(t *testing.T) {
	network := newNetwork(t)
	for name, edit := range map[string]func(*availability.Credential){
		"another monitor's checkpoint": func(c *availability.Credential) { *c = availability.NewCredential(newTerm(network).ElectMonitor(1, 0)) },
		"a changed height":             func(c *availability.Credential) { c.Header.Height++ },
		"an unknown epoch":             func(c *availability.Credential) { c.Header.Epoch++ },
		"a repeated signature":         func(c *availability.Credential) { c.Signatures[2] = c.Signatures[1] },
	} {
		credential := availability.NewCredential(newTerm(network).ElectMonitor(1, 1))
		edit(&credential)
		if newTracker(network).VerifyBitmap(signFindings(network, 1, availability.Findings{Credential: credential})) == nil {
			t.Errorf("a bitmap with %s is valid", name)
		}
	}
	withoutDirectory := rostertest.NewNetwork(t, 10, nil)
	if newTracker(withoutDirectory).VerifyBitmap(signAsMonitor(withoutDirectory, 1, 1, 10)) == nil {
		t.Error("a bitmap is valid under a roster without a directory")
	}
}

func TestSuccessorSupersedesLaterBitmapsOfItsPredecessor(t *testing.T) {
	network := newNetwork(t)
	timely, late := newTracker(network), newTracker(network)
	installBitmap(t, at(10), signAsMonitor(network, 0, 1, 10), timely, late)
	installBitmap(t, at(20), signAsMonitor(network, 1, 5, 20), timely)
	installBitmap(t, at(22), signAsMonitor(network, 0, 4, 22), timely, late)
	installBitmap(t, at(26), signAsMonitor(network, 1, 5, 20), late)
	checkActive(t, at(22), 0, 10, timely, late)
	checkActive(t, at(26), 1, 20, timely, late)
	if splits, isComplete := timely.ListSplits(at(26)); len(splits) > 0 || !isComplete {
		t.Errorf("a timely change of the monitor has the splits %v; expected none", splits)
	}
	if splits, _ := late.ListSplits(at(26)); len(splits) != 1 || splits[0].Probability != 1 || splits[0].Common.Serial() != 22 {
		t.Errorf("a late change of the monitor has the splits %v; expected a certain one", splits)
	}
}

func TestConflictCostsOnlyItsSigner(t *testing.T) {
	network := newNetwork(t)
	holder, witness, forward := newTracker(network), newTracker(network), new(link)
	installBitmap(t, at(10), signAsMonitor(network, 0, 1, 10), holder)
	forward.requireTransfer(t, at(10), holder, witness)
	if installBitmap(t, at(10), signAsMonitor(network, 1, 2, 10, 7), witness); hasConflict(witness) {
		t.Fatal("the bitmaps of two monitors for one second are a conflict")
	}
	// The witness drops the first monitor's bitmap as superseded, and the holder never gets the second one's.
	installBitmap(t, at(20), signAsMonitor(network, 1, 2, 20, 7), witness)
	installBitmap(t, at(20), signAsMonitor(network, 1, 2, 20, 8), witness)
	new(link).requireTransfer(t, at(20), witness, holder)
	forward.requireTransfer(t, at(20), holder, witness)
	checkActive(t, at(25), 0, 10, holder, witness)
	installBitmap(t, at(30), signAsMonitor(network, 2, 3, 30), holder)
	installBitmap(t, at(30), signAsMonitor(network, 1, 4, 30), holder)
	checkActive(t, at(35), 2, 30, holder)
	if signers := holder.ListConflictingSigners(); !slices.Equal(signers, []roster.Index{1}) {
		t.Errorf("the conflicting signers are %v; expected member 1", signers)
	}
}

func TestBitmapAndConflictAreKeptOnceTheEpochArrives(t *testing.T) {
	network := newNetwork(t)
	sender, starting, forward := newTracker(network), newTracker(network), new(link)
	for _, bitmap := range []*availability.Bitmap{signAsMonitor(network, 0, 1, 10), signAsMonitor(network, 0, 1, 10, 7), signAsMonitor(network, 1, 2, 10)} {
		installBitmap(t, at(10), bitmap, sender)
	}
	now := clock.Instant{Network: at(3600)}
	starting.FollowChain(now, nil, nil)
	for range 2 {
		if forward.install(now.Network, starting, sender.TakeUnsent(now.Network, &forward.sender)) == nil {
			t.Fatal("a node without an epoch has verified an item")
		}
	}
	// The signer of the last bitmap has retired in that epoch.
	starting.FollowChain(now, chaintest.NewTerm(network.Operator, newTerm(network).Epoch, 0).Epoch, nil)
	if starting.TakeUnsent(now.Network, &forward.receiver); !hasConflict(starting) {
		t.Error("the conflict is lost")
	}
	checkActive(t, now.Network, 1, 10, starting)
}

func TestExpiryOfAHigherRankLeavesAllNodesWithOneBitmap(t *testing.T) {
	const expiry = 10 + 24*3600
	network := newNetwork(t)
	early, late, forward := newTracker(network), newTracker(network), new(link)
	installBitmap(t, at(expiry-10), signAsMonitor(network, 0, 1, expiry-10), late)
	forward.requireTransfer(t, at(expiry-10), late, early)
	installBitmap(t, at(expiry-20), signAsMonitor(network, 0, 2, 10), early)
	installBitmap(t, at(expiry-8), signAsMonitor(network, 0, 1, expiry-30), early)
	installBitmap(t, at(expiry-2), signAsMonitor(network, 0, 2, 10), late)
	late.FollowChain(clock.Instant{Network: at(expiry)}, late.Epoch, nil)
	forward.requireTransfer(t, at(expiry), late, early)
	checkActive(t, at(expiry+1), 0, expiry-10, early, late)
	if _, isComplete := late.ListSplits(at(expiry)); isComplete {
		t.Error("the round at the expiry is not charged")
	}
}

func TestOnlyTheLastMonitorWithLateBitmapsIsFaulty(t *testing.T) {
	network := newNetwork(t)
	tracker, second := newTracker(network), 10
	for height, step := range []struct {
		monitor, expectedFaulty roster.Index
		delaySeconds            int
	}{{0, 0, 3}, {1, 0, 0}, {1, 1, 3}} {
		for range 6 {
			second += 2
			installBitmap(t, at(second+step.delaySeconds), signAsMonitor(network, step.monitor, chain.Height(height+1), second), tracker)
		}
		second += step.delaySeconds
		for member := range roster.Index(3) {
			if isFaulty := tracker.IsFaultyMonitor(clock.Instant{Network: at(second)}, member); isFaulty != (member == step.expectedFaulty) {
				t.Errorf("after %+v, IsFaultyMonitor is %t for member %d", step, isFaulty, member)
			}
		}
	}
}
