package daemon

import (
	"context"
	"sync"
	"time"

	"treecast/internal/clock"
	"treecast/internal/gossip"
	"treecast/internal/node"
	"treecast/internal/outbox"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

// network is the sending side of a transport.Transport. No method blocks.
type network interface {
	SendPacket(to roster.Index, packet wire.Packet)
	SendFrame(link wire.LinkID, frame *wire.Frame)
	CloseLink(link wire.LinkID)
	Dial(peer roster.Index)
	SetRoster(members *roster.Roster)
}

// localClock reads clock.Local.
type localClock struct{ start time.Time }

func (local localClock) readTime() clock.Local {
	return clock.Local(local.start.UnixNano()).Add(time.Since(local.start))
}

// driver runs the core under one mutex, on whichever goroutine has an event. The
// same goroutine carries out the actions, so an event costs no hand-off and the
// frames of a link keep their order.
type driver struct {
	network network
	clock   localClock
	timer   *time.Timer
	// These never block, because the core has at most one of each outstanding.
	outboxWrites chan *outbox.Snapshot
	rosterChunks chan *gossip.RosterChunk

	mutex sync.Mutex
	core  node.Core
	// armedTick is when timer fires, or clock.Never if it is not running.
	armedTick clock.Local
	watchers  receiptWatchers
	// closureWatchers has a buffered channel for each closure without a result.
	closureWatchers map[outbox.ClosureID]chan<- outbox.Closure
}

func newDriver(core node.Core, network network, local localClock) *driver {
	return &driver{
		network:      network,
		clock:        local,
		timer:        time.NewTimer(0),
		outboxWrites: make(chan *outbox.Snapshot, 1),
		rosterChunks: make(chan *gossip.RosterChunk, 1),
		core:         core,
		armedTick:    local.readTime(),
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
	event(driver.clock.readTime())
	driver.applyActions(driver.core.TakeActions())
	driver.armTimer(driver.core.NextTick())
}

func (driver *driver) applyActions(actions node.Actions) {
	if actions.Roster != nil {
		driver.network.SetRoster(actions.Roster)
	}
	if actions.RosterChunk != nil {
		driver.rosterChunks <- actions.RosterChunk
	}
	for _, packet := range actions.Packets {
		driver.network.SendPacket(packet.To, packet.Packet)
	}
	for _, frame := range actions.Frames {
		driver.network.SendFrame(frame.Link, frame.Frame)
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
		driver.watchers.publish(receipt)
	}
	for _, closure := range actions.Closures {
		driver.closureWatchers[closure.ID] <- closure
		delete(driver.closureWatchers, closure.ID)
	}
}

func (driver *driver) armTimer(nextTick clock.Local) {
	if nextTick == driver.armedTick {
		return
	}
	driver.armedTick = nextTick
	if nextTick == clock.Never {
		driver.timer.Stop()
		return
	}
	driver.timer.Reset(nextTick.Sub(driver.clock.readTime()))
}

// runTimer calls Tick whenever it is due, until ctx ends.
func (driver *driver) runTimer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-driver.timer.C:
			driver.runEvent(func(now clock.Local) {
				// Another event may have armed the timer again since it fired.
				driver.timer.Stop()
				driver.armedTick = clock.Never
				driver.core.Tick(now)
			})
		}
	}
}

// HandlePacket implements transport.Handler.
func (driver *driver) HandlePacket(from roster.Index, packet wire.Packet) {
	driver.runEvent(func(now clock.Local) { driver.core.HandlePacket(now, from, packet) })
}

// HandleLinkUp implements transport.Handler.
func (driver *driver) HandleLinkUp(link wire.LinkID, peer roster.Index, isOutbound bool) {
	driver.runEvent(func(now clock.Local) { driver.core.HandleLinkUp(now, link, peer, isOutbound) })
}

// HandleDialFailure implements transport.Handler.
func (driver *driver) HandleDialFailure(peer roster.Index) {
	driver.runEvent(func(now clock.Local) { driver.core.HandleDialFailure(now, peer) })
}

// HandleFrame implements transport.Handler.
func (driver *driver) HandleFrame(link wire.LinkID, frame *wire.Frame) {
	driver.runEvent(func(now clock.Local) { driver.core.HandleFrame(now, link, frame) })
}

// HandleLinkDown implements transport.Handler.
func (driver *driver) HandleLinkDown(link wire.LinkID) {
	driver.runEvent(func(now clock.Local) { driver.core.HandleLinkDown(now, link) })
}
