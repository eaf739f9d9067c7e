package directory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/core/follower"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

func TestTipIsReplicatedQuicklyWithAFreshTime(t *testing.T) {
	t.Parallel()
	for _, config := range []options{{directoryCount: 1}, {directoryCount: 4}, {directoryCount: 4, relayCount: 1000}, {directoryCount: 6, relayCount: 1000}} {
		for _, loadDuration := range []time.Duration{0, 2 * time.Second} {
			c := newCluster(t, config)
			var latencies []time.Duration
			var maxAge time.Duration
			for range 20 {
				for delay := time.Duration(0); delay < loadDuration; delay += 100 * time.Millisecond {
					c.scheduleEvent(delay, func() { c.broadcastTips(1) })
				}
				c.runFor(time.Duration(c.random.IntN(1000)) * time.Millisecond)
				latencies = append(latencies, c.awaitReplicated(2*time.Second, c.broadcastTips(1)...))
				maxAge = max(maxAge, clock.Network(c.now).Sub(c.head.Time))
			}
			slices.Sort(latencies)
			t.Logf("%d directories, %d relays, load %v: median %v, maximum %v; Time is at most %v old",
				config.directoryCount, c.Roster.RelayCount(), loadDuration > 0, latencies[10], latencies[19], maxAge)
			if latencies[10] > 1500*time.Millisecond || maxAge > follower.EffectDelay/3 {
				t.Error("expected a median of at most 1.5 s, and an age of at most a third of the effect delay")
			}
		}
	}
}

func TestFailureOfOneDirectoryPausesTheChainForUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*cluster, *host){
		"kill": (*cluster).crashHost, "pause": func(_ *cluster, h *host) { h.isPaused = true }, "cut": func(_ *cluster, h *host) { h.isCutOff = true },
	} {
		for _, count := range []int{4, 6} {
			c := newCluster(t, options{directoryCount: count})
			var longest time.Duration
			for round := range count + 1 {
				victim, others := c.findLeader()
				if round == count {
					victim = others[0]
				}
				c.runLoad(2 * time.Second)
				height := c.head.Height
				applyFault(c, victim)
				tips := c.runLoad(3 * time.Second)
				longest = max(longest, c.getLongestPause(height))
				c.awaitReplicated(2*time.Second, tips...)
				if victim.isPaused, victim.isCutOff = false, false; victim.Directory == nil {
					c.startHost(victim)
				}
				c.runLoad(time.Second)
			}
			if t.Logf("%s with %d directories: %v", name, count, longest); longest >= 2*time.Second {
				t.Error("expected under 2 s")
			}
		}
	}
}

func TestIdleChainIsRegularAndCheap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 6, relayCount: 1000})
	c.sentSize, c.probeCount = 0, 0
	c.runFor(time.Minute)
	t.Logf("%d checkpoints; per directory and second %d bytes and %d probes", c.head.Height, c.sentSize/360, c.probeCount/360)
	if pause := c.getLongestPause(1); pause > 2*time.Second || c.head.Height > 40 || c.head.Height > c.head.ReplicatedHeight+4 || c.head.LiveDirectories != 0b111111 {
		t.Errorf("the longest pause is %v, and the head %+v", pause, c.head)
	}
	if c.sentSize/360 > 3000 || c.probeCount/360 > 200 {
		t.Error("expected at most 3000 bytes and 200 probes")
	}
}

func TestFollowersForwardOnlyWhatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	c, proposalCount := newCluster(t, options{directoryCount: 4}), 0
	c.filter = func(_, _ *host, payload []byte) []byte {
		if directory.IsProposal(payload) {
			proposalCount++
		}
		return payload
	}
	if c.awaitReplicated(2*time.Second, c.runLoad(5*time.Second)...); proposalCount > 0 {
		t.Errorf("followers sent %d proposals of messages that the leader had", proposalCount)
	}
	_, others := c.findLeader()
	tips := c.signChannel(300, strings.Repeat("x", 1000))
	c.poolAt(others[:1], tips...)
	c.awaitReplicated(4*time.Second, tips...)
}

