package directory_test

import (
	"bytes"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

var seedCount = flag.Uint64("seeds", 8, "the number of schedules of TestRandomFaults")

// awaitRecovery requires that every host signs, and that its inbox has all of tips.
func (c *cluster) awaitRecovery(hosts []*host, tips ...*message.Message) {
	c.Helper()
	c.awaitReplicated(20*time.Second, tips...)
	for _, h := range hosts {
		c.awaitSignature(20*time.Second, h)
		c.runUntil(5*time.Second, "a complete inbox", func() bool { return h.Inbox.CountMissing() == 0 && h.GetTableSizes().DraftCount == 0 })
	}
}

func (c *cluster) awaitProblem(h *host, expected string) {
	c.Helper()
	c.runUntil(10*time.Second, "the problem "+expected, func() bool {
		status := h.GetStatus()
		return !status.IsSigning && strings.Contains(fmt.Sprint(status.Problem), expected)
	})
}

func runRandomFaults(t *testing.T, seed uint64, uploadMbitPerSecond float64) *cluster {
	c := newCluster(t, options{seed: seed, directoryCount: []int{4, 6, 4, 1}[seed%4], uploadMbitPerSecond: uploadMbitPerSecond})
	var tips []*message.Message
	for range 40 {
		switch h := c.hosts[c.random.IntN(len(c.hosts))]; c.random.IntN(9) {
		case 0:
			c.restartHost(h)
		case 1:
			h.isPaused = true
			c.scheduleEvent(time.Duration(c.random.IntN(8000))*time.Millisecond, func() { h.isPaused = false })
		case 2:
			h.isCutOff = true
			c.scheduleEvent(time.Duration(c.random.IntN(15000))*time.Millisecond, func() { h.isCutOff = false })
		case 3:
			c.lossShare = []float64{0, 0.02, 0.2}[c.random.IntN(3)]
		case 4:
			h.syncDelay = time.Duration(c.random.IntN(300)) * time.Millisecond
		case 5:
			for _, other := range c.hosts {
				c.restartHost(other)
			}
		case 6:
			end := c.now.Add(3 * time.Second)
			h.storage.SetReadFault(func() bool { return c.now < end && c.random.IntN(4) == 0 })
		case 7: // h receives nothing
			end := c.now.Add(4 * time.Second)
			c.filter = dropMessages(func(_, to *host, _ []byte) bool { return to == h && c.now < end })
		}
		channel := c.signChannel(3, "channel")
		c.poolAt(c.hosts, channel...)
		tips = append(append(tips, channel...), c.runLoad(time.Duration(c.random.IntN(3000))*time.Millisecond)...)
	}
	c.lossShare = 0
	c.runFor(15 * time.Second)
	c.poolAt(c.hosts, tips...)
	c.awaitReplicated(20*time.Second, tips...)
	for _, h := range c.hosts {
		h.syncDelay = 10 * time.Millisecond // A directory whose disk is slower than gossip has nothing left to sign.
	}
	c.awaitRecovery(c.hosts, tips...)
	return c
}

func dropMessages(isDropped func(from, to *host, payload []byte) bool) func(from, to *host, payload []byte) []byte {
	return func(from, to *host, payload []byte) []byte {
		if isDropped(from, to, payload) {
			return nil
		}
		return payload
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if runRandomFaults(t, seed, 0); seed%8 < 3 {
				runRandomFaults(t, seed, thinUplink)
			}
		})
	}
}

// In this schedule a follower answers 50 heartbeats at once. sendMessage checks the bound.
func TestResumedFollowerGetsUnderOneMiBAtOnce(t *testing.T) {
	t.Parallel()
	runRandomFaults(t, 164, 0)
}

func TestSeedReproducesEveryMessage(t *testing.T) {
	t.Parallel()
	if !bytes.Equal(runRandomFaults(t, 100, thinUplink).trace.Sum(nil), runRandomFaults(t, 100, thinUplink).trace.Sum(nil)) {
		t.Error("two runs with one seed differ")
	}
}

