package directory_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/seedtest"
)

// repeatEvent runs event at every interval until the test ends.
func (c *cluster) repeatEvent(interval time.Duration, event func()) {
	c.scheduleEvent(interval, func() {
		event()
		c.repeatEvent(interval, event)
	})
}

// newCorruptLeader returns a cluster whose leader takes no proposals.
func newCorruptLeader(t *testing.T, directoryCount int) (c *cluster, leader *host, others []*host) {
	c = newCluster(t, options{directoryCount: directoryCount})
	c.runFor(3 * time.Second)
	leader, others = c.findLeader()
	c.filter = dropMessages(func(_, to *host, payload []byte) bool { return to == leader && directory.IsProposal(payload) })
	return c, leader, others
}

func TestLeaderCannotHideAnOmission(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(c *cluster, leader *host){
		"padding": func(c *cluster, leader *host) {
			c.repeatEvent(125*time.Millisecond, func() {
				if leader.GetStatus().IsLeader && leader.Inbox.CountPooled() < chain.MaxVerdictCount {
					c.poolAt([]*host{leader}, c.signChannel(600, "padding")...)
				}
			})
			c.runFor(time.Second)
		},
		"new terms":                     func(c *cluster, leader *host) { c.repeatEvent(3*time.Second, leader.StartTerm) },
		"new terms before any proposal": func(c *cluster, leader *host) { c.repeatEvent(800*time.Millisecond, leader.StartTerm) },
		"new terms before any seal":     func(c *cluster, leader *host) { c.repeatEvent(100*time.Millisecond, leader.StartTerm) },
	} {
		for _, count := range []int{4, 6} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c, leader, others := newCorruptLeader(t, count)
				startFault(c, leader)
				tip := c.signTip()
				c.poolAt(others, tip)
				t.Logf("%d directories: %v", count, c.awaitReplicated(15*time.Second, tip))
			})
		}
	}
}

// The third follower has no cause for an accusation, and the election needs its vote.
func TestTwoFollowersDeposeALeader(t *testing.T) {
	t.Parallel()
	c, leader, others := newCorruptLeader(t, 4)
	tip := c.signTip()
	c.poolAt(others[:2], tip)
	c.awaitReplicated(10*time.Second, tip)
	c.repeatEvent(200*time.Millisecond, leader.StartTerm)
	height := c.head.Height
	if c.awaitReplicated(2*time.Second, c.runLoad(40*time.Second)...); c.getLongestPause(height) > 2*time.Second {
		t.Errorf("the deposed leader has paused the chain for %v", c.getLongestPause(height))
	}
}

func TestLeaderCannotOmitARegistryChange(t *testing.T) {
	t.Parallel()
	c, leader, others := newCorruptLeader(t, 4)
	c.filter = dropMessages(func(_, to *host, payload []byte) bool { return to == leader && directory.IsRegistryChange(payload) })
	change := chain.SignRegistryChange(c.newSigner(9), chain.RegistryVersion{}, newVersion(1, 1), 0)
	c.repeatEvent(250*time.Millisecond, func() {
		for _, h := range others {
			h.ProposeRegistryChange(c.getInstant(h), change)
		}
	})
	c.runUntil(10*time.Second, "the change", func() bool { return c.head.Registry == change.Next })
}

func TestLeaderCannotFreezeTheTime(t *testing.T) {
	t.Parallel()
	c, leader, others := newCorruptLeader(t, 4)
	c.filter = dropMessages(func(from, to *host, payload []byte) bool {
		return to == leader && from != others[0] && directory.IsReport(payload)
	})
	c.repeatEvent(500*time.Millisecond, func() { leader.AppendSeal(int(others[0].self)) })
	for range 40 {
		if c.runFor(time.Second); clock.Network(c.now).Sub(c.head.Time) > 10*time.Second {
			t.Fatalf("the chain's time is %v old", clock.Network(c.now).Sub(c.head.Time))
		}
	}
}

