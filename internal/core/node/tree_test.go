package node

import (
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

// Only a current bitmap sets the burst size, so two of equal content can differ in it.
func TestLateBitmapThatOnlyRenewsTheHopSuccessIsASplit(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 100, nil), clock.Local(500_000*time.Hour)
	for commonAge, expected := range map[time.Duration]float64{10 * time.Second: 0, 30 * time.Second: 1} {
		node := New(Config{
			Roster: network.Roster, HeaderCipher: onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion), Log: memorylog.New(0), UploadMbitPerSecond: 20,
		}, now)
		round := node.relay.Schedule.GetRound(node.now.Network)
		tree := relay.Tree{Schedule: node.relay.Schedule, Round: round, ReleaseRound: round}
		start := tree.Schedule.GetRoundStart(round)
		for age, arrival := range map[time.Duration]clock.Network{commonAge: start.Add(-2 * time.Second), 5 * time.Second: start} {
			findings := availability.Findings{IssuedAt: start.Add(-age), HopSuccess: 128}
			node.availability.Add(arrival, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
		}
		if actual := node.measureSplits(tree); actual != expected {
			t.Errorf("the common bitmap is %v old: measured %v splits; expected %v", commonAge, actual, expected)
		}
	}
}

func TestLateBitmapThatDiffersOnlyAtTheEndOfAWindowIsASplit(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 4000, nil), clock.Local(500_000*time.Hour)
	headerCipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
	node := New(Config{Roster: network.Roster, HeaderCipher: headerCipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}, now)
	duties, leafLayer := node.relay.Schedule, network.Roster.Parameters.Fanout.LayerCount()
	round := duties.GetRound(node.now.Network)
	var markedLeaves []roster.Index
	for offset := range duties.GetPoolSize(leafLayer) / 4 {
		markedLeaves = append(markedLeaves, duties.GetPoolMember(round+9, leafLayer, offset))
	}
	start := duties.GetRoundStart(round)
	common := availability.Findings{IssuedAt: start.Add(-10 * time.Second), HopSuccess: 255}
	late := availability.Findings{IssuedAt: start.Add(-5 * time.Second), HopSuccess: 255, Absent: markedLeaves}
	node.availability.Add(start.Add(-2*time.Second), availability.SignBitmap(network.Roster, network.Keys[0].Identity, common))
	node.availability.Add(start, availability.SignBitmap(network.Roster, network.Keys[0].Identity, late))

	undelayed := node.measureSplits(relay.Tree{Schedule: duties, Round: round, ReleaseRound: round})
	delayed := node.measureSplits(relay.Tree{Schedule: duties, Round: round, ReleaseRound: round + 9})
	if undelayed != 0 || delayed < 0.5 {
		t.Errorf("measured %v splits without a delay and %v with one; expected 0 and over 0.5", undelayed, delayed)
	}
}