// Only one directory ever has the successor, and only in memory, so it must survive in the raft log once it is listed.
func TestCrashOfAllDirectoriesAtEveryWrite(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 4} {
		for writeCount, isPastLast := uint64(0), false; !isPastLast; writeCount++ {
			c := newCluster(t, options{seed: writeCount, directoryCount: count})
			countWrites := func() (sum uint64) {
				for _, h := range c.hosts {
					sum += h.storage.CountWritten()
				}
				return sum
			}
			leader, _ := c.findLeader()
			tips, crashCount := c.signChannel(2, "tip"), countWrites()+writeCount
			clear(c.bodies)
			c.poolAt([]*host{leader}, tips...)
			c.runUntil(10*time.Second, "the write", func() bool { return countWrites() >= crashCount })
			isPastLast = c.isReplicated(tips[1])
			for _, h := range c.hosts {
				c.restartHost(h)
			}
			if c.runFor(time.Second); len(c.positions) == 0 {
				c.poolAt([]*host{leader}, tips...)
			}
			c.awaitRecovery(c.hosts, tips...)
		}
	}
}

func TestDirectoryThatReceivesNothingDoesNotBlockElections(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 6})
	leader, _ := c.findLeader()
	c.filter = dropMessages(func(_, to *host, _ []byte) bool { return to.self == (leader.self+1)%6 })
	c.crashHost(leader)
	c.awaitReplicated(4*time.Second, c.broadcastTips(1)...)
}

// H8: a bare quorum signs, and one signer then joins the other side with its earlier disk.
func TestRolledBackSignerCannotFork(t *testing.T) {
	t.Parallel()
	for _, count := range []int{4, 6} {
		c := newCluster(t, options{directoryCount: count})
		signers, outsiders := c.hosts[:count/2+1], c.hosts[count/2+1:]
		victim := signers[0]
		backup, logBackup := victim.storage.Clone(), victim.log.GetSyncedState()
		setCutOff(outsiders, true)
		c.awaitReplicated(5*time.Second, c.broadcastTips(1)...)
		setCutOff(signers[1:], true)
		c.runFor(time.Second)
		setCutOff(outsiders, false)
		c.crashHost(victim)
		victim.storage = backup
		victim.log.RollBack(logBackup)
		c.startHost(victim)
		height := c.head.Height
		tips := c.runLoad(5 * time.Second)
		if c.head.Height != height {
			t.Errorf("half of %d directories signed checkpoint %d", count, c.head.Height)
		}
		setCutOff(signers, false)
		c.awaitRecovery(c.hosts, tips...)
	}
}

func setCutOff(hosts []*host, isCutOff bool) {
	for _, h := range hosts {
		h.isCutOff = isCutOff
	}
}

func TestRolledBackFollowerCatchesUpUnderTheSameLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	_, others := c.findLeader()
	victim, backup := others[0], others[0].storage.Clone()
	c.runLoad(3 * time.Second)
	c.crashHost(victim)
	victim.storage = backup
	c.startHost(victim)
	if c.awaitRecovery(c.hosts, c.runLoad(time.Second)...); !victim.GetStatus().WasRolledBack {
		t.Error("the status does not show the rollback")
	}
}

// H9: the leader commits a body that only it has, and loses its disk.
func TestErasedLeaderStopsNothingButItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	leader, others := c.findLeader()
	tip := c.signTip()
	clear(c.bodies)
	c.poolAt([]*host{leader}, tip)
	c.runFor(150 * time.Millisecond)
	c.crashHost(leader)
	leader.storage, leader.log = memorylog.NewDirectoryStorage(nil), memorylog.New(1)
	c.startHost(leader)
	c.awaitRecovery(others, tip)
	c.bodies[tip.Fingerprint()] = tip
	c.awaitProblem(leader, "lacks the key")
	leader.storage.SetKey(newKey("new"))
	c.runFor(time.Second)
	c.awaitProblem(leader, "lacks the key")
	c.signEpoch(c.head, chain.IndexInherited, c.hosts)
	c.awaitRecovery(c.hosts)
}

