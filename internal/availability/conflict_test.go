package availability_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/availability"
	"treecast/internal/roster"
	"treecast/internal/roster/rostertest"
)

func TestTwoBitmapsOfOneSecondDisableTheDirectoryEverywhere(t *testing.T) {
	network := newNetwork(t)
	newTracker := func(signer, absent roster.Index) *availability.Tracker {
		tracker := availability.NewTracker(availability.Config{Roster: network.Roster}, rand.New(rand.NewPCG(1, 1)), 0)
		findings := availability.Findings{IssuedAt: deltaTime, Absent: []roster.Index{absent}}
		tracker.Add(deltaTime, availability.SignBitmap(network.Roster, network.Keys[signer].Identity, findings))
		return tracker
	}
	pull := func(client, server *availability.Tracker) error {
		return client.Install(deltaTime, server.EncodeNewest(deltaTime, client.GetSerial(deltaTime)))
	}
	witness, bystander := newTracker(0, 1), newTracker(0, 1)
	if err := pull(witness, bystander); err != nil || pull(witness, newTracker(5, 2)) == nil || witness.HasConflict() {
		t.Fatalf("an equal bitmap gave %v, or one from another signer was taken as a conflict", err)
	}
	if err := pull(witness, newTracker(0, 2)); err != nil || !bystander.IsNeeded(deltaTime, witness.GetSerial(deltaTime)) {
		t.Fatalf("the conflict gave %v, or is not offered", err)
	}
	if err := pull(bystander, witness); err != nil {
		t.Fatal(err)
	}
	// A proof that expired would let the directory choose how long a node ignores it.
	later := deltaTime.Add(48 * time.Hour)
	bystander.Add(later, availability.SignBitmap(network.Roster, network.Keys[0].Identity, availability.Findings{IssuedAt: later}))
	if bystander.GetActive(later) != nil || !bystander.HasConflict() {
		t.Error("expected the directory to stay ignored")
	}
	restarted := availability.NewTracker(availability.Config{Roster: network.Roster}, rand.New(rand.NewPCG(1, 1)), 0)
	if err := restarted.Install(later, bystander.EncodeNewest(later, 0)); err != nil || !restarted.HasConflict() {
		t.Errorf("an old proof gave %v, or was not kept", err)
	}
}

func TestReplacedDirectoryLosesItsBitmapsAndItsConflict(t *testing.T) {
	network := newNetwork(t)
	unchanged := rostertest.SignUpdate(t, network.Operator, network.Roster, nil)
	replaced := rostertest.SignUpdate(t, network.Operator, unchanged, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[0].IsDirectory, members[1].IsDirectory = false, true
		return members
	})
	newTracker := func(absent roster.Index) *availability.Tracker {
		tracker := availability.NewTracker(availability.Config{Roster: network.Roster}, rand.New(rand.NewPCG(1, 1)), 0)
		findings := availability.Findings{IssuedAt: deltaTime, Absent: []roster.Index{absent}}
		tracker.Add(deltaTime, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
		return tracker
	}
	holder, witness := newTracker(1), newTracker(2)
	if err := witness.Install(deltaTime, holder.EncodeNewest(deltaTime, witness.GetSerial(deltaTime))); err != nil {
		t.Fatal(err)
	}
	for _, next := range []*roster.Roster{unchanged, replaced} {
		holder.SetRoster(next)
		witness.SetRoster(next)
		if isKept := next == unchanged; (holder.GetActive(deltaTime) != nil) != isKept || witness.HasConflict() != isKept {
			t.Errorf("roster %d: expected the bitmap and the conflict to be kept: %t", next.Serial, isKept)
		}
	}
}
