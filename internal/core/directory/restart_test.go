package directory_test

import (
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
)

// A handover and a new epoch rely on this status.
func TestRestartedDirectoryNeverUnderstatesWhatItHasSigned(t *testing.T) {
	c := newCluster(t, options{directoryCount: 1})
	c.awaitReplicated(5*time.Second, c.runLoad(2*time.Second)...)
	h, signed := c.hosts[0], c.head
	c.restartHost(h)
	for range 200 {
		status := h.GetStatus()
		if !status.IsRestoring && (status.Index.End < signed.Listed.End || status.IsSigning && status.ComputedReplicatedEnd < signed.ReplicatedEnd) {
			t.Fatalf("the status is %+v after the directory has signed %+v", status, signed)
		}
		c.runStep()
	}
	if status := h.GetStatus(); status.IsRestoring || !status.IsSigning {
		t.Errorf("the status is %+v a second after the restart", status)
	}
}

func TestInterruptedTransferOfTheIndexResumes(t *testing.T) {
	t.Parallel()
	const totalCount = 6
	for name, interrupt := range map[string]func(*cluster){
		"restart": func(c *cluster) { c.restartHost(c.hosts[1]) },
		"epoch":   func(c *cluster) { c.signEpoch(c.head, chain.IndexInherited, c.hosts[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, options{directoryCount: 1, hostCount: 2})
			channel := c.signChannel(2, "channel")
			c.poolAt(c.hosts, channel[0])
			tips := c.broadcastTips((totalCount - 1) * 4096)
			c.awaitReplicated(30*time.Second, tips...)
			chunkCount, maxCount := 0, 4
			c.filter = dropMessages(func(_, _ *host, payload []byte) bool {
				if !directory.IsIndexChunk(payload) || chunkCount == maxCount {
					return directory.IsIndexChunk(payload)
				}
				chunkCount++
				return false
			})
			c.signEpoch(c.head, chain.IndexInherited, c.hosts[1:])
			c.runFor(3 * time.Second)
			interrupt(c)
			// The last chunk leads to the stored ones, and is the only one that is fetched twice.
			maxCount = totalCount + 1
			c.poolAt(c.hosts, channel[1])
			c.awaitReplicated(10*time.Second, channel[1])
			if index := c.hosts[1].GetStatus().Index; index != (chain.Range{End: c.head.Listed.End}) {
				t.Errorf("the index covers %v; expected all %d positions", index, c.head.Listed.End)
			}
		})
	}
}

func TestPausedChainReplicatesNothingAfterItsHeadAndResumes(t *testing.T) {
	t.Parallel()
	for _, directoryCount := range []int{1, 4} {
		c := newCluster(t, options{directoryCount: directoryCount})
		c.runLoad(2 * time.Second)
		leader, _ := c.findLeader()
		head, term := c.head, leader.GetTerm()
		for _, h := range c.hosts {
			h.PauseChain(c.now)
		}
		tips := c.runLoad(14 * time.Second)
		if c.head.ReplicatedEnd > head.Listed.End || leader.GetTerm() != term {
			t.Errorf("%d directories have replicated %d positions in term %d; expected at most %d in term %d",
				directoryCount, c.head.ReplicatedEnd, leader.GetTerm(), head.Listed.End, term)
		}
		c.awaitReplicated(10*time.Second, tips...)
	}
}

func TestEpochKeepsAnIndexThatIsCutAtTheFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4, editParameters: setShortHistory})
	channel := c.signChannel(2, "channel")
	c.poolAt(c.hosts, channel[0])
	c.runUntil(40*time.Second, "a floor", func() bool { return c.head.Floor > 0 })
	c.confirmingShare = 0.3
	tips := c.broadcastTips(1)
	c.runFor(3 * time.Second)
	hash, err := c.hosts[1].ReadIndexHash(chain.Range{End: c.head.ReplicatedEnd})
	if hash == nil || c.head.Listed.End != 2 || c.head.ReplicatedEnd != 1 {
		t.Fatalf("the hash is %v, with the error %v, at the head %+v", hash, err, c.head)
	}
	base, last := c.head.CutAtReplicated(*hash), c.head
	// The cluster compares the next checkpoint with the one at the base's height.
	delete(c.positions, tips[0].ID())
	for height := last.ReplicatedHeight + 1; height < last.Height; height++ {
		delete(c.checkpoints, height)
	}
	c.checkpoints[last.Height] = certification{chain.NewCheckpoint(base, nil, nil), c.now.Add(-gossipDelay)}
	c.signEpoch(base, chain.IndexInherited, c.hosts)
	c.confirmingShare = 0.7
	c.poolAt(c.hosts, channel[1])
	c.awaitRecovery(c.hosts, tips[0], channel[1])
}
