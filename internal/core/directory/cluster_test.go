package directory_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	stepDuration = 5 * time.Millisecond
	// gossipDelay is the time in which a checkpoint reaches all relays, and they have synced it.
	gossipDelay = 300 * time.Millisecond
	thinUplink  = 0.001
	startTime   = clock.Local(1_800_000_000 * time.Second)
)

type options struct {
	seed uint64
	// uploadMbitPerSecond is 20 by default. At thinUplink, the leader abbreviates entries at any load.
	uploadMbitPerSecond float64
	// The first hostCount members run an inbox and a Directory, and the first directoryCount form epoch 1.
	directoryCount, hostCount, relayCount int
	editParameters                        func(*roster.Parameters)
	// fillLogs, if not nil, runs before epoch 1, which then imports the first host's log.
	fillLogs func(*cluster)
}

// cluster runs real inboxes and directories in simulated time. Gossip and the other relays are modelled.
// It checks the chain's invariants at every checkpoint.
type cluster struct {
	testing.TB
	rostertest.Network
	random *rand.Rand
	now    clock.Local
	events map[clock.Local][]func()
	hosts  []*host
	epoch  *chain.Epoch

	uploadMbitPerSecond, lossShare float64
	// confirmingShare of the relays answer the poll with the height that gossip has given them.
	confirmingShare float64
	saturatedShare  float64
	// editReply, if not nil, changes each relay's answer to the poll.
	editReply func(*wire.ProbeReply)
	// filter, if not nil, returns the payload to deliver in place of a directory's message, or nil.
	filter            func(from, to *host, payload []byte) []byte
	allowsRaftFailure bool
	// maxInflightSize bounds the bytes on a link. It is the transport's backlog by default, although a link also has bytes on the wire.
	maxInflightSize int
	hastensExpiry   bool

	checkpoints          map[chain.Height]certification
	head                 chain.Header
	positions            map[message.ID]chain.Position
	bodies               map[message.Fingerprint]*message.Message
	signatures           map[signatureKey]chain.Signature
	trace                hash.Hash
	sentSize, probeCount int
}

type signatureKey struct {
	epoch  chain.EpochID
	height chain.Height
	member roster.Index
}

type certification struct {
	*chain.Checkpoint
	at clock.Local
}

type host struct {
	*directory.Directory // nil while the process is down
	Inbox                *inbox.Inbox
	self                 roster.Index
	log                  *memorylog.Log
	storage              *memorylog.DirectoryStorage
	peers                []roster.Index
	inflightSizes        map[*host]int
	// backlog has the events that have arrived while isPaused.
	backlog                                     []func()
	isPaused, isCutOff, isSyncing, isLogHanging bool
	syncDelay, clockOffset                      time.Duration
}

func newKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// newCluster returns a cluster that has signed its first checkpoint.
func newCluster(t testing.TB, config options) *cluster {
	t.Helper()
	c := &cluster{
		TB: t, random: rand.New(rand.NewPCG(config.seed, 0)), now: startTime, events: map[clock.Local][]func(){}, confirmingShare: 0.7,
		uploadMbitPerSecond: cmp.Or(config.uploadMbitPerSecond, 20),
		checkpoints:         map[chain.Height]certification{}, positions: map[message.ID]chain.Position{},
		bodies: map[message.Fingerprint]*message.Message{}, signatures: map[signatureKey]chain.Signature{}, trace: sha256.New(),
	}
	c.Network = rostertest.NewNetwork(t, max(config.relayCount, 20), func(parameters *roster.Parameters, members []roster.Member) {
		if members[0].IsDirectory = true; config.editParameters != nil {
			config.editParameters(parameters)
		}
	})
	for index := range roster.Index(max(config.hostCount, config.directoryCount)) {
		added := &host{
			self: index, log: memorylog.New(message.Salt(c.random.Uint64())), storage: memorylog.NewDirectoryStorage(newKey(fmt.Sprint(index))),
			syncDelay: 10 * time.Millisecond, inflightSizes: map[*host]int{},
		}
		c.hosts = append(c.hosts, added)
		c.startHost(added)
	}
	if config.fillLogs != nil {
		config.fillLogs(c)
	}
	c.signEpoch(chain.Header{Import: chain.Import{IsOpen: config.fillLogs != nil}}, chain.IndexInherited, c.hosts[:config.directoryCount])
	c.awaitProgress(5 * time.Second)
	return c
}

