package relay_test

import (
	"maps"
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
	mergeMemberCount = 8
	mergeWindow      = 6
	leafCount        = 3
	quietStride      = 3
)

// mergeNetwork has relays that are connected without delay. Member 0 sends one message at a time.
type mergeNetwork struct {
	rostertest.Network
	relays []*relay.Relay
	now    clock.Network
	// waiting opens the next window, which openedRound and releaseRound then describe.
	waiting                   *message.Message
	successors                []*message.Message
	openedRound, releaseRound uint64
	copyRounds                []uint64
	// releaseRounds has one entry per leaf that released the message.
	releaseRounds []uint64
	// dropCount of the message's first copies are dropped at the first hop, but never the last.
	dropCount int
	// treeRounds are the rounds in which member 0 emitted.
	treeRounds []uint64
}

func newMergeNetwork(t *testing.T) *mergeNetwork {
	network := &mergeNetwork{Network: rostertest.NewNetwork(t, mergeMemberCount, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.Fanout, parameters.MergeLayer = shape.Fanout{1, 1, 1, 1, leafCount}, 4
		parameters.MergeWindow, parameters.MinCopyCount, parameters.QuietSkipCount = mergeWindow, 2, quietStride-1
		parameters.TreesPerRound, parameters.RoundMs, parameters.SlotMs, parameters.BranchSlotMs, parameters.GuardMs = 1, 200, 100, 0, 50
		members[0].IsDirectory = true
	})}
	members := network.Roster
	for self := range roster.Index(mergeMemberCount) {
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
	sender := network.relays[0]
	sender.TakeContent, sender.RecordTree = network.takeContent, network.recordTree
	network.now = sender.Schedule.GetRoundStart(9_000_000_000)
	return network
}

func (network *mergeNetwork) takeContent(offer relay.Offer) relay.Content {
	content, duties := relay.Content{Message: network.waiting, IsMerged: true, Successors: network.successors}, network.relays[0].Schedule
	if network.waiting != nil {
		network.openedRound = duties.GetRound(network.now)
		network.releaseRound = duties.GetRound(clock.Network(offer.MergedReleaseAt).Add(-duties.TreeDuration()))
	}
	network.waiting = nil
	return content
}

func (network *mergeNetwork) recordTree(content *message.Message) {
	round := network.relays[0].Schedule.GetRound(network.now)
	network.treeRounds = append(network.treeRounds, round)
	if content != nil {
		network.copyRounds = append(network.copyRounds, round)
	}
}

func (network *mergeNetwork) run(duration time.Duration) {
	for end := network.now.Add(duration); network.now < end; network.now = network.now.Add(50 * time.Millisecond) {
		now := clock.Instant{Local: clock.Local(network.now), Network: network.now}
		for _, member := range network.relays {
			for _, release := range member.Tick(now, false) {
				network.releaseRounds = append(network.releaseRounds, slices.Repeat([]uint64{release.Round}, len(release.Messages))...)
			}
		}
		for from, member := range network.relays {
			for _, sent := range member.Output.Take().Packets {
				if cell := sent.Packet.Cell; cell != nil && (from != 0 || !network.isDropped(cell)) {
					network.relays[sent.To].HandleCell(now, roster.Index(from), cell)
				}
			}
		}
	}
}

func (network *mergeNetwork) isDropped(cell *wire.Cell) bool {
	index := slices.Index(network.copyRounds, cell.Round)
	return cell.Layer == 1 && index >= 0 && index < network.dropCount
}

// send checks that each leaf releases a message once, in the last round of its window.
func (network *mergeNetwork) send(t *testing.T, name string, stride int) {
	t.Helper()
	network.waiting = messagetest.NewChannel(network.Roster.NetworkID(), name).Sign(1, "tip")
	network.copyRounds, network.releaseRounds = nil, nil
	network.run(time.Duration(stride*(mergeWindow+1)+3) * 200 * time.Millisecond)
	expected := slices.Repeat([]uint64{network.openedRound + uint64(stride*(mergeWindow-1))}, leafCount*(1+len(network.successors)))
	if !slices.Equal(network.releaseRounds, expected) || network.releaseRound != expected[0] {
		t.Fatalf("copies in rounds %v, of which %d were dropped, were released in %v and offered for %d; expected %v",
			network.copyRounds, network.dropCount, network.releaseRounds, network.releaseRound, expected)
	}
}

