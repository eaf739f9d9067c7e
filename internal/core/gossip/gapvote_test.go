package gossip

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// missRemovedMessage restarts the absent peers after all others have delivered and removed a message.
func (n *network) missRemovedMessage(absentCount int) {
	for _, absent := range n.peers[:absentCount] {
		n.cutOff(absent)
	}
	n.run(time.Minute)
	missed := n.signChain(1)
	for _, present := range n.peers[absentCount:] {
		n.release(present, missed...)
		present.log.RetainLast(0)
	}
	n.run(time.Minute)
	for _, absent := range n.peers[:absentCount] {
		n.start(absent.Self)
	}
}

func (n *network) assertTimeGaps(peers []*peer, isExpected bool) {
	n.t.Helper()
	for _, checked := range peers {
		if progress := checked.log.Progress(); (progress.MissedUntil != 0) != isExpected || n.now.Network.Sub(progress.CompleteUntil) > backlogLag {
			n.t.Fatalf("peer %d has progress %+v at %d; expected a current log, and a time gap: %t", checked.Self, progress, n.now.Network, isExpected)
		}
	}
}

// eraseLog restarts a peer without its log, and with its watermark.
func (n *network) eraseLog(erased *peer) {
	lostUntil := erased.log.GetLoggedUntil()
	erased.log = memorylog.New(erased.log.Salt())
	erased.log.SetLostUntil(lostUntil)
	n.start(erased.Self)
}

func TestRelaysThatReturnWhileOthersAreDownGetAGap(t *testing.T) {
	n := newNetworkOfSize(t, 12)
	n.missRemovedMessage(4)
	for _, stopped := range n.peers[8:] {
		n.cutOff(stopped)
	}
	n.run(30 * time.Second)
	n.assertTimeGaps(n.peers[:4], true)
}

func TestNewRelaysDoNotDenyEachOthersGap(t *testing.T) {
	n := newNetworkOfSize(t, 26)
	n.missRemovedMessage(18)
	for _, joined := range n.peers[:18] {
		joined.log = memorylog.New(joined.log.Salt())
		n.start(joined.Self)
	}
	n.run(30 * time.Second)
	n.assertTimeGaps(n.peers[:18], true)
}

func TestVoteEndsUnderMixedRetention(t *testing.T) {
	n := newNetworkOfSize(t, 14)
	for _, stopped := range n.peers[:3] {
		n.cutOff(stopped)
	}
	n.run(time.Minute)
	missed := n.signChain(1)
	n.release(n.peers[3], missed...)
	n.run(time.Minute)
	for _, short := range n.peers[9:] {
		short.log.RetainLast(0)
	}
	n.start(0)
	n.run(20 * time.Second)
	n.assertTimeGaps(n.peers[:1], false)
	n.assertLogs(n.peers[:1], missed...)
}

func TestProvenGapNeedsOnlyOneClaimingNeighbor(t *testing.T) {
	n := newNetwork(t)
	for _, denier := range n.peers[2:] {
		denier.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = 0
			}
		}
	}
	n.missRemovedMessage(1)
	n.run(30 * time.Second)
	n.assertTimeGaps(n.peers[:1], true)
}

func TestRemovalDuringAShortAbsenceGivesAGap(t *testing.T) {
	n := newNetwork(t)
	n.run(time.Minute)
	n.cutOff(n.peers[0])
	n.release(n.peers[1], n.signChain(1)...)
	n.run(catchUpLag / 2)
	for _, neighbor := range n.peers[1:] {
		neighbor.log.RetainLast(0)
	}
	n.peers[0].isCutOff = false
	n.run(20 * time.Second)
	n.assertTimeGaps(n.peers[:1], true)
}

func TestLogsThatAreErasedInTurnCauseNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 10)
	sent := n.signChain(1)
	n.release(n.peers[0], sent...)
	n.run(time.Minute)
	for _, erased := range n.peers {
		n.eraseLog(erased)
		n.run(1500 * time.Millisecond)
	}
	n.run(time.Minute)
	n.assertLogs(n.peers, sent...)
}