func (c *cluster) signEpoch(base chain.Header, source chain.IndexSource, appointed []*host) {
	var directories []chain.Directory
	for _, h := range appointed {
		directories = append(directories, chain.Directory{Member: h.self, Key: chain.DirectoryKey(h.storage.GetKey()[ed25519.SeedSize:])})
	}
	var err error
	if c.epoch, err = chain.SignEpoch(c.Operator, 0, c.epoch, base, source, directories); err != nil {
		c.Fatal(err)
	}
	for ; c.head.Height > base.Height; c.head.Height-- {
		for _, listing := range c.checkpoints[c.head.Height].Listings {
			delete(c.positions, listing.ID)
		}
		delete(c.checkpoints, c.head.Height)
	}
	c.head = base
}

func (c *cluster) startHost(h *host) {
	h.peers, h.isSyncing = nil, false
	h.Inbox = inbox.New(inbox.Config{Roster: c.Roster, Self: h.self, Log: h.log, Counters: &counter.Set{}})
	h.Directory = directory.New(directory.Config{
		UploadMbitPerSecond: c.uploadMbitPerSecond,
		Inbox:               directory.ViewInbox(h.Inbox),
		Storage:             h.storage, Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Output: &wire.Output{},
		GetFloodReport:   func() wire.FloodReport { return 0 },
		IsSigningBitmaps: func(clock.Instant, roster.Index) bool { return false },
		IsFaultyMonitor:  func(clock.Instant, roster.Index) bool { return false },
		IsTokenBound:     fasttoken.Scheme{}.IsBound,
		SetPeers:         func(peers []roster.Index) { h.peers = peers },
		Send:             func(peer roster.Index, payload []byte) bool { return c.sendMessage(h, c.hosts[peer], payload) },
	})
	if c.hastensExpiry {
		h.HastenExpiry()
	}
}

// crashHost loses a random suffix of the unsynced writes.
func (c *cluster) crashHost(h *host) {
	h.Directory, h.backlog, h.isPaused = nil, nil, false
	h.log.Crash(0)
	h.storage.Crash(c.random.IntN(int(h.storage.CountWritten()-h.storage.CountSynced()) + 1))
}

func (c *cluster) restartHost(h *host) {
	c.crashHost(h)
	c.startHost(h)
}

func (c *cluster) getInstant(h *host) clock.Instant {
	return clock.Instant{Local: c.now, Network: clock.Network(c.now.Add(h.clockOffset))}
}

func (c *cluster) scheduleEvent(delay time.Duration, event func()) {
	at := c.now.Add(max(delay.Round(stepDuration), stepDuration))
	c.events[at] = append(c.events[at], event)
}

// scheduleInput runs event if the host's present process is still running then.
func (c *cluster) scheduleInput(h *host, delay time.Duration, event func()) {
	process := h.Directory
	c.scheduleEvent(delay, func() {
		switch {
		case h.Directory != process:
		case h.isPaused:
			h.backlog = append(h.backlog, event)
		default:
			event()
		}
	})
}

// getDelay returns a one-way delay of 15 to 80 ms.
func getDelay(a, b roster.Index) time.Duration {
	return time.Duration(15+(a+b+a*b)*11%14*5) * time.Millisecond
}

func (c *cluster) recordSignature(epoch chain.EpochID, height chain.Height, member roster.Index, signature chain.Signature) {
	key := signatureKey{epoch, height, member}
	if earlier, exists := c.signatures[key]; exists && earlier != signature {
		c.Fatalf("directory %d has signed two checkpoints of height %d", member, height)
	}
	c.signatures[key] = signature
}

