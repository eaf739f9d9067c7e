package node_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/wire"
)

// errTooLittleTraffic marks a check that had too little to judge. It neither
// passes an honest core nor counts as catching a defect.
var errTooLittleTraffic = errors.New("too little traffic was captured")

// trafficCheck returns an error if the captured traffic breaks a property.
type trafficCheck func(captures []*capture) error

func assertHolds(t *testing.T, check trafficCheck, captures []*capture) {
	t.Helper()
	if err := check(captures); err != nil {
		t.Error(err)
	}
}

func assertCatches(t *testing.T, name string, check trafficCheck, broken experiment) {
	t.Run("catches "+name, func(t *testing.T) {
		t.Parallel()
		err := check(broken.run(t))
		if err == nil || errors.Is(err, errTooLittleTraffic) {
			t.Errorf("the check returned %v; expected it to find the defect", err)
		}
		t.Log(err)
	})
}

func TestTrafficHidesTheSender(t *testing.T) {
	t.Parallel()
	sending := experiment{workload: sendingWorkload}.run(t)
	idle := experiment{workload: idleWorkload}.run(t)
	withDefect := func(broken defect) experiment { return experiment{workload: sendingWorkload, defect: broken} }

	t.Run("cells are the same whether a node sends or not", func(t *testing.T) {
		check := func(captures []*capture) error { return compareEmissions(captures, idle) }
		assertHolds(t, check, sending)
		assertCatches(t, "extra cells", check, withDefect(sendExtraCopies))
		assertCatches(t, "larger cells", check, withDefect(sendLargerCells))
		assertCatches(t, "another slot", check, withDefect(sendInAnotherSlot))
	})
	t.Run("probes are the same whether a node sends or not", func(t *testing.T) {
		check := func(captures []*capture) error { return compareProbes(captures, idle) }
		assertHolds(t, check, sending)
		assertCatches(t, "extra probes", check, withDefect(sendExtraProbes))
	})
	t.Run("no bytes link a relay's input to its output", func(t *testing.T) {
		assertHolds(t, checkNoCommonBytes, sending)
		assertCatches(t, "8 copied bytes", checkNoCommonBytes, experiment{defect: leakInputBytes})
	})
	t.Run("arrival order does not predict departure order", func(t *testing.T) {
		assertHolds(t, checkOrderIsIndependent, sending)
		assertCatches(t, "a queue", checkOrderIsIndependent, experiment{defect: forwardInArrivalOrder})
	})
	t.Run("a sender uploads b copies per tree", func(t *testing.T) {
		assertHolds(t, checkCopyCount, sending)
		assertCatches(t, "extra copies", checkCopyCount, withDefect(sendExtraCopies))
	})
	t.Run("a sender never gossips first", func(t *testing.T) {
		assertHolds(t, checkSenderPullsFirst, sending)
		assertCatches(t, "an announcement", checkSenderPullsFirst, withDefect(announceOwnMessages))
		assertCatches(t, "a body", checkSenderPullsFirst, withDefect(pushOwnMessages))
	})
}

func TestChangedLateAndReplayedCellsGoNoFurther(t *testing.T) {
	t.Parallel()
	const restarts = "[[fault]]\nkind = \"crash\"\nshare = 0.6\nat_s = 0.5\nduration_s = 0.05"
	for name, attempted := range map[string]experiment{
		"changed":                  {interference: changeCells},
		"late":                     {interference: delayCells},
		"replayed":                 {interference: replayCells},
		"replayed after a restart": {interference: replayAfterRestart, workload: restarts},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assertHolds(t, checkOnlyEligibleCellsAreForwarded, attempted.run(t))
			attempted.defect = forwardDroppedCells
			assertCatches(t, "a relay that forwards them", checkOnlyEligibleCellsAreForwarded, attempted)
		})
	}
}

// compareEmissions requires each peer to emit cells of the same size and slot at
// the same times, for as long as the idle run lasted.
func compareEmissions(captures, idle []*capture) error {
	type emission struct {
		duty
		size   int
		sentAt clock.Local
	}
	describe := func(sent sentCell) emission {
		return emission{getDuty(sent.Cell), wire.Packet{Cell: sent.Cell}.Size(), sent.sentAt}
	}
	senderCount := 0
	for peer, captured := range captures {
		emitted, idleEmitted := captured.getEmitted(), idle[peer].getEmitted()
		if len(emitted) < len(idleEmitted) {
			return fmt.Errorf("peer %d emitted %d cells; it emitted %d while idle", peer, len(emitted), len(idleEmitted))
		}
		for index, expected := range idleEmitted {
			if actual := describe(emitted[index]); actual != describe(expected) {
				return fmt.Errorf("cell %d of peer %d is %+v; while idle it was %+v", index, peer, actual, describe(expected))
			}
		}
		if len(captured.ownMessages) > 0 && len(idleEmitted) >= 5*treesPerRound*rootCopyCount {
			senderCount++
		}
	}
	if senderCount == 0 {
		return errTooLittleTraffic
	}
	return nil
}

// compareProbes requires each peer to send the same probes at the same times, for as
// long as the idle run lasted. It skips the directories, whose polls follow the
// broadcasts of all members.
func compareProbes(captures, idle []*capture) error {
	for peer, captured := range captures {
		if captured.isDirectory {
			continue
		}
		actual, expected := captured.probesOut, idle[peer].probesOut
		if len(expected) == 0 || len(actual) < len(expected) {
			return errTooLittleTraffic
		}
		for index := range expected {
			if actual[index] != expected[index] {
				return fmt.Errorf("probe %d of peer %d is %+v; while idle it was %+v", index, peer, actual[index], expected[index])
			}
		}
	}
	return nil
}

