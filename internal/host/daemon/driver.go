package daemon

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"treecast/internal/core/gossip"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
)

const (
	// Input waits in the sockets for at most activePollInterval while messages or checkpoints are
	// spreading, which adds 1.5 times that to each hop of gossip. A longer interval
	// saves wake-ups (journal/node-cost.md).
	activePollInterval = 25 * time.Millisecond
	// idlePollInterval applies from activeDuration after the last offer or request.
	idlePollInterval = 50 * time.Millisecond
	activeDuration   = 500 * time.Millisecond
	// directoryPollInterval applies for activeDuration after this node has sent a directory message. A
	// checkpoint takes five of them in sequence, and only the few directories pay for the wake-ups.
	directoryPollInterval = 5 * time.Millisecond
	// maxTickDelay is how long another tick waits for one that sends cells. Gossip refills the uplink that long before it falls idle.
	maxTickDelay = 5 * time.Millisecond
	// maxBackdating is how much earlier than the true time input may be dated. A relay
	// that is delayed by less can still forward its batch within the next slot.
	maxBackdating = 200 * time.Millisecond
	// paddedTickDuration is the least duration of a tick that builds trees. That takes 0.4 ms, and 15 µs
	// more with a tip, which a neighbor could time by whatever leaves next (journal/sender-timing.md).
	paddedTickDuration = 2 * time.Millisecond
)

// network is a transport.Transport. No method blocks.
type network interface {
	Receive(handler transport.Handler) (maxWait time.Duration)
	ReceivePackets(handler transport.Handler) (maxWait time.Duration)
	Flush()
	SendPacket(to roster.Index, packet wire.Packet)
	SendFrame(link wire.LinkID, frame *wire.Frame)
	CloseLink(link wire.LinkID)
	Dial(peer roster.Index)
	SetRoster(members *roster.Roster)
	ChangePort()
}

// driver runs the core and the network under one mutex. One goroutine polls the
// network and calls Tick; the API and the disk run their events on their own.
type driver struct {
	network network
	clock   localClock
	// sleep is that of runLoop.
	sleep func(time.Duration)
	// timers run at the end of each poll, so that a commit has all that it has read.
	timers *wait.PolledTimers
	// These never block, because the core has at most one of each outstanding.
	outboxWrites chan *outbox.Snapshot
	rosterChunks chan *gossip.RosterChunk
	// mixedHeaders drops a batch if it is full, because the disk hangs.
	mixedHeaders chan []relay.HeaderPrefix
	// requestRestart ends the daemon's present run. It may be called more than once.
	requestRestart func()
	// observeReceipt, if not nil, gets each change of a broadcast's state before any client does. It must not block.
	observeReceipt func(outbox.Receipt)

	mutex sync.Mutex
	core  node.Core
	// roster is the one in force.
	roster                            *roster.Roster
	activeUntil, directoryActiveUntil clock.Local
	// The latest read of the links ended at linksReadAt. receiveDuration is the longest of the recent ones.
	linksReadAt     clock.Local
	receiveDuration time.Duration
	// idleUntil is the planned end of the loop's latest sleep.
	idleUntil clock.Local
	// wallLead is how far the wall clock was ahead of local time at the last event.
	wallLead time.Duration
	// now is the time of the latest event.
	now      clock.Local
	watchers receiptWatchers
	// closureWatchers has a buffered channel for each closure without a result.
	closureWatchers map[outbox.ClosureID]chan<- outbox.Closure
}

func newDriver(core node.Core, network network, local localClock) *driver {
	return &driver{
		network:      network,
		clock:        local,
		sleep:        time.Sleep,
		timers:       &wait.PolledTimers{},
		outboxWrites: make(chan *outbox.Snapshot, 1),
		rosterChunks: make(chan *gossip.RosterChunk, 1),
		mixedHeaders: make(chan []relay.HeaderPrefix, headerQueueCapacity),
		core:         core,
		watchers:     receiptWatchers{},

		closureWatchers: map[outbox.ClosureID]chan<- outbox.Closure{},
	}
}

