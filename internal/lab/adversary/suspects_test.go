package adversary

import (
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

func TestAdaptiveSelectionFollowsTheSuspectWhoseDropsExplainTheFailures(t *testing.T) {
	const peerCount, sender, cycleCount = 32, 7, 60
	table, parameters := newSuspectTable(make([]bool, peerCount), 0.5), roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	var attacked []roster.Index
	for cycle := range uint64(cycleCount) {
		attacked = nil
		// Every cell of an odd cycle reaches a colluder, and none of an even one.
		for peer := range roster.Index(peerCount) {
			isDropped := false
			for range uint64(parameters.Fanout[0]) * (cycle % 2) {
				table.addHeldCell(cycle, peer, parameters)
				isDropped = table.selectCell(peer, 1)
			}
			if isDropped {
				attacked = append(attacked, peer)
			} else if peer == sender {
				table.addHeldCell(cycle, peer, parameters)
				table.recordArrival(cycle, message.Tag{}, uint32(cycle+1))
			}
		}
	}
	if len(attacked) != 1 || attacked[0] != sender {
		t.Errorf("the last cycle attacked %v; expected only %d", attacked, sender)
	}
}
