package directory_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/knownbug"
)

// H7: one directory commits different entries at two sides, and signs both.
func TestCorruptDirectoryCannotFork(t *testing.T) {
	t.Parallel()
	for _, count := range []int{4, 6} {
		c := newCluster(t, options{directoryCount: count})
		c.runFor(500 * time.Millisecond)
		corrupt, others := c.findLeader()
		larger, smaller := others[:count/2], others[count/2:]
		listed, unlisted := c.signTip(), c.signTip()
		first, second := corrupt.ForgeCommit(listed, 1), corrupt.ForgeCommit(unlisted, 1)
		c.crashHost(corrupt)
		c.injectMessages(corrupt, larger, first...)
		c.injectMessages(corrupt, smaller, second...)
		for _, h := range smaller {
			c.awaitProblem(h, "differs from the chain")
			signatureCount := len(c.signatures)
			c.restartHost(h)
			if c.awaitProblem(h, "differs from the chain"); len(c.signatures) != signatureCount {
				t.Error("a directory has signed a further height")
			}
		}
		if _, isListed := c.positions[listed.ID()]; !isListed || len(c.positions) != 1 {
			t.Fatalf("%d messages are listed; expected only that of the larger side", len(c.positions))
		}
		c.startHost(corrupt)
		c.signEpoch(c.head, chain.IndexInherited, c.hosts)
		c.poolAt(c.hosts, unlisted)
		c.awaitRecovery(c.hosts, listed, unlisted)
	}
}

func TestChainContinuesAfterACorruptLeaderHasSplitTheLogs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(500 * time.Millisecond)
	corrupt, others := c.findLeader()
	first, second := corrupt.ForgeCommit(c.signTip(), 1), corrupt.ForgeCommit(c.signTip(), 1)
	c.crashHost(corrupt)
	c.injectMessages(corrupt, others[:2], first...)
	c.injectMessages(corrupt, others[2:], second...)
	tip := c.signTip()
	c.poolAt(others, tip)
	var violation error
	if c.runFor(time.Minute); !c.isReplicated(tip) {
		violation = errors.New("three honest directories have not replicated a tip within a minute")
	}
	knownbug.ExpectFailure(t, "corrupt-leader-splits-logs", violation)
}

// A directory that forgot its commit index in a crash would let a corrupt leader replace a signed entry.
func TestCrashDoesNotLetACorruptLeaderReplaceACheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(500 * time.Millisecond)
	corrupt, others := c.findLeader()
	replacement, tip, signatureCount := corrupt.ForgeCommit(c.signTip(), 1), c.signTip(), len(c.signatures)
	for _, h := range others {
		h.syncDelay = 300 * time.Millisecond
	}
	c.poolAt(c.hosts, tip)
	c.runUntil(5*time.Second, "a quorum of signatures", func() bool { return len(c.signatures) >= signatureCount+3 })
	c.crashHost(corrupt)
	for _, h := range others {
		h.storage.Crash(0)
		c.restartHost(h)
	}
	c.runFor(200 * time.Millisecond)
	c.injectMessages(corrupt, others, replacement...)
	c.runFor(2 * time.Second) // sendMessage fails the test at a second signature of one height.
}

func TestRolledBackDirectorySignsNothingBelowItsHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(500 * time.Millisecond)
	corrupt, others := c.findLeader()
	victim, backup, replacement := others[0], others[0].storage.Clone(), corrupt.ForgeCommit(c.signTip(), 1)
	c.runLoad(7 * time.Second)
	victim.log.DropCheckpointsBefore(victim.Inbox.Chain.Head().Listed.First) // It signs no height whose checkpoint it has anyway.
	victim.log.FlushProgress()
	victim.log.Sync()
	c.crashHost(victim)
	victim.storage, victim.isCutOff = backup, true
	c.startHost(victim)
	c.runFor(300 * time.Millisecond)
	c.injectMessages(corrupt, others[:1], replacement...)
	if c.runFor(time.Second); victim.GetStatus().Index.End != 1 { // recordSignature fails the test if it signs that.
		t.Error("expected the victim to apply the replacement")
	}
}

func TestLeaderCannotRewindAFollowerWithASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	leader, others := c.findLeader()
	c.poolAt(c.hosts, c.signChannel(50, strings.Repeat("x", 4000))...)
	c.runUntil(time.Minute, "a snapshot", leader.HasSnapshot)
	c.awaitProgress(2 * time.Second)
	c.runFor(500 * time.Millisecond)
	c.injectMessages(leader, others[:1], leader.ForgeSnapshot()...)
	c.awaitRecovery(c.hosts)
}

func (c *cluster) injectMessages(from *host, receivers []*host, payloads ...[]byte) {
	for _, h := range receivers {
		for _, payload := range payloads {
			h.HandleMessage(c.getInstant(h), from.self, payload)
		}
	}
}