func TestLeaderCannotSpeedUpTheHeights(t *testing.T) {
	t.Parallel()
	c, leader, _ := newCorruptLeader(t, 4)
	c.repeatEvent(20*time.Millisecond, func() { leader.AppendSeal(0, 1, 2, 3) })
	height := c.head.Height
	tips := c.runLoad(20 * time.Second)
	if count := c.head.Height - height; count > 20*5+chain.MaxUnreplicatedCount+1 {
		t.Errorf("%d checkpoints in 20 s; expected 5 a second, and one burst", count)
	}
	c.awaitReplicated(15*time.Second, tips...)
}

func TestOnlyATokensHolderCanSpendIt(t *testing.T) {
	t.Parallel()
	c, leader, _ := newCorruptLeader(t, 4)
	honest, forged := c.signTip(), c.signTip()
	spent := fasttoken.Scheme{}.Spend(token.Unspent{Seed: [32]byte{1}}, honest.ID())
	c.poolAt([]*host{leader}, honest.WithToken(spent))
	c.awaitReplicated(3*time.Second, honest)
	c.poolAt([]*host{leader}, forged.WithToken(spent))
	c.awaitReplicated(3*time.Second, forged)
	for _, known := range c.checkpoints {
		for _, listing := range known.Listings {
			if (listing.Token != 0) != (listing.ID == honest.ID()) {
				t.Errorf("the listing at height %d has the token prefix %x; expected one only for the holder's message", known.Height, listing.Token)
			}
		}
	}
}

func TestIncompleteAppendsOfAFollowerBlockNoOthers(t *testing.T) {
	t.Parallel()
	c, _, others := newCorruptLeader(t, 4)
	corrupt, termIncrement := others[0], uint64(0)
	c.filter = dropMessages(func(_, to *host, _ []byte) bool { return to == corrupt })
	c.repeatEvent(stepDuration, func() {
		termIncrement++
		c.injectMessages(corrupt, others[1:], corrupt.EncodeIncompleteAppend(termIncrement))
	})
	c.awaitReplicated(3*time.Second, c.broadcastTips(1)...)
}

func TestRepliesToOnePeerAreBounded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	victim, others := c.findLeader()
	payload := strings.Repeat("x", 4000)
	c.poolAt(c.hosts, c.signChannel(50, payload)[1:]...) // These orphans fill the snapshot.
	c.broadcastTips(4096)
	c.runUntil(time.Minute, "a snapshot", victim.HasSnapshot)
	c.awaitReplicated(5*time.Second, c.broadcastTips(1)...)
	c.confirmingShare = 0 // The log keeps the next entries.
	c.poolAt(c.hosts, c.signChannel(16, payload)...)
	c.runFor(2 * time.Second)
	for name, request := range seedtest.IterateMap(victim.EncodeRequests()) {
		replySize := 0
		c.filter = dropMessages(func(_, to *host, payload []byte) bool {
			if to == others[0] && len(payload) > len(request) {
				replySize += len(payload)
			}
			return to == others[0]
		})
		c.injectMessages(others[0], []*host{victim}, slices.Repeat([][]byte{request}, 9000)...)
		if c.runFor(time.Second); replySize < 16<<10 || replySize > 9<<20 {
			t.Errorf("9,000 requests for %s have caused %d bytes; expected a reply, and at most 9 MiB", name, replySize)
		}
	}
}

// The leader has paused its appends to the follower by the time that it returns.
func TestRolledBackFollowerCatchesUpAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(3 * time.Second)
	_, others := c.findLeader()
	victim, backup := others[1], others[1].storage.Clone() // The failure of the monitor would cause an election.
	c.runLoad(3 * time.Second)
	c.crashHost(victim)
	victim.storage = backup
	c.runLoad(6 * time.Second)
	c.startHost(victim)
	end := c.head.Listed.End
	c.runUntil(5*time.Second, "the report of the rollback", func() bool { return victim.GetStatus().WasRolledBack })
	if indexEnd := victim.GetStatus().Index.End; indexEnd < 25 {
		t.Errorf("the directory reports that it has caught up with %d of %d positions", indexEnd, end)
	}
	c.awaitRecovery(c.hosts)
}