func (c *cluster) sendMessage(from, to *host, payload []byte) bool {
	if height, signature, isSignature := directory.ParseSignature(payload); isSignature {
		c.recordSignature(from.Inbox.Chain.Epoch().ID(), height, from.self, signature)
	}
	if to.Directory == nil || from.isCutOff || to.isCutOff || !slices.Contains(to.peers, from.self) {
		return false
	}
	if c.filter != nil {
		payload = c.filter(from, to, payload)
	}
	if payload == nil || c.random.Float64() < c.lossShare {
		return true
	}
	c.trace.Write(payload)
	c.sentSize += len(payload)
	if from.inflightSizes[to] += len(payload); from.inflightSizes[to] > cmp.Or(c.maxInflightSize, 1<<20) || len(payload) > wire.MaxDirectoryMessageSize {
		c.Fatalf("a message of %d bytes makes %d in flight", len(payload), from.inflightSizes[to])
	}
	delay := getDelay(from.self, to.self)
	c.scheduleEvent(delay, func() { from.inflightSizes[to] -= len(payload) })
	c.scheduleInput(to, delay, func() { to.HandleMessage(c.getInstant(to), from.self, payload) })
	return true
}

func (c *cluster) runStep() {
	c.now = c.now.Add(stepDuration)
	for _, h := range c.hosts {
		for ; !h.isPaused && len(h.backlog) > 0; h.backlog = h.backlog[1:] {
			h.backlog[0]()
		}
	}
	for _, event := range c.events[c.now] {
		event()
	}
	delete(c.events, c.now)
	for _, h := range c.hosts {
		if h.Directory != nil && !h.isPaused {
			c.stepHost(h)
		}
	}
}

func (c *cluster) stepHost(h *host) {
	isNodeTick := time.Duration(c.now)%(100*time.Millisecond) == 0
	if isNodeTick {
		h.Inbox.Tick(c.getInstant(h), true)
		if !h.isLogHanging {
			h.log.Sync()
		}
		if !h.isCutOff {
			c.gossipTo(h)
		}
	}
	if isNodeTick || c.now >= h.NextTick() {
		if h.Tick(c.getInstant(h), true); h.NextTick() <= c.now {
			c.Fatalf("directory %d is due again right after its Tick", h.self)
		}
		if problem := h.GetStatus().Problem; problem != nil && !c.allowsRaftFailure && strings.Contains(problem.Error(), "raft") {
			c.Fatalf("directory %d: %v", h.self, problem)
		}
	}
	if writtenCount := h.storage.CountWritten(); !h.isSyncing && writtenCount > h.storage.CountSynced() {
		h.isSyncing = true
		c.scheduleInput(h, h.syncDelay, func() { h.isSyncing = false; h.storage.SyncTo(writtenCount) })
	}
	for _, sent := range h.Output.Take().Packets {
		c.answerProbe(h, sent.To, sent.Packet.Probe.Nonce)
	}
	for _, checkpoint := range h.Inbox.Chain.ListRecent(max(c.head.Height, 4) - 4) {
		c.recordCheckpoint(checkpoint)
	}
}

func (c *cluster) answerProbe(h *host, relay roster.Index, nonce uint64) {
	c.probeCount++
	if h.isCutOff || float64(relay) >= c.confirmingShare*float64(c.Roster.RelayCount()) || c.random.Float64() < c.lossShare {
		return
	}
	delay := getDelay(h.self, relay)
	reply := &wire.ProbeReply{Nonce: nonce, Epoch: c.epoch.Digest(), SyncedHeight: c.getGossipedHeight(c.now.Add(delay))}
	if float64(relay) < c.saturatedShare*float64(c.Roster.RelayCount()) {
		reply.Flood = wire.ReportSaturated
	}
	if c.editReply != nil {
		c.editReply(reply)
	}
	c.scheduleInput(h, 2*delay, func() { h.HandleProbeReply(relay, reply) })
}

