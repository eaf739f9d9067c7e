package sim

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A worker takes about shardsPerWorker shards per window, which balances the load.
	shardsPerWorker   = 16
	minPeersPerWorker = 8
	eventsPerBlock    = 16
)

// engine runs peers in parallel, one window of simulated time after another. No
// delay between peers is shorter than a window, so within one they are independent.
type engine struct {
	start, windowLength time.Duration
	// window numbers the current window, which ends at windowEnd.
	window    int64
	windowEnd time.Duration

	peersPerShard int
	shards        []*shard
	workers       []*worker
}

// shard is a range of peers and their future events. One worker at a time runs it.
type shard struct {
	index int
	peers []peer
	// tickTimes holds when each peer's core is due, so that an idle peer is not touched.
	tickTimes      []time.Duration
	eventsByWindow map[int64]*eventBlock
	spareBlocks    *eventBlock
}

// eventBlock is part of a window's bucket. Blocks have one size, so that a distant
// window with few events does not hold on to the memory of a busy one.
type eventBlock struct {
	next   *eventBlock
	count  int
	events [eventsPerBlock]event
}

// worker is the state of one goroutine.
type worker struct {
	engine *engine
	// mailboxes holds the events sent to each shard, by parity of the window of sending.
	mailboxes [2][][]event
	// pending holds the running peer's events of this window, in descending order.
	pending []event
	// firstEvent and nextEvent chain the events of bucket by peer. 0 ends a chain,
	// and other values are an index + 1.
	bucket                []*event
	firstEvent, nextEvent []int32
	arrivalTimes          []time.Duration
	resolved              resolvedMessages
}

// newEngine distributes peers over shards.
func newEngine(peers []peer, start, windowLength time.Duration, workerCount int) *engine {
	workerCount = max(1, min(workerCount, len(peers)/minPeersPerWorker))
	created := &engine{
		start: start, windowLength: windowLength, windowEnd: start,
		peersPerShard: max(minPeersPerWorker/2, len(peers)/(workerCount*shardsPerWorker)),
	}
	for members := range slices.Chunk(peers, created.peersPerShard) {
		added := &shard{
			index: len(created.shards), peers: members, eventsByWindow: map[int64]*eventBlock{},
			tickTimes: slices.Repeat([]time.Duration{never}, len(members)),
		}
		for index := range members {
			members[index].shard = added
		}
		created.shards = append(created.shards, added)
	}
	for range workerCount {
		created.workers = append(created.workers, &worker{
			engine:     created,
			mailboxes:  [2][][]event{make([][]event, len(created.shards)), make([][]event, len(created.shards))},
			firstEvent: make([]int32, created.peersPerShard),
			resolved:   resolvedMessages{},
		})
	}
	return created
}

// runWindow advances every peer through the next window and returns its end.
func (engine *engine) runWindow() time.Duration {
	engine.skipIdleWindows()
	engine.windowEnd += engine.windowLength
	var takenCount atomic.Int64
	runShards := func(running *worker) {
		for index := takenCount.Add(1) - 1; index < int64(len(engine.shards)); index = takenCount.Add(1) - 1 {
			running.runShard(engine.shards[index])
		}
	}
	var group sync.WaitGroup
	for _, running := range engine.workers[1:] {
		group.Go(func() { runShards(running) })
	}
	runShards(engine.workers[0])
	group.Wait()
	engine.window++
	return engine.windowEnd
}

// skipIdleWindows advances to the next event if no process runs, so that an outage of days costs nothing.
func (engine *engine) skipIdleWindows() {
	for _, checked := range engine.shards {
		if slices.Min(checked.tickTimes) != never {
			return
		}
	}
	for _, sender := range engine.workers {
		if slices.ContainsFunc(sender.mailboxes[(engine.window+1)%2], func(mail []event) bool { return len(mail) > 0 }) {
			return
		}
	}
	var windows []int64
	for _, checked := range engine.shards {
		windows = slices.AppendSeq(windows, maps.Keys(checked.eventsByWindow))
	}
	if len(windows) > 0 {
		engine.window = slices.Min(windows)
		engine.windowEnd = engine.start + time.Duration(engine.window)*engine.windowLength
	}
}

