package estimator

import (
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/testutil/rostertest"
)

func TestWindowsAfterAWithheldReleaseAreInferred(t *testing.T) {
	const memberCount, previousRound = 40, 100
	members := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	}).Roster
	view := newNetwork(&observation.Log{Roster: members, Colluders: observation.NewPeerSet(memberCount)})
	for round := range uint64(300) {
		view.treeRounds = append(view.treeRounds, round)
	}
	// The first window ends 34 rounds after the predecessor's, and a colluding leaf withholds the second.
	var expected []inferredWindow
	for count := range 4 {
		expected = append(expected, inferredWindow{uint64(previousRound + 34 + count*view.countRetryRounds(previousRound)), 1})
	}
	withheldRound := expected[1].release
	actual := view.inferWindows(&broadcast{
		isMerged: true, rounds: []uint64{withheldRound}, firstRound: withheldRound, announcedRound: expected[3].release,
		predecessor: &broadcast{firstRound: previousRound, announcedRound: previousRound},
	})
	if !slices.Equal(actual, expected) {
		t.Errorf("inferWindows returned %v; expected %v", actual, expected)
	}
}
