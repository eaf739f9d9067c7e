package directory_test

import (
	"bytes"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
)

func setShortHistory(parameters *roster.Parameters) { parameters.HistoryS = 20 }

// H17 and H18: the base lies before the head, the old set keeps running, and one of it serves a false index.
func TestNewDirectoriesInheritTheIndex(t *testing.T) {
	t.Parallel()
	for name, firstAppointed := range map[string]int{"disjoint": 4, "overlapping": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, options{directoryCount: 4, hostCount: 8, editParameters: setShortHistory})
			channel := c.signChannel(3, "channel")
			c.poolAt(c.hosts, channel[0])
			c.awaitReplicated(5*time.Second, c.broadcastTips(9000)...)
			base := c.head
			c.poolAt(c.hosts, channel[1])
			voided := append(c.broadcastTips(5), channel[1])
			c.awaitReplicated(3*time.Second, voided...)

			appointed, chunkCount := c.hosts[firstAppointed:][:4], 0
			c.filter = func(_, to *host, payload []byte) []byte {
				if !directory.IsIndexChunk(payload) || to != appointed[3] {
					return payload
				}
				if chunkCount++; chunkCount == 2 {
					payload = bytes.Clone(payload)
					payload[len(payload)-20]++
				} else if chunkCount == 4 {
					c.scheduleEvent(0, func() { c.restartHost(to) })
				}
				return payload
			}
			c.signEpoch(base, chain.IndexInherited, appointed)
			c.poolAt(c.hosts, channel[2])
			c.awaitRecovery(appointed, append(voided, channel[2])...)
			if c.head.Listed.End != 9008 || chunkCount < 5 || len(c.hosts[0].peers) > 0 || len(appointed[0].peers) != 3 {
				t.Errorf("%d positions are listed after %d chunks; a retired directory has the peers %v", c.head.Listed.End, chunkCount, c.hosts[0].peers)
			}
			c.runUntil(30*time.Second, "a floor past the base", func() bool { return c.head.Floor >= base.Listed.End })
		})
	}
}

func TestEpochStartsFromAHaltedBase(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 4})
	c.confirmingShare = 0
	tips := c.runLoad(30 * time.Second)
	c.signEpoch(c.head, chain.IndexInherited, c.hosts)
	c.runFor(time.Second)
	if height := c.hosts[1].Inbox.GetSyncedHeight(); height != chain.MaxUnreplicatedCount {
		t.Errorf("a relay with all messages of the base reports the height %d", height)
	}
	c.confirmingShare = 0.7
	c.awaitRecovery(c.hosts, tips...)
}

// H18: every copy of the index is lost.
func TestIndexIsRebuiltFromTheFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 5, editParameters: setShortHistory})
	appointed, late := c.hosts[1:], c.hosts[4]
	ended := c.signChannel(2, "ended")
	c.poolAt(c.hosts, ended[0])
	c.awaitReplicated(3*time.Second, ended[0])
	c.runFor(3 * time.Second) // Its age counts once the checkpoint that declares it replicated is replicated too.
	c.now = c.now.Add(time.Hour)
	c.restartHost(c.hosts[0])
	c.awaitProgress(3 * time.Second)
	continued := c.signChannel(2, "continued")
	c.poolAt(c.hosts, continued[0])
	c.awaitReplicated(3*time.Second, append(c.runLoad(3*time.Second), continued[0])...)
	c.runFor(time.Second)
	c.crashHost(c.hosts[0])
	c.signEpoch(c.head, chain.IndexInherited, appointed)
	c.awaitProblem(late, "fetching the index")

	c.crashHost(late)
	c.signEpoch(c.head, chain.IndexFromFloor, appointed)
	c.poolAt(c.hosts, ended[1], continued[1])
	c.awaitReplicated(5*time.Second, continued[1])
	c.runFor(6 * time.Second)
	for _, h := range appointed[:3] {
		h.log.FlushProgress()
		h.log.Sync()
		c.restartHost(h)
	}
	c.runUntil(30*time.Second, "a floor past the base", func() bool { return c.head.Floor > c.epoch.Base.Listed.End })
	if c.isReplicated(ended[1]) || c.head.IndexStart != 1 || c.head.FirstOpenHour != ended[0].Hour()+1 {
		t.Errorf("the head is %+v; expected an index from position 1 on, and that message's hour closed", c.head)
	}
	c.startHost(late)
	c.restartHost(appointed[0])
	c.awaitRecovery(appointed)
}

func TestRebuiltIndexKeepsThePresentHourOpen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 5, editParameters: setShortHistory})
	c.awaitReplicated(3*time.Second, c.broadcastTips(1)...)
	c.runUntil(30*time.Second, "a floor", func() bool { return c.head.Floor > 0 })
	c.crashHost(c.hosts[0])
	c.signEpoch(c.head, chain.IndexFromFloor, c.hosts[1:])
	c.awaitRecovery(c.hosts[1:], c.broadcastTips(1)...)
}

// A new epoch restarts the 2 s after which senders accept, from the Time of its first checkpoint.
func TestNewEpochAwaitsNoElectionTimeout(t *testing.T) {
	t.Parallel()
	const maxDelay = 450 * time.Millisecond
	for _, count := range []int{4, 6} {
		for erasedIndex := range count {
			c := newCluster(t, options{seed: uint64(erasedIndex), directoryCount: count})
			c.awaitReplicated(3*time.Second, c.runLoad(time.Second)...)
			erased := c.hosts[erasedIndex]
			c.crashHost(erased)
			erased.storage = memorylog.NewDirectoryStorage(newKey("erased"))
			c.startHost(erased)
			c.signEpoch(c.head, chain.IndexInherited, c.hosts)
			c.runUntil(time.Second, "the epoch", func() bool { return erased.Inbox.Chain.Epoch() == c.epoch })
			arrivedAt := clock.Network(c.now)
			c.awaitProgress(3 * time.Second)
			if delay := c.head.Time.Sub(arrivedAt); delay >= maxDelay {
				t.Errorf("with directory %d of %d erased, the first Time is %v after the epoch; expected under %v", erasedIndex, count, delay, maxDelay)
			}
		}
	}
}

func TestDirectoryThatCannotWriteStillServesItsIndex(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 5})
	c.awaitReplicated(3*time.Second, c.runLoad(time.Second)...)
	c.hosts[0].syncDelay = time.Hour
	pending := c.runLoad(3 * time.Second)
	c.signEpoch(c.head, chain.IndexInherited, c.hosts[1:])
	c.awaitRecovery(c.hosts[1:], pending...)
}