func (c *cluster) getGossipedHeight(at clock.Local) chain.Height {
	height := c.head.Height
	for height > 0 && (c.checkpoints[height].Checkpoint == nil || at.Sub(c.checkpoints[height].at) < gossipDelay) {
		height--
	}
	return height
}

// gossipTo gives a host the epoch, the checkpoints and the listed messages that it lacks.
func (c *cluster) gossipTo(h *host) {
	now, follower := c.getInstant(h), h.Inbox.Chain
	h.Inbox.HandleEpoch(now, c.epoch)
	var position chain.Position
	for height, last := chain.Height(1), c.getGossipedHeight(c.now); height <= last; height++ {
		known := c.checkpoints[height].Checkpoint
		if known == nil {
			// It had its quorum only after a later one, and so was never a head.
			if stored, _ := follower.ReadCheckpoint(position); stored != nil {
				c.recordCheckpoint(stored)
			}
			continue
		}
		if position = known.Listed.End; height > follower.Head().Height || !follower.FindUnstored(known.Listed.First).Intersect(known.Listed).IsEmpty() {
			if err := h.Inbox.HandleCheckpoint(now, known); err != nil {
				c.Fatal(err)
			}
		}
	}
	for priority := range inbox.PriorityCount {
		for _, fingerprint := range slices.Collect(h.Inbox.ListMissing(priority, chain.Range{End: c.head.ReplicatedEnd})) {
			if body := c.bodies[fingerprint]; body != nil {
				h.Inbox.AddListed(now, body)
			}
		}
	}
}