// checkNoCommonBytes looks for 8 bytes that occur both in a cell of a batch and in
// one that the relay forwards from it, at any offsets of the header and body.
func checkNoCommonBytes(captures []*capture) error {
	const substringSize = 8
	comparedCount := 0
	for peer, captured := range captures {
		substrings := map[duty]map[uint64]struct{}{}
		for _, input := range captured.cellsIn {
			if input.Layer == layerCount {
				continue
			}
			next := duty{input.Round, input.Layer + 1}
			if substrings[next] == nil {
				substrings[next] = make(map[uint64]struct{}, 16*wire.CellBodySize)
			}
			for content := slices.Concat(input.Header, input.Body); len(content) >= substringSize; content = content[1:] {
				substrings[next][binary.BigEndian.Uint64(content)] = struct{}{}
			}
		}
		for _, output := range captured.getForwarded() {
			inputs := substrings[getDuty(output.Cell)]
			for content := slices.Concat(output.Header, output.Body); len(content) >= substringSize; content = content[1:] {
				if _, isCommon := inputs[binary.BigEndian.Uint64(content)]; isCommon {
					return fmt.Errorf("peer %d received and forwarded the bytes %x", peer, content[:substringSize])
				}
			}
			comparedCount++
		}
	}
	if comparedCount < 100 {
		return errTooLittleTraffic
	}
	return nil
}

// checkOrderIsIndependent requires about half of all pairs of cells of a batch to
// leave in the order in which they arrived.
func checkOrderIsIndependent(captures []*capture) error {
	pairCount, inOrderCount := 0, 0
	for _, captured := range captures {
		arrivalIndexes := map[onion.HeaderID]int{}
		for index, input := range captured.cellsIn {
			for _, child := range captured.peelChildren(input) {
				arrivalIndexes[onion.HeaderID(child.Packet.Cell.Header)] = index
			}
		}
		departed := map[duty][]int{}
		for _, output := range captured.getForwarded() {
			index, batch := arrivalIndexes[onion.HeaderID(output.Header)], getDuty(output.Cell)
			for _, earlierIndex := range departed[batch] {
				if earlierIndex != index {
					pairCount++
				}
				if earlierIndex < index {
					inOrderCount++
				}
			}
			departed[batch] = append(departed[batch], index)
		}
	}
	if pairCount < 3000 {
		return errTooLittleTraffic
	}
	if share := float64(inOrderCount) / float64(pairCount); share < 0.43 || share > 0.57 {
		return fmt.Errorf("%.2f of %d pairs of cells left in their order of arrival; expected half", share, pairCount)
	}
	return nil
}

// checkOnlyEligibleCellsAreForwarded requires each forwarded cell to be a child of
// a cell that arrived intact and in time, and to be forwarded once.
func checkOnlyEligibleCellsAreForwarded(captures []*capture) error {
	interferedCount, forwardedCount := 0, 0
	for peer, captured := range captures {
		isAllowed := map[onion.HeaderID]bool{}
		for _, cell := range captured.eligibleCells {
			for _, child := range captured.peelChildren(cell) {
				isAllowed[onion.HeaderID(child.Packet.Cell.Header)] = true
			}
		}
		for _, output := range captured.getForwarded() {
			if !isAllowed[onion.HeaderID(output.Header)] {
				return fmt.Errorf("peer %d forwarded a changed, late or replayed cell to layer %d", peer, output.Layer)
			}
			delete(isAllowed, onion.HeaderID(output.Header))
			forwardedCount++
		}
		interferedCount += captured.interferedCount
	}
	if interferedCount < 20 || forwardedCount < 100 {
		return errTooLittleTraffic
	}
	return nil
}

// checkCopyCount requires rootCopyCount first-layer cells per tree. An attempt
// takes one tree, so it cannot cost more.
func checkCopyCount(captures []*capture) error {
	for peer, captured := range captures {
		countByRound := map[uint64]int{}
		for _, sent := range captured.getEmitted() {
			countByRound[sent.Round]++
		}
		if len(countByRound) < 5 {
			return errTooLittleTraffic
		}
		for _, round := range slices.Compact(slices.Sorted(slices.Values(captured.orderedRounds))) {
			countByRound[round]-- // one path probe, however many orders came
		}
		if count := slices.Max(slices.Collect(maps.Values(countByRound))); count > treesPerRound*rootCopyCount {
			return fmt.Errorf("peer %d uploaded %d cells for the %d trees of one round", peer, count, treesPerRound)
		}
	}
	return nil
}

// checkSenderPullsFirst requires that a sender neither announces nor serves
// its own message until a neighbor has sent it the body.
func checkSenderPullsFirst(captures []*capture) error {
	pulledCount := 0
	for peer, captured := range captures {
		salts, unpulled := captured.getNeighborSalts(), maps.Clone(captured.ownMessages)
		for _, frame := range captured.frames {
			for id, own := range unpulled {
				hasBody := slices.ContainsFunc(frame.Frame.Bodies, func(body *message.Message) bool { return body != nil && body.ID() == id })
				isAnnounced := slices.ContainsFunc(frame.Frame.Offers, func(offer wire.Offer) bool {
					return offer.Short == own.Fingerprint().Key(salts[frame.Link]).Short
				})
				if frame.isSent && (hasBody || isAnnounced) {
					return fmt.Errorf("peer %d gossiped its own message %s before it had pulled it", peer, id)
				}
				if hasBody {
					delete(unpulled, id)
					pulledCount++
				}
			}
		}
	}
	if pulledCount < 5 {
		return errTooLittleTraffic
	}
	return nil
}