// store puts an event into the bucket of its window.
func (engine *engine) store(target *shard, stored *event) {
	window := int64((stored.at - engine.start) / engine.windowLength)
	block := target.eventsByWindow[window]
	if block == nil || block.count == eventsPerBlock {
		added := target.spareBlocks
		if added == nil {
			added = new(eventBlock)
		}
		target.spareBlocks, added.next = added.next, block
		block, target.eventsByWindow[window] = added, added
	}
	block.events[block.count] = *stored
	block.count++
}

// collectMail stores the events that were sent to target in the previous window.
func (engine *engine) collectMail(target *shard) {
	for _, sender := range engine.workers {
		mailbox := &sender.mailboxes[(engine.window+1)%2][target.index]
		if len(*mailbox) == 0 {
			continue
		}
		for index := range *mailbox {
			engine.store(target, &(*mailbox)[index])
		}
		clear(*mailbox)
		*mailbox = (*mailbox)[:0]
	}
}

// runShard processes each peer's events of the window together, so that the
// peer's state is loaded into the cache once.
func (worker *worker) runShard(running *shard) {
	engine := worker.engine
	engine.collectMail(running)
	blocks := running.eventsByWindow[engine.window]
	delete(running.eventsByWindow, engine.window)

	firstPeer := running.index * engine.peersPerShard
	clear(worker.firstEvent)
	worker.bucket, worker.nextEvent = worker.bucket[:0], worker.nextEvent[:0]
	for block := blocks; block != nil; block = block.next {
		for index := range block.count {
			worker.bucket = append(worker.bucket, &block.events[index])
			first := &worker.firstEvent[int(block.events[index].to)-firstPeer]
			worker.nextEvent, *first = append(worker.nextEvent, *first), int32(len(worker.bucket))
		}
	}
	for offset, tickTime := range running.tickTimes {
		if worker.firstEvent[offset] == 0 && tickTime >= engine.windowEnd {
			continue
		}
		for chained := worker.firstEvent[offset]; chained != 0; chained = worker.nextEvent[chained-1] {
			worker.pending = append(worker.pending, *worker.bucket[chained-1])
		}
		slices.SortFunc(worker.pending, compareEventsDescending)
		running.tickTimes[offset] = worker.runPeer(&running.peers[offset])
	}
	for blocks != nil {
		freed := blocks
		blocks = freed.next
		*freed = eventBlock{next: running.spareBlocks}
		running.spareBlocks = freed
	}
}

func compareEventsDescending(a, b event) int { return compareEvents(b, a) }

// runPeer processes the pending events and due ticks, and returns the next tick time.
func (worker *worker) runPeer(running *peer) time.Duration {
	running.worker = worker
	for {
		last := len(worker.pending) - 1
		switch {
		case last >= 0 && worker.pending[last].at <= running.tickTime:
			next := worker.pending[last]
			worker.pending, running.now = worker.pending[:last], next.at
			running.handleEvent(&next)
		case running.tickTime < worker.engine.windowEnd:
			running.now = running.tickTime
			running.tick()
		default:
			return running.tickTime
		}
	}
}

// setTimer schedules an event for the peer itself, at or after its current time.
func (peer *peer) setTimer(at time.Duration, timer event) {
	timer.at, timer.from, timer.to, timer.sequence = at, peer.index, peer.index, peer.takeSequence()
	if timer.kind.isProcessTimer() {
		timer.number = peer.startCount
	}
	if engine := peer.simulation.engine; at >= engine.windowEnd {
		engine.store(peer.shard, &timer)
		return
	}
	index, _ := slices.BinarySearchFunc(peer.worker.pending, timer, compareEventsDescending)
	peer.worker.pending = slices.Insert(peer.worker.pending, index, timer)
}

// postArrival schedules an event for peer arrival.to, at least one window ahead.
func (peer *peer) postArrival(at time.Duration, arrival event) {
	arrival.at, arrival.from, arrival.sequence = at, peer.index, peer.takeSequence()
	engine := peer.worker.engine
	mailbox := &peer.worker.mailboxes[engine.window%2][int(arrival.to)/engine.peersPerShard]
	*mailbox = append(*mailbox, arrival)
}

func (peer *peer) takeSequence() uint64 {
	peer.eventCount++
	return peer.eventCount
}
