package inbox_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/knownbug"
)

func TestVoidGapDoesNotCoverTheMessageThatTakesItsPosition(t *testing.T) {
	d := newDesk(t)
	d.listBelowFloor(d.newChannel().Sign(hour, "void"))
	d.run(time.Second)
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.log.Sync()
	messages := d.newChannel().SignMany(hour, 2)
	d.list(messages...)
	d.add(messages...)
	d.assertLog(nil, messages[0], messages[1])
}

func TestVoidListingThatWasMissingDoesNotKeepItsPosition(t *testing.T) {
	d := newDesk(t)
	d.list(d.newChannel().Sign(hour, "void"))
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	replacement := d.newChannel().Sign(hour, "replacement")
	d.list(replacement)
	if d.add(replacement); d.CountMissing() != 0 {
		t.Errorf("%d messages are missing; expected 0", d.CountMissing())
	}
}

func TestVoidHeightsAreNeitherSyncedNorStored(t *testing.T) {
	d := newDesk(t)
	void := d.newChannel().Sign(hour, "void")
	d.add(void)
	d.list(void)
	if d.run(time.Second); d.GetSyncedHeight() != 1 {
		t.Fatalf("the synced height is %d; expected 1", d.GetSyncedHeight())
	}
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.signer.List(d.now.Network, d.newChannel().Sign(hour, "replacement"))
	d.list()
	if height, unstored := d.GetSyncedHeight(), d.Chain.FindUnstored(0); height != 0 || unstored != (chain.Range{End: 1}) {
		t.Errorf("the synced height is %d, and the checkpoints of %+v are requested; expected 0 and position 0", height, unstored)
	}
}

func TestEpochThatDiscardsTheHistoryCausesAGap(t *testing.T) {
	for _, isMissed := range []bool{false, true} {
		network := newTestNetwork(t)
		d := newDeskOf(t, network)
		epoch, err := chain.SignEpoch(network.Operator, 0, d.signer.Epoch, d.Chain.Head().WithoutHistory(d.now.Network, 0), chain.IndexFromFloor, d.signer.Epoch.GetTerm().Directories)
		if err != nil {
			t.Fatal(err)
		}
		if d.signer.Epoch = epoch; !isMissed {
			d.HandleEpoch(d.now, epoch)
			d.assertLog(nil)
		}
		d.HandleEpoch(d.now, d.signer.StartEpoch(0))
		d.assertLog(nil)
	}
}

func TestRestartContinuesFromTheLastStoredCheckpoint(t *testing.T) {
	d := newDesk(t)
	d.run(time.Second)
	d.list(d.newChannel().Sign(hour, "listed"))
	d.log.Sync()
	if d.crash(); d.Chain.Head().Height != 1 {
		t.Errorf("the head has height %d; expected 1", d.Chain.Head().Height)
	}
}

// fetchBranch answers the desk's requests for checkpoints and messages with those of branch.
func (d *desk) fetchBranch(branch *chaintest.Signer) {
	for range 20 {
		for _, checkpoint := range branch.Checkpoints {
			if unstored := d.Chain.FindUnstored(0); !unstored.IsEmpty() && checkpoint.Listed.Contains(unstored.First) {
				d.receive(checkpoint)
			}
		}
		d.run(tickInterval)
		for _, listed := range slices.Backward(branch.Listed) {
			d.AddListed(d.now, listed)
		}
	}
}

// A branch's shape is the number of messages in each of its checkpoints.
func TestPositionsOfAnAbandonedBranchAreUndone(t *testing.T) {
	const sameEpoch, skippedEpoch, sharedNumber = "one epoch", "skipped epoch", "epochs that share a number"
	for _, cause := range []string{sameEpoch, skippedEpoch, sharedNumber} {
		for _, shapes := range [][2][]int{{{1}, {1}}, {{1}, {3}}, {{2, 2}, {1, 2, 2}}, {{3}, {1, 1, 1, 1}}} {
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprint(cause, shapes, isRestarted), func(t *testing.T) {
					network := newTestNetwork(t)
					d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
					if cause != sameEpoch {
						d.HandleEpoch(d.now, d.signer.StartEpoch(0))
					}
					d.listBranch(d.signer, shapes[0])
					d.receive(d.signer.Checkpoints...)
					d.add(d.signer.Listed...)
					abandoned := d.signer.Listed

					d.signer = majority
					if d.listBranch(majority, append(shapes[1], 0, 0, 0, 0)); cause != sameEpoch {
						if majority.MinEpochID = 3; cause == sharedNumber {
							majority.StartEpoch(len(majority.Checkpoints))
						}
						d.HandleEpoch(d.now, majority.StartEpoch(len(majority.Checkpoints)))
					}
					majority.Replicate()
					if d.list(); isRestarted {
						d.StoreProgress()
						d.log.Sync()
						d.crash()
					}
					d.assertAccepted(0, false)
					d.fetchBranch(majority)
					d.assertLog(slices.Concat(abandoned, majority.Listed)...)
					if d.assertAccepted(0, true); d.CountPooled() != len(abandoned) {
						t.Errorf("%d messages are pooled; expected the %d of the abandoned branch", d.CountPooled(), len(abandoned))
					}
				})
			}
		}
	}
}

