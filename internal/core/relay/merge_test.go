package relay_test

import (
	"bytes"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	pairMemberCount = 8
	pairMergeLayer  = 4
	// A round of a pairNetwork is judged unjudgedRoundCount rounds after its emission.
	unjudgedRoundCount = 19
)

// pairNetwork has relays that are connected without delay. Only the cells of member 0 are delivered to first hops.
type pairNetwork struct {
	rostertest.Network
	relays []*relay.Relay
	now    clock.Network
	// waiting is the content of the next tree of member 0.
	waiting *message.Message
	// second, if not nil, splits that tree.
	second *relay.Content
	// isDelivered may be nil.
	isDelivered func(sent wire.AddressedPacket) bool
	// cellCounts is indexed by layer.
	cellCounts   [shape.MaxLayerCount]int
	releaseCount int
	// acknowledgments has all that were sent, by first hop.
	acknowledgments [pairMemberCount][]wire.Acknowledgment
}

func newPairNetwork(t *testing.T) *pairNetwork {
	return newNetworkWithFanout(t, shape.Fanout{5, 1, 1, 1, 1, 1})
}

func newNetworkWithFanout(t *testing.T, fanout shape.Fanout) *pairNetwork {
	network := &pairNetwork{Network: rostertest.NewNetwork(t, pairMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.MergeLayer, parameters.MinCopyCount, parameters.MaxCopyCount = fanout, pairMergeLayer, 2, 4
		parameters.RoundMs, parameters.SlotMs, parameters.GuardMs = 700, 100, 50
	})}
	members := network.Roster
	for self := range roster.Index(pairMemberCount) {
		output, random := &wire.Output{}, rand.NewChaCha8([32]byte{byte(self)})
		network.relays = append(network.relays, relay.New(relay.Config{
			IsTimeProven: func() bool { return true },
			Roster:       members, Schedule: schedule.New(members), Self: self, HeaderCipher: onion.NewHeaderCipher(members, network.Keys[self].Onion),
			Availability: availability.NewTracker(availability.Config{Roster: members, Output: output}, rand.New(random), 0),
			Random:       random, Uplink: uplink.NewBudget(100), Output: output, Counters: &counter.Set{},
			TakeContent: func(relay.Offer) relay.Content { return relay.Content{} },
			RecordTree:  func(*message.Message) {},
		}))
	}
	network.relays[0].TakeContent = func(relay.Offer) relay.Content {
		return relay.Content{Message: network.waiting, Second: network.second}
	}
	network.now = network.relays[0].Schedule.GetRoundStart(9_000_000_000)
	return network
}

// sendTip runs one round, in which a tree ends.
func (network *pairNetwork) sendTip(name string) {
	network.waiting = messagetest.NewChannel(network.Roster.NetworkID(), name).Sign(1, "tip")
	network.cellCounts, network.releaseCount = [shape.MaxLayerCount]int{}, 0
	for end := network.now.Add(700 * time.Millisecond); network.now < end; network.now = network.now.Add(50 * time.Millisecond) {
		now := clock.Instant{Local: clock.Local(network.now), Network: network.now}
		for _, member := range network.relays {
			for _, release := range member.Tick(now, true) {
				network.releaseCount += len(release.Messages)
			}
		}
		for from, member := range network.relays {
			for _, sent := range member.Output.Take().Packets {
				if acknowledgment := sent.Packet.Acknowledgment; acknowledgment != nil {
					network.acknowledgments[from] = append(network.acknowledgments[from], *acknowledgment)
					network.relays[sent.To].HandleAcknowledgment(roster.Index(from), acknowledgment)
				}
				if cell := sent.Packet.Cell; cell != nil && (from == 0 || cell.Layer > 1) && (network.isDelivered == nil || network.isDelivered(sent)) {
					network.cellCounts[cell.Layer]++
					network.relays[sent.To].HandleCell(now, roster.Index(from), cell)
				}
			}
		}
	}
}

func TestSplitTreeGivesEachBodyHalfOfTheStems(t *testing.T) {
	network := newPairNetwork(t)
	for index := range 5 {
		network.second = &relay.Content{Message: messagetest.NewChannel(network.Roster.NetworkID(), "second").Sign(1, strconv.Itoa(index))}
		network.sendTip(strconv.Itoa(index))
		if expected := []int{5, 5, 4, 8, 8, 8}; !slices.Equal(network.cellCounts[1:7], expected) || network.releaseCount != 4 {
			t.Fatalf("the layers got %v cells and released %d; expected %v and 4", network.cellCounts[1:7], network.releaseCount, expected)
		}
	}
}

