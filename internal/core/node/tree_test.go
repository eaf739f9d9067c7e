package node

import (
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

// Only a current bitmap sets the burst size, so two of equal content can differ in it.
func TestLateBitmapThatOnlyRenewsTheHopSuccessIsASplit(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 100, nil), clock.Local(500_000*time.Hour)
	for commonAge, expected := range map[time.Duration]float64{10 * time.Second: 0, 30 * time.Second: 1} {
		node := New(Config{
			Roster: network.Roster, HeaderCipher: onion.NewHPKECipher(network.Roster, network.Keys[0].Onion), Log: memorylog.New(0), UploadMbitPerSecond: 20,
		}, now)
		tree := emittedTree{schedule: node.relay.Schedule, round: node.relay.Schedule.GetRound(node.now.Network)}
		start := tree.schedule.GetRoundStart(tree.round)
		for age, arrival := range map[time.Duration]clock.Network{commonAge: start.Add(-2 * time.Second), 5 * time.Second: start} {
			findings := availability.Findings{IssuedAt: start.Add(-age), HopSuccess: 128}
			node.availability.Add(arrival, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
		}
		if actual := node.measureSplits(tree); actual != expected {
			t.Errorf("the common bitmap is %v old: measured %v splits; expected %v", commonAge, actual, expected)
		}
	}
}