// checkGapAfterBranch lets the floor pass the fork and the majority's first floorCount checkpoints, of which the later ones follow the desk's branch.
func checkGapAfterBranch(t *testing.T, floorCount int) error {
	network := newTestNetwork(t)
	d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	forkTime := d.now.Network
	d.listBranch(majority, []int{3})
	d.run(time.Minute)
	d.listBranch(d.signer, []int{1})
	d.receive(d.signer.Checkpoints...)
	d.add(d.signer.Listed...)
	d.run(time.Minute)
	d.signer = majority
	d.listBranch(majority, []int{1, 0, 0})
	majority.RaiseFloor(floorCount)
	d.list()
	d.fetchBranch(majority)
	for position := range d.log.End() {
		if gap, _ := d.log.ReadGap(position); gap.From < forkTime && gap.Until >= forkTime {
			return nil
		}
	}
	return errors.New("no gap covers the time of the fork")
}

func TestGapAfterAnAbandonedBranchCoversTheFork(t *testing.T) {
	for floorCount := 1; floorCount <= 2; floorCount++ {
		if err := checkGapAfterBranch(t, floorCount); err != nil {
			t.Errorf("%d checkpoints below the floor: %v", floorCount, err)
		}
	}
}

// listBranch signs one checkpoint for each element of counts, with that many messages of one channel.
func (d *desk) listBranch(signer *chaintest.Signer, counts []int) {
	channel := d.newChannel()
	for _, count := range counts {
		signer.List(d.now.Network, channel.SignMany(hour, count)...)
	}
}

func (d *desk) assertAccepted(position chain.Position, expected bool) {
	d.t.Helper()
	if _, isAccepted := d.Chain.FindAcceptance(position); isAccepted != expected {
		d.t.Fatalf("position %d is accepted: %t; expected %t", position, isAccepted, expected)
	}
}

func TestSuccessorAwaitsAPredecessorWhosePositionAnotherBranchHasTaken(t *testing.T) {
	network := newTestNetwork(t)
	d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	abandoned, channel := d.newChannel().Sign(hour, "abandoned"), d.newChannel().SignMany(hour, 2)
	d.list(abandoned)
	d.add(abandoned)
	majority.List(d.now.Network, channel[0])
	d.listBranch(majority, []int{1, 0})
	d.receive(majority.List(d.now.Network, channel[1]))
	d.add(channel[1])
	d.run(time.Second)
	d.assertLog(abandoned)
}

func TestSuccessorFollowsAChannelGapIfAnotherBranchHasTakenAPositionBelowTheFloor(t *testing.T) {
	network := newTestNetwork(t)
	d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	abandoned, channel := d.newChannel().Sign(hour, "abandoned"), d.newChannel().SignMany(hour, 2)
	d.list(abandoned)
	d.add(abandoned)
	majority.List(d.now.Network, channel[0])
	d.listBranch(majority, []int{1, 0})
	majority.RaiseFloor(3)
	d.receive(majority.List(d.now.Network, channel[1]))
	d.add(channel[1])
	d.run(time.Minute)
	d.add(channel[0])
	d.run(time.Minute)
	d.assertLog(abandoned, nil, nil, channel[1])
}

func TestMessageThatARebuiltIndexListsAgainStaysBehindItsChannelGap(t *testing.T) {
	d := newDesk(t)
	channel, fresh := d.newChannel().SignMany(hour, 3), d.newChannel().Sign(hour, "fresh")
	d.listBelowFloor(channel[:2]...)
	d.list(channel[2])
	d.add(channel[2])
	d.run(10 * time.Second)
	d.assertLog(nil, nil, channel[2])

	d.crash()
	d.signer.LoseIndex()
	d.list(channel[0], channel[1], fresh)
	d.add(channel[0], channel[1], fresh)
	d.run(time.Second)
	if d.assertLog(nil, nil, channel[2], fresh); d.CountMissing() != 0 {
		t.Errorf("%d messages are missing; expected 0", d.CountMissing())
	}
}