func TestFalseCommitIndexIsNoRollback(t *testing.T) {
	t.Parallel()
	c, _, others := newCorruptLeader(t, 4)
	const heartbeatIndex = 2
	c.injectMessages(others[0], others[1:], others[0].EncodeRaftMessage(heartbeatIndex, [5]int{0, 0, 0, 5, 0}, false, nil))
	c.awaitReplicated(5*time.Second, c.runLoad(5*time.Second)...)
	if slices.ContainsFunc(c.hosts, func(h *host) bool { return h.GetStatus().WasRolledBack }) {
		t.Error("a directory reports a rollback")
	}
}

// slowStorage answers each read only at the second attempt, in a later step.
type slowStorage struct {
	directory.Storage
	cluster     *cluster
	requestedAt map[any]clock.Local
}

func (storage slowStorage) checkRead(key any) error {
	if _, exists := storage.requestedAt[key]; !exists {
		storage.requestedAt[key] = storage.cluster.now
	}
	if storage.requestedAt[key] == storage.cluster.now {
		return directory.ErrReadPending
	}
	return nil
}

func (storage slowStorage) FindPositions(key directory.IndexKey) ([]chain.Position, error) {
	if err := storage.checkRead(key); err != nil {
		return nil, err
	}
	return storage.Storage.FindPositions(key)
}

func (storage slowStorage) ReadIndex(span chain.Range) (directory.IndexChunk, error) {
	if err := storage.checkRead(span); err != nil {
		return directory.IndexChunk{}, err
	}
	return storage.Storage.ReadIndex(span)
}

func TestPendingReadsAreNoProblemAndDelayLittle(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4, hostCount: 8})
	channel := c.signChannel(6000, "feed")
	c.poolAt(c.hosts, channel[:3000]...)
	c.awaitReplicated(5*time.Second, channel[:3000]...)
	for _, h := range c.hosts {
		c.restartHost(h)
		h.Storage = slowStorage{h.storage, c, map[any]clock.Local{}}
	}
	c.repeatEvent(stepDuration, func() {
		for _, h := range c.hosts {
			if problem := h.GetStatus().Problem; problem != nil && !errors.Is(problem, directory.ErrIndexMissing) {
				t.Fatalf("directory %d: %v", h.self, problem)
			}
		}
	})
	c.awaitProgress(5 * time.Second)
	c.signEpoch(c.head, chain.IndexInherited, c.hosts[4:])
	c.awaitProgress(5 * time.Second)
	c.poolAt(c.hosts, channel[3000:]...)
	c.awaitReplicated(5*time.Second, channel...)
}

// After a power loss, no relay has the latest checkpoints, and the directories sign them again.
func TestSigningLimitDoesNotDelayAReplay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	var restoreLogs []func()
	for _, h := range c.hosts {
		state := h.log.GetSyncedState()
		restoreLogs = append(restoreLogs, func() { h.log.RollBack(state) })
	}
	c.awaitReplicated(3*time.Second, c.runLoad(20*time.Second)...)
	c.runFor(500 * time.Millisecond)
	height := c.head.Height
	for index, h := range c.hosts {
		c.crashHost(h)
		restoreLogs[index]()
		c.startHost(h)
	}
	for lostHeight, lost := range c.checkpoints {
		c.checkpoints[lostHeight] = certification{lost.Checkpoint, c.now.Add(3 * time.Second)} // Gossip has none until then.
	}
	c.runUntil(2*time.Second, "the earlier head", func() bool { return c.hosts[0].Inbox.Chain.Head().Height >= height })
}
