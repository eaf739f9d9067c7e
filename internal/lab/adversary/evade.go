package adversary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The behaviors in this file attack the monitor.

const (
	// cycleRoundCount is the period of an alternator, of which it drops for
	// defaultDropRoundCount rounds unless adversary.count is set.
	cycleRoundCount       = 32
	defaultDropRoundCount = 8
	// absenceRefreshInterval is how often a colluder reads its core's bitmap.
	absenceRefreshInterval = time.Second
)

// evader relays while it is left out of the pools, when it gets only path probes, and
// passes the cells that an excluded neighbor marks as probes. Of the others it drops
// adversary.probability of those that teach it the least: between two honest relays, or
// after an honest first hop.
type evader struct {
	Honest
	colluder  *Colluder
	codec     *onion.Codec
	absence   schedule.Absence
	refreshAt clock.Local
	// It drops in the first dropRoundCount of every cycleRoundCount rounds.
	dropRoundCount uint64
}

func newEvader(colluder *Colluder) *evader {
	return &evader{colluder: colluder, codec: onion.NewCodec(colluder.Node.Roster, colluder.Node.HeaderCipher), dropRoundCount: cycleRoundCount}
}

// newAlternator returns an evader that all colluders turn on and off together.
func newAlternator(colluder *Colluder) Behavior {
	behavior := newEvader(colluder)
	behavior.dropRoundCount = uint64(cmp.Or(colluder.Adversary.Settings.Count, defaultDropRoundCount))
	return behavior
}

func (behavior *evader) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	colluder, cell := behavior.colluder, packet.Cell
	if cell == nil {
		return true
	}
	if now >= behavior.refreshAt {
		behavior.absence, behavior.refreshAt = colluder.GetStatus(now).Absence, now.Add(absenceRefreshInterval)
	}
	if behavior.absence.Contains(colluder.Node.Self) || cell.Layer > 1 && behavior.absence.Contains(from) {
		return true
	}
	isColluder := colluder.Adversary.IsColluder
	if int(cell.Layer) == colluder.Node.Roster.Parameters.Fanout.LayerCount() {
		return false // the monitor cannot judge a leaf
	}
	peeled, _ := behavior.codec.Peel(cell) // an invalid cell has no children
	if cell.Layer == 1 || isColluder[from] || cell.Round%cycleRoundCount >= behavior.dropRoundCount || !colluder.isSelected() {
		return true
	}
	return cell.Layer > 2 && slices.ContainsFunc(peeled.Children, func(child wire.AddressedPacket) bool { return isColluder[child.To] })
}

// layerDropper drops only in some layers: as a first hop, where the parent is a sender,
// or as a leaf, where it sees which cells carry a message. It drops each cell of those
// layers with adversary.probability.
type layerDropper struct {
	Honest
	colluder *Colluder
	layers   []int
}

func newFirstHopDropper(colluder *Colluder) layerDropper {
	return layerDropper{colluder: colluder, layers: []int{1}}
}

func (behavior layerDropper) AdmitPacket(_ clock.Local, _ roster.Index, packet wire.Packet) bool {
	cell := packet.Cell
	return cell == nil || !slices.Contains(behavior.layers, int(cell.Layer)) || !behavior.colluder.isSelected()
}

// framer tries to get adversary.probability of the honest relays excluded, which
// would raise the colluders' share of the pools. It drops every cell from or to those
// victims, and breaks each probe that it emits right after the first victim. If adversary.count
// is set, it turns to the next such share of them after that many rounds.
type framer struct {
	Honest
	colluder *Colluder
	duties   *schedule.Schedule
}

func newFramer(colluder *Colluder) Behavior {
	return &framer{colluder: colluder, duties: colluder.getSchedule()}
}

// isVictim selects the same share of the honest members at every colluder.
func (adversary *Adversary) isVictim(member roster.Index, share float64) bool {
	return !adversary.IsColluder[member] && hashToShare(member, 0) < share
}

func (behavior *framer) isVictim(member roster.Index, round uint64) bool {
	adversary, offset := behavior.colluder.Adversary, 0.0
	if roundCount := uint64(adversary.Settings.Count); roundCount > 0 {
		offset = float64(round/roundCount) * adversary.Settings.Probability
	}
	return !adversary.IsColluder[member] && math.Mod(hashToShare(member, 0)+offset, 1) < adversary.Settings.Probability
}

func (behavior *framer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	if order := packet.PathOrder; order != nil {
		broken := *order
		broken.Path = slices.Clone(order.Path)
		isVictim := func(member roster.Index) bool { return behavior.isVictim(member, order.Round) }
		if layer := slices.IndexFunc(order.Path, isVictim) + 2; layer > 1 && layer <= len(order.Path) {
			for ; layer <= len(order.Path); layer++ {
				broken.Path[layer-1] = behavior.sampleHop(order, layer, broken.Path[layer-2])
			}
		}
		behavior.colluder.Core.HandlePacket(now, from, wire.Packet{PathOrder: &broken})
		return false
	}
	cell := packet.Cell
	return cell == nil || cell.Layer == 1 || !behavior.isVictim(from, cell.Round)
}

// sampleHop returns a relay to which parent may send the probe of order.
func (behavior *framer) sampleHop(order *wire.PathOrder, layer int, parent roster.Index) roster.Index {
	colluder := behavior.colluder
	return behavior.duties.NewSampler(colluder.Random, order.Round, colluder.Node.Self, nil).SampleChildren(layer, parent)[0]
}

func (behavior *framer) RewriteActions(_ clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		return outgoing.Packet.Cell != nil && behavior.isVictim(outgoing.To, outgoing.Packet.Cell.Round)
	})
}

// corruptDirectory never finds a dropper, and reports adversary.directory_victim_share
// of the honest relays as offline.
type corruptDirectory struct {
	node.Core
	adversary *Adversary
}

func (directory corruptDirectory) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	adversary := directory.adversary
	if packet.Heartbeat != nil {
		packet = wire.Packet{Heartbeat: &wire.Heartbeat{Reports: directory.falsifyReports(now, packet.Heartbeat.Reports)}}
	}
	if packet.Heartbeat == nil || !adversary.isVictim(from, adversary.Settings.DirectoryVictimShare) {
		directory.Core.HandlePacket(now, from, packet)
	}
}

const (
	// falseLossLayer is one in which covert drops nothing, and which all cover reaches.
	falseLossLayer = 4
	// Below maxFalseHopSuccess, further losses would only exclude relays, which lowers the tree limit.
	maxFalseHopSuccess = 0.88
)

// falsifyReports returns no report, which leaves the hop success unchanged. Under raiseBursts, it makes every relay
// lose the probes of falseLossLayer in every other round, which lowers the hop success and singles nobody out.
func (directory corruptDirectory) falsifyReports(now clock.Local, reports []wire.DutyReport) (falsified []wire.DutyReport) {
	if settings := directory.adversary.Settings; settings.Behavior != behaviorCovert || covertMethod(settings.Count)&raiseBursts == 0 {
		return nil
	}
	if directory.GetStatus(now).HopSuccess < maxFalseHopSuccess {
		return nil
	}
	for _, report := range reports {
		if report.Layer == falseLossLayer && report.Round%2 == 0 {
			report.Digests = nil
		}
		if report.Layer == falseLossLayer || report.Layer == falseLossLayer-1 {
			falsified = append(falsified, report)
		}
	}
	return falsified
}
