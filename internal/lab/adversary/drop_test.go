package adversary

import (
	"slices"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/format/message"
)

// outputCounts counts actions by what they would give to other peers.
type outputCounts struct{ coverCells, forwardedCells, otherPackets, statuses, announcements, bodies int }

func (counts *outputCounts) add(actions node.Actions) {
	for _, outgoing := range actions.Packets {
		switch {
		case IsForwardedCell(outgoing):
			counts.forwardedCells++
		case outgoing.Packet.Cell != nil:
			counts.coverCells++
		case outgoing.Packet.Release != nil:
			counts.bodies++
		default:
			counts.otherPackets++
		}
	}
	for _, outgoing := range actions.Frames {
		if outgoing.Frame.Status != nil {
			counts.statuses++
		}
		counts.announcements += len(outgoing.Frame.Offers)
		if slices.ContainsFunc(outgoing.Frame.ListBodies(), func(body *message.Message) bool { return body != nil }) {
			counts.bodies++
		}
	}
}

// outputCounter counts the actions of the core that it wraps.
type outputCounter struct {
	node.Core
	counts *outputCounts
}

func (core outputCounter) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	core.counts.add(actions)
	return actions
}

func TestDropSendsOnlyWhatKeepsItOnline(t *testing.T) {
	t.Parallel()
	plan := newPlan(t, `behavior = "drop"`)
	adversary := newSimulatedAdversary(t, plan)
	var intended, sent outputCounts
	runSimulation(t, plan, 1, func(core node.Core, config node.Config) node.Core {
		if !adversary.IsColluder[config.Self] {
			return core
		}
		return outputCounter{adversary.WrapCore(outputCounter{core, &intended}, config), &sent}
	})
	if min(intended.coverCells, intended.forwardedCells, intended.otherPackets, intended.statuses, intended.announcements) == 0 {
		t.Errorf("the wrapped cores sent %+v; expected cells, packets, statuses and announcements", intended)
	}
	expected := outputCounts{coverCells: intended.coverCells, otherPackets: intended.otherPackets, statuses: intended.statuses}
	if sent != expected {
		t.Errorf("the colluders sent %+v; expected %+v", sent, expected)
	}
}