// H11 and H12: the directories reach 45% of the relays, which all confirm.
func TestChainHaltsInAMinorityAndResumes(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{20, 1000} {
		c := newCluster(t, options{directoryCount: 4, relayCount: relayCount, editParameters: setShortHistory})
		c.awaitReplicated(3*time.Second, c.broadcastTips(1)...)
		c.confirmingShare = 0.45
		tips := c.runLoad(40 * time.Second)
		halted, entryCount, term := c.head, c.hosts[0].GetTableSizes().EntryCount, c.hosts[0].GetTerm()
		c.runFor(2 * time.Minute)
		if c.head != halted || halted.Height != halted.ReplicatedHeight+chain.MaxUnreplicatedCount || halted.ReplicatedEnd != 1 {
			t.Fatalf("the head is %+v; expected a halt with 1 replicated position", c.head)
		}
		if c.hosts[0].GetTableSizes().EntryCount > entryCount || c.hosts[0].GetTerm() != term {
			t.Error("the halted group has appended entries or changed its leader")
		}
		for _, h := range c.hosts {
			c.restartHost(h)
		}
		c.confirmingShare = 0.7
		c.awaitReplicated(6*time.Second, tips...)
	}
}

func TestLogIsKeptUntilRelaysAndInboxHaveItsMessages(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.confirmingShare, c.hosts[0].isLogHanging = 0.45, true
	c.poolAt(c.hosts, c.signChannel(50, strings.Repeat("x", 4000))...)
	if c.runFor(40 * time.Second); c.hosts[1].HasSnapshot() {
		t.Error("unreplicated entries were deleted")
	}
	c.confirmingShare = 0.7
	if c.runFor(40 * time.Second); c.hosts[0].HasSnapshot() || !c.hosts[1].HasSnapshot() {
		t.Error("expected a snapshot only where the inbox has synced")
	}
}

func TestMonitorFailsOverAndReturns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 6})
	awaitHeader := func(monitor *host, liveDirectories uint8) {
		t.Helper()
		c.runUntil(8*time.Second, fmt.Sprintf("the live directories %06b", liveDirectories), func() bool { return c.head.LiveDirectories == liveDirectories })
		if c.head.Monitor != monitor.self {
			t.Fatalf("the monitor is %d; expected %d", c.head.Monitor, monitor.self)
		}
	}
	awaitHeader(c.hosts[0], 0b111111)
	c.crashHost(c.hosts[1])
	awaitHeader(c.hosts[0], 0b111101)
	c.crashHost(c.hosts[0])
	awaitHeader(c.hosts[2], 0b111100)
	c.startHost(c.hosts[1])
	awaitHeader(c.hosts[2], 0b111110)
	for _, returnDelay := range []time.Duration{30 * time.Second, time.Minute} {
		c.startHost(c.hosts[0])
		awaitHeader(c.hosts[c.head.Monitor], 0b111111)
		if delay := c.runUntil(returnDelay+2*time.Second, "the preferred monitor", func() bool { return c.head.Monitor == 0 }); delay < returnDelay-2*time.Second {
			t.Errorf("the preferred monitor has returned after %v; expected %v", delay, returnDelay)
		}
		c.crashHost(c.hosts[0])
		awaitHeader(c.hosts[1], 0b111110)
	}
}

func TestMonitorGivesUpTheLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runLoad(3 * time.Second)
	if leader, _ := c.findLeader(); leader != c.hosts[1] {
		t.Fatalf("the first leader is %d; expected the monitor's successor", leader.self)
	}
	height := c.head.Height
	c.crashHost(c.hosts[0])
	tips := c.runLoad(8 * time.Second)
	if leader, _ := c.findLeader(); c.head.Monitor != 1 || leader.self == 1 || c.getLongestPause(height) > time.Second {
		t.Errorf("the monitor is %d and the leader %d, after a pause of %v; expected monitor 1, another leader and at most 1 s", c.head.Monitor, leader.self, c.getLongestPause(height))
	}
	t.Logf("checkpoints paused for %v", c.getLongestPause(height))
	c.awaitReplicated(5*time.Second, tips...)
}