func TestMessageThatAnEpochFromTheStartListsAgainStaysBehindItsChannelGap(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel().SignMany(hour, 3)
	d.listBelowFloor(channel[:2]...)
	d.list(channel[2])
	d.add(channel[2])
	d.run(10 * time.Second)

	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.list(channel...)
	d.add(channel...)
	d.run(time.Second)
	if d.assertLog(nil, nil, channel[2]); d.CountMissing() != 0 {
		t.Errorf("%d messages are missing; expected 0", d.CountMissing())
	}
}

func TestKeysAreForgottenOneRenewalSpanAfterTheChainHasClosedTheirHour(t *testing.T) {
	d := newDesk(t)
	d.signer.Next.FirstOpenHour = hour + d.GetRenewalSpan()
	d.list()
	if d.run(2 * time.Second); d.log.FirstIndexedHour() != hour {
		t.Errorf("the first indexed hour is %d; expected %d", d.log.FirstIndexedHour(), hour)
	}
}

// The desk's lineage has an epoch 2 after keptCount of its checkpoints, and the other lineage has one before all of them.
func TestCheckpointThatAnotherLineageDoesNotContainIsPooledAgain(t *testing.T) {
	for keptCount := range 3 {
		for _, shape := range [][]int{{1}, {2}, {1, 2}, {2, 2, 1}} {
			t.Run(fmt.Sprint(keptCount, shape), func(t *testing.T) {
				network := newTestNetwork(t)
				d, other := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
				for index := range 3 {
					if index == keptCount {
						d.HandleEpoch(d.now, d.signer.StartEpoch(keptCount))
					}
					messages := d.newChannel().SignMany(hour, 2)
					d.list(messages...)
					d.add(messages...)
				}
				void := d.signer.Listed
				other.MinEpochID = 10
				other.StartEpoch(0)
				d.listBranch(other, shape)
				d.signer = other
				d.HandleEpoch(d.now, other.StartEpoch(len(shape)))
				d.list(d.newChannel().Sign(hour, "overwrites a checkpoint"))
				d.fetchBranch(other)
				if expected := len(void) + len(other.Listed); d.CountPooled() != len(void) || int(d.log.End()) != expected {
					t.Errorf("%d messages are pooled, and %d logged; expected %d and %d", d.CountPooled(), d.log.End(), len(void), expected)
				}
			})
		}
	}
}

func TestOnlyASignedHeaderWithVoidReplicatedPositionsCausesAGap(t *testing.T) {
	d := newDesk(t)
	d.listBranch(d.signer, []int{0})
	d.signer.Replicate()
	d.listBranch(d.signer, []int{1})
	d.signer.Replicate()
	unreplicated, valid := d.signer.Checkpoints[1].GetSignedHeader(), d.signer.List(d.now.Network).GetSignedHeader()
	forged, oversized := valid, valid
	forged.ReplicatedTime++
	oversized.SignatureCount = 255
	first := d.signer.Epoch
	d.HandleLoss(&chain.Branch{Epoch: first, Head: valid}) // It is not void yet.
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	for _, invalid := range []chain.SignedHeader{{}, unreplicated, forged, oversized} {
		d.HandleLoss(&chain.Branch{Epoch: first, Head: invalid})
	}
	d.run(time.Second)
	d.assertLog()
	d.HandleLoss(&chain.Branch{Epoch: first, Head: valid})
	d.run(time.Second)
	d.assertLog(nil)
}

func TestLossUnderASharedEpochNumberCausesAGap(t *testing.T) {
	network := newTestNetwork(t)
	d := newDeskOf(t, network)
	second := chaintest.NewTerm(network.Operator, d.signer.Epoch, 1)
	d.HandleEpoch(d.now, chaintest.NewTerm(network.Operator, second.Epoch, 1).Epoch)
	d.signer.StartEpoch(0)
	d.listBranch(d.signer, []int{1})
	d.signer.RaiseFloor(1)
	d.HandleLoss(&chain.Branch{Epoch: d.signer.Epoch, Head: d.signer.List(d.now.Network).GetSignedHeader()})
	d.run(time.Second)
	d.assertLog(nil)
}

func TestOnlyDirectoryOfThePreviousEpochCannotForgeALoss(t *testing.T) {
	d := newDesk(t)
	previous := *d.signer
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.reportLoss(&previous, d.now.Network)
	var violation error
	if d.run(time.Second); d.log.End() > 0 {
		violation = errors.New("the log has a gap")
	}
	knownbug.ExpectFailure(t, "previous-directory-forges-loss", violation)
}

