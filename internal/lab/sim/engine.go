package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A worker takes about shardsPerWorker shards per window, which balances the load.
	shardsPerWorker   = 16
	minPeersPerWorker = 8
)

// engine runs peers in parallel, one window of simulated time after another. The delay between two peers is at least
// the length of a window plus the slack of each. So a peer may leave an event until its slack before the end of the
// window, and then run until its slack after that end: no event that is sent in the window can arrive earlier. That
// gives each visit to a peer, which starts with a cold cache, more events.
type engine struct {
	start, windowLength time.Duration
	// windowEnd is that of the current window, and parity alternates between windows.
	windowEnd time.Duration
	parity    int
	// barrierAt is the end of the next window at which all peers have the same time.
	barrierAt time.Duration

	peers []peer
	// timings is indexed like peers, and apart from them so that an idle peer is not touched.
	timings []timing
	// A shard is a range of peers that one worker at a time runs.
	peersPerShard, shardCount int
	workers                   []*worker
}

// timing decides when a peer runs.
type timing struct {
	// dueAt is the time of the peer's next event or tick.
	dueAt, slack time.Duration
	queue        eventQueue
}

// worker is the state of one goroutine.
type worker struct {
	engine *engine
	// mailboxes holds the events sent to each shard, by parity of the window of sending.
	mailboxes    [2][][]event
	current      event
	arrivalTimes []time.Duration
	resolved     resolvedMessages
}

// newEngine returns an engine whose peers have no slack.
func newEngine(peers []peer, start, windowLength time.Duration, workerCount int) *engine {
	workerCount = max(1, min(workerCount, len(peers)/minPeersPerWorker))
	created := &engine{
		start: start, windowLength: windowLength, windowEnd: start,
		peers: peers, timings: slices.Repeat([]timing{{dueAt: never}}, len(peers)), peersPerShard: len(peers),
	}
	if workerCount > 1 {
		created.peersPerShard = max(minPeersPerWorker/2, len(peers)/(workerCount*shardsPerWorker))
	}
	created.shardCount = divideUp(len(peers), created.peersPerShard)
	for index := range peers {
		peers[index].timing = &created.timings[index]
	}
	for range workerCount {
		created.workers = append(created.workers, &worker{
			engine:    created,
			mailboxes: [2][][]event{make([][]event, created.shardCount), make([][]event, created.shardCount)},
			resolved:  resolvedMessages{},
		})
	}
	return created
}

// runWindow runs the next window and returns its end. Peers without slack are then at that time. If it is not before
// barrierAt, so are all others. barrierAt must not fall until it is reached.
func (engine *engine) runWindow(barrierAt time.Duration) time.Duration {
	engine.skipIdleWindows()
	engine.windowEnd += engine.windowLength
	engine.barrierAt = max(engine.getWindowStart(barrierAt-1)+engine.windowLength, engine.windowEnd)
	var takenCount atomic.Int64
	runShards := func(running *worker) {
		for index := int(takenCount.Add(1) - 1); index < engine.shardCount; index = int(takenCount.Add(1) - 1) {
			running.runShard(index)
		}
	}
	var group sync.WaitGroup
	for _, running := range engine.workers[1:] {
		group.Go(func() { runShards(running) })
	}
	runShards(engine.workers[0])
	group.Wait()
	engine.parity ^= 1
	return engine.windowEnd
}

// getWindowStart returns the start of the window that contains at, or of the first.
func (engine *engine) getWindowStart(at time.Duration) time.Duration {
	return engine.start + max(at-engine.start, 0)/engine.windowLength*engine.windowLength
}

// skipIdleWindows advances to the next event if no process runs, so that an outage of days costs nothing.
func (engine *engine) skipIdleWindows() {
	dueAt := never
	for index := range engine.peers {
		if engine.peers[index].tickTime != never {
			return
		}
		dueAt = min(dueAt, engine.timings[index].dueAt)
	}
	for _, sender := range engine.workers {
		if slices.ContainsFunc(sender.mailboxes[engine.parity^1], func(mail []event) bool { return len(mail) > 0 }) {
			return
		}
	}
	if dueAt != never {
		engine.windowEnd = max(engine.windowEnd, engine.getWindowStart(dueAt))
	}
}

// addEvent queues an event for the peer of timing.
func (timing *timing) addEvent(added *event) {
	timing.queue.push(added)
	timing.dueAt = min(timing.dueAt, added.at)
}

// collectMail queues the events that were sent to a shard in the previous window.
func (engine *engine) collectMail(shardIndex int) {
	for _, sender := range engine.workers {
		mailbox := &sender.mailboxes[engine.parity^1][shardIndex]
		if len(*mailbox) == 0 {
			continue
		}
		for index := range *mailbox {
			mail := &(*mailbox)[index]
			engine.timings[mail.to].addEvent(mail)
		}
		clear(*mailbox)
		*mailbox = (*mailbox)[:0]
	}
}

// runShard runs those peers of a shard that cannot wait for the next window.
func (worker *worker) runShard(shardIndex int) {
	engine := worker.engine
	engine.collectMail(shardIndex)
	first, isBarrier := shardIndex*engine.peersPerShard, engine.windowEnd == engine.barrierAt
	for index := first; index < min(first+engine.peersPerShard, len(engine.peers)); index++ {
		if timing := &engine.timings[index]; timing.dueAt < engine.windowEnd-timing.slack || isBarrier && timing.dueAt < engine.windowEnd {
			timing.dueAt = worker.runPeer(&engine.peers[index], min(engine.windowEnd+timing.slack, engine.barrierAt))
		}
	}
}

// runPeer processes the events and ticks before end, and returns the time of the next one.
func (worker *worker) runPeer(running *peer, end time.Duration) time.Duration {
	running.worker = worker
	for queue := &running.timing.queue; ; {
		switch eventTime := queue.getNextTime(); {
		case min(eventTime, running.tickTime) >= end:
			return min(eventTime, running.tickTime)
		case eventTime <= running.tickTime:
			queue.pop(&worker.current)
			running.now = eventTime
			running.handleEvent(&worker.current)
		default:
			running.now = running.tickTime
			running.tick()
		}
	}
}

// setTimer schedules an event for the peer itself, at or after its current time.
func (peer *peer) setTimer(at time.Duration, timer event) {
	timer.at, timer.from, timer.to, timer.sequence = at, peer.index, peer.index, peer.takeSequence()
	if timer.kind.isProcessTimer() {
		timer.number = peer.startCount
	}
	peer.timing.addEvent(&timer)
}

// postArrival schedules an event for peer arrival.to, at least the delay of their path ahead.
func (peer *peer) postArrival(at time.Duration, arrival event) {
	arrival.at, arrival.from, arrival.sequence = at, peer.index, peer.takeSequence()
	engine := peer.worker.engine
	mailbox := &peer.worker.mailboxes[engine.parity][int(arrival.to)/engine.peersPerShard]
	*mailbox = append(*mailbox, arrival)
}

func (peer *peer) takeSequence() uint64 {
	peer.eventCount++
	return peer.eventCount
}
