package availability_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/availability"
	"treecast/internal/roster"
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
	if err := pull(witness, bystander); err != nil || pull(witness, newTracker(5, 2)) == nil || witness.HasConflict(deltaTime) {
		t.Fatalf("an equal bitmap gave %v, or one from another signer was taken as a conflict", err)
	}
	if err := pull(witness, newTracker(0, 2)); err != nil || !bystander.IsNeeded(deltaTime, witness.GetSerial(deltaTime)) {
		t.Fatalf("the conflict gave %v, or is not offered", err)
	}
	if err := pull(bystander, witness); err != nil {
		t.Fatal(err)
	}
	later, nextDay := deltaTime.Add(time.Minute), deltaTime.Add(24*time.Hour)
	bystander.Add(later, availability.SignBitmap(network.Roster, network.Keys[0].Identity, availability.Findings{IssuedAt: later}))
	if bystander.GetActive(later) != nil || !bystander.HasConflict(later) || bystander.HasConflict(nextDay) {
		t.Error("expected the directory to be ignored for a day")
	}
}