func TestLeavesShowNeitherTheRoundsNorTheDropsOfAWindow(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	network.run(time.Second)
	copyCounts, offsets := map[int]bool{}, map[uint64]bool{}
	for index := range 12 {
		network.dropCount = index % 2
		network.send(t, strconv.Itoa(index), 1)
		copyCounts[len(network.copyRounds)] = true
		for _, round := range network.copyRounds {
			offsets[round-network.openedRound] = true
		}
	}
	if counts := slices.Sorted(maps.Keys(copyCounts)); !slices.Equal(counts, []int{2, leafCount}) || len(offsets) != mergeWindow {
		t.Errorf("windows had %v copies, in %d of their rounds; expected 2 to b = 3, in all %d", counts, len(offsets), mergeWindow)
	}
}

func TestLeavesReleaseEveryMessageOfASharedCell(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	network.run(time.Second)
	channel := messagetest.NewChannel(network.Roster.NetworkID(), "shared")
	channel.Sign(1, "tip")
	network.successors = []*message.Message{channel.Sign(1, "second"), channel.Sign(1, "third")}
	network.send(t, "shared", 1)
}

func TestRelaysFollowARosterWithAnotherRoundDuration(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	network.run(time.Second)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Parameters.RoundMs = 150
		header.ActivationRound = uint64(network.now.Add(3*time.Second)) / uint64(150*time.Millisecond)
		return members
	})
	for self, member := range network.relays {
		member.AddRoster(network.now, next, onion.NewHeaderCipher(next, network.Keys[self].Onion))
	}
	network.send(t, "before", 1)
	network.run(2 * time.Second)
	if network.send(t, "after", 1); network.openedRound < next.ActivationRound {
		t.Errorf("the window opened in round %d; expected %d or later", network.openedRound, next.ActivationRound)
	}
}

func (network *mergeNetwork) countMergedCells() (count uint64) {
	for _, member := range network.relays {
		count += member.Counters[counter.CellMerged]
	}
	return count
}

// All members start together, and no window can span the roster's activation.
func TestCoverWindowsEndInEveryRoundAfterARosterUpdate(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = network.relays[0].Schedule.GetRound(network.now) + 2*mergeWindow
		return members
	})
	for self, member := range network.relays {
		member.AddRoster(network.now, next, onion.NewHeaderCipher(next, network.Keys[self].Onion))
	}
	network.run(4 * time.Second)
	var countsByPhase [mergeWindow]uint64
	for round := range 12 * mergeWindow {
		previousCount := network.countMergedCells()
		network.run(200 * time.Millisecond)
		countsByPhase[round%mergeWindow] += network.countMergedCells() - previousCount
	}
	if 4*slices.Min(countsByPhase[:]) <= slices.Max(countsByPhase[:]) {
		t.Errorf("the merged cells by round modulo merge_window are %v; expected about equal counts", countsByPhase)
	}
}

func TestCoverMergesToo(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	network.run(4 * time.Second)
	// A member completes two windows on average, which have at least two copies.
	if mergedCount := network.countMergedCells(); mergedCount < 2*mergeMemberCount {
		t.Errorf("%d copies of cover merged; expected at least %d", mergedCount, 2*mergeMemberCount)
	}
}

func TestQuietNetworkSkipsRoundsUntilItsBitmapIsOld(t *testing.T) {
	t.Parallel()
	network := newMergeNetwork(t)
	findings := availability.Findings{IssuedAt: network.now.Add(-10 * time.Second), Stride: 255}
	for _, member := range network.relays {
		member.Availability.Add(network.now, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
	}
	network.run(time.Second)
	network.send(t, "quiet", quietStride)
	if slices.ContainsFunc(network.treeRounds, func(round uint64) bool { return round%quietStride != 0 }) {
		t.Errorf("a quiet node emitted in rounds %v; expected multiples of %d", network.treeRounds, quietStride)
	}
	network.run(5 * time.Second)
	network.send(t, "busy", 1)
}