// runEvent calls event with exclusive access to the core, and carries out the
// resulting actions.
func (driver *driver) runEvent(event func(now clock.Local)) {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	driver.runEventLocked(event)
}

func (driver *driver) runEventLocked(event func(now clock.Local)) {
	driver.now = driver.clock.readTime()
	driver.reportWallClockStep(driver.now)
	event(driver.now)
	driver.applyActions()
	driver.network.Flush()
}

func (driver *driver) applyActions() {
	actions := driver.core.TakeActions()
	if actions.HasBuiltTrees { // Only a tick builds them, so this is the goroutine of runLoop.
		driver.sleep(driver.now.Add(paddedTickDuration).Sub(driver.clock.readTime()))
	}
	if actions.Roster != nil {
		driver.roster = actions.Roster
		driver.network.SetRoster(actions.Roster)
	}
	if actions.NeedsNewPort {
		driver.network.ChangePort()
	}
	if actions.NeedsRestart {
		driver.requestRestart()
	}
	if actions.RosterChunk != nil {
		driver.rosterChunks <- actions.RosterChunk
	}
	if len(actions.MixedHeaders) > 0 {
		select {
		case driver.mixedHeaders <- actions.MixedHeaders:
		default:
		}
	}
	for _, packet := range actions.Packets {
		driver.network.SendPacket(packet.To, packet.Packet)
	}
	for _, frame := range actions.Frames {
		driver.network.SendFrame(frame.Link, frame.Frame)
		if len(frame.Frame.DirectoryMessage) > 0 {
			driver.directoryActiveUntil = driver.now.Add(activeDuration)
		}
		if hasRequest(frame.Frame) {
			driver.activeUntil = driver.now.Add(activeDuration)
		}
	}
	for _, link := range actions.Closes {
		driver.network.CloseLink(link)
	}
	for _, peer := range actions.Dials {
		driver.network.Dial(peer)
	}
	if actions.OutboxWrite != nil {
		driver.outboxWrites <- actions.OutboxWrite
	}
	for _, receipt := range actions.Receipts {
		if driver.observeReceipt != nil {
			driver.observeReceipt(receipt)
		}
		driver.watchers.publish(receipt)
	}
	for _, closure := range actions.Closures {
		driver.closureWatchers[closure.ID] <- closure
		delete(driver.closureWatchers, closure.ID)
	}
}

// runLoop polls until ctx ends. sleep may return early.
func (driver *driver) runLoop(ctx context.Context, sleep func(time.Duration)) {
	for driver.sleep = sleep; ctx.Err() == nil; {
		sleep(driver.poll().Sub(driver.clock.readTime()))
	}
}

// poll passes the input to the core, calls Tick if it is due, and returns when to
// poll again. Cells come before the links (journal/node-cost.md).
func (driver *driver) poll() clock.Local {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	start := driver.clock.readTime()
	driver.dateInput(start)
	driver.reportWallClockStep(start)
	maxWait := time.Duration(math.MaxInt64)
	if driver.yieldsToCells(start) {
		maxWait = driver.tickIfDue()
	}
	if now := driver.clock.readTime(); !driver.yieldsToCells(now) {
		maxWait = min(maxWait, driver.network.Receive(driver))
		driver.linksReadAt = driver.clock.readTime()
		driver.receiveDuration = max(min(driver.linksReadAt.Sub(now), maxBackdating), driver.receiveDuration*3/4)
		maxWait = min(maxWait, driver.tickIfDue())
	}
	interval := idlePollInterval
	if start < driver.directoryActiveUntil {
		interval = directoryPollInterval
	} else if start < driver.activeUntil {
		interval = activePollInterval
	}
	timerDelay := driver.timers.RunDue()
	end := driver.clock.readTime()
	dueAt := min(driver.mergeWakeUps(start.Add(interval), interval), start.Add(min(maxWait, time.Second)), end.Add(min(timerDelay, time.Second)))
	driver.core.RecordBusyPeriod(end.Sub(min(cmp.Or(driver.idleUntil, start), start)))
	driver.idleUntil = max(dueAt, end)
	return dueAt
}

