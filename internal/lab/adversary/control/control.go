// Package control instruments the honest peers of a simulation.
// It counts their bursts, forces bursts to fail, and weakens them for the positive
// controls of the estimators. Colluders and estimators never see it.
package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

// Controller wraps the cores of one run. It is safe for concurrent use.
type Controller struct {
	plan        *scenario.Plan
	newWeakness func(base *sender) node.Core

	// A sender writes a burst a whole tree before any leaf reads it, so the result
	// does not depend on the order in which peers run.
	mutex sync.Mutex
	// bursts holds the round of each burst's latest tree.
	bursts map[message.ID][]uint64
	// skipped holds the messages whose first burst was sent as cover. bursts omits that burst.
	skipped map[message.ID]bool
}

// New returns the Controller for the [control] table of plan.
func New(plan *scenario.Plan) (*Controller, error) {
	newWeakness, isKnown := weaknesses[plan.Control.Weakness]
	if !isKnown && plan.Control.Weakness != "" {
		return nil, fmt.Errorf("control.weakness is %q; it must be one of %s",
			plan.Control.Weakness, strings.Join(slices.Sorted(maps.Keys(weaknesses)), ", "))
	}
	controller := &Controller{plan: plan, newWeakness: newWeakness, bursts: map[message.ID][]uint64{}, skipped: map[message.ID]bool{}}
	return controller, nil
}

// WrapCore takes a node.Node that has had no event, and returns the core to run.
func (controller *Controller) WrapCore(core node.Core, config node.Config) node.Core {
	if !controller.plan.Peers[config.Self].IsAdversary {
		// A new node is due at once, so its next tick is the present.
		base := newSender(controller, config, core.NextTick())
		if core = base; controller.newWeakness != nil {
			core = controller.newWeakness(base)
		}
	}
	if controller.plan.Control.FailedBurstCount > 0 {
		return &failingLeaf{core, controller, config.Roster, onion.NewCodec(config.Roster, config.HeaderCipher)}
	}
	return core
}

// CountBursts returns the number of bursts in which a message was sent.
func (controller *Controller) CountBursts(id message.ID) int {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if controller.skipped[id] {
		return len(controller.bursts[id]) + 1
	}
	return len(controller.bursts[id])
}

// recordTree takes a root cell that carries a message. The trees of a burst follow each other sooner than a retry can.
func (controller *Controller) recordTree(id message.ID, round uint64, wasSkipped bool) {
	parameters := controller.plan.Parameters
	retryInterval := schedule.NewTimetable(parameters).TreeDuration() + roster.ToDuration(parameters.RetryDelayMs)
	retryRoundCount := uint64(retryInterval / roster.ToDuration(parameters.RoundMs))
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.skipped[id] = controller.skipped[id] || wasSkipped
	switch bursts := controller.bursts[id]; {
	case len(bursts) > 0 && round <= bursts[len(bursts)-1]:
	case len(bursts) > 0 && round-bursts[len(bursts)-1] < retryRoundCount:
		bursts[len(bursts)-1] = round
	default:
		controller.bursts[id] = append(bursts, round)
	}
}

func (controller *Controller) isForcedToFail(id message.ID, round uint64) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	bursts := controller.bursts[id]
	return len(bursts) > 0 && round <= bursts[min(len(bursts), controller.plan.Control.FailedBurstCount)-1]
}

// failingLeaf discards the leaf cells of bursts that are forced to fail. A
// colluder's recorder is further out, and has seen them.
type failingLeaf struct {
	node.Core
	controller *Controller
	roster     *roster.Roster
	codec      *onion.Codec
}

func (leaf *failingLeaf) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if cell := packet.Cell; cell != nil && int(cell.Layer) == leaf.roster.Parameters.Fanout.LayerCount() {
		peeled, _ := leaf.codec.Peel(cell) // an invalid cell has no content
		isForcedToFail := func(id message.ID) bool { return leaf.controller.isForcedToFail(id, cell.Round) }
		if slices.ContainsFunc(listContentIDs(leaf.roster, peeled), isForcedToFail) {
			return
		}
	}
	leaf.Core.HandlePacket(now, from, packet)
}

// listContentIDs returns the messages of a leaf's cell.
func listContentIDs(members *roster.Roster, peeled onion.Peeled) (ids []message.ID) {
	for _, encoded := range append([][]byte{peeled.Content}, peeled.Successors...) {
		if content, err := message.ParseTrusted(members.NetworkID(), encoded); err == nil { // cover does not parse
			ids = append(ids, content.ID())
		}
	}
	return ids
}