func TestLaggingDirectoryVerifiesSnapshotAndTablesStayBounded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	leader, others := c.findLeader()
	lagging := others[0]
	c.awaitReplicated(3*time.Second, c.broadcastTips(10)...)
	c.crashHost(lagging)
	c.broadcastTips(5000)
	channel := c.signChannel(100, strings.Repeat("x", 4000))
	for range 5 {
		c.poolAt(c.hosts, channel[1:]...) // These orphans make the snapshot span several parts.
		c.runLoad(18 * time.Second)
	}
	if sizes := leader.GetTableSizes(); sizes.EntryCount > 512 || sizes.LogSize > 1<<20 || sizes.DraftCount > 2 || sizes.TrackedCount > 20 || sizes.AppendedCount > 20 {
		t.Errorf("the leader's tables are %+v", sizes)
	}
	forgedCount := 0
	c.filter = func(_, _ *host, payload []byte) []byte {
		if directory.IsSnapshotPart(payload) && bytes.Contains(payload, []byte("xxxx")) {
			forgedCount++
			return bytes.Replace(payload, []byte("xxxx"), []byte("fake"), 1)
		}
		return payload
	}
	c.startHost(lagging)
	if c.runFor(5 * time.Second); forgedCount < 7 || lagging.GetStatus().Index.End > 10 {
		t.Fatalf("after %d forged parts, the status is %+v", forgedCount, lagging.GetStatus())
	}
	c.filter = nil
	c.awaitSignature(10*time.Second, lagging)
	c.crashHost(others[1])
	c.restartHost(lagging)
	c.poolAt(c.hosts, channel[0])
	c.awaitReplicated(5*time.Second, channel...)
}

// The orphans make a snapshot's download outlast several compactions.
func TestLogStaysSmallUnderLoadAndALaggingDirectoryReturns(t *testing.T) {
	t.Parallel()
	c, payload := newCluster(t, options{directoryCount: 4}), strings.Repeat("x", 4000)
	leader, others := c.findLeader()
	c.crashHost(others[0])
	c.poolAt(c.hosts, c.signChannel(600, payload)[1:]...)
	runPeak := func(seconds int) {
		for range 10 * seconds {
			c.poolAt(c.hosts, c.signChannel(20, payload)...)
			c.runFor(100 * time.Millisecond)
		}
	}
	runPeak(8)
	for range 12 {
		if runPeak(1); leader.GetTableSizes().LogSize > 3<<20 {
			t.Fatalf("the leader's tables are %+v; expected a log of at most 3 MiB", leader.GetTableSizes())
		}
	}
	c.startHost(others[0])
	end := c.head.Listed.End
	if runPeak(15); others[0].GetStatus().Index.End < end {
		t.Errorf("the returning directory has the status %+v; expected an index up to %d", others[0].GetStatus(), end)
	}
}

func TestRolledBackSoleDirectoryReportsThatItHasStopped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 4})
	victim, backup := c.hosts[0], c.hosts[0].storage.Clone()
	c.runLoad(time.Minute)
	victim.log.FlushProgress()
	victim.log.Sync()
	c.crashHost(victim)
	victim.storage = backup
	c.startHost(victim)
	c.awaitProblem(victim, "differs from the chain")
}

func TestExactlyHalfOfTheRelaysProveNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4, relayCount: 20})
	c.confirmingShare = 0.5
	tips := c.broadcastTips(1)
	if c.runFor(10 * time.Second); c.isReplicated(tips[0]) {
		t.Fatal("10 of 20 relays have proven a height")
	}
	c.confirmingShare = 0.51
	c.awaitReplicated(5*time.Second, tips...)
}

func TestHeightsOfAnotherEpochProveNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.editReply = func(reply *wire.ProbeReply) { reply.Epoch++ }
	tips := c.broadcastTips(1)
	if c.runFor(10 * time.Second); c.isReplicated(tips[0]) {
		t.Error("the message is replicated")
	}
}

func TestAnswerConfirmsNoLaterCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.editReply = func(reply *wire.ProbeReply) {
		if reply.SyncedHeight == c.head.Height {
			reply.SyncedHeight += 100
		}
	}
	c.runFor(time.Second)
	c.confirmingShare = 0
	tips := c.broadcastTips(1)
	if c.runFor(10 * time.Second); c.isReplicated(tips[0]) {
		t.Error("answers from before the listing have replicated it")
	}
}