// mergeWakeUps returns when to poll, which is due at pollAt, or to tick. Each may wait a little for the next, except a tick for cells.
func (driver *driver) mergeWakeUps(pollAt clock.Local, interval time.Duration) clock.Local {
	tickAt := driver.core.NextTick()
	if tickAt > pollAt.Add(interval/3) {
		return pollAt
	}
	if cellsAt := driver.core.NextCellTick(); cellsAt <= tickAt.Add(maxTickDelay) {
		return max(cellsAt, tickAt)
	}
	return tickAt
}

// yieldsToCells reports whether reading the links at now would probably delay cells. On a saturated host, a
// round's gossip takes a node tens of milliseconds. After a longer stall the links come first, so that no timeout precedes their frames.
func (driver *driver) yieldsToCells(now clock.Local) bool {
	return now.Sub(driver.linksReadAt) < maxBackdating && driver.core.NextCellTick() <= now.Add(driver.receiveDuration)
}

// tickIfDue sends all output, and returns the longest time until the next poll.
func (driver *driver) tickIfDue() (maxWait time.Duration) {
	defer driver.network.Flush()
	now := driver.clock.readTime()
	if now < driver.core.NextTick() {
		return math.MaxInt64
	}
	// Tick may close a batch whose last cells have just arrived.
	driver.dateInput(now)
	maxWait = driver.network.ReceivePackets(driver)
	driver.now = driver.clock.readTime()
	driver.core.Tick(driver.now)
	driver.applyActions()
	return maxWait
}

// dateInput sets the time of the input that is read at now to just before a tick that
// is due, so that this node's own delay does not make the cells in its socket late.
func (driver *driver) dateInput(now clock.Local) {
	driver.now = max(driver.now, min(now, driver.core.NextTick()-1), now.Add(-maxBackdating))
}

// HandlePacket implements transport.Handler.
func (driver *driver) HandlePacket(from roster.Index, packet wire.Packet) {
	driver.core.HandlePacket(driver.now, from, packet)
	driver.applyActions()
}

// HandleLinkUp implements transport.Handler.
func (driver *driver) HandleLinkUp(link wire.LinkID, peer roster.Index, isOutbound bool) {
	driver.core.HandleLinkUp(driver.now, link, peer, isOutbound)
	driver.applyActions()
}

// HandleDialFailure implements transport.Handler.
func (driver *driver) HandleDialFailure(peer roster.Index) {
	driver.core.HandleDialFailure(driver.now, peer)
	driver.applyActions()
}

// HandleFrame implements transport.Handler.
func (driver *driver) HandleFrame(link wire.LinkID, frame *wire.Frame) {
	if len(frame.Offers) > 0 || len(frame.Pushes) > 0 || hasRequest(frame) {
		driver.activeUntil = driver.now.Add(activeDuration)
	}
	driver.core.HandleFrame(driver.now, link, frame)
	driver.applyActions()
}

func hasRequest(frame *wire.Frame) bool {
	return len(frame.Requests) > 0 || frame.HeadRequest != nil || frame.ListRequest != nil
}

// HandleLinkBlocked implements transport.Handler.
func (driver *driver) HandleLinkBlocked(link wire.LinkID, isBlocked bool) {
	driver.activeUntil = driver.now.Add(activeDuration)
	driver.core.HandleLinkBlocked(driver.now, link, isBlocked)
	driver.applyActions()
}

// HandleLinkDown implements transport.Handler.
func (driver *driver) HandleLinkDown(link wire.LinkID) {
	driver.core.HandleLinkDown(driver.now, link)
	driver.applyActions()
}