func TestCopiesLeaveAmongDecoysAndEachLeafReleasesOnce(t *testing.T) {
	network, copyCounts := newPairNetwork(t), map[int]bool{}
	for index := range 20 {
		network.sendTip(strconv.Itoa(index))
		copyCount := network.cellCounts[roster.DecoyLayer+1]
		if expected := []int{5, 5, copyCount, 2 * copyCount, 4, 4}; !slices.Equal(network.cellCounts[1:7], expected) || network.releaseCount != 2 {
			t.Fatalf("the layers got %v cells and released %d; expected %v and 2", network.cellCounts[1:7], network.releaseCount, expected)
		}
		copyCounts[copyCount] = true
	}
	if counts := slices.Sorted(maps.Keys(copyCounts)); !slices.Equal(counts, []int{2, 3, 4}) {
		t.Errorf("the trees had %v copies; expected 2, 3 and 4", counts)
	}
}

func TestCopiesCanMergeInTheLeaves(t *testing.T) {
	network := newNetworkWithFanout(t, shape.Fanout{5, 1, 1, 1})
	for index := range 5 {
		if network.sendTip(strconv.Itoa(index)); network.cellCounts[pairMergeLayer] < 4 || network.releaseCount != 2 {
			t.Fatalf("the leaves got %d cells and released %d; expected at least 4, and 2", network.cellCounts[pairMergeLayer], network.releaseCount)
		}
	}
}

func TestOneCopyAndOneTwinOfEachPairSuffice(t *testing.T) {
	network := newPairNetwork(t)
	duties := network.relays[0].Schedule
	network.isDelivered = func(sent wire.AddressedPacket) bool {
		cell := sent.Packet.Cell
		if cell.Layer == roster.DecoyLayer+1 {
			return network.cellCounts[cell.Layer] == 0
		}
		return cell.Layer < pairMergeLayer || duties.ListTwins(cell.Round, int(cell.Layer), sent.To)[cell.Layer%2] == sent.To
	}
	for index := range 5 {
		if network.sendTip(strconv.Itoa(index)); network.releaseCount != 1 {
			t.Fatalf("%d leaves released the tip; expected 1", network.releaseCount)
		}
	}
}

func TestLateShareCountsTheRoundsWithAtMostOneAcknowledgment(t *testing.T) {
	for punctualCount, isLate := range []bool{true, true, false} {
		network := newPairNetwork(t)
		network.isDelivered = func(wire.AddressedPacket) bool { return network.cellCounts[1] < punctualCount }
		for index := range unjudgedRoundCount + 1 {
			network.sendTip(strconv.Itoa(index))
		}
		// Only the first round has been judged.
		if share := network.relays[0].GetLateShare(); isLate && share != 1.0/513 || !isLate && share != 0 {
			t.Errorf("with %d punctual root cells, the late share is %v; expected 1/513 for a late round, or else 0", punctualCount, share)
		}
	}
}

func TestLateShareCountsASlowUplinkButNoWithheldAcknowledgments(t *testing.T) {
	for _, isSlow := range []bool{true, false} {
		network, rootCellCount := newPairNetwork(t), 0
		// Two of the five root cells get no answer: always the last two, or each in turn.
		network.isDelivered = func(sent wire.AddressedPacket) bool {
			if sent.Packet.Cell.Layer > 1 {
				return false
			}
			position := rootCellCount
			if rootCellCount++; !isSlow {
				position += position / 5
			}
			return position%5 < 3
		}
		for index := range unjudgedRoundCount + 57 {
			network.sendTip(strconv.Itoa(index))
		}
		// The last 13 of 57 judged rounds count. A tree has two copies with probability 1/3, and both are late with 1/10.
		if share := network.relays[0].GetLateShare(); isSlow && math.Abs(share-13.0/30/(512+57)) > 1e-9 || !isSlow && share != 0 {
			t.Errorf("isSlow=%t: the late share is %v", isSlow, share)
		}
	}
}

func TestOneAcknowledgmentCoversExactlyTheAcceptedCellsOf16Rounds(t *testing.T) {
	const roundCount = 48
	network := newPairNetwork(t)
	firstRound := network.relays[0].Schedule.GetRound(network.now)
	var acceptedRounds [pairMemberCount][]uint64
	network.isDelivered = func(sent wire.AddressedPacket) bool {
		cell := sent.Packet.Cell
		isDelivered := cell.Layer == 1 && cell.Round < firstRound+roundCount && cell.Round%5 != 0
		if isDelivered {
			acceptedRounds[sent.To] = append(acceptedRounds[sent.To], cell.Round)
		}
		return isDelivered
	}
	for range roundCount + 16 {
		network.sendTip("a")
	}
	for firstHop, acknowledgments := range network.acknowledgments {
		var coveredRounds []uint64
		for _, acknowledgment := range acknowledgments {
			for round := firstRound - 64; round < firstRound+roundCount+64; round++ {
				if acknowledgment.Covers(round) {
					coveredRounds = append(coveredRounds, round)
				}
			}
		}
		if !slices.Equal(coveredRounds, acceptedRounds[firstHop]) || len(acknowledgments) > roundCount/16+1 {
			t.Errorf("first hop %d sent %v; expected at most 4 for the rounds %v", firstHop, acknowledgments, acceptedRounds[firstHop])
		}
	}
}