func TestRefutedClaimsOfNeighborsDoNotHoldTheProgress(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	for _, liar := range n.peers[5:] {
		liar.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = math.MaxInt64
			}
		}
	}
	n.run(time.Minute)
	n.start(0)
	n.run(8 * time.Second)
	if n.assertTimeGaps(n.peers[:1], false); n.countEvents(counter.GapRecorded) > 0 {
		t.Error("a gap was recorded")
	}
}

func TestLossOfHalfOfTheLogsGivesAGap(t *testing.T) {
	n := newNetworkOfSize(t, 10)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(time.Minute)
	for _, erased := range n.peers[:5] {
		n.eraseLog(erased)
	}
	n.run(25 * time.Second)
	n.assertTimeGaps(n.peers[:5], true)
}

func TestLiarsInAnOutageCauseNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 10)
	n.run(time.Minute)
	for _, stopped := range n.peers[6:] {
		n.cutOff(stopped)
	}
	n.start(0)
	for range 75 {
		for _, liar := range n.peers[4:6] {
			liar.provenLostUntil = n.now.Network
			liar.sendRanges()
		}
		n.run(time.Second)
	}
	n.assertLogs(n.peers[:4])
}

// Unlike a claim about the future, one about the past counts after maxVoteSampleCount probes.
func TestClaimOfARemovalIsProvenOnlyIfItFitsTheFaultBound(t *testing.T) {
	for _, test := range []struct {
		claimCount, denialCount int // of 100
		wasAbsent, isProven     bool
	}{
		{34, 66, true, false}, {20, 40, true, false}, {34, 0, false, false}, {34, 26, false, false},
		{30, 35, true, true},
	} {
		var vote gapVote
		missedUntil := append(slices.Repeat([]clock.Network{3}, test.claimCount), make([]clock.Network, test.denialCount)...) // an odd time is no lost log
		for range 300 {
			vote.recordBatch(0.35, claimBatch{
				missedUntil: missedUntil, ranks: make([]int, len(missedUntil)), relayCount: 100,
				sampleCount: 100, now: 4, hasMajority: true, wasAbsent: test.wasAbsent,
			})
		}
		if vote.isClaimProven != test.isProven {
			t.Errorf("the vote is %+v; expected %+v", vote, test)
		}
	}
}

func TestOnlyOldRelaysProveAClaimAgainstAbstentions(t *testing.T) {
	for name, test := range map[string]struct {
		isClaiming func(rank int) bool
		isProven   bool
	}{
		"a tenth lies":     {func(rank int) bool { return rank%10 == 0 }, false},
		"a fifth lies":     {func(rank int) bool { return rank%5 == 0 }, false},
		"the oldest tenth": {func(rank int) bool { return rank < 10 }, true},
	} {
		batch := claimBatch{relayCount: 100, sampleCount: 100, now: 4, hasMajority: true, wasAbsent: true}
		for rank := range 100 {
			claim := wire.UnknownMissedUntil
			if test.isClaiming(rank) {
				claim = 2
			}
			batch.missedUntil, batch.ranks = append(batch.missedUntil, claim), append(batch.ranks, rank)
		}
		var vote gapVote
		for range 300 {
			vote.recordBatch(0.35, batch)
		}
		if vote.isClaimProven != test.isProven {
			t.Errorf("%s: the claim is proven: %t; expected %t", name, vote.isClaimProven, test.isProven)
		}
	}
}

func TestLiarsNearTheFaultBoundProveNothingAmongNewRelays(t *testing.T) {
	batch := claimBatch{relayCount: 10, sampleCount: 10, now: 4, hasMajority: true, wasAbsent: true}
	for rank := range 10 {
		batch.missedUntil, batch.ranks = append(batch.missedUntil, wire.UnknownMissedUntil), append(batch.ranks, rank)
	}
	batch.missedUntil[2], batch.missedUntil[5], batch.missedUntil[9] = 2, 2, 2
	var vote gapVote
	wasDenied := false
	for range maxVoteSampleCount {
		vote.recordBatch(0.35, batch)
		wasDenied = wasDenied || vote.isDenied
	}
	if vote.isClaimProven || !wasDenied {
		t.Errorf("with 3 liars among 10 new relays, proven is %t and denied is %t", vote.isClaimProven, wasDenied)
	}
}

