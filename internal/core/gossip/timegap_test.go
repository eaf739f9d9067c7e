package gossip

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// sampleClaims gives a peer that is catching up batchCount batches of 4 probes.
func sampleClaims(prober *peer, claimingShare, denyingShare float64, batchCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	prober.progress.isCatchingUp, prober.gapCheck = true, gapCheck{}
	for range batchCount {
		var missedUntil []clock.Network
		for range 4 {
			if draw := random.Float64(); draw < claimingShare {
				missedUntil = append(missedUntil, math.MaxInt64)
			} else if draw < claimingShare+denyingShare {
				missedUntil = append(missedUntil, 0)
			}
		}
		prober.RecordGapClaims(0, missedUntil, make([]int, len(missedUntil)), 4)
	}
}

func TestGapClaimIsProvenOnlyBeyondTheFaultBound(t *testing.T) {
	prober := newNetwork(t).peers[0]
	for _, test := range []struct {
		claimingShare, denyingShare float64
		batchCount                  int
		isProven, isDenied          bool
	}{
		{claimingShare: 0.34, denyingShare: 0, batchCount: 7200}, // one hour
		{claimingShare: 0.34, denyingShare: 0.26, batchCount: 7200},
		{claimingShare: 0.2, denyingShare: 0.7, batchCount: 60, isDenied: true},
		{claimingShare: 0.65, denyingShare: 0.35, batchCount: 60, isProven: true},
	} {
		sampleClaims(prober, test.claimingShare, test.denyingShare, test.batchCount)
		if check := prober.gapCheck; check.isClaimProven != test.isProven || check.denialScore >= denialProofScore != test.isDenied {
			t.Errorf("the evidence is %+v; expected %+v", check, test)
		}
	}
}

func TestLiarsAmongFewPeersCauseNoGapAndOnlyDelayProgress(t *testing.T) {
	n := newNetwork(t)
	returned, chain := n.peers[0], n.signChain(2)
	for _, liar := range n.peers[1:3] {
		liar.falseMissedUntil = math.MaxInt64
		liar.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = math.MaxInt64
			}
		}
	}
	n.cutOff(returned)
	n.release(n.peers[1], chain...)
	n.run(time.Minute)
	n.cutOff(n.peers[3])
	n.cutOff(n.peers[4])
	n.start(0)
	absentSince := returned.log.Progress().CompleteUntil
	if n.run(2 * time.Minute); returned.log.Progress().CompleteUntil != absentSince {
		t.Error("CompleteUntil advanced while 2 of 3 reachable peers claimed a gap")
	}
	n.start(3)
	n.start(4)
	n.run(2 * time.Minute) // 2 claims in 5 replies are near the test's indifference point
	if n.assertLogs(n.peers, chain...); n.countEvents(counter.GapRecorded) > 0 || n.now.Network.Sub(returned.log.Progress().CompleteUntil) > backlogLag {
		t.Errorf("%d gaps, and progress is %+v; expected no gap and a complete log", n.countEvents(counter.GapRecorded), returned.log.Progress())
	}
}

func TestReadersAreToldOfALossOnlyIfMostLogsAreLost(t *testing.T) {
	for erasedCount, expectedGapCount := range map[int]uint64{1: 0, peerCount: peerCount} {
		n := newNetwork(t)
		n.release(n.peers[0], n.signChain(1)...)
		n.run(time.Minute)
		for _, erased := range n.peers[:erasedCount] {
			lostUntil := erased.log.GetLoggedUntil()
			erased.log = memorylog.New(erased.log.Salt())
			erased.log.SetLostUntil(lostUntil)
			n.start(erased.Self)
		}
		n.run(time.Minute)
		if count := n.countEvents(counter.GapRecorded); count < expectedGapCount || expectedGapCount == 0 && count > 0 {
			t.Errorf("%d erased logs gave %d gaps; expected %d", erasedCount, count, expectedGapCount)
		}
		if checked := n.peers[0]; checked.IsCatchingUp() || checked.getSuspectedUntil() != 0 || checked.log.End() == 0 {
			t.Errorf("with %d erased logs, peer 0 has %d entries and progress %+v",
				erasedCount, checked.log.End(), checked.log.Progress())
		}
	}
}