func TestFollowersFetchTheBodiesThatTheyLackOrHaveInAnotherVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4, uploadMbitPerSecond: thinUplink})
	leader, others := c.findLeader()
	c.crashHost(others[2])
	feed, term := c.signChannel(200, "feed"), leader.GetTerm()
	for index, tip := range feed {
		c.poolAt([]*host{leader}, tip)
		if index%3 == 0 {
			c.poolAt(others[:1], tip.WithToken(message.Token{Key: tip.ID()}))
		} else {
			c.poolAt(others, tip)
		}
		c.runFor(10 * time.Millisecond)
	}
	if c.awaitReplicated(3*time.Second, feed...); leader.GetTerm() != term {
		t.Error("the leader has changed")
	}
}

func TestReorderedFeedHasNoOrphans(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	feed := c.signChannel(200, "feed")
	for index, tip := range feed {
		for _, h := range c.hosts {
			c.scheduleEvent(time.Duration(20*index+c.random.IntN(900))*time.Millisecond, func() { c.poolAt([]*host{h}, tip) })
		}
	}
	c.awaitReplicated(7*time.Second, feed...)
	for _, known := range c.checkpoints {
		if len(known.Rejections) > 0 {
			t.Errorf("checkpoint %d has %d rejections", known.Height, len(known.Rejections))
		}
	}
}

// drainBacklog returns the time in which count tips that were pooled during an outage are replicated.
func drainBacklog(t testing.TB, count, payloadSize int) time.Duration {
	c := newCluster(t, options{directoryCount: 4})
	c.lossShare = 1
	c.runFor(5 * time.Second)
	var tips []*message.Message
	for range count {
		tips = append(tips, c.signChannel(1, strings.Repeat("x", payloadSize))...)
	}
	c.poolAt(c.hosts, tips...)
	c.lossShare, c.sentSize = 0, 0
	leader, _ := c.findLeader()
	term := leader.GetTerm()
	duration := c.awaitReplicated(5*time.Minute, tips...)
	if copyCount := float64(c.sentSize) / float64(count*len(tips[0].Bytes())); copyCount > 1 || leader.GetTerm() != term {
		t.Errorf("each body was sent %.1f times, in %d terms; expected less than once, in one term", copyCount, leader.GetTerm()-term+1)
	}
	return duration
}

func TestBacklogDrainsFast(t *testing.T) {
	t.Parallel()
	if duration := drainBacklog(t, 20_000, 300); duration > 5*time.Second {
		t.Errorf("20,000 tips took %v; expected at most 5 s", duration)
	}
}

func BenchmarkBacklog(b *testing.B) {
	for _, payloadSize := range []int{300, message.MaxPayloadSize} {
		b.Run(fmt.Sprint(payloadSize), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(drainBacklog(b, 120_000, payloadSize).Seconds(), "simulated-s")
			}
		})
	}
}

func TestLeaderWhoseDiskHangsPausesTheChainForUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, directoryCount := range []int{4, 6} {
		c := newCluster(t, options{directoryCount: directoryCount})
		c.runLoad(3 * time.Second)
		leader, _ := c.findLeader()
		leader.syncDelay, leader.isLogHanging = time.Hour, true
		height := c.head.Height
		c.awaitReplicated(3*time.Second, c.runLoad(10*time.Second)...)
		pause := c.getLongestPause(height)
		if t.Logf("%d directories: %v", directoryCount, pause); pause >= 2*time.Second {
			t.Errorf("the chain of %d directories paused for %v; expected under 2 s", directoryCount, pause)
		}
	}
}

func TestSlowDisksElectALeaderAndKeepIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	for _, h := range c.hosts {
		h.syncDelay = 1500 * time.Millisecond
	}
	leader, others := c.findLeader()
	c.crashHost(leader)
	c.awaitReplicated(40*time.Second, c.broadcastTips(1)...)
	term := others[0].GetTerm()
	if c.awaitReplicated(30*time.Second, c.runLoad(30*time.Second)...); others[0].GetTerm() != term {
		t.Errorf("the term rose from %d to %d", term, others[0].GetTerm())
	}
}