func TestOnlyAFirstHopAcknowledgesAndOnlyOnce(t *testing.T) {
	network := newPairNetwork(t)
	sender, firstHops := network.relays[0], map[roster.Index]bool{}
	network.isDelivered = func(sent wire.AddressedPacket) bool {
		firstHops[sent.To] = true
		return false
	}
	firstRound := sender.Schedule.GetRound(network.now)
	network.sendTip("a")
	liar := slices.Min(slices.Collect(maps.Keys(firstHops)))
	for member := range roster.Index(pairMemberCount) {
		for range 2 {
			if member == liar || !firstHops[member] {
				sender.HandleAcknowledgment(member, &wire.Acknowledgment{Round: firstRound})
			}
		}
	}
	for range unjudgedRoundCount {
		network.sendTip("b")
	}
	if sender.GetLateShare() == 0 {
		t.Error("a round with one first hop's acknowledgments counts as punctual")
	}
}

func newThreePairFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.network = rostertest.NewNetwork(t, 4000, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.MergeLayer = shape.Fanout{8, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, 9
		parameters.ThinningLayer = 5
	})
	f.restart()
	f.sent = nil
	return f
}

type countingCipher struct {
	onion.HeaderCipher
	sealCount int
	prepared  []roster.Index
}

func (cipher *countingCipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	cipher.sealCount++
	if index := slices.Index(cipher.prepared, recipient); index >= 0 {
		cipher.prepared = slices.Delete(cipher.prepared, index, index+1)
	}
	return cipher.HeaderCipher.Seal(output, random, recipient, associatedData, plaintext)
}

func (cipher *countingCipher) PrepareSeals(random io.Reader, round uint64, firstHops, recipients []roster.Index) {
	cipher.prepared = slices.Concat(firstHops, recipients)
	cipher.HeaderCipher.PrepareSeals(random, round, firstHops, recipients)
}

func TestEmissionTakesTheSameSealsAndTimeForEveryTree(t *testing.T) {
	f := newThreePairFixture(t)
	config, cipher := f.Config, &countingCipher{HeaderCipher: f.HeaderCipher}
	config.HeaderCipher = cipher
	f.Relay = relay.New(config)
	tip := messagetest.NewChannel(f.Roster.NetworkID(), "a").Sign(1, "tip")
	f.TakeContent = func(offer relay.Offer) relay.Content {
		return []relay.Content{{}, {Message: tip}, {Message: tip, Second: &relay.Content{Message: tip}}}[offer.Turn%3]
	}
	firstRound := f.Schedule.GetRound(f.getInstant().Network) + 1
	for round := firstRound; round < firstRound+30; round++ {
		start := f.Schedule.GetRoundStart(round)
		f.runUntil(start - 1)
		preparedCount := len(cipher.prepared)
		f.sent, cipher.sealCount = nil, 0
		if f.runUntil(start); preparedCount != 56 || len(cipher.prepared) > 0 {
			t.Fatalf("%d seals were prepared, and %d of them not used; expected all 56 up to the merge, and none", preparedCount, len(cipher.prepared))
		}
		f.runUntil(f.Schedule.GetSlot(round, 1).End)
		// 6 stems of 8 relays, 2 decoys of 2, and 3 pairs for each of 2 bodies.
		if cipher.sealCount != 64 || len(f.sent) != 8 {
			t.Fatalf("a tree took %d seals and has %d root cells; expected 64 and 8", cipher.sealCount, len(f.sent))
		}
		if slices.ContainsFunc(f.sent, func(sent sentCell) bool { return sent.sentAt != start.Add(15*time.Millisecond) }) {
			t.Fatalf("root cells left from %v after the round's start; expected all at 15 ms", f.sent[0].sentAt.Sub(start))
		}
	}
}