// A fifth of the relays of any age lie, and a tenth are down.
func TestOldRelaysDecideTheVoteAfterAMassJoin(t *testing.T) {
	const relayCount, batchSize = 3000, 32
	random := rand.New(rand.NewPCG(1, 2))
	for _, oldCount := range []int{0, 300, 1000, 2000} {
		for trial := range 200 {
			isRemoved := trial%2 == 0 && oldCount > 0
			var vote gapVote
			for !vote.isClaimProven && !vote.isDenied {
				batch := claimBatch{relayCount: relayCount, sampleCount: batchSize, now: 4, hasMajority: true, wasAbsent: true}
				for range batchSize {
					rank, claim := random.IntN(relayCount), clock.Network(0)
					switch isLiar := rank%5 == 1; {
					case rank%10 == 0:
						continue
					case rank >= oldCount && !isLiar:
						claim = wire.UnknownMissedUntil
					case isRemoved != isLiar:
						claim = 2
					}
					batch.missedUntil, batch.ranks = append(batch.missedUntil, claim), append(batch.ranks, rank)
				}
				vote.recordBatch(0.35, batch)
			}
			if vote.isClaimProven != isRemoved {
				t.Errorf("with %d old relays, the claim is proven: %t; expected %t", oldCount, vote.isClaimProven, isRemoved)
				break
			}
		}
	}
}

func TestContestedClaimIsCountedTwice(t *testing.T) {
	for laterClaimCount, isProven := range map[int]bool{38: false, 50: true} {
		var vote gapVote
		for claimCount := 38; !vote.isDenied && !vote.isClaimProven; {
			batch := claimBatch{relayCount: 100, sampleCount: 100, from: 1, now: 4, hasMajority: true, ranks: make([]int, 85)}
			batch.missedUntil = append(slices.Repeat([]clock.Network{2}, claimCount), make([]clock.Network, 85-claimCount)...)
			if vote.recordBatch(0.35, batch); vote.counts.sampleCount == 0 {
				claimCount = laterClaimCount
			}
		}
		if vote.isClaimProven != isProven {
			t.Errorf("with 38 and then %d claims in 100, proven is %t", laterClaimCount, vote.isClaimProven)
		}
	}
}

func TestOneLossOfAllLogsGivesEachNodeOneGap(t *testing.T) {
	n := newNetworkOfSize(t, 20)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(time.Minute + stepDuration)
	for _, erased := range n.peers {
		n.cutOff(erased)
	}
	for _, erased := range n.peers {
		n.eraseLog(erased)
		n.run(stepDuration)
	}
	if n.run(time.Minute); n.countEvents(counter.GapRecorded) != 20 {
		t.Errorf("20 nodes recorded %d gaps", n.countEvents(counter.GapRecorded))
	}
}

func TestLogsThatAreErasedInTurnAfterARemovalClaimOnlyThatRemoval(t *testing.T) {
	n := newNetworkOfSize(t, 10)
	n.release(n.peers[1], n.signChain(1)...)
	n.run(time.Minute)
	for _, holder := range n.peers {
		holder.log.RetainLast(0)
	}
	sent := n.signChain(1)
	n.cutOff(n.peers[0])
	n.release(n.peers[1], sent...)
	n.run(time.Minute)
	for _, erased := range n.peers[3:] {
		n.eraseLog(erased)
		n.run(20 * time.Second)
	}
	n.start(0)
	n.run(time.Minute)
	n.assertTimeGaps(n.peers[:1], false)
}

func TestClaimsOfLostLogsEndAGapOnlyIfTheyExceedTheFaultBound(t *testing.T) {
	const removedUntil, lostUntil = 1 << 20, 2 << 20
	for lostCount, expected := range map[int]clock.Network{35: removedUntil, 50: lostUntil} {
		batch := claimBatch{relayCount: 100, sampleCount: 100, now: 2 * lostUntil, hasMajority: true, wasAbsent: true, ranks: make([]int, 30+lostCount)}
		batch.missedUntil = append(slices.Repeat([]clock.Network{removedUntil}, 30), slices.Repeat([]clock.Network{lostUntil | wire.LostLogBits}, lostCount)...)
		var vote gapVote
		for !vote.isClaimProven {
			vote.recordBatch(0.35, batch)
		}
		if vote.claimedUntil != expected {
			t.Errorf("with %d lost logs in 100, the proven claim is %d; expected %d", lostCount, vote.claimedUntil, expected)
		}
	}
}