// Neighbors that are still on the abandoned branch answer with its checkpoints, which can overlap the others in any way.
func TestMajoritysBranchIsCompleteAfterAnyMixOfBothBranches(t *testing.T) {
	network := newTestNetwork(t)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawShape := func() []int {
			return []int{1 + random.IntN(5), 1 + random.IntN(2), 1 + random.IntN(5), 1 + random.IntN(2)}
		}
		d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
		abandoned := d.signer
		d.listBranch(abandoned, drawShape())
		d.receive(abandoned.Checkpoints[:1+random.IntN(4)]...)
		d.add(abandoned.Listed...)
		d.run(12 * time.Second)
		d.signer = majority
		d.listBranch(majority, append(drawShape(), 0, 0))
		both := slices.Concat(abandoned.Checkpoints, majority.Checkpoints)
		if majority.Replicate(); seed%2 == 0 {
			d.HandleEpoch(d.now, majority.StartEpoch(len(majority.Checkpoints)))
		}
		d.tick()
		d.list()
		for range 20 {
			if _ = d.HandleCheckpoint(d.now, both[random.IntN(len(both))]); random.IntN(4) == 0 {
				d.run(tickInterval)
			}
		}
		d.fetchBranch(majority)
		expected, pooledCount := len(abandoned.Listed)+len(majority.Listed), d.CountPooled()
		if d.list(abandoned.Listed...); int(d.log.End()) != expected || pooledCount != len(abandoned.Listed) {
			t.Errorf("seed %d: %d messages are logged and %d were pooled; expected %d and %d", seed, d.log.End(), pooledCount, expected, len(abandoned.Listed))
		}
	}
}

// Nodes pass on only the latest loss.
func TestGapOfALossCoversAnEarlierOneThatTheDeskHasMissed(t *testing.T) {
	d := newDesk(t)
	firstLostAt := d.now.Network
	var loss chain.Branch
	for range 2 {
		keptCount := len(d.signer.Checkpoints)
		d.signer.List(d.now.Network, d.newChannel().Sign(hour, "lost"))
		d.signer.Replicate()
		loss = chain.Branch{Epoch: d.signer.Epoch, Head: d.signer.List(d.now.Network).GetSignedHeader()}
		d.run(time.Minute)
		d.signer.StartEpoch(keptCount)
		d.signer.List(d.now.Network)
		d.signer.Replicate()
		d.signer.List(d.now.Network)
		d.run(time.Minute)
	}
	d.HandleEpoch(d.now, d.signer.Epoch)
	d.HandleLoss(&loss)
	d.run(time.Second)
	d.assertLog(nil)
	if gap, _ := d.log.ReadGap(0); gap.From > firstLostAt || gap.Until < loss.Head.ReplicatedTime {
		t.Errorf("the gap is %+v; expected it to cover %d to %d", gap, firstLostAt, loss.Head.ReplicatedTime)
	}
}

// No further head arrives, so the abandoned branch's empty head stays among the recent ones.
func TestEmptyHeadOfAnAbandonedBranchBlocksNoCheckpoint(t *testing.T) {
	for _, shape := range [][]int{{0, 1, 0, 0}, {0, 1, 2, 0}} {
		network := newTestNetwork(t)
		d, majority := newDeskOf(t, network), chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
		d.listBranch(d.signer, []int{1, 0})
		d.receive(d.signer.Checkpoints...)
		abandoned := d.signer.Listed
		d.add(abandoned...)
		d.run(time.Second)
		d.signer = majority
		d.listBranch(majority, shape)
		d.run(time.Second)
		majority.List(d.now.Network)
		majority.Replicate()
		d.list()
		d.fetchBranch(majority)
		d.assertLog(slices.Concat(abandoned, majority.Listed)...)
	}
}

// In a closed hour, no entry of Progress.OpenGaps delays the successor.
func TestSuccessorAwaitsTheSyncOfTheGapOverItsPredecessor(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel()
	skipped, successor := channel.Sign(hour-1, "skipped"), channel.Sign(hour, "successor")
	d.signer.Next.FirstOpenHour = hour
	d.listBelowFloor(skipped)
	d.list(successor)
	d.add(successor)
	for range 4 {
		d.tick()
	}
	d.assertLog(nil)
	d.run(time.Second)
	d.assertLog(nil, nil, successor)
}

func TestStoredGapsExcludeVoidPositions(t *testing.T) {
	d := newDesk(t)
	d.listBelowFloor(d.newChannel().Sign(hour, "void"))
	if d.run(time.Second); !d.log.StoredProgress().Gaps.Contains(0) {
		t.Fatal("expected a stored gap over position 0")
	}
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	if d.run(time.Second); len(d.log.StoredProgress().Gaps) > 0 {
		t.Errorf("the stored gaps are %v; expected none", d.log.StoredProgress().Gaps)
	}
}
