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
	// bursts holds each burst's latest round.
	bursts map[message.ID][]uint64
}

// New returns the Controller for the [control] table of plan.
func New(plan *scenario.Plan) (*Controller, error) {
	newWeakness, isKnown := weaknesses[plan.Control.Weakness]
	if !isKnown && plan.Control.Weakness != "" {
		return nil, fmt.Errorf("control.weakness is %q; it must be one of %s",
			plan.Control.Weakness, strings.Join(slices.Sorted(maps.Keys(weaknesses)), ", "))
	}
	return &Controller{
		plan: plan, newWeakness: newWeakness, bursts: map[message.ID][]uint64{},
	}, nil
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
	return len(controller.bursts[id])
}

// recordAttempt relies on the attempts of one burst being in consecutive rounds.
func (controller *Controller) recordAttempt(id message.ID, round uint64) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if bursts := controller.bursts[id]; len(bursts) > 0 && round <= bursts[len(bursts)-1]+1 {
		bursts[len(bursts)-1] = round
	} else {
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
		if content := readContent(leaf.codec, leaf.roster, cell); content != nil && leaf.controller.isForcedToFail(content.ID(), cell.Round) {
			return
		}
	}
	leaf.Core.HandlePacket(now, from, packet)
}

// readContent peels cell down to a leaf. It returns nil for cover, and if codec
// cannot open some header.
func readContent(codec *onion.Codec, members *roster.Roster, cell *wire.Cell) *message.Message {
	peeled, err := codec.Peel(cell)
	if err != nil {
		return nil
	}
	if len(peeled.Children) > 0 {
		return readContent(codec, members, peeled.Children[0].Packet.Cell)
	}
	content, _ := message.ParseTrusted(members.NetworkID(), peeled.Content) // cover does not parse
	return content
}
