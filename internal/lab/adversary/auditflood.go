package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	auditedLayer = 3
	// Once targetAuditLevel has lasted for settleDuration, the flood ends. The monitor then leaves out restartVictimFactor
	// times its victims for one second in each restartInterval, so that every later audit restarts before it completes.
	targetAuditLevel    = 2
	settleDuration      = 10 * time.Second
	restartInterval     = 15 * time.Second
	restartVictimFactor = 1.4
)

// levelTimer measures for how long a node's bitmaps have had targetAuditLevel.
type levelTimer struct{ lowerAt clock.Local }

func (timer *levelTimer) hasSettled(now clock.Local, level availability.AuditLevel) bool {
	if level < targetAuditLevel {
		timer.lowerAt = now
	}
	return now.Sub(timer.lowerAt) > settleDuration
}

// auditFlooder overflows the batches of a corrupt monitor's victims in auditedLayer and of the relays around them, so that
// they lose the audits' probes. Its cells pass honest relays, which lowers a probe's rank on its edge.
type auditFlooder struct {
	Behavior
	levelTimer
	colluder     *Colluder
	duties       *schedule.Schedule
	builder      onion.Builder
	floodedRound uint64
	cells        delayQueue[wire.AddressedPacket]
	// targets caches listTargets for floodedRound.
	targets map[poolGroup][]roster.Index
}

type poolGroup struct {
	layer int
	schedule.Group
}

func newAuditFlooder(colluder *Colluder) Behavior {
	config := colluder.Node
	return &auditFlooder{Behavior: colluder.Adversary.newBehavior(colluder), colluder: colluder, duties: colluder.getSchedule(), builder: onion.Builder{
		Codec: onion.NewCodec(config.Roster, config.HeaderCipher), Random: rand.NewChaCha8(deriveSeed("audit flooder", config.Seed)), Depth: auditedLayer + 1,
	}}
}

// RewriteActions acts when the core emits cover, which gives the network's round.
func (behavior *auditFlooder) RewriteActions(now clock.Local, actions *node.Actions) {
	if index := slices.IndexFunc(actions.Packets, isOwnCell); index >= 0 && actions.Packets[index].Packet.Cell.Round >= behavior.floodedRound {
		behavior.floodedRound, behavior.targets = actions.Packets[index].Packet.Cell.Round+1, map[poolGroup][]roster.Index{}
		cells, duration := behavior.buildCells(now), behavior.duties.RoundDuration()
		for index, cell := range cells {
			behavior.cells.insert(now.Add(duration/4+duration*time.Duration(index)/time.Duration(len(cells))*3/4), cell)
		}
	}
	behavior.Behavior.RewriteActions(now, actions)
	actions.Packets = behavior.cells.appendDue(now, actions.Packets)
}

func (behavior *auditFlooder) NextTick() clock.Local { return behavior.cells.getNextDue() }

func (behavior *auditFlooder) buildCells(now clock.Local) (cells []wire.AddressedPacket) {
	if behavior.hasSettled(now, behavior.colluder.GetStatus(now).AuditLevel) {
		return nil
	}
	for layer := 1; layer <= auditedLayer+1; layer++ {
		for _, target := range behavior.listTargets(layer, behavior.colluder.Node.Self) {
			for range behavior.duties.GetEdgeLimit(layer) {
				cells = append(cells, behavior.builder.BuildSubtree(onion.Duty{Relay: target, Round: behavior.floodedRound, Layer: layer}, nil, behavior.sampleChildren))
			}
		}
	}
	return cells
}

func (behavior *auditFlooder) sampleChildren(layer int, parent roster.Index) []roster.Index {
	parameters := behavior.duties.Roster().Parameters
	children := make([]roster.Index, parameters.Fanout.ChildCount(layer-1)*parameters.CountTwins(layer))
	if targets := behavior.listTargets(layer, parent); len(targets) > 0 {
		children[0] = targets[behavior.colluder.Random.IntN(len(targets))]
	}
	return children
}

// listTargets returns the honest children of parent in layer. In auditedLayer, those are only the victims.
func (behavior *auditFlooder) listTargets(layer int, parent roster.Index) []roster.Index {
	if layer > auditedLayer+1 {
		return nil
	}
	group, isOnDuty := behavior.duties.GetChildGroup(behavior.floodedRound, layer, parent)
	if !isOnDuty {
		return nil
	}
	adversary, key := behavior.colluder.Adversary, poolGroup{layer, group}
	if behavior.targets[key] == nil {
		for offset := range group.Size {
			child := behavior.duties.GetPoolMember(behavior.floodedRound, layer, group.GetOffset(offset))
			if !adversary.IsColluder[child] && (layer != auditedLayer || adversary.isVictim(child, adversary.Settings.DirectoryVictimShare)) {
				behavior.targets[key] = append(behavior.targets[key], child)
			}
		}
	}
	return behavior.targets[key]
}
