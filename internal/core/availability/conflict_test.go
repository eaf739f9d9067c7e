package availability_test

import (
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// newSignedTracker returns a Tracker with a bitmap of second 12.
func newSignedTracker(network rostertest.Network, signer, absent roster.Index) *availability.Tracker {
	tracker, findings := newTracker(network), availability.Findings{IssuedAt: at(12), Absent: []roster.Index{absent}}
	tracker.Add(at(12), signFindings(network, signer, findings))
	return tracker
}

func TestTwoBitmapsOfOneSecondDisableTheDirectoryEverywhere(t *testing.T) {
	network := newNetwork(t)
	witness, bystander := newSignedTracker(network, 0, 1), newSignedTracker(network, 0, 1)
	if _, err := new(link).transfer(at(12), bystander, witness); err != nil {
		t.Fatalf("an equal bitmap gave %v", err)
	}
	if _, err := new(link).transfer(at(12), newSignedTracker(network, 5, 2), witness); err == nil || hasConflict(witness) {
		t.Fatal("a bitmap from another signer was taken as a conflict")
	}
	if _, err := new(link).transfer(at(12), newSignedTracker(network, 0, 2), witness); err != nil {
		t.Fatal(err)
	}
	if sizes, err := new(link).transfer(at(12), witness, bystander); err != nil || len(sizes) != 1 {
		t.Fatalf("the proof gave %v in %d items; expected one", err, len(sizes))
	}
	// A proof that expired would let the directory choose how long a node ignores it.
	later := at(12).Add(48 * time.Hour)
	bystander.Add(later, signFindings(network, 0, availability.Findings{IssuedAt: later}))
	if bystander.GetNewest(later) != nil || !hasConflict(bystander) {
		t.Error("expected the directory to stay ignored")
	}
	restarted := newTracker(network)
	if _, err := new(link).transfer(later, bystander, restarted); err != nil || !hasConflict(restarted) {
		t.Errorf("an old proof gave %v, or was not kept", err)
	}
}

func TestRevokedDirectoryLosesItsBitmapsAndItsConflict(t *testing.T) {
	network := newNetwork(t)
	unchanged := rostertest.SignUpdate(t, network.Operator, network.Roster, nil)
	replaced := rostertest.SignUpdate(t, network.Operator, unchanged, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[0].IsDirectory, members[1].IsDirectory = false, true
		members[0].IsRevoked = true
		return members
	})
	holder, witness := newSignedTracker(network, 0, 1), newSignedTracker(network, 0, 2)
	if _, err := new(link).transfer(at(12), holder, witness); err != nil {
		t.Fatal(err)
	}
	for _, next := range []*roster.Roster{unchanged, replaced} {
		holder.SetRoster(next)
		witness.SetRoster(next)
		if isKept := next == unchanged; (holder.GetActive(at(15)) != nil) != isKept || hasConflict(witness) != isKept {
			t.Errorf("roster %d: expected the bitmap and the conflict to be kept: %t", next.Serial, isKept)
		}
	}
}