func (c *cluster) recordCheckpoint(added *chain.Checkpoint) {
	if added.Epoch != c.epoch.ID() {
		return
	}
	if known, exists := c.checkpoints[added.Height]; exists {
		if known.Hash() != added.Hash() {
			c.Fatalf("two valid checkpoints have height %d", added.Height)
		}
		return
	}
	c.checkpoints[added.Height] = certification{added, c.now}
	for _, signature := range added.Signatures {
		c.recordSignature(added.Epoch, added.Height, c.epoch.GetTerm().Directories[signature.Signer].Member, signature)
	}
	if previous, exists := c.checkpoints[added.Height-1]; exists && (added.Previous != previous.Hash() || added.Listed.First != previous.Listed.End ||
		added.Time < previous.Time || added.Floor < previous.Floor || added.ReplicatedHeight < previous.ReplicatedHeight) {
		c.Fatalf("header %+v does not continue %+v", added.Header, previous.Header)
	}
	if replicated, exists := c.checkpoints[added.ReplicatedHeight]; added.ReplicatedHeight > c.getGossipedHeight(c.now) || exists && replicated.Listed.End != added.ReplicatedEnd {
		c.Fatalf("checkpoint %d has a false replicated height %d or end %d", added.Height, added.ReplicatedHeight, added.ReplicatedEnd)
	}
	if added.Time > clock.Network(c.now) {
		c.Fatalf("checkpoint %d is %v in the future", added.Height, added.Time.Sub(clock.Network(c.now)))
	}
	for offset, listing := range added.Listings {
		if position, exists := c.positions[listing.ID]; exists {
			c.Fatalf("checkpoint %d lists the message at position %d again", added.Height, position)
		}
		c.positions[listing.ID] = added.Listed.First + chain.Position(offset)
	}
	if added.Height > c.head.Height {
		c.head = added.Header
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; {
		c.runStep()
	}
}

// runUntil returns the time after which isReached holds.
func (c *cluster) runUntil(timeout time.Duration, condition string, isReached func() bool) time.Duration {
	c.Helper()
	start := c.now
	for ; !isReached(); c.runStep() {
		if c.now.Sub(start) > timeout {
			for _, h := range c.hosts {
				if h.Directory != nil {
					c.Logf("host %d: %+v, %+v, %d missing", h.self, h.GetStatus(), h.GetTableSizes(), h.Inbox.CountMissing())
				}
			}
			c.Fatalf("expected %s within %v; the height is %d, of which %d is replicated", condition, timeout, c.head.Height, c.head.ReplicatedHeight)
		}
	}
	return c.now.Sub(start)
}

func (c *cluster) awaitProgress(timeout time.Duration) time.Duration {
	c.Helper()
	height := c.head.Height
	return c.runUntil(timeout, "a new checkpoint", func() bool { return c.head.Height > height })
}

func (c *cluster) isReplicated(tip *message.Message) bool {
	position, isListed := c.positions[tip.ID()]
	return isListed && position < c.head.ReplicatedEnd
}

func (c *cluster) awaitReplicated(timeout time.Duration, tips ...*message.Message) time.Duration {
	c.Helper()
	return c.runUntil(timeout, "the replication of all messages", func() bool {
		for len(tips) > 0 && c.isReplicated(tips[0]) {
			tips = tips[1:]
		}
		return len(tips) == 0
	})
}

// awaitSignature waits until a host has signed a new checkpoint of the chain.
func (c *cluster) awaitSignature(timeout time.Duration, h *host) {
	c.Helper()
	height := c.head.Height
	c.runUntil(timeout, fmt.Sprint("a signature of directory ", h.self), func() bool {
		signature, exists := c.signatures[signatureKey{c.epoch.ID(), c.head.Height, h.self}]
		return exists && c.head.Height > height && c.epoch.GetTerm().VerifySignature(c.Roster.NetworkID(), c.head.ComputeHash(), signature)
	})
}

func (c *cluster) signChannel(length int, payload string) (tips []*message.Message) {
	channel := messagetest.NewChannel(c.Roster.NetworkID(), fmt.Sprint(len(c.bodies)))
	for range length {
		tip := channel.Sign(message.GetHour(clock.Network(c.now)), payload)
		c.bodies[tip.Fingerprint()], tips = tip, append(tips, tip)
	}
	return tips
}

func (c *cluster) signTip() *message.Message { return c.signChannel(1, "tip")[0] }

func (c *cluster) poolAt(hosts []*host, tips ...*message.Message) {
	for _, h := range hosts {
		for _, tip := range tips {
			if h.Directory != nil && !h.isPaused && !h.isCutOff {
				h.Inbox.Add(c.getInstant(h), tip)
			}
		}
	}
}

// broadcastTips pools count new tips at every host.
func (c *cluster) broadcastTips(count int) (tips []*message.Message) {
	for range count {
		tips = append(tips, c.signTip())
	}
	c.poolAt(c.hosts, tips...)
	return tips
}

// runLoad broadcasts ten tips a second.
func (c *cluster) runLoad(duration time.Duration) (tips []*message.Message) {
	for end := c.now.Add(duration); c.now < end; c.runFor(100 * time.Millisecond) {
		tips = append(tips, c.broadcastTips(1)...)
	}
	return tips
}

// findLeader returns the running leader, and all other hosts.
func (c *cluster) findLeader() (leader *host, others []*host) {
	c.Helper()
	index := -1
	c.runUntil(10*time.Second, "a leader", func() bool {
		index = slices.IndexFunc(c.hosts, func(h *host) bool { return h.Directory != nil && !h.isPaused && !h.isCutOff && h.GetStatus().IsLeader })
		return index >= 0
	})
	return c.hosts[index], slices.Delete(slices.Clone(c.hosts), index, index+1)
}

// getLongestPause returns the longest interval between two checkpoints from height on, or since the last.
func (c *cluster) getLongestPause(height chain.Height) (longest time.Duration) {
	previousAt := c.checkpoints[height].at
	for ; height <= c.head.Height; height++ {
		if known, exists := c.checkpoints[height]; exists {
			longest, previousAt = max(longest, known.at.Sub(previousAt)), known.at
		}
	}
	return max(longest, c.now.Sub(previousAt))
}