func TestNodeIsReadyOnlyOnceItsCatchUpIsStored(t *testing.T) {
	n := newNetwork(t)
	n.run(confirmTimeout) // the peers store their first progress
	returned := n.peers[0]
	n.cutOff(returned)
	n.run(time.Minute)
	n.start(0)
	for returned.IsCatchingUp() || returned.IsConfirmingCatchUp(n.now.Local) {
		n.run(stepDuration)
	}
	n.assertTimeGaps(n.peers[:1], false)
}

// The probes prove the first removal long before the links return, and only two neighbors state their claims.
func TestGapCoversWhatWasRemovedAfterItsProof(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	n.partitionTCP(1)
	var releasedAt clock.Network
	for range 2 {
		n.run(time.Minute)
		releasedAt = n.now.Network
		n.release(n.peers[1], n.signChain(1)...)
		n.run(time.Minute)
		for _, relay := range n.peers[1:] {
			relay.log.RetainLast(0)
		}
	}
	for _, denier := range n.peers[3:] {
		denier.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = 0
			}
		}
	}
	n.peers[0].tcpSide = 0
	n.run(time.Minute)
	if n.assertTimeGaps(n.peers[:1], true); !n.peers[0].hasGapAt(releasedAt) {
		t.Error("the log has neither the second message nor a gap that covers it")
	}
}

func TestProbesFromBeforeARemovalDoNotRefuteIt(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	n.missRemovedMessage(1)
	for _, probed := range n.peers[1:] {
		probed.falseMissedUntil = 2 // a denial that was sent before the removal
	}
	// No new link repeats the claims.
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += stepDuration {
		n.peers[0].gapCheck.isForNewClaim = true
		if n.run(stepDuration); elapsed == 1500*time.Millisecond {
			for _, probed := range n.peers[1:] {
				probed.falseMissedUntil = 0
			}
		}
	}
	n.run(30 * time.Second)
	n.assertTimeGaps(n.peers[:1], true)
}

func TestNodeWithANewGapIsReadyOnlyOnceItsCatchUpIsStored(t *testing.T) {
	n := newNetwork(t)
	n.run(confirmTimeout)
	n.missRemovedMessage(1)
	for n.peers[0].IsCatchingUp() || n.peers[0].IsConfirmingCatchUp(n.now.Local) {
		n.run(stepDuration)
	}
	n.assertTimeGaps(n.peers[:1], true)
}

func TestProofFromBeforeAClockCorrectionIsExtended(t *testing.T) {
	n := newNetwork(t)
	n.run(time.Minute)
	returned := n.peers[0]
	n.cutOff(returned)
	n.run(time.Minute)
	removedAt := n.now.Network
	n.release(n.peers[1], n.signChain(1)...)
	n.run(time.Minute)
	for _, holder := range n.peers[1:] {
		holder.log.RetainLast(0)
	}
	n.start(0)
	returned.Tick(clock.Instant{Local: n.now.Local, Network: n.now.Network.Add(-24 * time.Hour)}, Environment{})
	for range 100 {
		n.probeAll(returned)
	}
	if check := returned.gapCheck; !check.isClaimProven || check.provenUntil > returned.getGapStart() {
		t.Fatalf("the evidence is %+v; expected a proof that the slow clock limits", check)
	}
	if n.run(time.Minute); !returned.hasGapAt(removedAt) {
		t.Error("no gap covers the removed message")
	}
}

func TestReconnectingLiarDelaysADenialOnlyOnce(t *testing.T) {
	n := newNetwork(t)
	restarted, liar := n.peers[0], n.peers[1]
	n.run(time.Minute)
	liar.editFrame = func(frame *wire.Frame) {
		if frame.Range != nil {
			frame.Range.MissedUntil = n.now.Network
		}
	}
	n.start(0)
	restartedAt := n.now.Network
	for range 30 * time.Second / stepDuration {
		n.run(stepDuration)
		if restarted.countLinks(func(l *link) bool { return l.peer == liar.Self && l.isEvidence() }) > 0 {
			n.closeLinks(liar)
		}
	}
	if completeUntil := restarted.log.Progress().CompleteUntil; completeUntil <= restartedAt {
		t.Errorf("after 30 s, CompleteUntil is %v before the restart", restartedAt.Sub(completeUntil))
	}
}