func TestFollowersDeposeALeaderThatOmitsTheirInputs(t *testing.T) {
	t.Parallel()
	for name, isOmitted := range map[string]func([]byte) bool{"proposals": directory.IsProposal, "reports": directory.IsReport} {
		for _, count := range []int{4, 6} {
			c := newCluster(t, options{directoryCount: count})
			leader, others := c.findLeader()
			c.filter = dropMessages(func(_, to *host, payload []byte) bool { return to == leader && isOmitted(payload) })
			tip := c.signTip()
			c.poolAt(others, tip)
			t.Logf("%s with %d directories: %v", name, count, c.awaitReplicated(15*time.Second, tip))
		}
	}
}

func TestInvalidSignaturesOfOneDirectoryDelayNoCheckpoint(t *testing.T) {
	t.Parallel()
	for corruptIndex := range 4 {
		c := newCluster(t, options{directoryCount: 4})
		corrupt := c.hosts[corruptIndex]
		for _, h := range c.hosts {
			h.syncDelay = 200 * time.Millisecond
		}
		corrupt.syncDelay = 0 // Its signatures arrive first.
		c.filter = func(from, to *host, payload []byte) []byte {
			switch _, _, isSignature := directory.ParseSignature(payload); {
			case isSignature && to == corrupt:
				return nil
			case isSignature && from == corrupt:
				payload = slices.Clone(payload)
				payload[len(payload)-1] ^= 1
			}
			return payload
		}
		c.awaitReplicated(10*time.Second, c.broadcastTips(1)...)
	}
}

func TestFollowersDeposeALeaderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	leader, _ := c.findLeader()
	leader.syncDelay = time.Hour
	c.awaitReplicated(10*time.Second, c.broadcastTips(1)...)
}

// H11 and H14. recordCheckpoint checks the time and the replicated height.
func TestOneLiarChangesNoField(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	liar := c.hosts[3]
	c.filter = func(from, _ *host, payload []byte) []byte {
		if from == liar && directory.IsReport(payload) {
			return liar.ForgeReport(payload)
		}
		return payload
	}
	c.awaitReplicated(3*time.Second, c.runLoad(3*time.Second)...)
	c.confirmingShare = 0.3
	if slices.ContainsFunc(c.runLoad(5*time.Second), c.isReplicated) || c.head.Floor > 0 || c.head.Monitor != 0 ||
		c.head.TokenMode != chain.TokensOff || c.head.LiveDirectories != 0b1111 {
		t.Errorf("the liar has changed the head to %+v", c.head)
	}
}

// H14.
func TestLeadersClockJumpDoesNotMoveTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	leader, _ := c.findLeader()
	for _, leader.clockOffset = range []time.Duration{9000 * time.Hour, -9000 * time.Hour, 0} {
		c.awaitReplicated(3*time.Second, c.runLoad(7*time.Second)...)
		if age := clock.Network(c.now).Sub(c.head.Time); age > time.Second {
			t.Errorf("with an offset of %v, Time is %v old", leader.clockOffset, age)
		}
	}
}

func TestPlausibleRaftMessagesNeverPanicOrFork(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		c := newCluster(t, options{seed: seed, directoryCount: 4})
		c.allowsRaftFailure = true
		for range 300 {
			var offsets [5]int
			for index := range offsets {
				offsets[index] = []int{0, 0, 0, 1, -1, -2, 2, 1000}[c.random.IntN(8)]
			}
			if victim := c.hosts[1+c.random.IntN(3)]; victim.GetStatus().IsSigning {
				c.injectMessages(c.hosts[0], []*host{victim}, victim.EncodeRaftMessage(c.random.IntN(9), offsets, c.random.IntN(2) == 0, make([][]byte, c.random.IntN(3))))
			}
			c.broadcastTips(1)
			c.runFor(time.Duration(c.random.IntN(200)) * time.Millisecond)
		}
		c.signEpoch(c.head, chain.IndexInherited, c.hosts)
		c.awaitRecovery(c.hosts, c.broadcastTips(1)...)
	}
}

// FuzzHandleMessage gives one message of a corrupt directory to the others. The cluster checks its invariants afterwards.
func FuzzHandleMessage(f *testing.F) {
	source, isSeen := newCluster(f, options{directoryCount: 4, uploadMbitPerSecond: thinUplink}), map[[2]int]bool{}
	for typeIndex := range 9 {
		f.Add(uint8(1), source.hosts[1].EncodeRaftMessage(typeIndex, [5]int{0, 0, 1, 1, 0}, false, nil))
		f.Add(uint8(1), append([]byte{byte(1 + typeIndex), 0, 0, 0, 1}, make([]byte, 16)...))
	}
	f.Add(uint8(1), source.hosts[1].ForgeCommit(source.signTip(), 1)[0])
	source.filter = func(from, _ *host, payload []byte) []byte {
		if key := [2]int{int(payload[0]), len(payload)}; !isSeen[key] {
			isSeen[key] = true
			f.Add(uint8(from.self), payload)
		}
		return payload
	}
	source.poolAt(source.hosts[:1], source.signChannel(2, "seed")...)
	source.runLoad(5 * time.Second)
	f.Fuzz(func(t *testing.T, sender uint8, payload []byte) {
		c := newCluster(t, options{directoryCount: 4})
		c.allowsRaftFailure = true
		c.injectMessages(c.hosts[sender%4], c.hosts, payload)
		c.runFor(500 * time.Millisecond)
	})
}
