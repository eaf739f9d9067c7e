package relay

import (
	"bytes"
	"slices"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/message"
	"treecast/internal/onion"
	"treecast/internal/roster"
	"treecast/internal/schedule"
	"treecast/internal/wire"
)

// A batch, and one parent's part of it, may hold limitFactor times its mean plus
// limitSlack cells. Honest traffic exceeds that with negligible probability.
const (
	limitFactor = 3
	limitSlack  = 12
)

// batch collects the cells of one duty: one layer of one round.
type batch struct {
	generation    *generation
	round         uint64
	layer         int
	slot          schedule.Slot
	countByParent map[roster.Index]int
	headerIDs     map[onion.HeaderID]struct{}
	digests       []wire.KeyDigest
	children      []wire.AddressedPacket
	messages      []*message.Message
	// isFlooded: more cells came than the batch may hold.
	isFlooded bool
}

// Release is the result of a leaf duty.
type Release struct {
	Round uint64
	// Messages are in random order. The other CellCount - len(Messages) cells
	// were cover.
	Messages  []*message.Message
	CellCount int
}

// openBatches creates this node's batches of round. A slot that has already
// begun gets none, because an earlier process may have forwarded its cells. So
// each batch exists once, and the replay check needs no state on disk.
func (relay *Relay) openBatches(now clock.Network, round uint64) {
	generation := relay.findGeneration(round)
	for layer := 1; generation != nil && layer <= generation.Parameters.Fanout.LayerCount(); layer++ {
		if slot := generation.schedule.GetSlot(round, layer); slot.Start >= now && generation.schedule.IsOnDuty(relay.Self, round, layer) {
			relay.batches = append(relay.batches, &batch{
				generation: generation, round: round, layer: layer, slot: slot,
				countByParent: map[roster.Index]int{}, headerIDs: map[onion.HeaderID]struct{}{},
			})
		}
	}
}

// HandleCell adds a cell to its batch, or counts why it was dropped. The parent
// gets no feedback either way.
func (relay *Relay) HandleCell(now clock.Instant, parent roster.Index, cell *wire.Cell) {
	relay.Counters.Increment(relay.admitCell(now.Network, parent, cell))
}

func (relay *Relay) admitCell(now clock.Network, parent roster.Index, cell *wire.Cell) counter.Event {
	layer, generation := int(cell.Layer), relay.findGeneration(cell.Round)
	if generation == nil {
		return counter.CellDroppedLate
	}
	if layer < 1 || layer > generation.Parameters.Fanout.LayerCount() {
		return counter.CellDroppedInvalid
	}
	if cell.Round >= relay.nextOpenRound {
		return counter.CellDroppedEarly
	}
	if now >= generation.schedule.GetSlot(cell.Round, layer).End {
		return counter.CellDroppedLate
	}
	batchIndex := slices.IndexFunc(relay.batches, func(b *batch) bool { return b.round == cell.Round && b.layer == layer })
	if batchIndex < 0 || !generation.schedule.IsOnDuty(parent, cell.Round, layer-1) {
		return counter.CellDroppedMisrouted
	}
	target := relay.batches[batchIndex]
	batchLimit, parentLimit := generation.getCellLimits(layer)
	if target.countByParent[parent] >= parentLimit {
		return counter.CellDroppedOverLimit
	}
	if target.isFlooded = len(target.headerIDs) >= batchLimit; target.isFlooded {
		return counter.CellDroppedOverLimit
	}
	target.countByParent[parent]++
	peeled, err := generation.codec.Peel(cell)
	if err != nil {
		return counter.CellDroppedInvalid
	}
	if _, isReplay := target.headerIDs[peeled.HeaderID]; isReplay {
		return counter.CellDroppedReplay
	}
	for _, child := range peeled.Children {
		if !generation.schedule.IsOnDuty(child.To, cell.Round, layer+1) {
			return counter.CellDroppedMisrouted
		}
	}
	if len(peeled.Content) > 0 {
		content, err := message.Parse(relay.Roster.NetworkID(), bytes.Clone(peeled.Content))
		if err != nil {
			return counter.CellDroppedInvalid
		}
		target.messages = append(target.messages, content)
	}
	target.headerIDs[peeled.HeaderID] = struct{}{}
	target.digests = append(target.digests, peeled.ComputeKeyDigest(relay.Self))
	target.children = append(target.children, peeled.Children...)
	return counter.CellAccepted
}

func (generation *generation) getCellLimits(layer int) (batchLimit, parentLimit int) {
	parameters, mean := generation.Parameters, generation.schedule.GetMeanBatchSize(layer)
	batchLimit = int(limitFactor*mean) + limitSlack
	if layer == 1 {
		return batchLimit, int(parameters.TreesPerRound)*parameters.Fanout.ChildCount(0) + 1 // with a path probe
	}
	return batchLimit, int(limitFactor*mean/float64(generation.schedule.GetPoolSize(layer-1))) + limitSlack
}

// getExpectedBatchSize allows for the excluded relays, which send cells and get none.
func (relay *Relay) getExpectedBatchSize(now clock.Network, closed *batch) float64 {
	size := closed.generation.schedule.GetMeanBatchSize(closed.layer)
	if bitmap := relay.Availability.GetActive(now); bitmap != nil {
		size /= 1 - min(float64(bitmap.ExcludedCount())/float64(closed.generation.RelayCount()), closed.generation.Parameters.FaultBound)
	}
	return size
}

// closeBatches ends the duties whose slot is over: it schedules their cells for
// the next slot and returns what the leaf duties release.
func (relay *Relay) closeBatches(now clock.Instant, isMeasuring bool) []Release {
	var releases []Release
	relay.batches = slices.DeleteFunc(relay.batches, func(closed *batch) bool {
		if now.Network < closed.slot.End {
			return false
		}
		isLeaf := closed.layer == closed.generation.Parameters.Fanout.LayerCount()
		if closed.isFlooded && !isLeaf {
			// Colluders that crowd out most honest cells could follow the few that are left,
			// so a batch mixes all of its honest cells or forwards none.
			relay.Counters.Increment(counter.BatchFlooded)
			closed.headerIDs, closed.digests, closed.children = nil, nil, nil
		}
		relay.reportDuty(closed)
		if isMeasuring {
			relay.fill.record(now.Local, closed.layer, len(closed.headerIDs), relay.getExpectedBatchSize(now.Network, closed))
		}
		if !isLeaf {
			relay.scheduleCells(now, closed.generation.schedule.GetSlot(closed.round, closed.layer+1), closed.children)
			return true
		}
		messages := closed.messages
		relay.random.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
		releases = append(releases, Release{closed.round, messages, len(closed.headerIDs)})
		return true
	})
	return releases
}