func TestPlannedPathLeavesItsFirstHopToAProbe(t *testing.T) {
	f := newThreePairFixture(t)
	var firstHops []roster.Index
	for index := range uint64(20) {
		round := f.Schedule.GetRound(f.getInstant().Network) + 1
		start := f.Schedule.GetRoundStart(round)
		f.runUntil(start - 1)
		sampler := f.Schedule.NewSampler(rand.New(f.random), round, 0, nil)
		f.HoldPathOrder(&wire.PathOrder{Round: round, Seed: [16]byte{byte(index)}, Path: sampler.SamplePath(sampler.SampleChildren(1, 0)[0], 5)})
		for firstHops = nil; f.now < clock.Local(f.Schedule.GetSlot(round, 1).End); f.now = f.NextTick(f.getInstant()) {
			f.Tick(f.getInstant(), true)
			for _, sent := range f.Output.Take().Packets {
				if sent.Packet.Cell != nil {
					firstHops = append(firstHops, sent.To)
				}
			}
		}
		if count := len(firstHops); count != 9 || len(slices.Compact(slices.Sorted(slices.Values(firstHops)))) != count {
			t.Fatalf("the first hops are %v; expected 9 distinct ones", firstHops)
		}
	}
}

// startDuty runs until the start of a slot of layer in which the relay is on duty.
func (f *fixture) startDuty(layer int) (parents []roster.Index, buildCell func(depth int) *wire.Cell) {
	dutyRound := f.Schedule.GetRound(f.getInstant().Network) + 3
	for !f.Schedule.IsOnDuty(0, dutyRound, layer) {
		dutyRound++
	}
	if start := clock.Local(f.Schedule.GetRoundStart(dutyRound - 3)); start > f.now { // The duty can be many epochs away.
		f.now = start
		f.restart()
	}
	f.runUntil(f.Schedule.GetSlot(dutyRound, layer).Start)
	for offset := range f.Schedule.GetPoolSize(layer - 1) {
		if parent := f.Schedule.GetPoolMember(dutyRound, layer-1, offset); f.Schedule.HasEdge(dutyRound, layer, parent, 0) {
			parents = append(parents, parent)
		}
	}
	sampler, codec := f.Schedule.NewSampler(rand.New(f.random), dutyRound, 1, nil), onion.NewCodec(f.Roster, f.HeaderCipher)
	return parents, func(depth int) *wire.Cell {
		builder := onion.Builder{Codec: codec, Random: f.random, Depth: depth}
		return builder.BuildSubtree(onion.Duty{Relay: 0, Round: dutyRound, Layer: layer}, nil, sampler.SampleChildren).Packet.Cell
	}
}

func TestLeafTakesAWholeBatchOfEveryParent(t *testing.T) {
	const layer = 11
	f := newThreePairFixture(t)
	parents, buildCell := f.startDuty(layer)
	cellCount := f.Schedule.GetBatchLimit(layer - 1)
	for _, parent := range parents[:8] {
		for range cellCount {
			f.handle(parent, buildCell(layer))
		}
	}
	cell := buildCell(layer)
	if event := f.handle(parents[0], cell); event != counter.CellDroppedOverLimit {
		t.Errorf("one more cell counts as %v", event)
	}
	f.runUntil(f.Schedule.GetSlot(cell.Round, layer).End)
	if count := f.releases[len(f.releases)-1].CellCount; count != 8*cellCount {
		t.Errorf("the leaf has mixed %d cells; expected %d", count, 8*cellCount)
	}
}

// One twin sends a cell as the last of its edge, while colluders fill the batch. The other twin delivers it too.
func TestDuplicateKeepsItsLowestRankInAFullBatch(t *testing.T) {
	const layer = 10
	f := newThreePairFixture(t)
	parents, buildCell := f.startDuty(layer)
	for index := 0; index < len(parents)/2; index += 2 {
		for range f.Schedule.GetEdgeLimit(layer) - 1 {
			f.handle(parents[index], buildCell(layer))
		}
	}
	target := buildCell(layer + 1)
	if first, second := f.handle(parents[0], target), f.handle(parents[1], target); first != counter.CellAccepted || second != counter.CellMerged {
		t.Fatalf("the twins' cells count as %v and %v", first, second)
	}
	f.runUntil(f.Schedule.GetSlot(target.Round, layer+1).End)
	peeled, _ := onion.NewCodec(f.Roster, f.HeaderCipher).Peel(target)
	isForwarded := slices.ContainsFunc(f.sent, func(sent sentCell) bool { return bytes.Equal(sent.Body, peeled.Children[0].Packet.Cell.Body) })
	if f.Counters[counter.BatchFlooded] != 1 || !isForwarded {
		t.Errorf("%d batches were full, and isForwarded is %t; expected 1 and true", f.Counters[counter.BatchFlooded], isForwarded)
	}
}
