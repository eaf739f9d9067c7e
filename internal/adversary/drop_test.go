package adversary

import (
	"slices"
	"testing"

	"treecast/internal/clock"
	"treecast/internal/message"
	"treecast/internal/node"
	"treecast/internal/roster"
	"treecast/internal/wire"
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
		default:
			counts.otherPackets++
		}
	}
	for _, outgoing := range actions.Frames {
		if outgoing.Frame.Status != nil {
			counts.statuses++
		}
		counts.announcements += len(outgoing.Frame.Runs)
		if slices.ContainsFunc(outgoing.Frame.Bodies, func(body *message.Message) bool { return body != nil }) {
			counts.bodies++
		}
	}
}

// outputCounter counts what reaches the driver.
type outputCounter struct {
	node.Core
	counts *outputCounts
}

func (core outputCounter) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	core.counts.add(actions)
	return actions
}

// countingObserver counts the core's actions and the colluder's inputs.
type countingObserver struct {
	outputCounts
	packetCount, frameCount, linkUpCount, linkDownCount int
}

func (observer *countingObserver) ObservePacket(clock.Local, roster.Index, wire.Packet) {
	observer.packetCount++
}
func (observer *countingObserver) ObserveFrame(clock.Local, wire.LinkID, *wire.Frame) {
	observer.frameCount++
}
func (observer *countingObserver) ObserveLinkDown(clock.Local, wire.LinkID) { observer.linkDownCount++ }
func (observer *countingObserver) ObserveActions(_ clock.Local, actions node.Actions) {
	observer.add(actions)
}
func (observer *countingObserver) ObserveLinkUp(clock.Local, wire.LinkID, roster.Index, bool) {
	observer.linkUpCount++
}

func TestDropLeaksNothingAndTheObserverSeesEverything(t *testing.T) {
	t.Parallel()
	plan := newPlan(t, `behavior = "drop"`)
	adversary := newSimulatedAdversary(t, plan)
	var observed countingObserver
	var sent outputCounts
	adversary.NewObserver = func(*Colluder) Observer { return &observed }
	runSimulation(t, plan, 1, func(core node.Core, config node.Config) node.Core {
		if !adversary.IsColluder[config.Self] {
			return core
		}
		return outputCounter{adversary.WrapCore(core, config), &sent}
	})
	if min(observed.coverCells, observed.forwardedCells, observed.otherPackets, observed.statuses, observed.announcements,
		observed.packetCount, observed.frameCount, observed.linkUpCount, observed.linkDownCount) == 0 {
		t.Errorf("the observer counted %+v; expected every kind of event", observed)
	}
	expected := outputCounts{coverCells: observed.coverCells, otherPackets: observed.otherPackets, statuses: observed.statuses}
	if sent != expected {
		t.Errorf("the colluders sent %+v; expected %+v", sent, expected)
	}
}
